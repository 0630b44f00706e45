// Compares the BlockTracker with a naive model of its specification under random input.
#include "engine/block_tracker.h"

#include <gtest/gtest.h>

#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

using TrackerState = BlockTracker::State;
using VerdictOutcome = BlockTracker::Verdict::Outcome;

constexpr std::size_t kModelBlockCount = 24;
constexpr std::uint8_t kModelProducerCount = 3;
constexpr LinkId kModelLinkCount = 3;
/// The ProducerBudget, the window and the unsaved bytes each admit only their minimum of such
/// blocks.
constexpr std::uint64_t kModelBlockBytes = 130 << 20;
constexpr int kModelSideBlockLimit = 3;

/// Keeps every block in an array, and derives each count by scanning it. Only the root is
/// delivered.
struct TrackerModel {
  struct Entry {
    BlockPtr block;
    std::optional<std::size_t> parent_index;
    std::uint8_t producer = 0;
    std::optional<TrackerState> state;
    std::set<LinkId> holders;
    HeaderSource source{};
    bool is_stored = false, is_invalid = false, is_rejected = false, was_relayed = false;
    bool is_fetching = false, has_foreign_child = false;
    TimePoint start_time, progress_time;
    std::optional<TimePoint> stall_time;
    int stall_count = 0;
  };

  int count_entries(const auto& predicate) const {
    return std::ranges::count_if(entries, predicate);
  }

  int count_in_state(TrackerState state, std::optional<std::uint8_t> producer = {}) const {
    return count_entries([&](const Entry& other) {
      return other.state == state && other.producer == producer.value_or(other.producer);
    });
  }

  int count_assemblies(const Entry& entry, bool is_download) const {
    return count_entries([&](const Entry& other) {
      return other.state == TrackerState::kAssembling && other.producer == entry.producer &&
             (other.source == HeaderSource::kHeldLog) == is_download;
    });
  }

  bool can_save(const Entry& entry) const {
    const int limit = count_in_state(TrackerState::kSaving, entry.producer) > 0 ? 2 : 4;
    return count_in_state(TrackerState::kSaving) < limit;
  }

  bool can_store(const Entry& entry, bool includes_pending = true) const {
    const int pending_count =
        includes_pending * (count_in_state(TrackerState::kSaving, entry.producer) +
                            count_in_state(TrackerState::kAssembling, entry.producer));
    return (pending_count == 0 && !entry.parent_index) ||
           side_counts[entry.producer] + pending_count <
               kModelSideBlockLimit * (1 + entry.has_foreign_child);
  }

  bool is_parent_rejected(const Entry& entry) const {
    return entry.parent_index && entries[*entry.parent_index].is_rejected;
  }

  static void erase_record(Entry& entry) {
    entry.state.reset();
    entry.holders.clear();
    entry.stall_time.reset();
    entry.stall_count = 0;
    entry.has_foreign_child = false;
  }

  static void return_to_missing(Entry& entry) {
    entry.state = TrackerState::kMissing;
    if (entry.holders.empty()) erase_record(entry);
  }

  void start_assembly(Entry& entry, HeaderSource source) const {
    entry.state = TrackerState::kAssembling;
    entry.source = source;
    entry.was_relayed |= source == HeaderSource::kFetchRelay;
    entry.is_fetching = false;
    entry.start_time = entry.progress_time = now;
  }

  void stall_assembly(Entry& entry) const {
    entry.stall_time = now;
    entry.stall_count = std::min(entry.stall_count + 1, 5);
    return_to_missing(entry);
  }

  bool admit_header(Entry& entry, HeaderSource source, LinkId link_id) {
    if (!entry.state) {
      if (entry.is_stored || entry.is_rejected || entry.is_invalid) return false;
      entry.is_rejected = is_parent_rejected(entry);
      if (entry.is_rejected) return false;
    }
    if (source == HeaderSource::kHeldLog) {
      entry.state = entry.state.value_or(TrackerState::kMissing);
      if (entry.holders.insert(link_id).second) {
        entry.stall_time.reset();
        entry.progress_time = now;
      }
      return true;
    }
    const bool is_relayed = source == HeaderSource::kFetchRelay;
    if (is_relayed && (entry.state || entry.was_relayed || !can_save(entry))) return false;
    if (entry.state >= TrackerState::kAssembling) return entry.state == TrackerState::kAssembling;
    if (count_assemblies(entry, /*is_download=*/false) >= 2 || !can_store(entry)) return false;
    start_assembly(entry, source);
    return true;
  }

  static void remove_holder(Entry& entry, LinkId link_id) {
    entry.holders.erase(link_id);
    if (entry.holders.empty() && entry.state < TrackerState::kAssembling) erase_record(entry);
  }

  void apply_rejections() {
    for (Entry& entry : entries) {
      if (!entry.state) continue;
      entry.is_rejected |= is_parent_rejected(entry);
      if (entry.is_rejected && entry.state != TrackerState::kSaving) erase_record(entry);
    }
  }

