#include <algorithm>

#include "block/transaction_list.h"
#include "bridge/compact_block.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

/// Has one input and one output, which contains index.
Bytes make_native_transaction(std::uint32_t index, std::string_view flags = "",
                              std::string_view suffix = "") {
  const std::string body = "01" + std::string(72, '1') + "00ffffffff" + "01" +
                           std::string(16, '0') + "04" +
                           to_hex(std::bit_cast<std::array<std::uint8_t, 4>>(index));
  return parse_hex("transaction",
                   "02000000" + std::string(flags) + body + std::string(suffix) + "00000000");
}

/// Every third transaction has no handle.
NativeBlock make_native_block(std::uint32_t count) {
  NativeBlock block{Bytes(kNativeHeaderBytes, 7)};
  for (std::uint32_t index = 0; index < count; ++index) {
    block.transactions.push_back(
        parse_native_transaction(index % 2 == 0 ? make_native_transaction(index)
                                                : make_native_transaction(index, "0001", "010151"),
                                 index % 3 == 0 ? 0 : index));
  }
  return block;
}

TEST(NativeBlock, ExtensionBlockTravelsInTheFirstEntry) {
  NativeBlock expected = make_native_block(300);
  expected.transactions.push_back(
      parse_native_transaction(make_native_transaction(0, "0008", "00")));
  expected.extension = {1, 2, 3};
  const Bytes data = expected.serialize_block();
  const Bytes list = parse_native_block(data).build_transaction_list();
  const std::vector<ByteSpan> entries = parse_transaction_list(list);
  ASSERT_EQ(entries.size(), 302U);
  EXPECT_EQ(to_hex(entries[0]), to_hex(expected.header) + "fd2d01" + "010203");
  EXPECT_EQ(to_hex(entries.back()), to_hex(expected.transactions.back()->bytes));
  EXPECT_EQ(join_entries(entries), data);
}

TEST(NativeBlock, RepeatedLastTransactionsAreADefectDespiteAnEqualRoot) {
  NativeBlock block{Bytes(kNativeHeaderBytes)};
  for (const std::uint32_t index : {0, 1, 2})
    block.transactions.push_back(parse_native_transaction(make_native_transaction(index)));
  const auto hash_pair = [&](int left, int right) {
    return compute_double_sha256({block.transactions[left]->id, block.transactions[right]->id});
  };
  std::ranges::copy(compute_double_sha256({hash_pair(0, 1), hash_pair(2, 2)}), &block.header[36]);
  EXPECT_EQ(block.find_commitment_defect(), std::nullopt);
  block.transactions.push_back(block.transactions.back());
  EXPECT_NE(block.find_commitment_defect(), std::nullopt);
}

TEST(NativeBlock, RootOfManyTransactionsRepeatsTheLastNodeOfEachOddLevel) {
  NativeBlock block = make_native_block(20'001);
  std::vector<Hash> nodes;
  for (const TransactionPtr& transaction : block.transactions) nodes.push_back(transaction->id);
  for (; nodes.size() > 1; nodes.resize(nodes.size() / 2)) {
    if (nodes.size() % 2 == 1) nodes.push_back(nodes.back());
    for (std::size_t index = 0; index < nodes.size(); index += 2)
      nodes[index / 2] = compute_double_sha256({nodes[index], nodes[index + 1]});
  }
  EXPECT_EQ(block.find_commitment_defect(), "the transactions do not match the Merkle root");
  std::ranges::copy(nodes.front(), &block.header[36]);
  EXPECT_EQ(block.find_commitment_defect(), "the witnesses do not match the coinbase's commitment");
}

TEST(CompactBlock, RequestsWhatThePoolLacksAndRestoresTheBlock) {
  const NativeBlock block = make_native_block(1'000);
  AnnouncedBlock announced(build_compact_block(block, 5));
  NativePool pool;
  for (const TransactionPtr& transaction : std::span(block.transactions).first(900))
    pool.emplace(pool.size() + 1, transaction);
  announced.match_pool(pool);
  EXPECT_EQ(std::ranges::count(announced.get_block().transactions, nullptr), 66);
  ASSERT_TRUE(announced.add_transactions(
      build_block_transactions(block, announced.build_request().value())));
  EXPECT_EQ(announced.get_block().serialize_block(), block.serialize_block());
  EXPECT_EQ(announced.build_request(), std::nullopt);
}

TEST(CompactBlock, ChangedBytesCauseAtMostAnInputError) {
  const NativeBlock block = make_native_block(8);
  const Bytes message = build_compact_block(block, 5);
  const Bytes request = AnnouncedBlock(message).build_request().value();
  const std::pair<Bytes, std::function<void(ByteSpan)>> parsers[] = {
      {message, [](ByteSpan input) { AnnouncedBlock(input).match_pool({}); }},
      {request, [&](ByteSpan input) { build_block_transactions(block, input); }},
      {block.serialize_block(),
       [](ByteSpan input) { parse_native_block(input).find_commitment_defect(); }}};
  for (const auto& parser : parsers) {
    std::size_t error_count = 0;
    for (std::size_t index = 0; index < parser.first.size(); ++index) {
      for (const std::uint8_t value : {0, 9, 0xfd, 0xff}) {
        Bytes input = parser.first;
        input[index] = value;
        try {
          parser.second(input);
        } catch (const InputError&) {
          ++error_count;
        }
      }
      EXPECT_THROW(parser.second(ByteSpan(parser.first).first(index)), InputError);
    }
    EXPECT_GT(error_count, 0U);
  }
}

}  // namespace
}  // namespace blockrelay
