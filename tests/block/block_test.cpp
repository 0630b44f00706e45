#include <sys/mman.h>

#include "block/body_builder.h"
#include "block/merkle.h"
#include "block/transaction_list.h"
#include "tests/support/blocks.h"
#include "tests/support/body_upload.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

TEST(ScatteredList, EveryRangeEqualsThatOfTheContiguousList) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 24, 1, 6));
  const BlockPtr scattered = scatter_test_block(*block);
  const ByteSpan list = block->body.get_list();
  for (std::size_t begin = 0; begin <= list.size(); ++begin) {
    for (Bytes range; begin + range.size() <= list.size(); range.assign(range.size() + 1, 0)) {
      scattered->body.copy_list(begin, range);
      ASSERT_TRUE(std::ranges::equal(range, list.subspan(begin, range.size()))) << begin;
    }
  }
  EXPECT_TRUE(std::ranges::equal(scattered->body.get_list(), list));
}

/// The recursive definition of RFC 6962, section 2.1.
Hash compute_reference_root(std::span<const Bytes> transactions) {
  if (transactions.empty()) return compute_sha256({});
  if (transactions.size() == 1) return compute_sha256({Bytes{0}, transactions[0]});
  const std::size_t left_count = std::bit_floor(transactions.size() - 1);
  return compute_sha256({Bytes{1}, compute_reference_root(transactions.first(left_count)),
                         compute_reference_root(transactions.subspan(left_count))});
}

TEST(Merkle, MatchesCertificateTransparencyVector) {
  std::vector<Hash> ids;
  for (const char* hex : {"", "00", "10", "2021", "3031", "40414243", "5051525354555657",
                          "606162636465666768696a6b6c6d6e6f"}) {
    ids.push_back(compute_transaction_id(parse_hex("leaf", hex)));
  }
  EXPECT_EQ(to_hex(compute_merkle_root(ids)),
            "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");
}

TEST(Merkle, MatchesRecursiveDefinition) {
  TestRandom random(1);
  for (const std::size_t count : {0, 1, 2, 3, 5, 7, 33, 255, 256, 257, 513, 1'500, 65'537}) {
    SCOPED_TRACE(count);
    const auto transactions = make_random_transactions(random, count, 1, 70);
    const BlockPtr block = make_test_block(transactions);
    EXPECT_EQ(block->header.transaction_root, compute_reference_root(transactions));
    EXPECT_EQ(compute_merkle_root(block->body.transaction_ids), block->header.transaction_root);
    EXPECT_EQ(compute_chunk_roots(block->body.transaction_ids), block->body.chunk_roots);
    EXPECT_TRUE(verify_chunk_roots(block->header, block->body.chunk_roots));
  }
}

TEST(Merkle, RepeatingTheLastTransactionChangesTheRoot) {
  const BlockPtr block = make_test_block(std::vector<Bytes>{{1}, {2}, {3}});
  const BlockPtr mutated = make_test_block(std::vector<Bytes>{{1}, {2}, {3}, {3}});
  EXPECT_NE(block->header.transaction_root, mutated->header.transaction_root);
}

TEST(Merkle, InteriorNodeIsNotATransaction) {
  const BlockPtr block = make_test_block(std::vector<Bytes>{{1}, {2}});
  Bytes children;
  for (const Hash& id : block->body.transaction_ids) WireWriter(children).write_bytes(id);
  EXPECT_NE(compute_transaction_id(children), block->header.transaction_root);
}

TEST(Merkle, RejectsAnotherLevelAsChunkRoots) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 600);
  EXPECT_FALSE(verify_chunk_roots(block->header, {&block->header.transaction_root, 1}));
  EXPECT_FALSE(verify_chunk_roots(block->header, block->body.transaction_ids));
}

TEST(Header, RoundTripsInTheDocumentedLayout) {
  const BlockPtr block = make_test_block(std::vector<Bytes>{{1, 2}, {3}}, {.extra = {9, 8, 7, 6}});
  const Bytes bytes = serialize_header(block->header);
  ASSERT_EQ(bytes.size(), 190U);
  const auto get_hex = [&](int offset, int size) {
    return to_hex(ByteSpan(bytes).subspan(offset, size));
  };
  EXPECT_EQ(get_hex(0, 36), "01000000" + to_hex(compute_chain_id(kTestChainName)));
  EXPECT_EQ(get_hex(36, 8), "0100000000000000");
  EXPECT_EQ(get_hex(76, 44), "020000000300000000000000" + to_hex(block->header.transaction_root));
  EXPECT_EQ(get_hex(184, 6), "040009080706");
  EXPECT_TRUE(verify_signature(block->header.producer_key, "blockrelay/header/v1",
                               compute_sha256({bytes}), block->signature));
  const SignedHeader parsed = parse_signed_header(bytes, block->signature);
  EXPECT_TRUE(parsed.header == block->header);
  EXPECT_TRUE(verify_header_signature(parsed));
}

