// The wire format of times between hosts.
#pragma once

#include "base/clock.h"
#include "base/wire.h"

namespace blockrelay::testnet {

inline void write_time(WireWriter writer, TimePoint time) {
  writer.write_integer<std::uint64_t>(time.time_since_epoch().count());
}

inline TimePoint read_time(WireReader& reader) {
  // The limit keeps sums and differences of times from overflowing.
  return TimePoint(Duration(
      check_range("time_ns", reader.read_integer<std::uint64_t>("time_ns"), 0, INT64_MAX / 4)));
}

inline Bytes serialize_time(TimePoint time) {
  Bytes bytes;
  write_time(WireWriter(bytes), time);
  return bytes;
}

inline TimePoint parse_time(ByteSpan bytes) {
  WireReader reader(bytes);
  return read_time(reader);
}

}  // namespace blockrelay::testnet
