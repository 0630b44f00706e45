#include "engine/block_tracker.h"

#include <algorithm>
#include <utility>

#include "sync/download_window.h"

namespace blockrelay {
namespace {

using TrackerOutcome = BlockTracker::Verdict::Outcome;

/// Lets one reply part take five minutes. A higher limit lets a withheld block occupy its
/// producer's budget for longer.
constexpr int kMaxStallDoublingCount = 5;
/// Lets the holders of a stalled block report that they have pruned it.
constexpr Duration kStallRetryDelay = 1s;
/// A new peer announces the streams that it has retained within this time.
constexpr Duration kRetainedStreamPeriod = 1s;
/// Fetched data counts as flowing while its gaps are shorter than this.
constexpr Duration kMaxFetchGap = 1s;
/// Without a holder, a fetch can use only the chunks of peers that are fetching too. It starts
/// after a gap in the supply that is longer than a round trip; a shorter one would duplicate bytes.
constexpr Duration kCutThroughFetchDelay = 300ms;
/// Bounds the harm of a Propagation that never completes. Exceeds the time for a store-and-forward
/// protocol to send a nominal block to 12 peers at 50 Mbit/s.
constexpr Duration kMaxSupplyDuration = 90s;
/// A block this far below the newest missing one is matched only if the pool is effective, because
/// matching costs a round trip.
constexpr std::uint64_t kCatchUpDepth = 8;
/// A whole download window, so a catch-up drops no block.
constexpr ProducerBudget::Usage kMaxUnsavedUsage{256, DownloadWindow::kMaxMatchedBytes};

std::optional<BlockTracker::Verdict> check_offer_signature(const HeaderOffer& offer) {
  if (!offer.is_signature_valid) return {{TrackerOutcome::kRequiresSignature}};
  if (*offer.is_signature_valid) return std::nullopt;
  return {{TrackerOutcome::kRefused, RefusalReason::kInvalidSignature}};
}

}  // namespace

LinkSet BlockTracker::Record::get_holder_set() const {
  LinkSet links;
  for (const LinkId link_id : holders) links.set(link_id);
  return links;
}

BlockTracker::Verdict BlockTracker::admit_header(TimePoint now, const HeaderOffer& offer) {
  const SignedHeader& header = offer.header;
  const Record* known_record = find_record(header.block_id);
  if (known_record == nullptr) {
    if (const auto verdict = check_new_block(offer)) return *verdict;
  } else if (offer.source == HeaderSource::kHeldLog) {
    add_holder(now, header.block_id, offer.link_id);
    return {TrackerOutcome::kTracked};
  } else if (known_record->state == State::kSaving || offer.source == HeaderSource::kFetchRelay) {
    return {TrackerOutcome::kUnneeded};
  }
  const bool is_assembling = known_record != nullptr && known_record->state == State::kAssembling;
  if (!is_assembling) {
    if (const auto verdict = check_budgets(offer, known_record)) return *verdict;
  }
  // The block ID does not cover the signature, and the Propagation may forward this copy.
  if (known_record == nullptr || known_record->summary.header.signature != header.signature) {
    if (const auto verdict = check_offer_signature(offer)) return *verdict;
  }
  if (is_assembling) return {TrackerOutcome::kTracked};

  Record& record = add_record(header);
  record.is_lost |= index_.get_presence(header, offer.lookups) == Presence::kLost;
  record.has_foreign_child |= offer.has_foreign_child.value_or(false);
  if (offer.source == HeaderSource::kHeldLog) {
    add_holder(now, header.block_id, offer.link_id);
  } else {
    start_assembly(now, record, offer.source);
  }
  return {TrackerOutcome::kTracked};
}

std::optional<BlockTracker::Verdict> BlockTracker::check_new_block(const HeaderOffer& offer) {
  const auto& [header, block_id, signature] = offer.header;
  if (const auto reason = validator_.check_format(header)) {
    return {{TrackerOutcome::kRefused, reason}};
  }
  const Presence presence = index_.get_presence(offer.header, offer.lookups);
  if (presence == Presence::kUnknown) return {{TrackerOutcome::kRequiresLookup}};
  if (presence == Presence::kStored) return {{TrackerOutcome::kUnneeded}};
  if (presence == Presence::kRejected || rejected_ids_.contains(block_id)) {
    return {{TrackerOutcome::kRefused, RefusalReason::kRejected}};
  }
  if (const auto reason = validator_.check_policy(header); reason && presence != Presence::kLost) {
    return {{TrackerOutcome::kRefused, reason}};
  }
  if (presence == Presence::kObsolete) return {{TrackerOutcome::kUnneeded}};
  if (invalid_ids_.contains(block_id)) {
    return {{TrackerOutcome::kRefused, RefusalReason::kInvalidContents}};
  }
  const std::optional<bool> is_parent_rejected =
      rejected_ids_.contains(header.parent_id) ? true
                                               : index_.is_parent_rejected(header, offer.lookups);
  if (!is_parent_rejected) return {{TrackerOutcome::kRequiresLookup}};
  if (!*is_parent_rejected) return std::nullopt;
  // Only a producer may displace the remembered IDs.
  if (const auto verdict = check_offer_signature(offer)) return verdict;
  rejected_ids_.insert(block_id);
  has_new_rejections_ = true;
  return {{TrackerOutcome::kRefused, RefusalReason::kRejected}};
}

std::optional<BlockTracker::Verdict> BlockTracker::check_budgets(const HeaderOffer& offer,
                                                                 const Record* record) const {
  const Header& header = offer.header.header;
  if (offer.source == HeaderSource::kHeldLog) {
    // start_downloads applies the budgets, and needs has_foreign_child if one is exceeded.
    if (offer.has_foreign_child || has_storage_capacity(header, false)) return std::nullopt;
    return {{TrackerOutcome::kRequiresLookup}};
  }
  if (offer.source == HeaderSource::kFetchRelay &&
      (relayed_ids_.contains(offer.header.block_id) || !has_save_capacity(header))) {
    return {{TrackerOutcome::kRefused}};
  }
  if (!announced_budget_.has_capacity(header)) {
    return {{TrackerOutcome::kRefused, RefusalReason::kProducerBudget}};
  }
  if (!has_storage_capacity(header, record != nullptr && record->has_foreign_child)) {
    return {{TrackerOutcome::kRefused, RefusalReason::kStorageBudget}};
  }
  return std::nullopt;
}

void BlockTracker::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  const auto entry = records_by_id_.find(block_id);
  if (entry == records_by_id_.end()) return;
  Record& record = *entry->second;
  if (std::ranges::count(record.holders, link_id) > 0) return;
  record.holders.push_back(link_id);
  record.stall_time.reset();
  record.progress_time = now;
  if (record.state == State::kAssembling) push_action(AddHolder{block_id, link_id});
}

