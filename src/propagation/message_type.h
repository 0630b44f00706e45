// The first byte of every reliable message and of every datagram.
#pragma once

#include <cstdint>

namespace blockrelay {

/// The high nibble of a message's first byte selects the component that handles it. Each component
/// defines its own types in the low nibble.
enum class MessageGroup : std::uint8_t { kPeers = 0, kSync = 1, kFetch = 2, kPropagation = 3 };

constexpr MessageGroup get_message_group(std::uint8_t first_byte) {
  return static_cast<MessageGroup>(first_byte >> 4);
}

/// All datagrams belong to the stream. A kSymbol datagram ends with the symbol's bytes.
enum class DatagramType : std::uint8_t {
  kAnnouncement,
  kStatus,
  kDescriptor,
  kSymbol,
  kRefusal,
  kSample
};

}  // namespace blockrelay
