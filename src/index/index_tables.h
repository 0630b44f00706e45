// The rows of a store's index, and the operations on them that IndexUpdater needs.
#pragma once

#include <functional>

#include "index/block_store.h"

namespace blockrelay {

/// A node of the header tree. Until its kHeld event it has neither contents nor events.
struct BlockRow {
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;
  BlockState state = BlockState::kHeld;
  std::uint64_t held_sequence = 0;
  std::uint64_t outcome_sequence = 0;
  std::uint64_t list_bytes = 0;
  /// Valid only if has_events.
  PublicKey producer_key{};
  bool is_on_main_chain = false;
  bool is_rejected = false;
  /// The ledger has rejected this block itself, not only an ancestor.
  bool is_rejection_root = false;
  bool has_contents = true;
  /// Only a prune deletes the events.
  bool has_events = true;

  BlockReference get_reference() const { return {height, block_id}; }
  bool was_held() const { return held_sequence != 0; }
  bool is_pending() const { return !was_held() && !is_rejected; }

  Availability get_availability(std::uint64_t prune_height) const {
    if (is_rejected) return Availability::kRejected;
    if (height < prune_height) return Availability::kPruned;
    return has_contents ? Availability::kStored : Availability::kAbsent;
  }

  StoredBlock make_entry(std::uint64_t prune_height) const {
    return {.block_id = block_id,
            .parent_id = parent_id,
            .height = height,
            .state = state,
            .held_sequence = held_sequence,
            .outcome_sequence = outcome_sequence,
            .availability = get_availability(prune_height),
            .is_on_main_chain = is_on_main_chain,
            .producer_key = producer_key};
  }
};

/// Stores rows and applies no rule. No row is ever deleted.
class IndexTables {
 public:
  /// Returns whether to continue. It may call find_row.
  using RowVisitor = std::function<bool(const BlockRow& row)>;

  virtual ~IndexTables() = default;

  virtual std::optional<BlockRow> find_row(const BlockId& block_id) = 0;
  /// In the order of held_sequence.
  virtual std::vector<BlockRow> find_children(const BlockId& parent_id) = 0;
  /// Visits the rows with has_events up to max_height, the highest first.
  virtual void visit_rows_downwards(std::uint64_t max_height, const RowVisitor& visitor) = 0;
  /// Returns at most max_count distinct rows that are below prune_height and have events, or are
  /// rejected and have contents. The result is empty only if there is no such row.
  virtual std::vector<BlockRow> find_garbage(std::uint64_t prune_height, std::size_t max_count) = 0;

  /// Inserts a pending row, appends it to the header log, and advances log_end.
  virtual void insert_header(const SignedHeader& header, LogCursor& log_end) = 0;
  /// Replaces a pending row with one whose state and flags have their default values.
  virtual void insert_row(const BlockRow& row, const SignedHeader& header) = 0;
  /// Deletes the events if has_events becomes false.
  virtual void update_row(const BlockRow& previous_row, const BlockRow& row) = 0;
  virtual void restore_header(const BlockRow& row, const SignedHeader& header) = 0;
  virtual void insert_event(std::uint64_t sequence, BlockState type, const BlockRow& row) = 0;
  /// Appends the block to the held log, and advances log_end.
  virtual void append_log_entry(const BlockRow& row, LogCursor& log_end) = 0;
};

}  // namespace blockrelay
