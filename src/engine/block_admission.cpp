// The BlockTracker's checks of a peer's header or block.
#include "engine/block_tracker.h"

namespace blockrelay {
namespace {

using TrackerOutcome = BlockTracker::Verdict::Outcome;

std::optional<BlockTracker::Verdict> check_offer_signature(const HeaderOffer& offer) {
  if (!offer.is_signature_valid) return {{TrackerOutcome::kRequiresSignature}};
  if (*offer.is_signature_valid) return std::nullopt;
  return {{TrackerOutcome::kRefused, RefusalReason::kInvalidSignature}};
}

}  // namespace

BlockTracker::Verdict BlockTracker::admit_header(TimePoint now, const HeaderOffer& offer) {
  if (offer.source == HeaderSource::kHeaderLog) return admit_tree_header(now, offer);
  const Verdict verdict = check_offer(offer);
  if (verdict.has_rejected_parent) add_rejected_header(now, offer);
  if (verdict.outcome != TrackerOutcome::kTracked) return verdict;
  Record& record = add_record(offer.header);
  record.is_lost |= index_.get_presence(offer.header, offer.lookups) == Presence::kLost;
  if (offer.source == HeaderSource::kHeldLog) {
    const Duration delay = record.state >= State::kAssembling ? HeaderTree::kStreamSaveDelay : 0s;
    tree_.add_source(record.get_block_id(), offer.link_id, now + delay);
    add_holder(now, record.get_block_id(), offer.link_id);
  } else if (record.state != State::kAssembling) {
    start_assembly(now, record, offer.source, record.get_header().producer_key);
  }
  return verdict;
}

BlockTracker::Verdict BlockTracker::admit_tree_header(TimePoint now, const HeaderOffer& offer) {
  const Header& header = offer.header.header;
  if (const auto reason = validator_.check_format(header))
    return {TrackerOutcome::kRefused, reason};
  if (validator_.check_policy(header) == RefusalReason::kUnknownProducer)
    return {TrackerOutcome::kRefused, RefusalReason::kUnknownProducer};
  Duration delay = HeaderTree::kStreamSaveDelay;
  if (tree_.find_node(offer.header.block_id) == nullptr) {
    if (const auto verdict = check_offer_signature(offer)) return *verdict;
    tree_.add_header(offer.header, /*is_rejected=*/std::nullopt);
    delay = 0s;
  }
  tree_.add_source(offer.header.block_id, offer.link_id, now + delay);
  return {TrackerOutcome::kUnneeded};
}

BlockTracker::Verdict BlockTracker::submit_block(TimePoint now, const SaveBlock& save,
                                                 const IndexLookups& lookups,
                                                 BlockSummary summary) {
  const SignedHeader& header = *save.block;
  const Verdict verdict =
      check_offer({.header = header, .lookups = lookups, .is_signature_valid = true});
  if (verdict.has_rejected_parent) add_rejected_header(now, {.header = header});
  if (verdict.outcome != TrackerOutcome::kTracked) return verdict;
  Record& record = add_record(header);
  BLOCKRELAY_CHECK(record.state != State::kAssembling);
  summary.header = header;
  summary.origin = BlockOrigin::kPropagation;
  record.summary = std::move(summary);
  save_or_defer(now, record, save);
  return verdict;
}

bool BlockTracker::would_admit(const SignedHeader& header) const {
  const TrackerOutcome outcome =
      check_offer({.header = header, .is_signature_valid = true}).outcome;
  return outcome != TrackerOutcome::kRefused && outcome != TrackerOutcome::kUnneeded;
}

BlockTracker::Verdict BlockTracker::check_offer(const HeaderOffer& offer) const {
  const Record* record = find_record(offer.header.block_id);
  if (record == nullptr) {
    if (const auto verdict = check_new_block(offer)) return *verdict;
  } else if (offer.source == HeaderSource::kHeldLog) {
    return {TrackerOutcome::kTracked};
  } else if (record->state > State::kAssembling || offer.source == HeaderSource::kFetchRelay) {
    return {TrackerOutcome::kUnneeded};
  }
  if (record == nullptr || record->state != State::kAssembling) {
    if (const auto verdict = check_budgets(offer)) return *verdict;
  }
  // The block ID does not cover the signature, and the Propagation may forward this copy.
  if (record == nullptr || record->summary.header.signature != offer.header.signature) {
    if (const auto verdict = check_offer_signature(offer)) return *verdict;
  }
  return {TrackerOutcome::kTracked};
}

std::optional<BlockTracker::Verdict> BlockTracker::check_new_block(const HeaderOffer& offer) const {
  const auto& [header, block_id, signature] = offer.header;
  if (const auto reason = validator_.check_format(header)) {
    return {{TrackerOutcome::kRefused, reason}};
  }
  const Presence presence = index_.get_presence(offer.header, offer.lookups);
  if (presence == Presence::kUnknown) return {{TrackerOutcome::kRequiresLookup}};
  if (presence == Presence::kStored) return {{TrackerOutcome::kUnneeded}};
  if (presence == Presence::kRejected || tree_.get_connection(block_id) == Connection::kRejected) {
    return {{TrackerOutcome::kRefused, RefusalReason::kRejected}};
  }
  std::optional<RefusalReason> reason;
  if (presence != Presence::kLost) reason = validator_.check_policy(header);
  if (reason == RefusalReason::kUnknownProducer) return {{TrackerOutcome::kRefused, reason}};
  if (header.height <= index_.get_checkpoint().height && presence == Presence::kObsolete &&
      !reason) {
    return {{TrackerOutcome::kUnneeded}};
  }
  // This precedes the other checks of the height, which the block's descendants may pass.
  const std::optional<bool> is_parent_rejected =
      tree_.get_connection(header.parent_id) == Connection::kRejected
          ? true
          : index_.is_parent_rejected(header, offer.lookups);
  if (!is_parent_rejected) return {{TrackerOutcome::kRequiresLookup}};
  if (*is_parent_rejected) {
    // Only a producer may cause an index entry.
    if (const auto verdict = check_offer_signature(offer)) return verdict;
    return {{TrackerOutcome::kRefused, RefusalReason::kRejected, /*has_rejected_parent=*/true}};
  }
  if (reason) return {{TrackerOutcome::kRefused, reason}};
  if (presence == Presence::kObsolete) return {{TrackerOutcome::kUnneeded}};
  if (!invalid_ids_.contains(block_id)) return std::nullopt;
  return {{TrackerOutcome::kRefused, RefusalReason::kInvalidContents}};
}

std::optional<BlockTracker::Verdict> BlockTracker::check_budgets(const HeaderOffer& offer) const {
  if (offer.source == HeaderSource::kHeldLog) return std::nullopt;  // See start_downloads.
  const Header& header = offer.header.header;
  if (offer.source == HeaderSource::kFetchRelay &&
      (relayed_ids_.contains(offer.header.block_id) || !has_save_capacity(header))) {
    return {{TrackerOutcome::kRefused}};
  }
  ProducerBudget::Usage usage = symbol_budget_.get_usage(header.producer_key);
  // Half of the limit, so that a block that release_excess_symbols has released does not return.
  const bool has_many_symbols =
      usage.block_count > 1 && 2 * usage.byte_count > ProducerBudget::kMaxBytes;
  usage += announced_budget_.get_usage(header.producer_key);
  if (has_many_symbols || usage.block_count >= ProducerBudget::kMaxBlockCount) {
    return {{TrackerOutcome::kRefused, RefusalReason::kProducerBudget}};
  }
  if (exceeds_growth_limit(offer.header)) {
    return {{TrackerOutcome::kRefused, RefusalReason::kStorageBudget}};
  }
  return std::nullopt;
}

bool BlockTracker::exceeds_growth_limit(const SignedHeader& header) const {
  return growth_limiter_.is_limited(header.header.producer_key) &&
         !index_.is_damaged(header.block_id);
}

bool BlockTracker::is_expected(const SignedHeader& header) const {
  return !index_.is_height_obsolete(header.header.height) && !is_discarded(header) &&
         !validator_.check_policy(header.header) && !invalid_ids_.contains(header.block_id);
}

// Its entry makes the node refuse the block's descendants, also after a restart.
void BlockTracker::add_rejected_header(TimePoint now, const HeaderOffer& offer) {
  tree_.add_header(offer.header, /*is_rejected=*/true);
  tree_.add_source(offer.header.block_id, offer.link_id, now);
}

}  // namespace blockrelay