void BlockTracker::remove_holder(const BlockId& block_id, LinkId link_id) {
  const auto entry = records_by_id_.find(block_id);
  if (entry == records_by_id_.end()) return;
  Record& record = *entry->second;
  std::erase(record.holders, link_id);
  if (record.holders.empty() && record.state < State::kAssembling) erase_record(record);
}

void BlockTracker::remove_peer(LinkId link_id) {
  for (auto entry = records_.begin(); entry != records_.end();) {
    remove_holder((entry++)->first.block_id, link_id);
  }
}

void BlockTracker::start_downloads(TimePoint now) {
  if (has_new_rejections_) apply_decisions();
  apply_storage_budget();
  const ProducerBudget::Usage unsaved = save_budget_.get_total_usage();
  DownloadWindow window(unsaved.block_count, unsaved.byte_count, is_pool_effective_);
  std::vector<Record*> candidates;
  for (auto& [block, record] : records_) {
    if (record.state == State::kAssembling && !record.is_announced && !record.holders.empty()) {
      window.add_download(record.get_header(), record.holders, now - record.progress_time,
                          record.summary.first_fetched_time.has_value());
    } else if (record.state == State::kMissing &&
               now - record.stall_time.value_or(kDistantPast) >= kStallRetryDelay) {
      candidates.push_back(&record);
    }
  }
  // Stalled blocks follow all others and take turns, so they cannot occupy the window for ever.
  std::ranges::stable_sort(candidates, std::less(), &Record::stall_time);
  for (Record* record : candidates) {
    const Header& header = record->get_header();
    // One producer's downloads must not keep another's block from raising the tip.
    const bool is_exempt = header.height == index_.get_tip().height + 1 &&
                           download_budget_.get_usage(header.producer_key).block_count == 0;
    if ((is_exempt || window.has_capacity(header, record->holders)) &&
        download_budget_.has_capacity(header) && has_save_capacity(header) &&
        (index_.is_damaged(record->get_block_id()) ||
         has_storage_capacity(header, record->has_foreign_child))) {
      start_assembly(now, *record, HeaderSource::kHeldLog);
      window.add_download(header, record->holders, /*idle_duration=*/{}, /*has_data=*/false);
    }
  }
}

