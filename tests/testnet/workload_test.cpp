#include "testnet/scenario/workload.h"

#include <gtest/gtest.h>
#include <lzma.h>

#include <algorithm>
#include <cmath>

#include "base/whole_file.h"
#include "block/merkle.h"
#include "block/transaction_list.h"
#include "tests/support/temporary_directory.h"
#include "tests/testnet/test_plan.h"

namespace blockrelay::testnet {
namespace {

/// Blocks of 15,000 transactions and 3,200,000 B.
Plan create_workload_plan(const std::string& workload_keys, const std::string& forks = "") {
  return create_test_plan(
      {"network.scale=10", "workload={" + workload_keys + "}", "fork=[" + forks + "]"});
}

std::vector<std::string> split_transactions(ByteSpan list) {
  std::vector<std::string> transactions;
  for (const ByteSpan transaction : parse_transaction_list(list)) {
    transactions.emplace_back(reinterpret_cast<const char*>(transaction.data()),
                              transaction.size());
  }
  return transactions;
}

template <typename Value>
double count_common_values(const std::vector<Value>& first, const std::vector<Value>& second) {
  const std::set<Value> values(first.begin(), first.end());
  return std::ranges::count_if(second, [&](const Value& value) { return values.contains(value); });
}

std::vector<double> list_sorted_lengths(const std::string& sizes) {
  const Plan plan = create_workload_plan("transaction_sizes='" + sizes + "'");
  const WorkloadBlockPtr block = Workload(plan).get_block(0);
  EXPECT_EQ(block->list.size(), 3'200'000u + 4 * 15'000);
  std::vector<double> lengths;
  for (const ByteSpan transaction : parse_transaction_list(block->list)) {
    lengths.push_back(transaction.size());
  }
  EXPECT_EQ(lengths.size(), 15'000u);
  std::ranges::sort(lengths);
  return lengths;
}

TEST(Workload, SizesFollowTheirDistribution) {
  const std::vector<double> fixed = list_sorted_lengths("fixed");
  EXPECT_EQ(fixed.front(), 213);
  EXPECT_EQ(fixed.back(), 214);
  const std::vector<double> lognormal = list_sorted_lengths("lognormal");
  EXPECT_NEAR(std::log(lognormal[12'620] / lognormal[7'500]), 0.6, 0.03);  // 84.1% is one sigma.
  const std::vector<double> pareto = list_sorted_lengths("pareto");
  EXPECT_NEAR(1 / std::log10(pareto[13'500] / pareto[0]), 1.2, 0.06);
  EXPECT_LE(pareto.back(), 100'000);
}

TEST(Workload, BlocksAreDeterministicAndDisjoint) {
  const Plan plan = create_workload_plan("");
  const Bytes list = Workload(plan).get_block(1)->list;
  EXPECT_TRUE(list == Workload(plan).get_block(1)->list);
  EXPECT_EQ(count_common_values(split_transactions(list),
                                split_transactions(Workload(plan).get_block(2)->list)),
            0);
  const Workload workload(plan);
  const ByteSpan extra = workload.get_unrelated_lists().at(0).bytes;
  const auto unrelated = split_transactions(Bytes(extra.begin(), extra.end()));
  EXPECT_EQ(unrelated.size(), 15'000u);
  EXPECT_EQ(count_common_values(split_transactions(list), unrelated), 0);
}

TEST(Workload, MissesArePrivateSharedOrIndependent) {
  const Plan plan = create_workload_plan("miss_percent=20");
  const Workload workload(plan);
  const WorkloadBlockPtr block = workload.get_block(0);
  const NodeIndex producer = plan.blocks[0].producer;
  const auto private_misses = workload.get_missing_indexes(*block, producer);
  const auto first = workload.get_missing_indexes(*block, (producer + 1) % 32);
  const auto second = workload.get_missing_indexes(*block, (producer + 2) % 32);
  EXPECT_NEAR(private_misses.size(), 750, 100);
  EXPECT_NEAR(first.size(), 3'000, 180);
  EXPECT_EQ(count_common_values(first, private_misses), private_misses.size());
  EXPECT_NEAR(count_common_values(first, second), 1'500 + 13'500 / 81.0, 150);
}

TEST(Workload, ExtremeMissRatesAreExact) {
  for (const auto& [keys, expected_count] : {std::pair{"miss_percent=0", 0u},
                                             {"miss_percent=100", 15'000u},
                                             {"miss_percent=100, shared_miss_fraction=1", 15'000u},
                                             {"cold_node_percent=100", 15'000u}}) {
    const Plan plan = create_workload_plan(keys);
    const Workload workload(plan);
    const NodeIndex node = plan.blocks[0].producer ^ 1;
    EXPECT_EQ(workload.get_missing_indexes(*workload.get_block(0), node).size(), expected_count);
  }
}

TEST(Workload, PoolHasEverythingButTheMissesInAnotherOrder) {
  const Plan plan = create_workload_plan("");
  const Workload workload(plan);
  const WorkloadBlockPtr block = workload.get_block(0);
  auto expected = split_transactions(block->list);
  for (const std::uint32_t index : workload.get_missing_indexes(*block, 7)) expected[index].clear();
  std::erase(expected, "");
  auto pool = split_transactions(workload.build_pool_list(*block, 7));
  EXPECT_FALSE(pool == expected);
  std::ranges::sort(pool);
  std::ranges::sort(expected);
  EXPECT_TRUE(pool == expected);
}

TEST(Workload, CompetitorsOverlapAndAgreeOnCommonMisses) {
  const Plan plan = create_workload_plan("miss_percent=20", "{block=0, overlap_percent=60}");
  const Workload workload(plan);
  const WorkloadBlockPtr first = workload.get_block(0);
  const WorkloadBlockPtr second = workload.get_block(1);
  const auto transactions = split_transactions(first->list);
  EXPECT_NEAR(count_common_values(transactions, split_transactions(second->list)), 9'000, 220);
  for (const NodeIndex node : {plan.blocks[0].producer, plan.blocks[1].producer, 0u, 1u, 2u}) {
    std::vector<std::string> misses;
    for (const std::uint32_t index : workload.get_missing_indexes(*first, node)) {
      misses.push_back(transactions[index]);
    }
    const auto competitor_pool = split_transactions(workload.build_pool_list(*second, node));
    EXPECT_EQ(count_common_values(misses, competitor_pool), 0);
  }
}

Bytes compress_xz(ByteSpan input) {
  Bytes output(lzma_stream_buffer_bound(input.size()));
  std::size_t size = 0;
  EXPECT_EQ(lzma_easy_buffer_encode(0, LZMA_CHECK_CRC32, nullptr, input.data(), input.size(),
                                    output.data(), &size, output.size()),
            LZMA_OK);
  output.resize(size);
  return output;
}

TEST(Workload, TransactionsAreIncompressible) {
  const Plan plan = create_test_plan({"network.scale=100"});
  EXPECT_GT(compress_xz(Workload(plan).get_block(0)->list).size(), 320'000u);
}

TEST(Workload, ReadsPlainAndCompressedFilesAndRejectsTruncatedOnes) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/block.txs";
  Bytes list;
  for (const char* text : {"a", "second transaction", "third"}) {
    append_transaction(list, to_byte_span(text));
  }
  for (const Bytes& contents : {list, compress_xz(list)}) {
    write_synced_file(path, contents);
    const Plan plan = create_test_plan({"workload.transactions_file=" + path});
    EXPECT_EQ(Workload(plan).get_block(0)->list, list);
    const Bytes later_list = Workload(plan).get_block(1)->list;
    EXPECT_EQ(later_list.size(), list.size());
    EXPECT_EQ(count_common_values(split_transactions(list), split_transactions(later_list)), 0);

    write_synced_file(path, ByteSpan(contents).first(contents.size() - 1));
    EXPECT_THROW(Workload{plan}, InputError);
  }
}

TEST(Workload, OtherPoolsLackHalfOfTheTransactionsAfterTheDraft) {
  for (const std::string use : {"prefix", "reordered"}) {
    const Plan plan = create_test_plan({"network.scale=10", "workload.miss_percent=0",
                                        "workload.draft_lead_s=1", "workload.draft_use=" + use});
    const Workload workload(plan);
    const WorkloadBlockPtr block = workload.get_block(0);
    EXPECT_EQ(block->drafted_count, 12'000u);
    EXPECT_EQ(std::ranges::is_sorted(block->selection_order), use == "prefix");
    EXPECT_TRUE(workload.get_missing_indexes(*block, plan.blocks[0].producer).empty());
    const auto indexes = workload.get_missing_indexes(*block, plan.blocks[0].producer ^ 1);
    EXPECT_NEAR(indexes.size(), 1'500, 150);
    EXPECT_TRUE(
        std::ranges::all_of(indexes, [&](std::size_t index) { return block->is_recent[index]; }));
  }
}

TEST(Workload, SortedOrderKeepsTheTransactionsAndTheirMisses) {
  const auto list_ids = [](const char* order) {
    const Plan plan =
        create_test_plan({"network.scale=100", std::string("workload.transaction_order=") + order});
    const Workload workload(plan);
    const WorkloadBlockPtr block = workload.get_block(0);
    std::vector<Hash> ids(block->get_count());
    compute_transaction_ids(parse_transaction_list(block->list), ids);
    std::set<Hash> missing_ids;
    for (const std::uint32_t index : workload.get_missing_indexes(*block, 3)) {
      missing_ids.insert(ids[index]);
    }
    return std::pair(ids, missing_ids);
  };
  auto [random_ids, random_misses] = list_ids("random");
  const auto [sorted_ids, sorted_misses] = list_ids("sorted");
  EXPECT_NE(random_ids, sorted_ids);
  std::ranges::sort(random_ids);
  EXPECT_EQ(random_ids, sorted_ids);
  EXPECT_EQ(random_misses, sorted_misses);
}

TEST(Workload, NoUnrelatedListExceedsTheLimitsThatABlockMeets) {
  const Plan plan = create_test_plan({"network.scale=150", "workload.pool_extra_factor=2.5"});
  const Workload workload(plan);
  std::vector<std::size_t> counts;
  for (const SharedBytes& list : workload.get_unrelated_lists()) {
    counts.push_back(parse_transaction_list(list.bytes).size());
  }
  EXPECT_EQ(counts, (std::vector<std::size_t>{1'000, 1'000, 500}));
}

}  // namespace
}  // namespace blockrelay::testnet
