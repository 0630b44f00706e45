#include "transport/message_channel.h"

#include <utility>

namespace blockrelay {
namespace {

/// The memory of a queue entry and its owner, which exceeds the payload of a short message. It
/// counts as queued, so that a limit on the queued bytes also bounds the memory.
constexpr std::size_t kQueuedMessageOverheadBytes = 128;

}  // namespace

void MessageSender::add_message(SharedBytes message) {
  if (message.bytes.size() > kMaxMessageBytes) {
    throw std::length_error("message_bytes=" + std::to_string(message.bytes.size()) +
                            " exceeds kMaxMessageBytes");
  }
  queued_bytes_ += message.bytes.size() + kQueuedMessageOverheadBytes;
  unsent_bytes_ += message.bytes.size();
  unsent_messages_.push_back(std::move(message));
}

FrameHeader MessageSender::peek_fragment() const {
  BLOCKRELAY_DEBUG_CHECK(has_sendable_fragment());
  const auto type = static_cast<FrameType>(channel_);
  if (!lost_numbers_.empty()) {
    const SentFragment& fragment = sent_fragments_[lost_numbers_.front() - first_number_];
    return {type, fragment.payload.bytes.size(), lost_numbers_.front(), fragment.is_message_end};
  }
  const std::size_t unsent_bytes = unsent_messages_.front().bytes.size();
  return {type, std::min(unsent_bytes, kMaxDatagramBytes), first_number_ + sent_fragments_.size(),
          unsent_bytes <= kMaxDatagramBytes};
}

SharedBytes MessageSender::pop_fragment() {
  const FrameHeader header = peek_fragment();
  if (!lost_numbers_.empty()) {
    lost_numbers_.pop_front();
    return sent_fragments_[header.sequence_number - first_number_].payload;
  }
  SharedBytes& message = unsent_messages_.front();
  sent_fragments_.push_back(
      {{message.owner, message.bytes.first(header.payload_bytes)}, header.is_message_end});
  message.bytes = message.bytes.subspan(header.payload_bytes);
  unsent_bytes_ -= header.payload_bytes;
  if (header.is_message_end) unsent_messages_.pop_front();
  return sent_fragments_.back().payload;
}

void MessageSender::handle_fragment_outcome(std::uint64_t sequence_number, bool is_lost) {
  if (is_lost) {
    lost_numbers_.push_back(sequence_number);
    return;
  }
  SentFragment& fragment = sent_fragments_[sequence_number - first_number_];
  queued_bytes_ -= fragment.payload.bytes.size();
  if (fragment.is_message_end) queued_bytes_ -= kQueuedMessageOverheadBytes;
  fragment = {.is_acknowledged = true};
  for (; !sent_fragments_.empty() && sent_fragments_.front().is_acknowledged; ++first_number_) {
    sent_fragments_.pop_front();
  }
}

void MessageReceiver::add_fragment(const FrameHeader& header, ByteSpan payload) {
  const std::size_t window = get_fragment_window(static_cast<Channel>(header.type));
  check_range("sequence_number", header.sequence_number, 0, next_number_ + window - 1);
  if (header.sequence_number == next_number_ && !is_message_complete_) {
    append_fragment(payload, header.is_message_end);
  } else if (header.sequence_number >= next_number_) {
    const auto [entry, is_new] = early_fragments_.insert(
        {header.sequence_number, {Bytes(payload.begin(), payload.end()), header.is_message_end}});
    if (is_new) out_of_order_bytes_ += payload.size();
  }
}

std::optional<Bytes> MessageReceiver::pop_message() {
  while (!is_message_complete_) {
    const auto entry = early_fragments_.extract(next_number_);
    if (entry.empty()) return std::nullopt;
    out_of_order_bytes_ -= entry.mapped().payload.size();
    append_fragment(entry.mapped().payload, entry.mapped().is_message_end);
  }
  is_message_complete_ = false;
  return std::exchange(message_, {});
}

void MessageReceiver::append_fragment(ByteSpan payload, bool is_message_end) {
  check_range("message_bytes", message_.size() + payload.size(), 0, kMaxMessageBytes);
  message_.insert(message_.end(), payload.begin(), payload.end());
  is_message_complete_ = is_message_end;
  ++next_number_;
}

}  // namespace blockrelay
