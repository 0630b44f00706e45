#include "index/index_updater.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/check.h"

namespace blockrelay {
namespace {

/// A larger batch needs fewer syncs for a prune, but a save may wait for one batch's transaction,
/// and on a full disk that transaction must fit the preallocated write-ahead log.
constexpr std::size_t kGarbageBatchSize = 32;
/// Trades memory against the number of ignored branches that can grow without a traversal.
constexpr std::size_t kMaxDetachedBlockCount = 1'024;

[[noreturn]] void throw_decision_conflict(const std::string& message) {
  throw DecisionError(DecisionError::Reason::kConflict, message);
}

/// Returns a side block that is stored if min_height is the prune height.
std::optional<BlockRow> find_side_block(IndexTables& tables, std::uint64_t min_height,
                                        std::uint64_t max_height) {
  std::optional<BlockRow> side_row;
  tables.visit_rows_downwards(max_height, [&](const BlockRow& row) {
    if (!row.is_on_main_chain && row.get_availability(min_height) == Availability::kStored) {
      side_row = row;
    }
    return !side_row && row.height >= min_height;
  });
  return side_row;
}

}  // namespace

std::vector<BlockId> IndexUpdater::append_events(std::span<const BlockEvent> events,
                                                 std::span<const SignedHeader> headers) {
  std::map<BlockId, const SignedHeader*> headers_by_id;
  for (const SignedHeader& header : headers) {
    add_header(header);
    headers_by_id[header.block_id] = &header;
  }
  std::vector<BlockId> unused_ids;
  for (const BlockEvent& event : events) {
    if (event.type == BlockState::kHeld) {
      if (!add_held_block(*headers_by_id.at(event.block_id))) unused_ids.push_back(event.block_id);
    } else {
      set_outcome(event);
    }
  }
  return unused_ids;
}

void IndexUpdater::add_header(const SignedHeader& header) {
  if (tables_.find_row(header.block_id)) return;
  tables_.insert_header(header, totals_.header_log_end);
  if (totals_.max_refused_height == 0) return;
  const std::optional<BlockRow> parent = tables_.find_row(header.header.parent_id);
  if (parent && parent->is_rejected) reject_subtree(tables_.find_row(header.block_id).value());
}

bool IndexUpdater::add_held_block(const SignedHeader& header) {
  if (const std::optional<BlockRow> row = find_entry_row(header.block_id)) {
    const bool is_absent = row->get_availability(totals_.prune_height) == Availability::kAbsent;
    if (is_absent) restore_block(*row, header);
    return is_absent || row->has_contents;
  }
  const BlockRow row{.block_id = header.block_id,
                     .parent_id = header.header.parent_id,
                     .height = header.header.height,
                     .held_sequence = ++totals_.event_sequence,
                     .list_bytes = header.header.get_list_bytes(),
                     .producer_key = header.header.producer_key};
  tables_.insert_row(row, header);
  tables_.insert_event(row.held_sequence, BlockState::kHeld, row);
  tables_.append_log_entry(row, totals_.log_end);
  count_row(row, 1);
  totals_.max_height = std::max(totals_.max_height, row.height);
  return true;
}

void IndexUpdater::restore_block(const BlockRow& row, const SignedHeader& header) {
  if (!row.has_events) {
    tables_.restore_header(row, header);
    tables_.insert_event(row.held_sequence, BlockState::kHeld, row);
    if (row.outcome_sequence != 0) {
      const bool is_revoked = row.state == BlockState::kHeld;
      tables_.insert_event(row.outcome_sequence, is_revoked ? BlockState::kInvalid : row.state,
                           row);
    }
  }
  // A peer may have passed the previous entry while the block was unavailable.
  tables_.append_log_entry(row, totals_.log_end);
  offer_tip(update_row(row, [&](BlockRow& block) {
    block.has_contents = block.has_events = true;
    block.producer_key = header.header.producer_key;
  }));
}

void IndexUpdater::set_outcome(const BlockEvent& event) {
  std::optional<BlockRow> row = find_entry_row(event.block_id);
  if (!row || row->state != BlockState::kHeld || !row->has_events || row->is_rejected) return;
  if (event.type == BlockState::kInvalid && row->outcome_sequence != 0) {
    return set_state_without_event(*row, BlockState::kInvalid);
  }
  row = update_row(*row, [&](BlockRow& block) {
    block.state = event.type;
    block.outcome_sequence = ++totals_.event_sequence;
  });
  tables_.insert_event(row->outcome_sequence, event.type, *row);
  offer_tip(*row);
  // A former checkpoint has descendants that were delivered before it.
  if (totals_.tip.block_id == row->block_id) move_tip(find_best_descendant(totals_.tip));
}

void IndexUpdater::set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) {
  const BlockReference head = get_delivered_block("head_id", head_id);
  std::optional<BlockReference> finalized = totals_.finalized;
  if (finalized_id) {
    const BlockReference block = get_delivered_block("finalized_id", *finalized_id);
    if (finalized && !is_ancestor(*finalized, block)) {
      throw_decision_conflict(fmt::format(
          "finalized_id={} is not the finalized block {} at height={} or its descendant",
          to_hex(*finalized_id), to_hex(finalized->block_id), finalized->height));
    }
    finalized = block;
  }
  if (finalized && !is_ancestor(*finalized, head)) {
    throw_decision_conflict(fmt::format("finalized_id={} is not head_id={} or its ancestor",
                                        to_hex(finalized->block_id), to_hex(head_id)));
  }
  // The best descendant of the previous head is also the best of any smaller subtree that has it.
  const bool keeps_tip =
      is_on_main_chain(head) &&
      std::max(head.height, totals_.checkpoint.height) >= get_tip_ancestor().height;
  totals_.head = head;
  totals_.finalized = finalized;
  if (keeps_tip) return;
  detached_ids_.clear();
  move_tip(find_best_descendant(get_tip_ancestor()));
}