  void mark_parent(const Entry& entry) {
    if (!entry.state || !entry.parent_index || !entries[*entry.parent_index].state) return;
    Entry& parent = entries[*entry.parent_index];
    parent.has_foreign_child |= entry.has_foreign_child || entry.producer != parent.producer;
  }

  void start_downloads() {
    std::map<std::pair<std::optional<TimePoint>, BlockReference>, Entry*> candidates;
    for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
      mark_parent(*entry);
      if (!entry->state || entry->state >= TrackerState::kAssembling) continue;
      entry->state = can_store(*entry, false) ? TrackerState::kMissing : TrackerState::kDelayed;
      if (entry->stall_time && now - *entry->stall_time < 1s) continue;
      candidates[{entry->stall_time, get_block_reference(*entry->block)}] = &*entry;
    }
    for (const auto& [key, entry] : candidates) {
      const int window_count = count_entries([&](const Entry& other) {
        return other.state == TrackerState::kSaving ||
               (other.state == TrackerState::kAssembling &&
                other.source == HeaderSource::kHeldLog && !other.holders.empty() &&
                now - other.progress_time < 2s);
      });
      const int download_count = count_assemblies(*entry, /*is_download=*/true);
      if ((window_count < 2 || (!entry->parent_index && download_count == 0)) &&
          download_count < 2 && can_save(*entry) && can_store(*entry)) {
        start_assembly(*entry, HeaderSource::kHeldLog);
      }
    }
  }

  void handle_supply(Entry& entry, bool is_supplying) const {
    if (is_supplying && now - entry.start_time < 90s) {
      entry.progress_time = now;
    } else {
      entry.is_fetching |= entry.source != HeaderSource::kPropagation || !entry.holders.empty() ||
                           now - entry.progress_time >= 300ms;
    }
    if (now - entry.progress_time >= BlockTracker::kStallTimeout * (1 << entry.stall_count)) {
      stall_assembly(entry);
    }
  }

  /// A parent precedes its children.
  std::vector<Entry> entries;
  std::array<int, kModelProducerCount> side_counts{};
  TimePoint now{1h};
};

/// Applies each operation to both, and executes the tracker's actions on sets of block IDs.
class TrackerComparison {
 public:
  explicit TrackerComparison(std::uint64_t seed) : random_(seed) {
    for (std::uint8_t index = 0; index < kModelBlockCount; ++index) {
      TrackerModel::Entry entry{.producer =
                                    static_cast<std::uint8_t>(random_() % kModelProducerCount)};
      Header header{.height = 1,
                    .transaction_count = 1,
                    .transaction_bytes = kModelBlockBytes,
                    .producer_key = {entry.producer}};
      if (index > 0 && random_() % 5 > 0) {
        entry.parent_index = random_() % index;
        const Block& parent = *model_.entries[*entry.parent_index].block;
        header.height = parent.header.height + 1;
        header.parent_id = parent.block_id;
      }
      entry.block = std::make_shared<Block>(Block{{header, BlockId{1, index}}});
      model_.entries.push_back(entry);
    }
  }

  void run_random_operation() {
    TrackerModel::Entry& entry = model_.entries[random_() % kModelBlockCount];
    const BlockId& block_id = entry.block->block_id;
    const LinkId link_id = random_() % kModelLinkCount;
    const auto choice = random_() % 200;
    if (choice < 60) {
      offer_header(entry, static_cast<HeaderSource>(random_() % 3), link_id);
    } else if (choice < 130) {
      advance_block(entry);
    } else if (choice < 160) {
      tracker_.start_downloads(model_.now);
      model_.apply_rejections();
      model_.start_downloads();
    } else if (choice < 180) {
      model_.now += std::array<Duration, 4>{100ms, 300ms, 2s, 10s}[random_() % 4];
    } else if (choice < 188) {
      tracker_.remove_holder(block_id, link_id);
      TrackerModel::remove_holder(entry, link_id);
    } else if (choice < 190) {
      tracker_.remove_peer(link_id);
      for (auto& other : model_.entries) TrackerModel::remove_holder(other, link_id);
    } else if (choice < 196) {
      model_.side_counts[entry.producer] = random_() % 7;
    } else if (choice == 196) {
      tracker_.apply_decisions({&block_id, 1});
      entry.is_rejected = true;
      model_.apply_rejections();
    } else if (choice == 197) {
      tracker_.forget_rejections();
      for (auto& other : model_.entries) other.is_rejected = false;
    } else if (!entry.is_stored && !model_.is_parent_rejected(entry)) {
      tracker_.publish_block(model_.now, entry.block);
      entry.state = TrackerState::kSaving;
    }
  }

  void compare_states(std::set<TrackerState>& reached_states) {
    execute_actions();
    tracker_.check_invariants();
    for (const TrackerModel::Entry& entry : model_.entries) {
      const BlockId& block_id = entry.block->block_id;
      const BlockTracker::Record* record = tracker_.find_record(block_id);
      const bool is_assembling = entry.state == TrackerState::kAssembling;
      ASSERT_EQ(record ? std::optional(record->state) : std::nullopt, entry.state);
      ASSERT_EQ(assemblies_.contains(block_id), is_assembling);
      ASSERT_EQ(saving_ids_.contains(block_id), entry.state == TrackerState::kSaving);
      if (record == nullptr) continue;
      reached_states.insert(record->state);
      ASSERT_EQ(std::set(record->holders.begin(), record->holders.end()), entry.holders);
      ASSERT_TRUE(!is_assembling || assemblies_.at(block_id) == entry.is_fetching);
    }
  }

