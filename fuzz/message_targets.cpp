// The stream's datagrams and the reliable messages.
#include "fetch/reply_payload.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "peers/peer_message.h"
#include "propagation/block_age.h"
#include "stream/tree_message.h"
#include "sync/sync_messages.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

void check_stream_geometry(const Announcement& announcement) {
  const StreamGeometry geometry = compute_geometry(announcement);
  const std::uint64_t symbol_count = std::uint64_t{geometry.get_batch_count()} * kBatchSymbolCount;
  check_property(symbol_count < 1U << 24, "every symbol number fits in a DatagramTag");
  check_property(geometry.round_counts.manifest * geometry.get_round_symbol_count() >=
                     geometry.row_counts.manifest,
                 "a stream covers its manifest");
}

/// Descriptors and symbols are parsed only within a stream, which the target `engine` covers.
Bytes reserialize_datagram(ByteSpan input) {
  static const StreamGeometry geometry = ForgedStream(*get_seed_block()).get_geometry();
  WireReader reader(input);
  const DatagramTag tag = read_datagram_prefix(reader);
  OutgoingDatagram datagram;
  WireWriter writer = begin_datagram(datagram, 0, tag);
  if (tag.type == DatagramType::kAnnouncement) {
    const Announcement announcement = read_announcement(reader);
    check_stream_geometry(announcement);
    write_announcement(writer, announcement);
    if (!reader.is_empty()) {
      BlockAge age = read_block_age(reader, TimePoint());
      --age.hop_count;
      write_block_age(writer, TimePoint(), age);
    }
  } else if (tag.type == DatagramType::kStatus) {
    write_status(writer, read_status(reader, geometry));
  }
  check_property(datagram.head.size() <= kMaxDatagramBytes, "a parsed datagram can be forwarded");
  return datagram.head;
}

Bytes reserialize_tree_message(ByteSpan input) {
  return serialize_tree_message(parse_tree_message(input));
}

std::vector<Bytes> make_tree_seeds() {
  return {serialize_tree_message(
      {6'250, 12'500, {{.slot = 1, .beacon = TreeBeacon{7}, .changed = 5}, {.slot = 2}}})};
}

Bytes reserialize_sync_message(ByteSpan input) {
  return copy_bytes(serialize_sync_message(parse_sync_message(input)).bytes);
}

Bytes reserialize_fetch_message(ByteSpan input) {
  return copy_bytes(serialize_fetch_message(parse_fetch_message(input)).bytes);
}

Bytes reserialize_peer_message(ByteSpan input) {
  return serialize_peer_message(parse_peer_message(input));
}

/// The payload follows `u8 mask`. An odd mask is that of a request for pool transactions.
void check_fetch_payload_input(ByteSpan input) {
  WireReader reader(input);
  const ChunkMask mask = reader.read_integer<std::uint8_t>("mask");
  const FetchRequest request{
      .kind = mask[0] ? RequestKind::kPoolTransactions : RequestKind::kTransactions, .mask = mask};
  const ChunkContents contents =
      parse_transaction_payload(request, copy_bytes(reader.get_remainder()));
  ChunkMask present;
  for (std::size_t index = 0; index < contents.transactions.size(); ++index) {
    present[index] = !contents.transactions[index].empty();
  }
  check_property((present & ~mask).none(), "a reply has only requested transactions");
  check_property(mask[0] || present == mask, "a verified reply has every requested transaction");
}

std::vector<Bytes> make_fetch_payload_seeds() {
  std::vector<Bytes> seeds{{0x0f}, {0x5a}};
  for (Bytes& seed : seeds) WireWriter(seed).write_bytes(make_chunk_payload(1));
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> get_message_targets() {
  return {{"stream_datagram", check_round_trip<reserialize_datagram>, make_stream_seeds},
          {"tree_message", check_round_trip<reserialize_tree_message>, make_tree_seeds},
          {"sync_message", check_round_trip<reserialize_sync_message>, make_sync_seeds},
          {"fetch_message", check_round_trip<reserialize_fetch_message>, make_fetch_seeds},
          {"fetch_payload", check_fetch_payload_input, make_fetch_payload_seeds},
          {"peer_message", check_round_trip<reserialize_peer_message>, make_peer_seeds}};
}

}  // namespace blockrelay
