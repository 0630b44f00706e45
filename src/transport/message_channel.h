// Reliable, ordered messages, carried as numbered fragments of at most kMaxDatagramBytes.
#pragma once

#include <boost/container/deque.hpp>
#include <map>

#include "transport/packet_format.h"

namespace blockrelay {

/// Returns how far a fragment's sequence number may exceed the first undelivered one. This bounds
/// a link's reassembly memory to 0.6 MB for kControl and 9.6 MB for kBulk, plus one message each.
constexpr std::size_t get_fragment_window(Channel channel) {
  return channel == Channel::kControl ? 512 : 8'192;
}

class MessageSender {
 public:
  explicit MessageSender(Channel channel) : channel_(channel) {}

  void add_message(SharedBytes message);
  bool has_sendable_fragment() const {
    return !lost_numbers_.empty() ||
           (!unsent_messages_.empty() && sent_fragments_.size() < get_fragment_window(channel_));
  }
  /// Describes the next fragment, which must exist.
  FrameHeader peek_fragment() const;
  /// Returns its payload. The caller later reports the outcome exactly once.
  SharedBytes pop_fragment();
  void handle_fragment_outcome(std::uint64_t sequence_number, bool is_lost);
  std::size_t get_queued_bytes() const { return queued_bytes_; }
  std::size_t get_unsent_bytes() const { return unsent_bytes_; }

 private:
  struct SentFragment {
    SharedBytes payload;
    bool is_message_end = false;
    bool is_acknowledged = false;
  };

  Channel channel_;
  std::size_t queued_bytes_ = 0;
  std::size_t unsent_bytes_ = 0;
  /// The sequence number of sent_fragments_.front().
  std::uint64_t first_number_ = 0;
  // Unlike std::deque, these allocate nothing until they are used.
  boost::container::deque<SharedBytes> unsent_messages_;
  boost::container::deque<SentFragment> sent_fragments_;
  boost::container::deque<std::uint64_t> lost_numbers_;
};

class MessageReceiver {
 public:
  /// Call pop_message until it returns std::nullopt after each packet. Both functions throw
  /// InputError if the peer exceeds the fragment window or kMaxMessageBytes.
  void add_fragment(const FrameHeader& header, ByteSpan payload);
  [[nodiscard]] std::optional<Bytes> pop_message();
  std::size_t get_out_of_order_bytes() const { return out_of_order_bytes_; }

 private:
  struct EarlyFragment {
    Bytes payload;
    bool is_message_end = false;
  };

  void append_fragment(ByteSpan payload, bool is_message_end);

  std::uint64_t next_number_ = 0;
  Bytes message_;
  bool is_message_complete_ = false;
  std::map<std::uint64_t, EarlyFragment> early_fragments_;
  std::size_t out_of_order_bytes_ = 0;
};

}  // namespace blockrelay
