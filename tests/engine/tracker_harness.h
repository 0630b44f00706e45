// A BlockTracker whose actions are executed on plain containers.
#pragma once

#include <gtest/gtest.h>

#include "engine/block_tracker.h"

namespace blockrelay {

/// Fails the test if an action releases what was not acquired, or acquires something twice. Blocks
/// have no bodies, and none is ever delivered.
class TrackerHarness : private JobRunner {
 public:
  using State = BlockTracker::State;
  using Outcome = BlockTracker::Verdict::Outcome;

  static constexpr std::uint8_t kProducerCount = 3;
  /// The ProducerBudget, the window and the unsaved bytes each admit only two such blocks.
  static constexpr std::uint64_t kBlockBytes = 130 << 20;
  /// A burst of two blocks, and then one in about 100 s.
  static constexpr GrowthLimit kGrowthLimit{kBlockBytes / 100, 5 * kBlockBytes / 2};

  struct Assembly {
    const BlockAssembly* address = nullptr;
    bool is_fetching = false;
    bool is_resumed = false;
    std::set<LinkId> holders;
  };

  TrackerHarness() { limiter.finish_catch_up(); }

  JobRunner& get_job_runner() { return *this; }

  BlockPtr make_block(std::uint8_t producer, const BlockPtr& parent = nullptr) {
    const Header header{.height = parent ? parent->header.height + 1 : 1,
                        .parent_id = parent ? parent->block_id : BlockId(),
                        .transaction_count = 100,
                        .transaction_bytes = kBlockBytes,
                        .producer_key = {producer}};
    blocks_.push_back(std::make_shared<Block>(Block{{header, BlockId{1, ++block_count_}}}));
    add_tree_header(*blocks_.back());
    return blocks_.back();
  }

  /// Replaces the rejections. The tree has the header of every block that make_block has made.
  void set_rejections(std::set<BlockId> block_ids) {
    rejected_ids = std::move(block_ids);
    std::destroy_at(&tree);
    std::construct_at(&tree, index, limiter, [] {});
    for (const BlockPtr& block : blocks_) add_tree_header(*block);
    tracker.apply_decisions();
  }

  Outcome offer_header(const BlockPtr& block, HeaderSource source, LinkId link_id = 0) {
    const HeaderOffer offer{
        .link_id = link_id, .header = *block, .source = source, .is_signature_valid = true};
    const Outcome outcome = tracker.admit_header(now, offer).outcome;
    execute_actions();
    return outcome;
  }

  Outcome submit_block(const BlockPtr& block) {
    const bool is_expected = tracker.would_admit(*block);
    const Outcome outcome = tracker.submit_block(now, {block}, {}, {}).outcome;
    EXPECT_EQ(outcome == Outcome::kTracked, is_expected);
    if (outcome == Outcome::kTracked) verified_blocks[block->block_id] = block;
    execute_actions();
    return outcome;
  }

  void poll_supply(const BlockPtr& block, bool is_supplying, TimePoint fetch_time = kDistantPast) {
    if (tracker.handle_supply(now, block->block_id, {is_supplying, fetch_time})) {
      execute_actions();
      run_update();
    }
    execute_actions();
  }

  bool reserve_memory(const BlockPtr& block) {
    const bool is_reserved = tracker.reserve_memory(block->block_id);
    execute_actions();
    return is_reserved;
  }

  void verify_block(const BlockPtr& block) {
    tracker.handle_verified_block(now, block, {.missing_bytes = kBlockBytes}, kDistantPast);
    verified_blocks[block->block_id] = block;
    execute_actions();
  }

  void finish_save(const BlockPtr& block) {
    commit_block(block);
    run_update();
  }

  void commit_block(const BlockPtr& block) {
    const Header& header = block->header;
    ASSERT_EQ(saving_ids.erase(block->block_id), 1u);
    const BlockEvent event{BlockState::kHeld, block->block_id, header.parent_id, header.height};
    index.apply_commit({&event, 1}, index.get_totals(), /*are_deliveries_due=*/false);
    stored_ids.insert(block->block_id);
    ++stored_counts[header.producer_key];
    tracker.handle_finished_save(now, block->block_id, /*is_stored=*/true);
  }

