#include "sync/chain_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "index/records.h"

namespace blockrelay {
namespace {

/// A shorter interval reports a stall sooner, but must exceed the time from a peer's announcement
/// to the admission of its header.
constexpr Duration kChainCheckInterval = 2s;

}  // namespace

void ChainMonitor::Evidence::read_tips(BlockStore& store, std::span<const PeerTip> tips,
                                       const IndexTotals& totals) {
  std::set<BlockId> undelivered_ids;
  for (const PeerTip& tip : tips) {
    const std::optional<StoredBlock>& entry = add_lookup(store, tip.block.block_id, lookups);
    if (entry && entry->state != BlockState::kDelivered &&
        entry->availability == Availability::kStored) {
      undelivered_ids.insert(entry->block_id);
      gaps[entry->block_id] = {entry->height - 1, entry->parent_id};
    }
  }
  if (gaps.empty()) return;
  const TreeSummary summary = read_tree_summary(store, totals, 0, undelivered_ids);
  for (auto& [block_id, gap] : gaps) {
    if (summary.gaps_by_waiting_id.contains(block_id))
      gap = summary.gaps_by_waiting_id.at(block_id);
    // A wrong checkpoint height makes a block invalid, and the lowest waiting block shows that.
    const std::optional<StoredBlock>& entry = add_lookup(store, gap.block_id, lookups);
    if (!entry || entry->state == BlockState::kHeld) continue;
    for (const StoredBlock& block :
         store.find_waiting_blocks(BlockIndex::get_tip(totals).height + 1, 1)) {
      gap = {block.height - 1, block.parent_id};
      add_lookup(store, gap.block_id, lookups);
    }
  }
}

void ChainMonitor::update_state(TimePoint now, std::vector<PeerTip> tips,
                                const std::function<LinkSet()>& get_chosen_links) {
  const bool has_all_tips = std::ranges::all_of(tips, [&](const PeerTip& tip) {
    return index_.find_delivered_height(tip.block.block_id).has_value();
  });
  if (has_all_tips) {
    stall_.reset();
    check_time_ = kNoDeadline;
    return;
  }
  if (find_stall() == nullptr) stall_.reset();
  if (check_time_ == kNoDeadline) {
    snapshot_ = {index_.get_tip(), tips};
    check_time_ = now + kChainCheckInterval;
  }
  if (now < check_time_ || std::exchange(is_check_running_, true)) return;

  const auto evidence = std::make_shared<Evidence>();
  std::vector<PeerTip> all_tips = tips;
  all_tips.insert(all_tips.end(), snapshot_.peer_tips.begin(), snapshot_.peer_tips.end());
  auto run = [evidence, all_tips, totals = index_.get_totals()](BlockStore& store) {
    evidence->read_tips(store, all_tips, totals);
  };
  auto complete = [this, evidence, tips = std::move(tips), chosen_links = get_chosen_links(),
                   own_tip = index_.get_tip(), now,
                   check_time = check_time_](TimePoint, const StoreResult& result) {
    is_check_running_ = false;
    if (own_tip != index_.get_tip() || check_time != check_time_) return;
    stall_ = result.is_success()
                 ? count_votes(tips, chosen_links, *evidence)
                 : Stall{{WarningKind::kStorageFailure,
                          fmt::format("cannot read the index: {}; check the disk", result.error)},
                         own_tip};
    snapshot_ = {own_tip, tips};
    check_time_ = now + kChainCheckInterval;
  };
  store_.submit_operation(JobKind::kReadBlock, sizeof(StoredBlock),
                          {std::move(run), std::move(complete)});
}

void ChainMonitor::handle_catch_up() {
  // A node at the storage rate limit alternates between catching up and waiting.
  if (stall_ && stall_->own_tip != index_.get_tip() &&
      stall_->warning.kind != WarningKind::kStorageBudget) {
    stall_.reset();
  }
}

const OperatorWarning* ChainMonitor::find_stall() const {
  if (!stall_) return nullptr;
  const bool has_ended = stall_->peer_tip
                             ? index_.find_delivered_height(stall_->peer_tip->block_id).has_value()
                             : stall_->own_tip != index_.get_tip();
  return has_ended ? nullptr : &stall_->warning;
}

bool ChainMonitor::is_claim(const BlockReference& tip, const Evidence& evidence) const {
  return !evidence.lookups.at(tip.block_id) && get_progress_(tip.block_id) == BlockProgress::kNone;
}

bool ChainMonitor::has_kept_up(const PeerTip& tip, const Evidence& evidence) const {
  if (snapshot_.own_tip == index_.get_tip()) return false;
  const auto previous = std::ranges::find(snapshot_.peer_tips, tip.link_id, &PeerTip::link_id);
  if (previous == snapshot_.peer_tips.end()) return !stall_;
  const std::optional<StoredBlock>& entry = evidence.lookups.at(previous->block.block_id);
  if (entry && entry->state == BlockState::kDelivered) return true;
  return previous->block == tip.block &&
         (tip.block.height + 1 < index_.get_tip().height || is_claim(tip.block, evidence));
}

std::optional<BlockReference> ChainMonitor::find_peer_gap(const PeerTip& tip,
                                                          const Evidence& evidence) const {
  if (tree_.get_connection(tip.block.block_id) == Connection::kUnconnected)
    return tree_.find_branch_parent(tip.block);
  const auto previous = std::ranges::find(snapshot_.peer_tips, tip.link_id, &PeerTip::link_id);
  const bool uses_previous =
      !evidence.lookups.at(tip.block.block_id) && previous != snapshot_.peer_tips.end();
  const auto gap = evidence.gaps.find((uses_previous ? *previous : tip).block.block_id);
  return gap == evidence.gaps.end() ? std::nullopt : std::optional(gap->second);
}

std::optional<ChainMonitor::Stall> ChainMonitor::count_votes(std::span<const PeerTip> tips,
                                                             const LinkSet& chosen_links,
                                                             const Evidence& evidence) const {
  std::vector<PeerTip> stalled_tips;
  std::size_t voter_count = 0;
  for (const PeerTip& tip : tips) {
    const std::optional<StoredBlock>& entry = evidence.lookups.at(tip.block.block_id);
    const std::optional<BlockReference> gap = find_peer_gap(tip, evidence);
    const BlockProgress gap_progress = gap ? get_progress_(gap->block_id) : BlockProgress::kNone;
    // A block may have become held since the lookups.
    const bool is_gap_held = gap && index_.is_held(gap->block_id) &&
                             evidence.lookups.contains(gap->block_id) &&
                             !evidence.lookups.at(gap->block_id);
    const BlockProgress progress = entry ? gap_progress : get_progress_(tip.block.block_id);
    const bool is_only_claim = is_claim(tip.block, evidence);
    if (is_only_claim && !chosen_links[tip.link_id]) continue;
    ++voter_count;
    const bool is_settled = has_kept_up(tip, evidence) || tip.block == index_.get_checkpoint() ||
                            tip.block.height <= index_.get_finalized_height() ||
                            progress == BlockProgress::kRejected ||
                            (entry && (entry->state == BlockState::kDelivered ||
                                       entry->availability == Availability::kRejected));
    // During a stall, the next block of the peers' chain is no progress.
    const bool is_active = (progress == BlockProgress::kActive && (entry || !stall_)) ||
                           (!stall_ && (tip.has_pending_headers || is_gap_held ||
                                        (!entry && index_.is_held(tip.block.block_id))));
    if (!is_settled && !is_active && (!is_only_claim || tip.has_advanced)) {
      stalled_tips.push_back(tip);
    }
  }
  if (2 * stalled_tips.size() <= voter_count) return std::nullopt;
  std::ranges::sort(stalled_tips, {}, &PeerTip::block);
  const PeerTip& median_tip = stalled_tips[stalled_tips.size() / 2];
  const BlockReference& peer_tip = median_tip.block;
  Stall stall{describe_stall(peer_tip, find_peer_gap(median_tip, evidence),
                             std::ranges::any_of(tips, &PeerTip::has_skipped_delayed_blocks)),
              index_.get_tip()};
  if (!is_claim(peer_tip, evidence) || snapshot_.own_tip != index_.get_tip())
    stall.peer_tip = peer_tip;
  return stall;
}

OperatorWarning ChainMonitor::describe_stall(const BlockReference& peer_tip,
                                             const std::optional<BlockReference>& gap,
                                             bool has_skipped_delayed_blocks) const {
  const std::string prefix =
      fmt::format("cannot deliver the peers' tip {}: ", format_checkpoint(peer_tip));
  const BlockReference& checkpoint = index_.get_checkpoint();
  const BlockReference missing_block = gap && gap->height < peer_tip.height ? *gap : peer_tip;
  if (const auto& finalized = index_.get_totals().finalized;
      finalized && finalized->height > checkpoint.height &&
      missing_block.height <= finalized->height) {
    return {WarningKind::kChainGap,
            prefix + fmt::format("their chain does not contain the finalized block {}; add peers "
                                 "that follow the ledger's chain",
                                 format_checkpoint(*finalized))};
  }
  if (missing_block.height <= checkpoint.height) {
    return {WarningKind::kWrongCheckpoint,
            prefix + fmt::format(
                         "checkpoint={} is not on their chain; {}restart with a correct "
                         "checkpoint, or with --checkpoint 0:{} to use none",
                         format_checkpoint(checkpoint),
                         index_.get_tip() == checkpoint
                             ? ""
                             : "run `blockrelay set-head` with its ID, reject its children, and ",
                         to_hex(chain_id_))};
  }
  if (missing_block.height < index_.get_prune_height()) {
    return {WarningKind::kExcessivePrune,
            prefix + fmt::format("their block {} is below prune_height={}; run `blockrelay prune "
                                 "--undo HEIGHT` with the height at which their chain forks",
                                 format_checkpoint(missing_block), index_.get_prune_height())};
  }
  if (get_progress_(missing_block.block_id) == BlockProgress::kDelayed) {
    return {WarningKind::kStorageBudget,
            prefix + fmt::format("block {} is delayed, because its producer exceeds "
                                 "max_producer_bytes_per_s",
                                 format_checkpoint(missing_block))};
  }
  if (has_skipped_delayed_blocks) {
    return {WarningKind::kStorageBudget,
            prefix + fmt::format("block {} may be among those that are delayed, because their "
                                 "producer exceeds max_producer_bytes_per_s",
                                 format_checkpoint(missing_block))};
  }
  return {WarningKind::kChainGap,
          prefix + fmt::format("block {0} is missing; if its producer is unknown, update the "
                               "producer set; if the peers have pruned it, run `blockrelay import` "
                               "with the missing blocks, add a peer that holds them, or restart "
                               "with --checkpoint {0}",
                               format_checkpoint(missing_block))};
}

}  // namespace blockrelay
