#include "testnet/hosts/frame_connection.h"

#include <sys/socket.h>

#include "base/wire.h"

namespace blockrelay::testnet {
namespace {

/// A batch of this size is written at once. A larger one would save no further packets or calls.
constexpr std::size_t kFullBatchBytes = 56'000;
constexpr std::size_t kInitialInputBytes = 256 << 10;
/// The largest frame is one host's history.
constexpr std::size_t kMaxFramePayloadBytes = std::size_t{1} << 31;
/// The type and the payload's length.
constexpr std::size_t kFrameHeaderBytes = 5;

}  // namespace

FrameConnection::~FrameConnection() {
  shutdown(socket_.get(), SHUT_RDWR);
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  output_signal_.notify_one();
}

void FrameConnection::start_threads(Listener listener) {
  listener_ = std::move(listener);
  for (const auto run_loop : {&FrameConnection::read_frames, &FrameConnection::write_frames}) {
    threads_.emplace_back([this, run_loop] {
      try {
        (this->*run_loop)();
      } catch (const std::exception& error) {
        listener_.handle_end(error.what());
      }
    });
  }
}

void FrameConnection::send_frame(HostFrame type, ByteSpan payload, TimePoint deadline) {
  check_range("payload_bytes", payload.size(), 0, kMaxFramePayloadBytes);
  const std::lock_guard lock(mutex_);
  if (has_close_frame_) return;
  has_close_frame_ = type == HostFrame::kClose;
  WireWriter writer(output_);
  writer.write_integer(static_cast<std::uint8_t>(type));
  writer.write_integer<std::uint32_t>(payload.size());
  writer.write_bytes(payload);
  if (output_.size() >= kFullBatchBytes) deadline = kDistantPast;
  if (deadline >= write_deadline_) return;
  write_deadline_ = deadline;
  output_signal_.notify_one();
}

bool FrameConnection::has_unsent_frames() {
  const std::lock_guard lock(mutex_);
  return is_writing_ || !output_.empty();
}

void FrameConnection::read_frames() {
  Bytes buffer(kInitialInputBytes);
  std::size_t used_bytes = 0;
  while (true) {
    if (used_bytes == buffer.size()) buffer.resize(2 * used_bytes);
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(socket_.get(), &buffer[used_bytes], buffer.size() - used_bytes));
    if (check_errno(count, "read") == 0) throw std::runtime_error("it closed the connection");
    ByteSpan input(buffer.data(), used_bytes + count);
    while (input.size() >= kFrameHeaderBytes) {
      WireReader reader(input);
      const HostFrame type{reader.read_integer<std::uint8_t>("frame_type")};
      const std::size_t payload_bytes = reader.read_integer<std::uint32_t>("payload_bytes");
      check_range("payload_bytes", payload_bytes, 0, kMaxFramePayloadBytes);
      if (reader.get_remainder().size() < payload_bytes) break;
      listener_.handle_frame(type, reader.read_bytes("payload", payload_bytes));
      input = reader.get_remainder();
    }
    if (input.data() != buffer.data()) std::memmove(buffer.data(), input.data(), input.size());
    used_bytes = input.size();
  }
}

void FrameConnection::write_frames() {
  Bytes batch;
  std::unique_lock lock(mutex_);
  while (!is_closed_) {
    if (write_deadline_ > std::chrono::steady_clock::now()) {
      output_signal_.wait_until(lock, TimePoint(write_deadline_));
      continue;
    }
    batch.swap(output_);
    write_deadline_ = kNoDeadline;
    is_writing_ = true;
    lock.unlock();
    for (ByteSpan rest = batch; !rest.empty();) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL));
      rest = rest.subspan(check_errno(count, "send"));
    }
    batch.clear();
    lock.lock();
    is_writing_ = false;
  }
}

}  // namespace blockrelay::testnet