void BlockTracker::apply_storage_budget() {
  for (auto entry = records_.rbegin(); entry != records_.rend(); ++entry) {
    Record& record = entry->second;
    mark_foreign_parent(record);
    if (record.state >= State::kAssembling) continue;
    // Blocks in progress may yet join the main chain, so only stored ones cause a reported delay.
    const bool is_delayed =
        !index_.is_damaged(record.get_block_id()) &&
        !storage_budget_.has_capacity(record.get_header(), {}, record.has_foreign_child);
    if (is_delayed && record.state == State::kMissing) {
      push_action(ReportDelay{record.summary.header});
    }
    set_state(record, is_delayed ? State::kDelayed : State::kMissing);
  }
}

void BlockTracker::start_assembly(TimePoint now, Record& record, HeaderSource source) {
  if (source == HeaderSource::kFetchRelay) relayed_ids_.insert(record.get_block_id());
  record.summary = {.header = record.summary.header,
                    .origin = source == HeaderSource::kPropagation ? BlockOrigin::kPropagation
                                                                   : BlockOrigin::kSynchronisation,
                    .start_time = now};
  record.is_announced = source != HeaderSource::kHeldLog;
  record.progress_time = record.poll_time = now;
  set_state(record, State::kAssembling);
  push_action(StartAssembly{record.summary.header});
  for (const LinkId link_id : record.holders)
    push_action(AddHolder{record.get_block_id(), link_id});
}

// A retained stream has only the symbols that a good pool needs. For any other pool they are wasted
// bytes that also delay the fetch (journal/catch-up.md). At height 1, no pool has been tried yet.
bool BlockTracker::prefers_fetch(const Header& header, Duration link_age) const {
  return header.height > 1 && !is_pool_effective_ && link_age < kRetainedStreamPeriod;
}

void BlockTracker::handle_supply(TimePoint now, const BlockId& block_id, bool is_supplying,
                                 TimePoint fetch_time) {
  Record& record = get_record(block_id, State::kAssembling);
  BlockSummary& summary = record.summary;
  const Duration elapsed = now - std::exchange(record.poll_time, now);
  // A held block's requests may be queued behind those of other blocks, which is no stall.
  if (!record.holders.empty() && now - last_fetch_time_ < kMaxFetchGap) {
    record.progress_time = std::min(now, record.progress_time + elapsed);
  }
  record_fetch_time(record, fetch_time);

  if (is_supplying && now - summary.start_time < kMaxSupplyDuration) {
    record.progress_time = now;
  } else if (!summary.fetch_start_time && record.get_header().transaction_count > 0 &&
             (summary.origin == BlockOrigin::kSynchronisation || !record.holders.empty() ||
              now - record.progress_time >= kCutThroughFetchDelay)) {
    summary.fetch_start_time = now;
    const bool is_old = !is_pool_effective_ &&
                        get_max_missing_height() >= record.get_header().height + kCatchUpDepth;
    push_action(StartFetch{block_id, is_old ? FetchPriority::kCatchUp : FetchPriority::kNew});
  }
  if (now - record.progress_time >= kStallTimeout * (1 << record.stall_count)) {
    stall_assembly(now, record);
  }
}

void BlockTracker::handle_assembly_progress(TimePoint now, const BlockId& block_id) {
  get_record(block_id, State::kAssembling).progress_time = now;
}

void BlockTracker::handle_allocation_failure(TimePoint now, const BlockId& block_id) {
  stall_assembly(now, get_record(block_id, State::kAssembling));
}

void BlockTracker::stall_assembly(TimePoint now, Record& record) {
  push_action(ReleaseAssembly{get_block_reference(record.summary.header), /*is_stalled=*/true,
                              record.get_holder_set()});
  record.stall_time = now;
  record.stall_count = std::min(record.stall_count + 1, kMaxStallDoublingCount);
  set_state(record, State::kMissing);
  if (record.holders.empty()) erase_record(record);
}

void BlockTracker::handle_invalid_block(const BlockId& block_id) {
  invalid_ids_.insert(block_id);
  resolve_record(get_record(block_id, State::kAssembling));
}