void IndexUpdater::reject_block(const BlockId& block_id) {
  const BlockRow row = get_known_row(block_id);
  const BlockReference tip_ancestor = get_tip_ancestor();
  if (block_id == totals_.checkpoint.block_id ||
      (row.is_on_main_chain && row.height <= tip_ancestor.height)) {
    throw_decision_conflict(fmt::format(
        "block_id={} is the {} {} or its ancestor", to_hex(block_id),
        tip_ancestor == totals_.head ? "head" : "checkpoint", to_hex(tip_ancestor.block_id)));
  }
  if (!row.is_rejected && may_precede_checkpoint(row.get_reference())) {
    throw_decision_conflict(fmt::format(
        "block_id={} is or may be an ancestor of checkpoint={}:{}; prune it instead",
        to_hex(block_id), totals_.checkpoint.height, to_hex(totals_.checkpoint.block_id)));
  }
  totals_.max_refused_height = std::max(totals_.max_refused_height, row.height);
  if (row.is_on_main_chain) move_tip({row.height - 1, row.parent_id});
  reject_subtree(
      update_row(get_known_row(block_id), [](BlockRow& block) { block.is_rejection_root = true; }));
  // Readers skip this entry. A log that is restored from before the rejection lacks it, and so
  // refuses the cursors that have skipped the rejected blocks.
  if (!row.is_rejected) tables_.append_log_entry(row, totals_.log_end);
  if (!row.is_on_main_chain) return;
  // Only a block at the new tip's height or above can be better.
  std::vector<BlockId> candidate_ids;
  tables_.visit_rows_downwards(UINT64_MAX, [&](const BlockRow& block) {
    if (is_tip_candidate(block)) candidate_ids.push_back(block.block_id);
    return block.height >= totals_.tip.height;
  });
  for (const BlockId& candidate_id : candidate_ids) offer_tip(get_known_row(candidate_id));
}

bool IndexUpdater::may_precede_checkpoint(const BlockReference& block) {
  BlockReference ancestor = totals_.checkpoint;
  while (ancestor.height > block.height) {
    const std::optional<BlockRow> row = tables_.find_row(ancestor.block_id);
    if (!row) return true;
    ancestor = {ancestor.height - 1, row->parent_id};
  }
  return ancestor == block;
}

