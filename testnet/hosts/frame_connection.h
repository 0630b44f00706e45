// Typed frames over one TCP connection, sent in batches.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/file_descriptor.h"

namespace blockrelay::testnet {

/// Everything that hosts exchange. No frame makes a host do anything that its own plan does not.
enum class HostFrame : std::uint8_t { kPackets, kClockProbe, kClockSample, kResult, kClose };

/// One thread reads and one writes. Thread safety: any thread may call send_frame.
class FrameConnection {
 public:
  /// Both run on the connection's threads. An exception from handle_frame ends the connection.
  struct Listener {
    std::function<void(HostFrame, ByteSpan payload)> handle_frame;
    std::function<void(std::string_view reason)> handle_end;
  };

  explicit FrameConnection(UniqueDescriptor socket) : socket_(std::move(socket)) {}
  /// Discards the unsent frames.
  ~FrameConnection();

  void start_threads(Listener listener);
  /// Never blocks. The frame may wait for further frames until the local time deadline. Frames
  /// after kClose are discarded, because unread input would make the other side reset the
  /// connection.
  void send_frame(HostFrame type, ByteSpan payload, TimePoint deadline = kDistantPast);
  bool has_unsent_frames();

 private:
  void read_frames();
  void write_frames();

  UniqueDescriptor socket_;
  Listener listener_;
  /// Guards the next five fields.
  std::mutex mutex_;
  Bytes output_;
  TimePoint write_deadline_ = kNoDeadline;
  bool is_writing_ = false;
  bool has_close_frame_ = false;
  bool is_closed_ = false;
  std::condition_variable output_signal_;
  std::vector<std::jthread> threads_;
};

}  // namespace blockrelay::testnet
