#include "stream/announcement.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr std::string_view kAnnouncementDomain = "blockrelay/stream/v2";

void write_stream_layout(WireWriter& writer, const Announcement& announcement) {
  writer.write_varint(static_cast<std::uint8_t>(announcement.code));
  writer.write_varint(announcement.layout.manifest_bytes);
  writer.write_bytes(announcement.layout.manifest_hash);
}

Bytes build_announcement_message(const Announcement& announcement) {
  Bytes message;
  WireWriter writer(message);
  writer.write_bytes(compute_stream_id(announcement));
  writer.write_integer(announcement.uplink_kilobytes_per_second);
  writer.write_bytes(announcement.sample_hash);
  writer.write_varint(announcement.uses_precomputed_trees);
  return message;
}

}  // namespace

Hash compute_stream_id(const Announcement& announcement) {
  Bytes parameters;
  WireWriter writer(parameters);
  write_stream_layout(writer, announcement);
  return compute_sha256({announcement.signed_header.block_id, parameters});
}

StreamGeometry compute_geometry(const Announcement& announcement) {
  if (announcement.layout.manifest_bytes == 0) return {.stripe_count = 1};
  const std::size_t list_bytes = announcement.signed_header.header.get_list_bytes();
  const StreamLayout& layout = announcement.layout;
  StreamGeometry geometry;
  ObjectCounts& rows = geometry.row_counts;
  rows.manifest = get_row_count(layout.manifest_bytes);
  rows.body = get_row_count(list_bytes);
  // One stripe for each symbol that a node needs if its pool lacks an eighth of the block.
  geometry.stripe_count = std::min(rows.manifest + rows.body / 8, kMaxStripeCount);
  const std::size_t round_size = geometry.get_round_symbol_count();
  const auto count_rounds = [&](std::size_t symbol_count, std::size_t object_bytes) {
    return std::min(symbol_count + 2 * round_size, get_max_symbol_count(object_bytes)) / round_size;
  };
  // A quarter of the stripes can supply the manifest, and two thirds the body of an empty pool.
  geometry.round_counts.manifest =
      count_rounds(std::size_t{rows.manifest} * 4, layout.manifest_bytes);
  geometry.round_counts.body = count_rounds(std::size_t{rows.body} * 3 / 2, list_bytes);
  return geometry;
}

void sign_announcement(Announcement& announcement, const SigningKey& stream_key) {
  announcement.signature =
      stream_key.sign_message(kAnnouncementDomain, build_announcement_message(announcement));
}

bool verify_announcement(const Announcement& announcement) {
  return verify_signature(announcement.signed_header.header.stream_key, kAnnouncementDomain,
                          build_announcement_message(announcement), announcement.signature);
}

void write_announcement(WireWriter& writer, const Announcement& announcement) {
  write_signed_header(writer, announcement.signed_header);
  write_stream_layout(writer, announcement);
  writer.write_varint(announcement.uplink_kilobytes_per_second);
  writer.write_bytes(announcement.sample_hash);
  writer.write_varint(announcement.uses_precomputed_trees);
  writer.write_bytes(announcement.signature);
}

Announcement read_announcement(WireReader& reader) {
  Announcement announcement{.signed_header = read_signed_header(reader)};
  const std::size_t transaction_count = announcement.signed_header.header.transaction_count;
  const bool is_empty = transaction_count == 0;
  StreamLayout& layout = announcement.layout;
  announcement.code = static_cast<AnnouncedCode>(
      reader.read_varint("code", static_cast<std::uint8_t>(AnnouncedCode::kPreannouncement)));
  layout.manifest_bytes =
      check_range("manifest_bytes", reader.read_varint("manifest_bytes"), is_empty ? 0 : 1,
                  is_empty ? 0 : get_max_manifest_bytes(transaction_count));
  layout.manifest_hash = reader.read_array<sizeof(Hash)>("manifest_hash");
  announcement.uplink_kilobytes_per_second = reader.read_varint("uplink_rate", UINT32_MAX);
  announcement.sample_hash = reader.read_array<sizeof(Hash)>("sample_hash");
  announcement.uses_precomputed_trees = reader.read_varint(
      "uses_precomputed_trees", compute_geometry(announcement).stripe_count == kMaxStripeCount);
  announcement.signature = reader.read_array<sizeof(Signature)>("stream_signature");
  return announcement;
}

}  // namespace blockrelay
