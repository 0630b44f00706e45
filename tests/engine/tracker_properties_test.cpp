// Checks what must hold for a BlockTracker after any sequence of inputs.
#include "tests/engine/tracker_harness.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

class RandomTrackerRun : public TrackerHarness {
 public:
  explicit RandomTrackerRun(std::uint64_t seed) : random_(seed) {
    while (blocks_.size() < kBlockCount) {
      // Producer 0 is the busiest, and the last one is not in the producer set.
      constexpr std::array<std::uint8_t, 10> kProducers{0, 0, 0, 0, 0, 1, 1, 2, 2, kProducerCount};
      const BlockPtr parent = blocks_.empty() || random_() % 5 == 0 ? nullptr : draw_block();
      blocks_.push_back(make_block(kProducers[random_() % kProducers.size()], parent));
    }
  }

  void run_random_step(std::set<State>& reached_states) {
    const auto is_active = [&](const BlockPtr& block) {
      return assemblies.contains(block->block_id) || saving_ids.contains(block->block_id) ||
             verified_blocks.contains(block->block_id);
    };
    std::vector<BlockPtr> inactive_blocks;
    std::ranges::remove_copy_if(blocks_, std::back_inserter(inactive_blocks), is_active);
    const std::set<BlockId> previous_stream_ids = stream_ids;
    const BlockPtr target = draw_block();
    apply_random_operation(target);
    execute_actions();
    for (const BlockPtr& block : blocks_) {
      const BlockId& block_id = block->block_id;
      if (block == target || !stored_ids.contains(block_id) || is_deleted(block)) continue;
      EXPECT_EQ(stream_ids.contains(block_id), previous_stream_ids.contains(block_id));
    }
    for (const BlockPtr& block : inactive_blocks) {
      if (is_active(block) && !published_ids_.contains(block->block_id)) check_admission(block);
    }
    check_limits();
    for (const BlockPtr& block : blocks_) {
      check_resources(block);
      if (const auto state = find_state(block)) reached_states.insert(*state);
    }
  }

  /// With one correct holder and enough time, every needed block is saved, and nothing remains.
  void check_completion() {
    for (int round = 0; round < 100; ++round, now += 20s) {
      for (const BlockPtr& block : blocks_) {
        if (!stored_ids.contains(block->block_id)) {
          offer_header(block, HeaderSource::kHeldLog, kLinkCount);
        }
        if (assemblies.contains(block->block_id)) verify_block(block);
        if (saving_ids.contains(block->block_id)) finish_save(block);
      }
      run_update();
      if (!tracker.has_unfinished_blocks()) break;
    }
    for (const BlockPtr& block : blocks_) {
      EXPECT_TRUE(is_excluded(block) || stored_ids.contains(block->block_id));
      EXPECT_TRUE(!stored_ids.contains(block->block_id) || resolved_ids.contains(block->block_id));
    }
    stream_ids.clear();
    verified_blocks.clear();
    now += 1h;
    run_update();
    EXPECT_TRUE(tracker.get_records().empty() && assemblies.empty() && limiter.is_idle());
  }

 private:
  static constexpr std::size_t kBlockCount = 24;
  static constexpr LinkId kLinkCount = 3;

  BlockPtr draw_block() { return blocks_[random_() % blocks_.size()]; }

  BlockPtr find_parent(const BlockPtr& block) const {
    const auto parent = std::ranges::find(blocks_, block->header.parent_id, &Block::block_id);
    return parent == blocks_.end() ? nullptr : *parent;
  }

  bool has_ancestor(const BlockPtr& block, const auto& predicate) const {
    const BlockPtr parent = find_parent(block);
    return parent && (predicate(parent->block_id) || has_ancestor(parent, predicate));
  }

  bool is_rejected(const BlockId& block_id) const {
    const auto block = std::ranges::find(blocks_, block_id, &Block::block_id);
    return block != blocks_.end() &&
           (rejected_ids.contains(block_id) || is_rejected((*block)->header.parent_id));
  }

