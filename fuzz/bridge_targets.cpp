// The blocks and BIP 152 messages that the Bitcoin bridge reads.
#include "block/transaction_list.h"
#include "bridge/compact_block.h"
#include "fuzz/fuzz_target.h"

namespace blockrelay {
namespace {

/// Has one input, and one output with the form of a witness commitment.
Bytes make_native_seed_transaction(std::uint8_t index) {
  const bool has_witness = index % 2 == 0;
  Bytes bytes{2, 0, 0, 0};
  WireWriter writer(bytes);
  if (has_witness) writer.write_bytes(Bytes{0, 1});
  for (const Bytes& part : {Bytes{1}, Bytes(36, index), Bytes{1, 7}, Bytes(4), Bytes{1}, Bytes(8),
                            Bytes{38, 0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed}, Bytes(32)}) {
    writer.write_bytes(part);
  }
  if (has_witness) {
    writer.write_bytes(Bytes{1, 32});
    writer.write_bytes(Hash{});
  }
  writer.write_integer<std::uint32_t>(0);
  return bytes;
}

/// Each transaction's handle is its index, so a compact block includes only the coinbase.
NativeBlock make_native_seed_block() {
  NativeBlock block{Bytes(kNativeHeaderBytes)};
  for (std::uint8_t index = 0; index < 4; ++index) {
    block.transactions.push_back(
        parse_native_transaction(make_native_seed_transaction(index), index));
  }
  return block;
}

/// Gives the block a correct Merkle root if it has one transaction, to reach the witnesses' check.
void check_native_commitments(NativeBlock block) {
  constexpr std::size_t kMerkleRootOffset = 36;
  if (block.transactions.size() == 1)
    std::ranges::copy(block.transactions[0]->id, block.header.begin() + kMerkleRootOffset);
  if (block.find_commitment_defect()) return;
  check_property(!block.transactions.empty(), "a block without a defect has a coinbase");
  block.get_omitted_witness_bytes();
}

Bytes reserialize_native_block(ByteSpan input) {
  const NativeBlock block = parse_native_block(input);
  check_native_commitments(block);
  const Bytes data = block.serialize_block();
  check_equal_bytes(join_entries(parse_transaction_list(block.build_transaction_list())), data,
                    "join_entries reverses build_transaction_list");
  return data;
}

std::vector<Bytes> make_native_block_seeds() {
  NativeBlock block = make_native_seed_block();
  const Bytes data = block.serialize_block();
  block.transactions.resize(1);
  block.extension = {1, 2};
  return {data, block.serialize_block()};
}

void check_native_entries_input(ByteSpan input) {
  const std::vector<ByteSpan> entries = parse_transaction_list(input);
  const Bytes data = join_entries(entries);
  check_property(data.size() == input.size() - kLengthPrefixBytes * entries.size(),
                 "join_entries keeps every byte");
  check_native_commitments(parse_native_block(data));
}

/// The first operation is a cmpctblock, and the second the blocktxn for its missing transactions.
void check_compact_block_input(ByteSpan input) {
  std::vector<FuzzOperation> messages = parse_operations(input);
  messages.resize(2);
  AnnouncedBlock announced(messages[0].payload);
  announced.match_pool({{1, make_native_seed_block().transactions[1]}});
  const std::optional<Bytes> request = announced.build_request();
  if (request && !announced.add_transactions(messages[1].payload))
    throw InputError("the blocktxn is for another block");
  const NativeBlock& block = announced.get_block();
  check_property(std::ranges::count(block.transactions, nullptr) == 0, "the block is complete");
  check_native_commitments(block);
}

AnnouncedBlock announce_native_seed_block(Bytes& compact_block) {
  const NativeBlock block = make_native_seed_block();
  compact_block = build_compact_block(block, /*nonce=*/1);
  AnnouncedBlock announced(compact_block);
  announced.match_pool({{1, block.transactions[1]}});
  return announced;
}

std::vector<Bytes> make_compact_block_seeds() {
  Bytes compact_block;
  const Bytes request = announce_native_seed_block(compact_block).build_request().value();
  return {serialize_operations(
      {{0, compact_block}, {0, build_block_transactions(make_native_seed_block(), request)}})};
}

void check_transaction_request_input(ByteSpan input) {
  const NativeBlock block = make_native_seed_block();
  check_property(build_block_transactions(block, input).size() < block.serialize_block().size(),
                 "a blocktxn repeats no transaction");
}

std::vector<Bytes> make_transaction_request_seeds() {
  Bytes compact_block;
  return {announce_native_seed_block(compact_block).build_request().value()};
}

}  // namespace

std::vector<FuzzTarget> get_bridge_targets() {
  return {{"bitcoin_block", check_round_trip<reserialize_native_block>, make_native_block_seeds},
          {"bitcoin_entries", check_native_entries_input,
           [] { return std::vector<Bytes>{make_native_seed_block().build_transaction_list()}; }},
          {"bitcoin_cmpctblock", check_compact_block_input, make_compact_block_seeds},
          {"bitcoin_getblocktxn", check_transaction_request_input, make_transaction_request_seeds}};
}

}  // namespace blockrelay