TEST(Header, RejectsEveryTruncationAndAlteredByte) {
  Bytes bytes;
  WireWriter writer(bytes);
  write_signed_header(writer, *make_test_block(std::vector<Bytes>{{1}}, {.extra = {1}}));
  const auto is_accepted = [](ByteSpan input) {
    try {
      WireReader reader(input);
      return verify_header_signature(read_signed_header(reader));
    } catch (const InputError&) {
      return false;
    }
  };
  ASSERT_TRUE(is_accepted(bytes));
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(is_accepted(ByteSpan(bytes).first(offset))) << offset;
    Bytes altered = bytes;
    altered[offset] ^= 1;
    EXPECT_FALSE(is_accepted(altered)) << offset;
  }
}

TEST(Header, NamesTheViolatedLimit) {
  const auto is_rejected = [](const Header& header, const std::string& text) {
    return throws_error<InputError>([&] { parse_signed_header(serialize_header(header), {}); },
                                    text);
  };
  EXPECT_TRUE(is_rejected({.height = 0}, "height=0"));
  EXPECT_TRUE(is_rejected({.height = 1, .transaction_count = 4'194'305}, "count=4194305"));
  EXPECT_TRUE(
      is_rejected({.height = 1, .transaction_count = 999, .transaction_bytes = (1 << 30) + 1},
                  "transaction_bytes=1073741825"));
  EXPECT_TRUE(is_rejected({.height = 1, .transaction_bytes = 1}, "transaction_bytes=1"));
  EXPECT_TRUE(
      is_rejected({.height = 1, .transaction_count = 2, .transaction_bytes = 1}, "bytes=1"));
  EXPECT_TRUE(is_rejected({.height = 1, .extra = Bytes(513)}, "extra_length=513"));
}

TEST(TransactionList, NamesIndexOffsetAndValue) {
  const auto is_rejected = [](const std::string& tail_hex, const std::string& text) {
    return throws_error<InputError>(
        [&] { parse_transaction_list(parse_hex("list", "01000000aa" + tail_hex)); },
        "transaction 1 at offset 5: " + text);
  };
  EXPECT_TRUE(is_rejected("00000000", "length=0"));
  EXPECT_TRUE(is_rejected("01004000", "length=4194305"));
  EXPECT_TRUE(is_rejected("03000000aabb", "length=3 exceeds the 2 bytes"));
  EXPECT_TRUE(is_rejected("0300", "length is truncated"));
}

TEST(TransactionList, EnforcesTheCountLimitExactly) {
  Bytes list(5 * kMaxTransactionCount);
  for (std::size_t offset = 0; offset < list.size(); offset += 5) list[offset] = 1;
  EXPECT_EQ(parse_transaction_offsets(list).size(), kMaxTransactionCount + 1);
  append_transaction(list, Bytes{1});
  EXPECT_TRUE(throws_error<InputError>([&] { parse_transaction_offsets(list); },
                                       "transaction_count=4194305"));
}

TEST(TransactionList, EnforcesTheByteLimitExactly) {
  constexpr std::size_t kStride = kLengthPrefixBytes + kMaxTransactionBytes;
  const PageBuffer list(256 * kStride + 5);
  madvise(list.data(), list.size(), MADV_NOHUGEPAGE);  // Only the length prefixes become resident.
  for (std::size_t index = 0; index < 256; ++index) list.data()[index * kStride + 2] = 0x40;
  list.data()[256 * kStride] = 1;
  EXPECT_EQ(parse_transaction_list(list.get_span().first(256 * kStride)).size(), 256U);
  EXPECT_TRUE(throws_error<InputError>([&] { parse_transaction_list(list.get_span()); },
                                       "transaction_bytes=1073741825"));
}