  bool is_deleted(const BlockPtr& block) const {
    return is_rejected(block->block_id) || block->header.height < index.get_prune_height();
  }

  bool is_refused(const BlockPtr& block) const {
    return is_deleted(block) || invalid_ids_.contains(block->block_id) ||
           block->header.height <= index.get_finalized_height() ||
           block->header.producer_key[0] == kProducerCount;
  }

  bool is_excluded(const BlockPtr& block) const {
    return is_refused(block) || is_rejected(block->header.parent_id);
  }

  /// The block has just begun to use resources.
  void check_admission(const BlockPtr& block) const {
    EXPECT_FALSE(is_excluded(block) || stored_ids.contains(block->block_id));
    const auto is_descendant_producer = [&](const BlockPtr& other) {
      return !limiter.is_limited(other->header.producer_key) &&
             has_ancestor(other, [&](const BlockId& id) { return id == block->block_id; });
    };
    const BlockRecord* record = tracker.find_record(block->block_id);
    EXPECT_TRUE(!limiter.is_limited(block->header.producer_key) ||
                (record->assembly && !record->holders.empty() &&
                 std::ranges::any_of(blocks_, is_descendant_producer)));
  }

  void check_limits() {
    std::map<std::pair<PublicKey, BlockRecord::Reservation>, int> reserved_counts;
    int unsaved_count = 0;
    for (const BlockPtr& block : blocks_) {
      const BlockId& block_id = block->block_id;
      unsaved_count += saving_ids.contains(block_id) && !published_ids_.contains(block_id);
      if (!assemblies.contains(block_id)) continue;
      const BlockRecord& record = *tracker.find_record(block_id);
      const Assembly& assembly = assemblies.at(block_id);
      EXPECT_TRUE(record.has_reservation() || !(assembly.is_fetching || assembly.is_resumed));
      int& reserved_count = reserved_counts[{record.charged_producer, record.reservation}];
      EXPECT_LE(reserved_count += record.has_reservation(), 2);
    }
    EXPECT_LE(unsaved_count, 4);
  }

  void check_resources(const BlockPtr& block) {
    const BlockId& block_id = block->block_id;
    const std::optional<State> state = find_state(block);
    EXPECT_EQ(assemblies.contains(block_id), state == State::kAssembling);
    EXPECT_EQ(saving_ids.contains(block_id), state == State::kSaving);
    EXPECT_TRUE(state >= State::kAssembling ||
                (!stream_ids.contains(block_id) && !verified_blocks.contains(block_id)));
    EXPECT_TRUE(state == State::kAssembling || partial_lists_[block_id].expired());
    EXPECT_TRUE(!is_deleted(block) || !state || state == State::kSaving);
    if (state != State::kAssembling) return;
    EXPECT_GT(block->header.height, index.get_finalized_height());
    for (const LinkId link_id : tracker.find_record(block_id)->holders) {
      EXPECT_TRUE(assemblies.at(block_id).holders.contains(link_id));
    }
  }

  void apply_random_operation(const BlockPtr& block) {
    const BlockId& block_id = block->block_id;
    const LinkId link_id = random_() % kLinkCount;
    if (const auto choice = random_() % 400; choice < 130) {
      offer_random_header(block, static_cast<HeaderSource>(random_() % 3), link_id);
    } else if (choice < 280) {
      advance_block(block);
    } else if (choice < 330) {
      has_disk_failure = choice < 290;
      run_update();
      for (const auto& [reference, record] : tracker.get_records()) {
        EXPECT_TRUE(!is_rejected(record.get_header().parent_id) || is_rejected(reference.block_id));
      }
    } else if (choice < 350) {
      now += std::array<Duration, 4>{100ms, 300ms, 2s, 10s}[random_() % 4];
    } else if (choice < 360) {
      tracker.remove_holder(block_id, link_id);
    } else if (choice < 364) {
      tracker.remove_peer(link_id);
      for (const auto& [reference, record] : tracker.get_records()) {
        EXPECT_FALSE(record.get_holder_set()[link_id]);
      }
    } else if (choice < 368) {
      apply_random_decision(block_id);
    } else if (choice < 370) {
      if (stored_ids.contains(block_id) || is_excluded(block)) return;
      tracker.publish_block(now, verified_blocks[block_id] = block);
      published_ids_.insert(block_id);
    } else if (!assemblies.contains(block_id)) {
      if (choice < 385) submit_block(block);
      if (choice >= 385) verified_blocks.erase(block_id);
      if (choice >= 392) stream_ids.erase(block_id);
    }
  }

