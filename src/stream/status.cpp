#include "stream/status.h"

namespace blockrelay {

void write_status(WireWriter& writer, const StreamStatus& status) {
  StripeMask nonempty = 0;
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    if (status.held_counts[stripe] > 0) nonempty |= 1U << stripe;
  }
  writer.write_varint(status.sequence_number);
  writer.write_varint(status.is_complete | status.is_producer << 1);
  for (const StripeMask mask : {status.routed, status.offered, status.subscribed, nonempty}) {
    writer.write_integer(mask);
  }
  writer.write_varint(status.required_body_symbol_count);
  writer.write_varint(status.uplink_kilobytes_per_second);
  writer.write_varint(status.subscription_count);
  writer.write_varint(status.queue_ms);
  visit_stripes(nonempty,
                [&](std::uint32_t stripe) { writer.write_varint(status.held_counts[stripe]); });
  visit_stripes(status.subscribed, [&](std::uint32_t stripe) {
    writer.write_varint(status.subscriptions[stripe].begin);
    writer.write_varint(status.subscriptions[stripe].end);
    writer.write_varint(status.subscriptions[stripe].skip_mask);
  });
}

StreamStatus read_status(WireReader& reader, const StreamGeometry& geometry) {
  const auto read_mask = [&](std::string_view field_name) -> StripeMask {
    return check_range(field_name, reader.read_integer<StripeMask>(field_name), 0,
                       (1U << geometry.stripe_count) - 1);
  };
  const std::uint32_t position_count = geometry.get_position_count();
  StreamStatus status;
  status.sequence_number = reader.read_varint("sequence_number", UINT32_MAX);
  const std::uint64_t flags = reader.read_varint("flags", 3);
  status.is_complete = flags & 1;
  status.is_producer = flags & 2;
  status.routed = read_mask("routed");
  status.offered = read_mask("offered");
  status.subscribed = read_mask("subscribed");
  const StripeMask nonempty = read_mask("nonempty");
  status.required_body_symbol_count =
      reader.read_varint("required_body_symbol_count", geometry.body_row_count);
  status.uplink_kilobytes_per_second = reader.read_varint("uplink_rate", UINT32_MAX);
  status.subscription_count = reader.read_varint("subscription_count", UINT16_MAX);
  status.queue_ms = reader.read_varint("queue_ms", UINT16_MAX);
  visit_stripes(nonempty, [&](std::uint32_t stripe) {
    status.held_counts[stripe] = reader.read_varint("held_count", position_count);
  });
  visit_stripes(status.subscribed, [&](std::uint32_t stripe) {
    Subscription& subscription = status.subscriptions[stripe];
    subscription.begin = reader.read_varint("subscription_begin", position_count);
    subscription.end = reader.read_varint("subscription_end", position_count);
    subscription.skip_mask = reader.read_varint("skip_mask");
  });
  return status;
}

}  // namespace blockrelay
