// How long ago a block's publish call began. Peers can lie about it, so no decision may use it.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/wire.h"
#include "transport/wire_version.h"

namespace blockrelay {

constexpr WireVersion kMinAgeWireVersion = 3;

struct BlockAge {
  /// On this node's clock.
  TimePoint publish_time;
  /// The links that the header has crossed.
  std::uint32_t hop_count = 0;
};

inline void write_block_age(WireWriter& writer, TimePoint now, const BlockAge& age) {
  writer.write_varint(std::clamp<std::int64_t>((now - age.publish_time) / 1ms, 0, UINT32_MAX));
  writer.write_varint(std::min<std::uint32_t>(age.hop_count, UINT8_MAX));
}

/// send_time estimates when the peer wrote the fields. Throws InputError.
inline BlockAge read_block_age(WireReader& reader, TimePoint send_time) {
  const std::chrono::milliseconds age(reader.read_varint("age_ms", UINT32_MAX));
  return {send_time - age,
          static_cast<std::uint32_t>(reader.read_varint("hop_count", UINT8_MAX) + 1)};
}

}  // namespace blockrelay