void IndexUpdater::reject_subtree(const BlockRow& row) {
  const auto reject_row = [&](const BlockRow& descendant, std::uint64_t /*parent_height*/) {
    if (descendant.is_rejected || descendant.is_on_main_chain ||
        descendant.block_id == totals_.checkpoint.block_id) {
      return false;
    }
    update_row(descendant, [](BlockRow& block) { block.is_rejected = true; });
    if (!descendant.was_held())
      totals_.max_refused_height = std::max(totals_.max_refused_height, descendant.height);
    return true;
  };
  if (reject_row(row, 0)) visit_descendants(row.get_reference(), reject_row);
}

void IndexUpdater::undo_rejection(const BlockId& block_id) {
  const BlockRow row = get_known_row(block_id);
  if (!row.is_rejected) return;
  for (auto ancestor = find_entry_row(row.parent_id); ancestor && ancestor->is_rejected;
       ancestor = find_entry_row(ancestor->parent_id)) {
    if (!ancestor->is_rejection_root) continue;
    throw_decision_conflict(
        fmt::format("block_id={} descends from the rejected block {}; undo that rejection first",
                    to_hex(block_id), to_hex(ancestor->block_id)));
  }
  const auto accept_row = [&](const BlockRow& descendant, std::uint64_t /*parent_height*/) {
    if (descendant.is_rejection_root && descendant.block_id != block_id) return false;
    const BlockRow accepted_row = update_row(
        descendant, [](BlockRow& block) { block.is_rejected = block.is_rejection_root = false; });
    if (accepted_row.has_contents) tables_.append_log_entry(accepted_row, totals_.log_end);
    offer_tip(accepted_row);
    return true;
  };
  accept_row(row, 0);
  visit_descendants(row.get_reference(), accept_row);
}

void IndexUpdater::set_prune_height(std::uint64_t below_height) {
  const std::uint64_t previous_height =
      std::exchange(totals_.prune_height, std::min<std::uint64_t>(below_height, INT64_MAX));
  if (below_height == previous_height) return;
  if (below_height > previous_height) {
    // As in reject_block. A peer finds a skipped main block through its descendants.
    if (const auto row = find_side_block(tables_, previous_height, below_height - 1)) {
      // Another decision may append the same block and delete different ones.
      totals_.log_end.digest ^= below_height;
      tables_.append_log_entry(*row, totals_.log_end);
    }
    return;
  }
  std::vector<BlockId> undeleted_ids;
  tables_.visit_rows_downwards(previous_height - 1, [&](const BlockRow& row) {
    if (row.get_availability(below_height) == Availability::kStored) {
      undeleted_ids.push_back(row.block_id);
    }
    return row.height >= below_height;
  });
  std::ranges::reverse(undeleted_ids);
  for (const BlockId& block_id : undeleted_ids) {
    tables_.append_log_entry(get_known_row(block_id), totals_.log_end);
  }
}

void IndexUpdater::set_checkpoint(const BlockReference& checkpoint) {
  if (checkpoint == totals_.checkpoint) return;
  if (const auto row = find_entry_row(checkpoint.block_id); row && row->is_rejected) {
    throw_decision_conflict(fmt::format(
        "checkpoint={}:{} is a rejected block; start without it and undo the rejection first",
        checkpoint.height, to_hex(checkpoint.block_id)));
  }
  const BlockReference previous_checkpoint = std::exchange(totals_.checkpoint, checkpoint);
  detached_ids_.clear();
  revoke_invalid_verdicts(checkpoint.block_id);
  if (previous_checkpoint.height > 0) revoke_invalid_verdicts(previous_checkpoint.block_id);

  const auto continues_checkpoint = [&](const BlockRow& child) {
    return child.is_on_main_chain && child.height == checkpoint.height + 1;
  };
  if (std::ranges::any_of(tables_.find_children(checkpoint.block_id), continues_checkpoint)) {
    if (totals_.tip != previous_checkpoint) return;
    // The marked blocks are only assumed to be the ancestors of the previous checkpoint.
    const std::optional<BlockRow> row = find_entry_row(previous_checkpoint.block_id);
    if (row && row->state == BlockState::kDelivered) return;
    if (totals_.finalized == previous_checkpoint) totals_.finalized.reset();
    if (totals_.head == previous_checkpoint) totals_.head = totals_.finalized;
    return move_tip(find_best_descendant(get_tip_ancestor()));
  }
  move_tip(checkpoint);
  if (totals_.finalized && !is_ancestor(*totals_.finalized, checkpoint)) totals_.finalized.reset();
  if (totals_.head && !is_ancestor(*totals_.head, checkpoint)) totals_.head = totals_.finalized;
  move_tip(find_best_descendant(checkpoint));
}