void BlockTracker::handle_verified_block(TimePoint now, const BlockPtr& block,
                                         const AssemblyStatistics& statistics,
                                         TimePoint fetch_time) {
  Record& record = get_record(block->block_id, State::kAssembling);
  record_fetch_time(record, fetch_time);
  if (record.summary.origin == BlockOrigin::kSynchronisation) last_fetch_time_ = now;
  if (const std::uint64_t total_bytes = block->header.transaction_bytes) {
    is_pool_effective_ = 2 * statistics.missing_bytes < total_bytes;
  }
  record.summary.assembly = statistics;
  if (has_save_capacity(block->header)) return start_save(now, record, block);
  // The block is fetched again when the disk has recovered.
  set_state(record, State::kMissing);
  if (record.holders.empty()) erase_record(record);
}

TrackerOutcome BlockTracker::submit_block(TimePoint now, const BlockPtr& block,
                                          const IndexLookups& lookups, BlockSummary summary) {
  const HeaderOffer offer{.header = *block, .lookups = lookups, .is_signature_valid = true};
  const Record* known_record = find_record(block->block_id);
  if (known_record != nullptr && known_record->state == State::kSaving) {
    return TrackerOutcome::kUnneeded;
  }
  std::optional<Verdict> verdict = known_record == nullptr ? check_new_block(offer) : std::nullopt;
  if (!verdict) verdict = check_budgets(offer, known_record);
  if (verdict) return verdict->outcome;
  if (!has_save_capacity(block->header)) return TrackerOutcome::kRefused;
  Record& record = add_record(*block);
  BLOCKRELAY_CHECK(record.state != State::kAssembling);
  summary.header = *block;
  summary.origin = BlockOrigin::kPropagation;
  record.summary = std::move(summary);
  start_save(now, record, block);
  return TrackerOutcome::kTracked;
}

void BlockTracker::publish_block(TimePoint now, const BlockPtr& block) {
  Record& record = add_record(*block);
  if (record.state == State::kSaving) return;
  if (record.state == State::kAssembling) push_action(ReleaseAssembly{get_block_reference(*block)});
  record.summary = {.header = *block, .origin = BlockOrigin::kPublished, .start_time = now};
  start_save(now, record, block);
}

void BlockTracker::start_save(TimePoint now, Record& record, const BlockPtr& block) {
  record.summary.verified_time = now;
  record.block = block;
  set_state(record, State::kSaving);
  push_action(SaveBlock{block});
}

BlockSummary BlockTracker::handle_finished_save(const BlockId& block_id) {
  Record& record = get_record(block_id, State::kSaving);
  BlockSummary summary = record.summary;
  mark_foreign_parent(record);
  resolve_record(record);
  return summary;
}

void BlockTracker::apply_decisions(std::span<const BlockId> rejected_ids) {
  for (const BlockId& block_id : rejected_ids) rejected_ids_.insert(block_id);
  has_new_rejections_ = false;
  // A parent precedes its children in the order of heights.
  for (auto entry = records_.begin(); entry != records_.end();) {
    Record& record = (entry++)->second;
    const Header& header = record.get_header();
    if (rejected_ids_.contains(header.parent_id)) rejected_ids_.insert(record.get_block_id());
    if (record.state != State::kSaving && (rejected_ids_.contains(record.get_block_id()) ||
                                           header.height < index_.get_prune_height() ||
                                           (!record.is_lost && validator_.check_policy(header)))) {
      resolve_record(record);
    }
  }
}

const BlockTracker::Record* BlockTracker::find_record(const BlockId& block_id) const {
  const auto entry = records_by_id_.find(block_id);
  return entry == records_by_id_.end() ? nullptr : entry->second;
}

BlockProgress BlockTracker::get_progress(const BlockId& block_id) const {
  const Record* record = find_record(block_id);
  if (record == nullptr) {
    return rejected_ids_.contains(block_id) ? BlockProgress::kRejected : BlockProgress::kNone;
  }
  const bool is_blocked = record->state == State::kDelayed ||
                          (record->stall_time && record->state == State::kMissing) ||
                          (record->stall_time && record->state == State::kAssembling &&
                           !record->summary.first_fetched_time);
  return is_blocked ? BlockProgress::kBlocked : BlockProgress::kActive;
}

std::uint64_t BlockTracker::get_max_missing_height() const {
  LinkSet stalled_links;
  for (const auto& [block, record] : records_) {
    if (record.stall_time) stalled_links |= record.get_holder_set();
  }
  for (auto entry = records_.rbegin(); entry != records_.rend(); ++entry) {
    const Record& record = entry->second;
    if (record.state != State::kDelayed && (record.get_holder_set() & ~stalled_links).any()) {
      return entry->first.height;
    }
  }
  return 0;
}

