#include "fuzz/seeds.h"

#include "block/body_builder.h"
#include "compact/manifest.h"
#include "draft/delta.h"
#include "fetch/reply_payload.h"
#include "fuzz/fuzz_target.h"
#include "peers/peer_message.h"
#include "sync/sync_messages.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {

const BlockPtr& get_seed_block() {
  static const BlockPtr block = [] {
    TestRandom random(1);
    return make_test_block(make_random_transactions(random, kChunkTransactionCount + 4, 2, 4),
                           {.key_index = kFaultyKeyIndex});
  }();
  return block;
}

std::vector<Bytes> make_stream_seeds() {
  const ForgedStream stream(*get_seed_block());
  const StreamGeometry& geometry = stream.get_geometry();
  std::vector<Bytes> datagrams{
      stream.make_announcement(),
      stream.make_status({.sequence_number = 1,
                          .offered = 1,
                          .subscribed = 2,
                          .held_counts = {4},
                          .subscriptions = {Subscription{}, Subscription{0, 8, 2}}})};
  datagrams.push_back(
      stream.make_status({.sequence_number = 2,
                          .offered = 1,
                          .offered_paths = std::array<std::uint8_t, kMaxStripeCount>{3}}));
  for (const StreamObject object : kStreamObjects) {
    const std::uint32_t round = geometry.get_first_round(object);
    const std::uint32_t end_number =
        round * geometry.get_round_symbol_count() + geometry.row_counts[object];
    for (const Bytes& datagram : stream.make_rounds(round, round + 1)) {
      WireReader reader(datagram);
      if (read_datagram_prefix(reader).index < end_number) datagrams.push_back(datagram);
    }
  }
  OutgoingDatagram refusal;
  begin_datagram(refusal, 0, {1, 0, DatagramType::kRefusal});
  datagrams.push_back(refusal.head);
  return datagrams;
}

std::vector<Bytes> make_manifest_seeds() {
  return {serialize_manifest(*get_seed_block(),
                             ShortIdFormat{get_seed_block()->block_id, 16, /*is_checked=*/true}),
          serialize_manifest(
              *get_seed_block(),
              ShortIdFormat{get_seed_block()->block_id, 16, true, {}, /*sorted_bit_count=*/1}),
          serialize_manifest(*get_seed_block(), kMinShortIdBits + 1),
          serialize_manifest(*get_seed_block(), kMaxShortIdBits)};
}

std::vector<Bytes> make_sync_seeds() {
  const SignedHeader& header = *get_seed_block();
  const BlockPtr sibling = make_test_block({}, {.key_index = kFaultyKeyIndex});
  std::vector<Bytes> seeds;
  for (const SyncMessage& message : std::initializer_list<SyncMessage>{
           SubscribeLogMessage{1},
           LogEntriesMessage{1, {1, 1}, true, {get_block_reference(header)}},
           HeaderLogEntriesMessage{{1, {1, 1}, true, {get_block_reference(*sibling)}}},
           HeadersMessage{{header}}, LogCreditMessage{0}, GetHeadersMessage{{header.block_id}},
           TreeHeadersMessage{{*sibling}}, SubscribeHeaderLogMessage{{1}, 1},
           HeaderLogCreditMessage{{0}}, GetTreeHeadersMessage{{header.block_id}, 2}}) {
    seeds.push_back(copy_bytes(serialize_sync_message(message).bytes));
  }
  return seeds;
}

std::vector<Bytes> make_fetch_seeds() {
  const BlockId& block_id = get_seed_block()->block_id;
  Bytes roots;
  for (const Hash& root : get_seed_block()->body.chunk_roots) WireWriter(roots).write_bytes(root);
  const std::array chunks{make_chunk_payload(0), make_chunk_payload(1)};
  std::vector<Bytes> seeds;
  for (const FetchMessage& message : std::initializer_list<FetchMessage>{
           FetchInterest{block_id, InterestLevel::kChunks}, ChunkAnnouncement{block_id, {{0, 2}}},
           FetchReplyPart{0, roots, true}, FetchReplyPart{1, chunks[1], true},
           FetchReplyPart{2, chunks[0], true}, FetchRequest{0, block_id},
           FetchRequest{1, block_id, RequestKind::kShortIds, 1},
           FetchRequest{2, block_id, RequestKind::kTransactions, 0, ~ChunkMask()},
           FetchRequest{3, block_id, RequestKind::kTransactions, 1, ChunkMask(5)},
           FetchRequest{4, block_id, RequestKind::kPoolTransactions, 1, ChunkMask(5)},
           ChunkAnnouncement{block_id, {}, true}, FetchCancellation{3}, FetchRefusal{2},
           ChunkAnnouncement{block_id}, SignedHeader(*get_seed_block())}) {
    seeds.push_back(copy_bytes(serialize_fetch_message(message).bytes));
  }
  return seeds;
}

std::vector<Bytes> make_peer_seeds() {
  const AddressRecord record{{9}, make_ipv4_address(0x7f000002), 1};
  return {serialize_peer_message({}),
          serialize_peer_message({PeerMessage::Type::kAddresses, {record}}),
          serialize_peer_message({PeerMessage::Type::kIntroduction, {record, record}, 1}),
          serialize_peer_message({PeerMessage::Type::kOffer, {record, record}}),
          serialize_peer_message({PeerMessage::Type::kProbe, {record}, 1}),
          serialize_peer_message({PeerMessage::Type::kProbeReply, {record}}),
          serialize_peer_message({PeerMessage::Type::kUnreachable}),
          serialize_peer_message({PeerMessage::Type::kSlotRequest, {}, 1}),
          serialize_peer_message({PeerMessage::Type::kSlotReply, {}, 1}),
          serialize_peer_message({PeerMessage::Type::kRefusal, {record, record}})};
}

std::vector<BlockPtr> make_draft_object_seeds() {
  const Block& block = *get_seed_block();
  const SigningKey key = make_test_key(kFaultyKeyIndex);
  const DraftOrigin part_origin{
      1, authorize_draft(key, block.header.chain_id, 1, key.get_public_key()),
      key.get_public_key()};
  const DraftOrigin origin{1, make_header_authorization(block).value(), key.get_public_key(), {1}};
  BlockBody body = build_block_body(block.body.get_list());
  std::vector<BlockPtr> objects{
      make_draft_object(build_block_body(body.get_list()), {part_origin}, key)};
  for (ListSegment& segment : cut_test_segments(body, kChunkTransactionCount)) {
    objects.push_back(make_draft_object(
        build_block_body(segment.body.get_list()),
        {.origin = origin, .first_index = segment.first_index, .segment = segment.position}, key));
  }
  objects.push_back(make_draft_object(encode_seal(block, origin.compute_draft_id()),
                                      {.origin = origin, .block_id = block.block_id}, key));
  return objects;
}

Bytes make_chunk_payload(std::size_t chunk_index) {
  return ReplyPayload(get_block_chunk(get_seed_block(), chunk_index), ~ChunkMask()).take_part();
}

}  // namespace blockrelay