void IndexUpdater::revoke_invalid_verdicts(const BlockId& parent_id) {
  std::optional<std::uint64_t> parent_height;
  if (parent_id == totals_.checkpoint.block_id) {
    parent_height = totals_.checkpoint.height;
  } else if (const std::optional<BlockRow> parent = find_entry_row(parent_id)) {
    parent_height = parent->height;
  }
  for (const BlockRow& child : tables_.find_children(parent_id)) {
    if (child.state != BlockState::kInvalid) continue;
    if (parent_height && child.height != *parent_height + 1) continue;
    set_state_without_event(child, BlockState::kHeld);
  }
}

void IndexUpdater::set_state_without_event(const BlockRow& row, BlockState state) {
  // The tables store a state only together with a change of outcome_sequence.
  update_row(update_row(row, [](BlockRow& block) { block.outcome_sequence = 0; }),
             [&](BlockRow& block) {
               block.state = state;
               block.outcome_sequence = row.outcome_sequence;
             });
}

std::vector<BlockId> IndexUpdater::release_garbage() {
  std::vector<BlockId> block_ids;
  for (const BlockRow& row : tables_.find_garbage(totals_.prune_height, kGarbageBatchSize)) {
    update_row(row, [&](BlockRow& block) {
      block.has_contents = false;
      block.has_events = block.height >= totals_.prune_height;
    });
    block_ids.push_back(row.block_id);
  }
  return block_ids;
}

std::optional<BlockRow> IndexUpdater::find_entry_row(const BlockId& block_id) {
  const std::optional<BlockRow> row = tables_.find_row(block_id);
  return row && !row->is_pending() ? row : std::nullopt;
}

BlockRow IndexUpdater::get_known_row(const BlockId& block_id) {
  if (const auto row = find_entry_row(block_id); row && row->was_held()) return *row;
  throw DecisionError(DecisionError::Reason::kNotHeld,
                      fmt::format("block_id={} is not held", to_hex(block_id)));
}

BlockReference IndexUpdater::get_delivered_block(std::string_view field_name,
                                                 const BlockId& block_id) {
  if (block_id == totals_.checkpoint.block_id) return totals_.checkpoint;
  // It may be a former checkpoint, which has no row.
  if (totals_.finalized && block_id == totals_.finalized->block_id) return *totals_.finalized;
  const std::optional<BlockRow> row = find_entry_row(block_id);
  const bool is_rejected = row && row->is_rejected;
  if (!row || is_rejected || row->state != BlockState::kDelivered) {
    throw_decision_conflict(fmt::format("{}={} is {}", field_name, to_hex(block_id),
                                        is_rejected ? "rejected" : "not delivered"));
  }
  if (!row->is_on_main_chain && !is_ancestor(totals_.checkpoint, row->get_reference())) {
    throw_decision_conflict(fmt::format("{}={} is not on the chain of checkpoint={}:{}", field_name,
                                        to_hex(block_id), totals_.checkpoint.height,
                                        to_hex(totals_.checkpoint.block_id)));
  }
  return row->get_reference();
}

bool IndexUpdater::is_on_main_chain(const BlockReference& block) {
  if (block == totals_.checkpoint) return true;
  const std::optional<BlockRow> row = find_entry_row(block.block_id);
  return row ? row->is_on_main_chain : block.height < totals_.checkpoint.height;
}

bool IndexUpdater::is_ancestor(const BlockReference& ancestor, BlockReference block) {
  if (ancestor == BlockReference()) return true;  // The checkpoint before the first set_checkpoint.
  while (block.height > ancestor.height) {
    const std::optional<BlockRow> row = find_entry_row(block.block_id);
    if (!row || row->is_on_main_chain || block == totals_.checkpoint) {
      return is_on_main_chain(block) && is_on_main_chain(ancestor);
    }
    block = {block.height - 1, row->parent_id};
  }
  return block == ancestor;
}

BlockReference IndexUpdater::get_tip_ancestor() const {
  return totals_.head && totals_.head->height > totals_.checkpoint.height ? *totals_.head
                                                                          : totals_.checkpoint;
}

