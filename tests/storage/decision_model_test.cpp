// Compares both stores with a model that derives every answer from the whole block tree.
#include <gtest/gtest.h>

#include "testnet/disk/memory_block_store.h"
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"

namespace blockrelay {
namespace {

class TreeModel {
 public:
  explicit TreeModel(std::uint64_t seed) : random_(seed) {
    nodes_.push_back({.header = {.block_id = get_genesis_reference().block_id}});
  }

  void run_random_operation(BlockStore& store) {
    const std::size_t index = draw_recent_index();
    const std::uint64_t choice = random_() % 20;
    if (choice < 9) return add_child(store, index);
    if (choice < 12) return set_head(store, index);
    if (choice < 14) return reject_block(store, index);
    if (choice < 17) return undo_rejection(store, index);
    if (choice < 18) return set_prune_height(store);
    prune_store(store, 0);
    for (std::size_t other = 1; other < nodes_.size(); ++other) {
      if (get_availability(other) != Availability::kStored) nodes_[other].has_contents = false;
    }
  }

  /// Also saves the absent blocks again, in random order, as a node would.
  void check_store(BlockStore& store) {
    std::vector<std::size_t> absent_indexes;
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      ASSERT_EQ(store.find_entry(get_id(index)).value().availability, get_availability(index));
      if (get_availability(index) == Availability::kAbsent) absent_indexes.push_back(index);
    }
    std::ranges::shuffle(absent_indexes, random_);
    for (const std::size_t index : absent_indexes) save_node(store, index);

    std::size_t tip = head_;
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      if (get_height(index) > get_height(tip) && is_ancestor(head_, index) && !is_rejected(index)) {
        tip = index;
      }
    }
    const IndexTotals totals = store.get_totals();
    ASSERT_EQ(totals.tip, get_block_reference(nodes_[tip].header));
    ASSERT_EQ(totals.head.value_or(totals.checkpoint).block_id, get_id(head_));
    ASSERT_EQ(totals.finalized.value_or(totals.checkpoint).block_id, get_id(finalized_));
    std::map<PublicKey, ProducerUsage> usages;
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      const Header& header = nodes_[index].header.header;
      ProducerUsage& usage = usages[header.producer_key];
      if (!nodes_[index].has_contents) continue;
      ASSERT_EQ(store.find_entry(get_id(index)).value().is_on_main_chain, is_ancestor(index, tip));
      ++usage.block_count;
      usage.list_bytes += header.get_list_bytes();
    }
    for (const auto& [key, usage] : usages) ASSERT_EQ(store.get_producer_usage(key), usage);
  }

 private:
  struct TreeNode {
    SignedHeader header;
    std::size_t parent_index = 0;
    bool is_rejection_root = false;
    bool has_contents = false;
  };

  std::size_t draw_recent_index() {
    return nodes_.size() - 1 - random_() % std::min<std::size_t>(nodes_.size(), 10);
  }
  const BlockId& get_id(std::size_t index) const { return nodes_[index].header.block_id; }
  std::uint64_t get_height(std::size_t index) const { return nodes_[index].header.header.height; }

  bool is_ancestor(std::size_t ancestor, std::size_t index) const {
    while (index > ancestor) index = nodes_[index].parent_index;
    return index == ancestor;
  }

  bool is_rejected(std::size_t index) const {
    while (index != 0 && !nodes_[index].is_rejection_root) index = nodes_[index].parent_index;
    return index != 0;
  }

  Availability get_availability(std::size_t index) const {
    if (is_rejected(index)) return Availability::kRejected;
    if (get_height(index) < prune_height_) return Availability::kPruned;
    return nodes_[index].has_contents ? Availability::kStored : Availability::kAbsent;
  }

  /// Expects decision to succeed exactly if is_allowed, which it returns.
  static bool run_decision(bool is_allowed, const std::function<void()>& decision) {
    if (is_allowed) {
      EXPECT_NO_THROW(decision());
    } else {
      EXPECT_THROW(decision(), DecisionError);
    }
    return is_allowed;
  }

  void save_node(BlockStore& store, std::size_t index) {
    const SignedHeader& header = nodes_[index].header;
    store.append_events(std::array{make_event(BlockState::kHeld, header),
                                   make_event(BlockState::kDelivered, header)},
                        {&header, 1});
    nodes_[index].has_contents = true;
  }

  void add_child(BlockStore& store, std::size_t index) {
    if (random_() % 4 == 0 || is_rejected(index)) index = head_;
    nodes_.push_back({make_unsigned_header(get_block_reference(nodes_[index].header), random_() % 3,
                                           nodes_.size()),
                      index});
    save_node(store, nodes_.size() - 1);
  }

  void set_head(BlockStore& store, std::size_t index) {
    const bool finalizes = random_() % 2 == 0;
    const std::size_t finalized = finalizes ? draw_recent_index() : finalized_;
    const bool is_allowed =
        !is_rejected(index) && is_ancestor(finalized_, finalized) && is_ancestor(finalized, index);
    const auto finalized_id = finalizes ? std::optional(get_id(finalized)) : std::nullopt;
    if (!run_decision(is_allowed, [&] { store.set_head(get_id(index), finalized_id); })) return;
    head_ = index;
    finalized_ = finalized;
  }

  void reject_block(BlockStore& store, std::size_t index) {
    if (run_decision(!is_ancestor(index, head_), [&] { store.reject_block(get_id(index)); })) {
      nodes_[index].is_rejection_root = true;
    }
  }

  void undo_rejection(BlockStore& store, std::size_t index) {
    if (run_decision(index != 0 && !is_rejected(nodes_[index].parent_index),
                     [&] { store.undo_rejection(get_id(index)); })) {
      nodes_[index].is_rejection_root = false;
    }
  }

  void set_prune_height(BlockStore& store) {
    prune_height_ = random_() % (get_height(finalized_) + 2);
    store.set_prune_height(prune_height_);
  }

  TestRandom random_;
  /// In the order of delivery. The first is the genesis.
  std::vector<TreeNode> nodes_;
  std::size_t head_ = 0;
  std::size_t finalized_ = 0;
  std::uint64_t prune_height_ = 0;
};