 private:
  void offer_header(TrackerModel::Entry& entry, HeaderSource source, LinkId link_id) {
    HeaderOffer offer{
        .link_id = link_id, .header = *entry.block, .source = source, .has_foreign_child = false};
    VerdictOutcome outcome = tracker_.admit_header(model_.now, offer).outcome;
    if (outcome == VerdictOutcome::kRequiresSignature) {
      offer.is_signature_valid = random_() % 8 > 0;
      outcome = tracker_.admit_header(model_.now, offer).outcome;
    } else {
      ASSERT_TRUE(entry.state || outcome != VerdictOutcome::kTracked) << "unchecked signature";
    }
    ASSERT_EQ(outcome == VerdictOutcome::kTracked,
              offer.is_signature_valid != false && model_.admit_header(entry, source, link_id));
  }

  void advance_block(TrackerModel::Entry& entry) {
    const auto& [header, block_id, signature] = static_cast<const SignedHeader&>(*entry.block);
    if (entry.state == TrackerState::kSaving) {
      const BlockEvent event{BlockState::kHeld, block_id, header.parent_id, header.height};
      index_.apply_commit({&event, 1}, {}, /*are_deliveries_due=*/false);
      tracker_.handle_finished_save(block_id);
      model_.mark_parent(entry);
      entry.is_stored = true;
      return TrackerModel::erase_record(entry);
    }
    if (entry.state != TrackerState::kAssembling) return;
    if (const auto choice = random_() % 16; choice < 10) {
      tracker_.handle_supply(model_.now, block_id, choice < 3, kDistantPast);
      model_.handle_supply(entry, choice < 3);
    } else if (choice < 14) {
      // Fetched data would suspend the other blocks' timeouts, so it is dated long ago.
      tracker_.handle_verified_block(TimePoint(), entry.block, {}, kDistantPast);
      assemblies_.erase(block_id);
      if (!model_.can_save(entry)) return TrackerModel::return_to_missing(entry);
      entry.state = TrackerState::kSaving;
    } else if (choice == 14) {
      tracker_.handle_allocation_failure(model_.now, block_id);
      model_.stall_assembly(entry);
    } else {
      tracker_.handle_invalid_block(block_id);
      entry.is_invalid = true;
      TrackerModel::erase_record(entry);
    }
  }

  void execute_actions() {
    while (const auto action = tracker_.poll_action()) {
      if (const auto* start = std::get_if<StartAssembly>(&*action)) {
        EXPECT_TRUE(assemblies_.emplace(start->header.block_id, false).second);
      } else if (const auto* fetch = std::get_if<StartFetch>(&*action)) {
        EXPECT_FALSE(std::exchange(assemblies_.at(fetch->block_id), true));
      } else if (const auto* release = std::get_if<ReleaseAssembly>(&*action)) {
        EXPECT_EQ(assemblies_.erase(release->block.block_id), 1u);
      } else if (const auto* save = std::get_if<SaveBlock>(&*action)) {
        EXPECT_TRUE(saving_ids_.insert(save->block->block_id).second);
      } else if (const auto* resolution = std::get_if<ResolveBlock>(&*action)) {
        saving_ids_.erase(resolution->block_id);
      }
    }
  }

  ProducerUsage get_usage(const PublicKey& key) const {
    const std::int64_t block_count = model_.side_counts[key[0]];
    return {.side_block_count = block_count,
            .side_bytes = block_count * static_cast<std::int64_t>(kModelBlockBytes)};
  }

  TestRandom random_;
  TrackerModel model_;
  BlockIndex index_{{}, kModelBlockCount};
  HeaderValidator validator_{
      {}, ProducerSet({{PublicKey{0}}, {PublicKey{1}}, {PublicKey{2}}}), index_};
  BlockTracker tracker_{index_,
                        validator_,
                        {index_, std::bind_front(&TrackerComparison::get_usage, this),
                         kModelSideBlockLimit*(kModelBlockBytes + (1 << 20))}};
  /// The value is true once the fetch has started.
  std::map<BlockId, bool> assemblies_;
  std::set<BlockId> saving_ids_;
};

TEST(BlockTracker, AgreesWithTheReferenceModel) {
  std::set<TrackerState> reached_states;
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/40)) {
    SCOPED_TRACE(describe_seed(seed));
    TrackerComparison comparison(seed);
    for (int step = 0; step < 600; ++step) {
      comparison.run_random_operation();
      comparison.compare_states(reached_states);
      ASSERT_FALSE(HasFailure()) << "step=" << step;
    }
  }
  EXPECT_EQ(reached_states.size(), 4u);
}

}  // namespace
}  // namespace blockrelay