bool IndexUpdater::is_tip_candidate(const BlockRow& row) const {
  const Availability availability = row.get_availability(totals_.prune_height);
  return row.state == BlockState::kDelivered &&
         (availability == Availability::kStored || availability == Availability::kPruned);
}

bool IndexUpdater::is_better_tip(const BlockRow& row, const BlockReference& tip) {
  if (!is_tip_candidate(row)) return false;
  if (row.height != tip.height) return row.height > tip.height;
  const std::optional<BlockRow> tip_row = find_entry_row(tip.block_id);
  return tip_row && row.outcome_sequence < tip_row->outcome_sequence;
}

void IndexUpdater::offer_tip(const BlockRow& row) {
  if (!is_better_tip(row, totals_.tip)) return;
  if (!detached_ids_.contains(row.block_id) && !detached_ids_.contains(row.parent_id) &&
      is_ancestor(get_tip_ancestor(), row.get_reference())) {
    return move_tip(row.get_reference());
  }
  if (detached_ids_.size() >= kMaxDetachedBlockCount) detached_ids_.clear();
  detached_ids_.insert({row.block_id, row.parent_id});
}

BlockReference IndexUpdater::find_best_descendant(const BlockReference& ancestor) {
  BlockReference best_block = ancestor;
  visit_descendants(ancestor, [&](const BlockRow& row, std::uint64_t parent_height) {
    // A checkpoint with a wrong height has delivered children at wrong heights.
    if (row.state != BlockState::kDelivered || row.is_rejected || row.height != parent_height + 1) {
      return false;
    }
    if (is_better_tip(row, best_block)) best_block = row.get_reference();
    return true;
  });
  return best_block;
}

void IndexUpdater::move_tip(const BlockReference& tip) {
  if (tip == totals_.tip) return;
  const auto set_mark = [&](const BlockRow& row, bool is_marked) {
    update_row(row, [&](BlockRow& block) { block.is_on_main_chain = is_marked; });
  };
  // The fork point is the first main block below tip, or else the first block without a row.
  BlockReference fork_point = tip;
  std::vector<BlockId> branch_ids;
  for (auto row = find_entry_row(tip.block_id); row && !row->is_on_main_chain;
       row = find_entry_row(row->parent_id)) {
    branch_ids.push_back(row->block_id);
    fork_point = {row->height - 1, row->parent_id};
  }
  for (auto row = find_entry_row(totals_.tip.block_id);
       row && row->block_id != fork_point.block_id && row->height >= fork_point.height;
       row = find_entry_row(row->parent_id)) {
    set_mark(*row, false);
  }
  // The previous main chain may have a gap below its checkpoint, which that loop does not cross.
  visit_descendants(fork_point, [&](const BlockRow& row, std::uint64_t /*parent_height*/) {
    if (row.is_on_main_chain) set_mark(row, false);
    return row.is_on_main_chain;
  });
  for (const BlockId& block_id : branch_ids) set_mark(get_known_row(block_id), true);
  totals_.tip = tip;
}

void IndexUpdater::visit_descendants(
    const BlockReference& ancestor,
    const std::function<bool(const BlockRow& row, std::uint64_t parent_height)>& visitor) {
  for (std::vector<BlockReference> parents{ancestor}; !parents.empty();) {
    const BlockReference parent = parents.back();
    parents.pop_back();
    for (const BlockRow& child : tables_.find_children(parent.block_id)) {
      if (visitor(child, parent.height)) parents.push_back(child.get_reference());
    }
  }
}

BlockRow IndexUpdater::update_row(const BlockRow& previous_row,
                                  const std::function<void(BlockRow&)>& change) {
  BlockRow row = previous_row;
  change(row);
  tables_.update_row(previous_row, row);
  count_row(previous_row, -1);
  count_row(row, 1);
  return row;
}

void IndexUpdater::count_row(const BlockRow& row, int sign) {
  if (!row.has_contents) return;
  totals_.held_count += sign;
  totals_.list_bytes += sign * row.list_bytes;
  if (row.state == BlockState::kHeld) totals_.waiting_count += sign;
  usage_changes_.add_block(row, sign);
}

}  // namespace blockrelay