bool BlockTracker::has_save_capacity(const Header& header) const {
  const ProducerBudget::Usage total = save_budget_.get_total_usage();
  // A second share is reserved for producers without an unsaved block.
  const std::size_t share_count = save_budget_.get_usage(header.producer_key).block_count ? 1 : 2;
  return total.block_count < share_count * ProducerBudget::kMinBlockCount ||
         (total.block_count < share_count * kMaxUnsavedUsage.block_count &&
          total.byte_count + header.get_list_bytes() <= share_count * kMaxUnsavedUsage.byte_count);
}

bool BlockTracker::has_storage_capacity(const Header& header, bool has_foreign_child) const {
  ProducerBudget::Usage pending;
  for (const ProducerBudget* budget : {&announced_budget_, &download_budget_, &save_budget_}) {
    pending += budget->get_usage(header.producer_key);
  }
  return storage_budget_.has_capacity(header, pending, has_foreign_child);
}

void BlockTracker::check_invariants() const {
  BlockTracker expected(index_, validator_, storage_budget_);
  for (const auto& [block, record] : records_) {
    Record& copy = expected.add_record(record.summary.header);
    copy.is_announced = record.is_announced;
    expected.set_state(copy, record.state);
    BLOCKRELAY_CHECK(find_record(block.block_id) == &record);
    BLOCKRELAY_CHECK(record.state >= State::kAssembling || !record.holders.empty());
    BLOCKRELAY_CHECK((record.state == State::kSaving) == (record.block != nullptr));
    const Presence presence = index_.get_presence(block);
    BLOCKRELAY_CHECK(record.block || presence == Presence::kUnknown || is_needed(presence));
  }
  BLOCKRELAY_CHECK(records_by_id_.size() == records_.size() && counts_ == expected.counts_);
  BLOCKRELAY_CHECK(announced_budget_ == expected.announced_budget_ &&
                   download_budget_ == expected.download_budget_ &&
                   save_budget_ == expected.save_budget_);
}

BlockTracker::Record& BlockTracker::get_record(const BlockId& block_id, State state) {
  const auto entry = records_by_id_.find(block_id);
  BLOCKRELAY_CHECK(entry != records_by_id_.end() && entry->second->state == state);
  return *entry->second;
}

BlockTracker::Record& BlockTracker::add_record(const SignedHeader& header) {
  Record*& record = records_by_id_[header.block_id];
  if (record != nullptr) return *record;
  ++counts_[static_cast<std::size_t>(State::kMissing)];
  record = &(records_[get_block_reference(header)] = {.summary = {.header = header}});
  return *record;
}

void BlockTracker::erase_record(Record& record) {
  set_state(record, State::kMissing);
  --counts_[static_cast<std::size_t>(State::kMissing)];
  const BlockReference block = get_block_reference(record.summary.header);
  records_by_id_.erase(block.block_id);
  records_.erase(block);
}

void BlockTracker::resolve_record(Record& record) {
  if (record.state == State::kAssembling) {
    push_action(ReleaseAssembly{get_block_reference(record.summary.header)});
  }
  push_action(ResolveBlock{record.get_block_id()});
  erase_record(record);
}

void BlockTracker::set_state(Record& record, State state) {
  if (ProducerBudget* budget = find_budget(record)) budget->remove_block(record.get_header());
  --counts_[static_cast<std::size_t>(std::exchange(record.state, state))];
  ++counts_[static_cast<std::size_t>(state)];
  if (ProducerBudget* budget = find_budget(record)) budget->add_block(record.get_header());
}

ProducerBudget* BlockTracker::find_budget(const Record& record) {
  if (record.state == State::kSaving) return &save_budget_;
  if (record.state != State::kAssembling) return nullptr;
  return record.is_announced ? &announced_budget_ : &download_budget_;
}

void BlockTracker::mark_foreign_parent(const Record& record) {
  const auto entry = records_by_id_.find(record.get_header().parent_id);
  if (entry == records_by_id_.end()) return;
  entry->second->has_foreign_child |=
      record.has_foreign_child ||
      record.get_header().producer_key != entry->second->get_header().producer_key;
}

void BlockTracker::record_fetch_time(Record& record, TimePoint fetch_time) {
  if (fetch_time == kDistantPast) return;
  record.progress_time = std::max(record.progress_time, fetch_time);
  if (!record.summary.first_fetched_time) record.summary.first_fetched_time = fetch_time;
  last_fetch_time_ = std::max(last_fetch_time_, fetch_time);
}

}  // namespace blockrelay