  void offer_random_header(const BlockPtr& block, HeaderSource source, LinkId link_id) {
    const std::optional<State> previous_state = find_state(block);
    HeaderOffer forged_offer{.link_id = link_id, .header = *block, .source = source};
    forged_offer.header.signature[0] = 1;
    if (random_() % 2 == 0) forged_offer.is_signature_valid = false;
    // A holder's copy of a known header is not used.
    EXPECT_TRUE(tracker.admit_header(now, forged_offer).outcome != Outcome::kTracked ||
                (previous_state && source == HeaderSource::kHeldLog));
    execute_actions();
    EXPECT_EQ(find_state(block), previous_state);

    offer_header(block, source, link_id);
    EXPECT_TRUE(!is_rejected(block->header.parent_id) || is_refused(block) || previous_state ||
                stored_ids.contains(block->block_id));
    if (previous_state == State::kAssembling || !assemblies.contains(block->block_id)) return;
    EXPECT_TRUE(source != HeaderSource::kFetchRelay || relayed_ids_.insert(block->block_id).second);
  }

  void advance_block(const BlockPtr& block) {
    const BlockId& block_id = block->block_id;
    if (saving_ids.contains(block_id)) return finish_save(block);
    if (!assemblies.contains(block_id)) return;
    const auto partial_list = std::make_shared<int>();
    partial_lists_[block_id] = partial_list;
    tracker.set_early_offer(block_id, {.partial_list = {.owner = partial_list}});
    if (const auto choice = random_() % 16; choice < 6) {
      poll_supply(block, /*is_supplying=*/choice < 2);
    } else if (choice < 8) {
      reserve_memory(block);
    } else if (choice < 14) {
      verify_block(block);
    } else if (choice == 14) {
      tracker.handle_allocation_failure(now, block_id);
    } else {
      tracker.handle_invalid_block(block_id);
      invalid_ids_.insert(block_id);
    }
  }

  void apply_random_decision(const BlockId& block_id) {
    IndexTotals totals = index.get_totals();
    if (const auto choice = random_() % 8; choice < 4) {
      rejected_ids.insert(block_id);
      return set_rejections(rejected_ids);
    } else if (choice == 4) {
      totals.finalized = {1, block_id};
    } else if (choice == 5) {
      totals.prune_height = random_() % 4;
    } else {
      set_rejections({});
    }
    index.apply_decision(totals);
    tracker.apply_decisions();
  }

  TestRandom random_;
  /// A parent precedes its children.
  std::vector<BlockPtr> blocks_;
  std::set<BlockId> relayed_ids_, published_ids_, invalid_ids_;
  std::map<BlockId, std::weak_ptr<int>> partial_lists_;
};

TEST(TrackerProperties, HoldUnderRandomInput) {
  std::set<BlockTracker::State> reached_states;
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/40)) {
    SCOPED_TRACE(describe_seed(seed));
    RandomTrackerRun run(seed);
    for (int step = 0; step < 400; ++step) {
      run.run_random_step(reached_states);
      ASSERT_FALSE(HasFailure()) << "step=" << step;
    }
    run.check_completion();
  }
  EXPECT_EQ(reached_states.size(), BlockRecord::kStateCount);
}

}  // namespace
}  // namespace blockrelay
