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

void ChainMonitor::update_state(TimePoint now, std::vector<PeerTip> tips,
                                const std::function<LinkSet()>& get_chosen_links) {
  const bool has_all_tips = std::ranges::all_of(tips, [&](const PeerTip& tip) {
    return index_.find_delivered_height(tip.block.block_id).has_value();
  });
  if (std::exchange(tip_, index_.get_tip()) != index_.get_tip() || has_all_tips) {
    stall_.reset();
    check_time_ = kNoDeadline;
  }
  if (has_all_tips) return;
  check_time_ = std::min(check_time_, now + kChainCheckInterval);
  if (now < check_time_ || std::exchange(is_check_running_, true)) return;
  check_time_ = now + kChainCheckInterval;

  const auto evidence = std::make_shared<Evidence>();
  auto run = [evidence, tips, tip_height = tip_.height](BlockStore& store) {
    for (const PeerTip& tip : tips) add_lookup(store, tip.block.block_id, evidence->lookups);
    evidence->waiting_block = store.find_lowest_waiting_block(tip_height + 1);
    // The gap of a side branch may be below the tip.
    for (std::size_t count = 0; evidence->waiting_block && count < kMaxLogCredit; ++count) {
      const auto parent = store.find_entry(evidence->waiting_block->parent_id);
      evidence->has_gap_entry = parent.has_value();
      if (!parent || parent->state != BlockState::kHeld) break;
      evidence->waiting_block = parent;
    }
  };
  auto complete = [this, evidence, tips = std::move(tips), chosen_links = get_chosen_links(),
                   own_tip = tip_](TimePoint, const StoreResult& result) {
    is_check_running_ = false;
    const bool is_current = own_tip == index_.get_tip();
    if (!is_current || check_time_ == kNoDeadline) return;
    stall_ = result.is_success()
                 ? count_votes(tips, chosen_links, *evidence)
                 : OperatorWarning{
                       WarningKind::kStorageFailure,
                       fmt::format("cannot read the index: {}; check the disk", result.error)};
  };
  store_.submit_operation(JobKind::kReadBlock, sizeof(StoredBlock),
                          {std::move(run), std::move(complete)});
}

std::optional<OperatorWarning> ChainMonitor::count_votes(std::span<const PeerTip> tips,
                                                         const LinkSet& chosen_links,
                                                         const Evidence& evidence) const {
  const std::optional<StoredBlock>& waiting_block = evidence.waiting_block;
  const BlockProgress gap_progress =
      waiting_block ? get_progress_(waiting_block->parent_id) : BlockProgress::kNone;
  // A block may have become held since the lookups.
  const bool is_gap_held =
      waiting_block && index_.is_held(waiting_block->parent_id) && !evidence.has_gap_entry;
  std::vector<BlockReference> stalled_tips;
  std::size_t voter_count = 0;
  for (const PeerTip& tip : tips) {
    const std::optional<StoredBlock>& entry = evidence.lookups.at(tip.block.block_id);
    const BlockProgress progress = entry ? gap_progress : get_progress_(tip.block.block_id);
    const bool is_claim = !entry && progress == BlockProgress::kNone;
    if (is_claim && !chosen_links[tip.link_id]) continue;
    ++voter_count;
    const bool is_settled = tip.block == index_.get_root() ||
                            tip.block.height <= index_.get_finalized_height() ||
                            progress == BlockProgress::kRejected ||
                            (entry && (entry->state == BlockState::kDelivered ||
                                       entry->availability == Availability::kRejected));
    // During a stall, the next block of the peers' chain is no progress.
    const bool is_active = (progress == BlockProgress::kActive && (entry || !stall_)) ||
                           (!stall_ && (tip.has_pending_headers || is_gap_held ||
                                        (!entry && index_.is_held(tip.block.block_id))));
    if (!is_settled && !is_active && (!is_claim || tip.has_advanced)) {
      stalled_tips.push_back(tip.block);
    }
  }
  if (2 * stalled_tips.size() <= voter_count) return std::nullopt;
  std::ranges::sort(stalled_tips);
  return describe_stall(stalled_tips[stalled_tips.size() / 2], waiting_block,
                        std::ranges::any_of(tips, &PeerTip::has_skipped_delayed_blocks));
}

OperatorWarning ChainMonitor::describe_stall(const BlockReference& peer_tip,
                                             const std::optional<StoredBlock>& waiting_block,
                                             bool has_skipped_delayed_blocks) const {
  const std::string prefix =
      fmt::format("cannot deliver the peers' tip {}: ", format_checkpoint(peer_tip));
  const BlockReference& root = index_.get_root();
  const BlockReference missing_block =
      waiting_block && waiting_block->height <= peer_tip.height
          ? BlockReference{waiting_block->height - 1, waiting_block->parent_id}
          : peer_tip;
  if (const auto& finalized = index_.get_totals().finalized;
      finalized && finalized->height > root.height && missing_block.height <= finalized->height) {
    return {WarningKind::kChainGap,
            prefix + fmt::format("their chain does not contain the finalized block {}; add peers "
                                 "that follow the ledger's chain",
                                 format_checkpoint(*finalized))};
  }
  if (missing_block.height <= root.height) {
    return {WarningKind::kWrongCheckpoint,
            prefix + fmt::format("checkpoint={} is not on their chain; restart with a correct "
                                 "checkpoint, or with --checkpoint 0:{} to use none",
                                 format_checkpoint(root), to_hex(chain_id_))};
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