void compare_with_model(std::uint64_t seed, const std::function<BlockStore&(int step)>& get_store) {
  TreeModel model(seed);
  for (int step = 0; step < 200; ++step) {
    SCOPED_TRACE(describe_seed(seed) + ", step " + std::to_string(step));
    BlockStore& store = get_store(step);
    store.set_checkpoint(get_genesis_reference());
    model.run_random_operation(store);
    ASSERT_NO_FATAL_FAILURE(model.check_store(store));
  }
}

TEST(DecisionModel, MatchesTheMemoryStore) {
  for (const std::uint64_t seed : get_test_seeds(40)) {
    MemoryBlockStore store;
    ASSERT_NO_FATAL_FAILURE(compare_with_model(seed, [&](int) -> BlockStore& { return store; }));
  }
}

TEST(DecisionModel, MatchesTheDiskStoreAcrossPowerLossesCompactionsAndRebuilds) {
  for (const std::uint64_t seed : get_test_seeds(10)) {
    MemoryFileSystem disk(seed);
    std::optional<DiskBlockStore> store;
    const auto get_store = [&](int step) -> BlockStore& {
      if (step % 25 != 0) return *store;
      const auto expected = store ? std::optional(dump_store(*store)) : std::nullopt;
      disk.lose_power();
      store.reset();
      disk.restart();
      if (step % 50 != 0) IndexFiles::remove_files(disk, "/data/index.sqlite");
      DiskStoreOptions options = make_store_options();
      options.compaction_margin_bytes = 16 << 10;
      store.emplace(options, disk);
      EXPECT_TRUE(!expected || dump_store(*store) == expected);
      return *store;
    };
    ASSERT_NO_FATAL_FAILURE(compare_with_model(seed, get_store));
  }
}

}  // namespace
}  // namespace blockrelay
