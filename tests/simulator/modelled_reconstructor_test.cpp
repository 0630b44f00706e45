#include "testnet/simulator/modelled_reconstructor.h"

#include <gtest/gtest.h>

#include <numeric>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "testnet/simulator/modelled_matches.h"
#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

TEST(ModelledReconstructor, DecodesTwiceAfterAFalseMatchAtTheComputedRate) {
  constexpr std::size_t kMissingCount = 900, kTrialCount = 1'000;
  const Plan plan = create_test_plan({"network.scale=150"});
  BlockBody body = build_block_body(Workload(plan).get_block(0)->list);
  SignedHeader header;
  set_header_commitment(header.header, body);
  const auto block = std::make_shared<Block>(Block{header, std::move(body)});
  const CatalogEntry entry{.block = block,
                           .transactions = parse_transaction_list(block->body.get_list()),
                           .equal_length_probability = get_equal_length_probability(block->body)};
  const std::vector<Hash> pool_ids(600'000);
  const auto pool = std::make_shared<PoolSnapshot>(PoolSnapshot{{.ids = pool_ids}});
  std::vector<std::uint32_t> missing_indexes(kMissingCount);
  std::iota(missing_indexes.begin(), missing_indexes.end(), 0);

  std::size_t false_match_count = 0;
  for (std::size_t trial = 0; trial < kTrialCount; ++trial) {
    std::memcpy(block->block_id.data(), &trial, sizeof(trial));
    const auto reconstructor =
        create_modelled_reconstructor(entry, [&] { return missing_indexes; });
    reconstructor->run_step({.manifest_symbols = {{}}, .pool = pool});
    const StepResult result = reconstructor->run_step(
        {.body_symbols = std::vector<IndexedSymbol>(1'000), .decodes_body = true});
    if (result.block) continue;
    false_match_count += result.changes.verification.false_match_count;
    EXPECT_FALSE(result.stream.is_decoder_prepared);
    EXPECT_EQ(reconstructor->run_step({.decodes_body = true}).block, block);
  }
  const ShortIdFormat format = choose_short_id_format(*block, {pool_ids.size()});
  const double expected_count = kTrialCount * kMissingCount * entry.equal_length_probability *
                                pool_ids.size() / std::exp2(format.bit_count);
  ASSERT_GT(expected_count, 20);
  EXPECT_NEAR(false_match_count, expected_count, 3 * std::sqrt(expected_count));
}

}  // namespace
}  // namespace blockrelay::testnet