  /// Stores blocks of producer until it is limited.
  void exceed_growth_limit(std::uint8_t producer) {
    while (!limiter.is_limited({producer})) {
      const BlockPtr block = make_block(producer);
      ASSERT_EQ(submit_block(block), Outcome::kTracked);
      finish_save(block);
    }
  }

  void run_update(const std::multimap<PublicKey, BlockId>& gaps = {}) {
    const auto find_block = [&](const BlockId& block_id) {
      return verified_blocks.contains(block_id) ? verified_blocks.at(block_id) : nullptr;
    };
    tracker.update_verified_blocks(now, has_disk_failure, find_block, [&](const BlockId& block_id) {
      return stream_ids.contains(block_id);
    });
    tracker.start_downloads(now, gaps);
    execute_actions();
  }

  void execute_actions() {
    while (const auto action = tracker.poll_action()) {
      std::visit([&](const auto& fields) { execute_action(fields); }, *action);
    }
    tracker.check_invariants();
  }

  std::optional<State> find_state(const BlockPtr& block) const {
    const auto entry = tracker.get_records().find(get_block_reference(*block));
    if (entry == tracker.get_records().end()) return std::nullopt;
    return entry->second.state;
  }

  TimePoint now{1h};
  bool has_disk_failure = false;
  std::map<BlockId, Assembly> assemblies;
  /// Stands for the BlockCache.
  std::map<BlockId, BlockPtr> verified_blocks;
  std::set<BlockId> stream_ids, saving_ids, stored_ids;
  std::set<BlockId> resolved_ids, rejected_ids, delayed_ids, stalled_ids;
  std::map<PublicKey, std::int64_t> stored_counts;
  BlockIndex index{{}, /*capacity=*/256};
  HeaderValidator validator{{}, ProducerSet({{{0}}, {{1}}, {{2}}}), index};
  GrowthLimiter limiter{kGrowthLimit, [this](const PublicKey& key) {
                          const std::int64_t count = stored_counts[key];
                          return ProducerUsage{count, count * std::int64_t{kBlockBytes}};
                        }};
  HeaderTree tree{index, limiter, [] {}};
  BlockTracker tracker{index, tree, validator, limiter};

 private:
  void submit_job(Job /*job*/) override {}

  void add_tree_header(const SignedHeader& header) {
    tree.add_header(header,
                    rejected_ids.contains(header.block_id) ||
                        tree.get_connection(header.header.parent_id) == Connection::kRejected);
  }

  void execute_action(const StartAssembly& action) {
    const BlockId& block_id = action.header.block_id;
    const BlockAssembly& assembly = tracker.set_assembly(
        block_id, create_block_assembly(action.header, {this, [] { return PoolSnapshot(); }}));
    EXPECT_TRUE(assemblies.emplace(block_id, Assembly{&assembly}).second);
    EXPECT_TRUE(stream_ids.insert(block_id).second);
  }
  void execute_action(const AddHolder& action) {
    assemblies.at(action.block_id).holders.insert(action.link_id);
  }
  void execute_action(const StartFetch& action) {
    EXPECT_FALSE(std::exchange(assemblies.at(action.block_id).is_fetching, true));
  }
  void execute_action(const ResumeMatch& action) {
    EXPECT_FALSE(std::exchange(assemblies.at(action.block_id).is_resumed, true));
  }
  void execute_action(const ReleaseAssembly& action) {
    EXPECT_EQ(assemblies.at(action.block_id).address, action.assembly.get());
    EXPECT_TRUE(verified_blocks.contains(action.block_id) || !stream_ids.contains(action.block_id))
        << "an unfinished stream has outlived its assembly";
    assemblies.erase(action.block_id);
  }
  void execute_action(const ReleaseBlock& action) {
    stream_ids.erase(action.block_id);
    verified_blocks.erase(action.block_id);
  }
  void execute_action(const SaveBlock& action) {
    EXPECT_TRUE(saving_ids.insert(action.block->block_id).second);
  }
  void execute_action(const ReportStall& action) { stalled_ids.insert(action.block.block_id); }
  void execute_action(const ReportDelay& action) { delayed_ids.insert(action.header.block_id); }
  void execute_action(const ResolveBlock& action) { resolved_ids.insert(action.block_id); }

  std::vector<BlockPtr> blocks_;
  std::uint8_t block_count_ = 0;
};

}  // namespace blockrelay
