#include "stream/status.h"

namespace blockrelay {

void write_status(WireWriter& writer, const StreamStatus& status) {
  const StripeMask nonempty =
      find_stripes([&](std::uint32_t stripe) { return status.get_stripe_held_count(stripe) > 0; });
  writer.write_varint(status.sequence_number);
  writer.write_varint(status.is_complete | status.is_producer << 1 |
                      status.offered_paths.has_value() << 2);
  for (const StripeMask mask : {status.routed, status.offered, status.subscribed, nonempty}) {
    writer.write_integer(mask);
  }
  writer.write_varint(status.required_body_symbol_count);
  writer.write_varint(status.uplink_kilobytes_per_second);
  writer.write_varint(status.subscription_count);
  writer.write_varint(status.queue_ms);
  writer.write_varint(status.retry_count);
  visit_substreams(nonempty, [&](std::uint32_t substream) {
    writer.write_varint(status.held_counts[substream]);
  });
  visit_substreams(status.subscribed, [&](std::uint32_t substream) {
    const Subscription& subscription = status.subscriptions[substream];
    writer.write_varint(subscription.end);
    if (subscription.end == 0) return;
    writer.write_varint(subscription.begin);
    writer.write_varint(subscription.skip_mask);
  });
  if (!status.offered_paths) return;
  visit_stripes(status.offered, [&](std::uint32_t stripe) {
    writer.write_integer((*status.offered_paths)[stripe]);
  });
}

StreamStatus read_status(WireReader& reader, const StreamGeometry& geometry) {
  const auto read_mask = [&](std::string_view field_name) -> StripeMask {
    return check_range(field_name, reader.read_integer<StripeMask>(field_name), 0,
                       geometry.get_all_stripes());
  };
  const auto read_position = [&](std::string_view field_name, std::uint32_t substream) {
    return reader.read_varint(field_name, geometry.get_position_count(get_object(substream)));
  };
  StreamStatus status;
  status.sequence_number = reader.read_varint("sequence_number", UINT32_MAX);
  const std::uint64_t flags = reader.read_varint("flags", 7);
  status.is_complete = flags & 1;
  status.is_producer = flags & 2;
  status.routed = read_mask("routed");
  status.offered = read_mask("offered");
  status.subscribed = read_mask("subscribed");
  const StripeMask nonempty = read_mask("nonempty");
  status.required_body_symbol_count =
      reader.read_varint("required_body_symbol_count", geometry.row_counts.body);
  status.uplink_kilobytes_per_second = reader.read_varint("uplink_rate", UINT32_MAX);
  status.subscription_count = reader.read_varint("subscription_count", UINT16_MAX);
  status.queue_ms = reader.read_varint("queue_ms", UINT16_MAX);
  status.retry_count = reader.read_varint("retry_count", StreamStatus::kMaxRetryCount);
  visit_substreams(nonempty, [&](std::uint32_t substream) {
    status.held_counts[substream] = read_position("held_count", substream);
  });
  visit_substreams(status.subscribed, [&](std::uint32_t substream) {
    Subscription& subscription = status.subscriptions[substream];
    subscription.end = read_position("subscription_end", substream);
    if (subscription.end == 0) return;
    subscription.begin = read_position("subscription_begin", substream);
    subscription.skip_mask = reader.read_varint("skip_mask");
  });
  if ((flags & 4) == 0) return status;
  auto& paths = status.offered_paths.emplace();
  visit_stripes(status.offered, [&](std::uint32_t stripe) {
    paths[stripe] = reader.read_integer<std::uint8_t>("offered_path");
  });
  return status;
}

}  // namespace blockrelay
