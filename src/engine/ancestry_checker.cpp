#include "engine/ancestry_checker.h"

namespace blockrelay {
namespace {

/// A peer that lacks an ancestor is usually still receiving it. A longer wait covers more of those
/// cases, and delays each orphan whose parent no peer has.
constexpr Duration kMinAncestorWait = 2s;
/// A search takes one round trip per header. A longer timeout refuses a descendant across a longer
/// gap before it is held, and delays the orphans and the log entries after them for longer.
constexpr Duration kSearchTimeout = 5s;

}  // namespace

bool AncestryChecker::is_checked(const SignedHeader& header) const {
  const BlockId& parent_id = header.header.parent_id;
  return !has_had_rejections(index_) || checked_ids_.contains(parent_id) ||
         index_.find_delivered_height(parent_id);
}

void AncestryChecker::check_tracked_blocks(TimePoint now, const LinkSet& links) {
  if (!has_had_rejections(index_)) return;
  std::set<BlockId> checked_ids;
  std::set<BlockId> rejected_ids;
  std::map<BlockId, TimePoint> deadlines;
  // A parent precedes its children in the order of heights.
  for (const auto& [block, record] : tracker_.get_records()) {
    if (record.state == BlockRecord::State::kHeld || tracker_.is_discarded(record.summary.header))
      continue;
    const Header& header = record.get_header();
    const BlockReference parent{header.height - 1, header.parent_id};
    deadlines.insert(deadlines_.extract(parent.block_id));
    if (!checked_ids.contains(parent.block_id) && !is_checked(record.summary.header)) {
      const BlockRecord* parent_record = tracker_.find_record(parent.block_id);
      if (parent_record != nullptr && parent_record->get_header().height < header.height) continue;
      const auto deadline = deadlines.try_emplace(parent.block_id, now + kSearchTimeout).first;
      const auto result =
          search_.poll_search(now, parent, links, kMinAncestorWait, deadline->second);
      if (!result) continue;
      if (result->outcome != AncestorSearch::Result::Outcome::kUnavailable)
        deadlines.erase(deadline);
      if (result->outcome == AncestorSearch::Result::Outcome::kRejected) {
        if (rejected_ids.insert(parent.block_id).second && result->refusal) {
          refusals_.add_refused_block(now, header.producer_key, *result->refusal);
        }
        continue;
      }
    }
    checked_ids.insert({parent.block_id, block.block_id});
  }
  checked_ids_ = std::move(checked_ids);
  deadlines_ = std::move(deadlines);
  if (rejected_ids.empty()) return;
  tracker_.apply_decisions(std::vector(rejected_ids.begin(), rejected_ids.end()));
}

void AncestryChecker::forget_results() {
  checked_ids_.clear();
  search_.cancel_searches();
}

}  // namespace blockrelay
