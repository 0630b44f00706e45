// The headers of draft parts and segments, and deltas.
#include "block/body_builder.h"
#include "draft/delta.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"

namespace blockrelay {
namespace {

Bytes serialize_draft_header(const SignedHeader& header) {
  Bytes bytes;
  WireWriter writer(bytes);
  write_signed_header(writer, header);
  return bytes;
}

void check_draft_header_input(ByteSpan input) {
  WireReader reader(input);
  const SignedHeader signed_header = read_signed_header(reader);
  const Header& header = signed_header.header;
  if (!is_draft_object(header)) throw InputError("the header is not that of a draft object");
  const DraftObject object = parse_draft_object(header);
  std::ignore = object.origin.verify_authorization(get_seed_block()->header.chain_id);
  if (object.block_id) return;
  check_property(object.first_index + header.transaction_count <= kMaxTransactionCount,
                 "a part ends within the largest block");
  if (!object.segment) return;
  const SegmentExtent extent = read_segment_extent(header);
  check_property(extent.first_index + object.drafted_count == object.first_index &&
                     extent.preceding_bytes == object.segment->list_offset &&
                     extent.following_bytes < object.segment->list_bytes,
                 "both parsers of a segment's header agree");
}

std::vector<Bytes> make_draft_header_seeds() {
  std::vector<Bytes> seeds;
  for (const BlockPtr& object : make_draft_object_seeds())
    seeds.push_back(serialize_draft_header(*object));
  return seeds;
}

/// The only draft is the seed block's list.
void check_delta_input(ByteSpan input) {
  const auto delta = std::make_shared<const BlockBody>(build_block_body(input));
  const Block& block = *get_seed_block();
  TransactionSequence drafts;
  for (const DraftPrefix& prefix : parse_delta_descriptor(*delta).prefixes) {
    check_range("prefix_count", prefix.transaction_count, block.header.transaction_count,
                block.header.transaction_count);
    drafts.append_body(share_body(get_seed_block()));
  }
  const BlockPtr result = decode_delta(delta, drafts);
  check_equal_bytes(result->body.get_list(), block.body.get_list(), "the block is the signed one");
  if (!drafts.get_bodies().empty()) list_draft_extents(*delta, drafts, result->body);
}

std::vector<Bytes> make_delta_seeds() {
  return {copy_bytes(encode_seal(*get_seed_block(), DraftId{1}).get_list())};
}

}  // namespace

std::vector<FuzzTarget> get_draft_targets() {
  return {{"draft_header", check_draft_header_input, make_draft_header_seeds,
           /*test_input_count=*/300},
          {"delta", check_delta_input, make_delta_seeds, /*test_input_count=*/300}};
}

}  // namespace blockrelay
