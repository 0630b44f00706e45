// The header, the transaction list and the manifest.
#include <numeric>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "compact/manifest.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "tests/support/body_upload.h"

namespace blockrelay {
namespace {

Bytes serialize_with_signature(const SignedHeader& header) {
  Bytes bytes;
  WireWriter writer(bytes);
  write_signed_header(writer, header);
  return bytes;
}

void check_header_input(ByteSpan input) {
  WireReader reader(input);
  const SignedHeader header = read_signed_header(reader);
  reader.expect_end();
  check_equal_bytes(serialize_with_signature(header), input, "a header has one encoding");
  check_property(header.header.get_list_bytes() <= kMaxListBytes, "list_bytes <= kMaxListBytes");
  const SignedHeader& seed = *get_seed_block();
  check_property(verify_header_signature(header) ==
                     (header.header == seed.header && header.signature == seed.signature),
                 "only the signed header has a valid signature");
}

void check_list_input(ByteSpan input) {
  Bytes list;
  for (const ByteSpan transaction : parse_transaction_list(input)) {
    append_transaction(list, transaction);
  }
  check_equal_bytes(list, input, "a transaction list has one encoding");
}

/// The first byte selects the size of the parts in which the list arrives.
void check_incremental_list_input(ByteSpan input) {
  WireReader reader(input);
  const std::size_t part_bytes = 1 + reader.read_integer<std::uint8_t>("part_bytes");
  const ByteSpan list = reader.get_remainder();
  BlockBodyBuilder builder(list.size());
  for (std::size_t offset = 0; offset < list.size(); offset += part_bytes) {
    upload_bytes(builder, list.subspan(offset, std::min(part_bytes, list.size() - offset)));
  }
  const BlockBody body = builder.finish();
  check_equal_bytes(body.get_list(), list, "the body has the list's bytes");
  check_property(body.chunk_roots == build_block_body(list).chunk_roots,
                 "chunk_roots do not depend on part_bytes");
}

std::vector<Bytes> make_incremental_list_seeds() {
  Bytes input{2};
  WireWriter(input).write_bytes(get_seed_block()->body.get_list());
  return {input};
}

void check_manifest_input(ByteSpan input) {
  const Block& block = *get_seed_block();
  const auto [format, chunk_roots, short_ids, lengths, check_elements] =
      parse_manifest(block, input);
  check_property(chunk_roots == block.body.chunk_roots, "chunk_roots match the header");
  check_property(
      short_ids.size() == block.header.transaction_count && lengths.size() == short_ids.size(),
      "each transaction has a short ID and a length");
  check_property(std::accumulate(lengths.begin(), lengths.end(), std::uint64_t{0}) ==
                     block.header.transaction_bytes,
                 "the lengths sum to transaction_bytes");
}

}  // namespace

std::vector<FuzzTarget> get_block_targets() {
  return {{"header", check_header_input,
           [] { return std::vector<Bytes>{serialize_with_signature(*get_seed_block())}; }},
          {"transaction_list", check_list_input,
           [] { return std::vector<Bytes>{copy_bytes(get_seed_block()->body.get_list())}; }},
          {"incremental_list", check_incremental_list_input, make_incremental_list_seeds},
          {"manifest", check_manifest_input, make_manifest_seeds}};
}

}  // namespace blockrelay