TEST(BlockBodyBuilder, ResultDoesNotDependOnHowTheListIsSplit) {
  for (const std::uint64_t seed : get_test_seeds(12)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    auto transactions = make_random_transactions(random, seed % 6 * 3'072 + seed % 4 / 2);
    if (seed % 5 == 0) transactions.emplace_back(kMaxTransactionBytes);
    const Bytes list = make_transaction_list(transactions);
    BlockBodyBuilder builder(seed % 2 == 0 ? list.size() : kMaxListBytes);
    for (ByteSpan rest = list; !rest.empty();) {
      const std::size_t byte_count = std::min(rest.size(), random() % (2U << random() % 18));
      upload_bytes(builder, rest.first(byte_count));
      rest = rest.subspan(byte_count);
    }
    const BlockBody body = builder.finish();
    const BlockBody expected = build_block_body(list);
    EXPECT_TRUE(std::ranges::equal(body.get_list(), list));
    EXPECT_EQ(body.offsets, expected.offsets);
    EXPECT_EQ(body.transaction_ids, expected.transaction_ids);
    EXPECT_EQ(body.chunk_roots, expected.chunk_roots);
  }
}

TEST(BlockBodyBuilder, DividesChunksOfLargeTransactions) {
  TestRandom random(1);
  auto transactions = make_random_transactions(random, 600);
  for (const std::size_t index : {0, 1, 100, 255, 256, 510, 598}) {
    transactions[index].resize(1'100'000);
  }
  std::vector<Hash> ids(transactions.size());
  std::ranges::transform(transactions, ids.begin(), compute_transaction_id);
  const Bytes list = make_transaction_list(transactions);
  BlockBodyBuilder builder(list.size());
  for (std::size_t offset = 0; offset < list.size(); offset += 10'000) {
    upload_bytes(builder, ByteSpan(list).subspan(offset, std::min(10'000UL, list.size() - offset)));
  }
  for (const BlockBody& body : {builder.finish(), build_block_body(list)}) {
    EXPECT_TRUE(std::ranges::equal(body.transaction_ids, ids));
    EXPECT_EQ(body.chunk_roots, compute_chunk_roots(ids));
  }
}

// Short transactions outgrow the reserved IDs while tasks run, and long ones split chunks.
TEST(BlockBodyBuilder, HashesRunsOfShortAndLongTransactions) {
  TestRandom random(1);
  std::vector<Bytes> transactions;
  for (int run_index = 0; run_index < 2; ++run_index) {
    for (const auto& run : {make_random_transactions(random, 20'000, 1, 60),
                            make_random_transactions(random, 300, 4'000, 9'000)})
      transactions.insert(transactions.end(), run.begin(), run.end());
  }
  std::vector<Hash> ids(transactions.size());
  std::ranges::transform(transactions, ids.begin(), compute_transaction_id);
  const Bytes list = make_transaction_list(transactions);
  BlockBodyBuilder builder(list.size());
  upload_bytes(builder, list);
  for (const BlockBody& body : {builder.finish(), build_block_body(list)}) {
    EXPECT_TRUE(std::ranges::equal(body.transaction_ids, ids));
    EXPECT_EQ(body.chunk_roots, compute_chunk_roots(ids));
  }
}

TEST(BlockBodyBuilder, RejectsBadInputWhileHashing) {
  TestRandom random(1);
  const Bytes list = make_transaction_list(make_random_transactions(random, 10'000));
  const auto is_rejected = [&](const Bytes& tail, const std::string& text) {
    BlockBodyBuilder builder(list.size() + 4);
    upload_bytes(builder, list);
    EXPECT_EQ(builder.get_writable_bytes().size(), 4U);
    return throws_error<InputError>(
        [&] {
          upload_bytes(builder, tail);
          builder.finish();
        },
        text);
  };
  EXPECT_TRUE(is_rejected(Bytes(3), "truncated"));
  EXPECT_TRUE(is_rejected(Bytes(4), "length=0"));
}

TEST(BlockBody, CheckNamesTheContradictedField) {
  const BlockPtr block = make_test_block(std::vector<Bytes>{{1}, {2}});
  EXPECT_NO_THROW(check_body_matches_header(block->body, block->header));
  const auto is_rejected = [&](const std::vector<Bytes>& transactions, const std::string& text) {
    return throws_error<InputError>(
        [&] { check_body_matches_header(make_test_block(transactions)->body, block->header); },
        text);
  };
  EXPECT_TRUE(is_rejected({{1, 2}}, "transaction_count=2"));
  EXPECT_TRUE(is_rejected({{1}, {2, 3}}, "transaction_bytes=2"));
  EXPECT_TRUE(is_rejected({{2}, {1}}, "transaction_root="));
}

}  // namespace
}  // namespace blockrelay
