#include "engine/block_tracker.h"

#include <algorithm>
#include <utility>

#include "sync/download_window.h"

namespace blockrelay {
namespace {

/// Lets one reply part take five minutes. A higher limit lets a withheld block occupy its
/// producer's budget for longer.
constexpr int kMaxStallDoublingCount = 5;
/// A new peer announces the streams that it has retained within this time.
constexpr Duration kRetainedStreamPeriod = 1s;
/// Fetched data counts as flowing while its gaps are shorter than this.
constexpr Duration kMaxFetchGap = 1s;
/// Faster streams delay no other block. If they counted, frequent blocks would hide a withheld one.
constexpr Duration kSlowStreamDuration = 1s;
/// Without a holder, a fetch can use only the chunks of peers that are fetching too. It starts
/// after a gap in the supply that is longer than a round trip; a shorter one would duplicate bytes.
constexpr Duration kCutThroughFetchDelay = 300ms;
/// After its parent's completion, a stream has this long to reach its rate. A fetch that starts
/// too early also starts those of all later blocks, whose short IDs take a fifth of the uplink.
constexpr Duration kTurnTimeout = 300ms;
/// Bounds the harm of a Propagation that never completes. Exceeds the time for a store-and-forward
/// protocol to send a nominal block to 12 peers at 50 Mbit/s.
constexpr Duration kMaxSupplyDuration = 90s;
/// A block this far below the newest missing one is matched only if the pool is effective, because
/// matching costs a round trip.
constexpr std::uint64_t kCatchUpDepth = 8;
/// Exceeds the PublishWindow, so only a node that has missed blocks is this far behind. It joins
/// the stream of every kPoolProbeInterval-th height, which shows whether its pool has new blocks.
constexpr std::uint64_t kMaxStreamLead = 32;
constexpr std::uint64_t kPoolProbeInterval = 8;
/// A whole download window, so a catch-up drops no block.
constexpr ProducerBudget::Usage kMaxUnsavedUsage{256, DownloadWindow::kMaxBytes};

}  // namespace

void BlockTracker::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  Record* record = find_mutable_record(block_id);
  if (record == nullptr) return;
  if (std::ranges::count(record->holders, link_id) > 0) return;
  record->holders.push_back(link_id);
  record->stall_time.reset();
  record->progress_time = now;
  if (record->state == State::kAssembling) push_action(AddHolder{block_id, link_id});
}

void BlockTracker::remove_holder(const BlockId& block_id, LinkId link_id) {
  Record* record = find_mutable_record(block_id);
  if (record == nullptr) return;
  std::erase(record->holders, link_id);
  if (record->holders.empty() && record->state < State::kAssembling) erase_record(*record);
}

void BlockTracker::remove_peer(LinkId link_id) {
  for (auto entry = records_.begin(); entry != records_.end();) {
    remove_holder((entry++)->first.block_id, link_id);
  }
}

void BlockTracker::start_assembly(TimePoint now, Record& record, HeaderSource source,
                                  const PublicKey& charged_producer) {
  if (source == HeaderSource::kFetchRelay) relayed_ids_.insert(record.get_block_id());
  record.summary = {.header = record.summary.header,
                    .origin = source == HeaderSource::kPropagation ? BlockOrigin::kPropagation
                                                                   : BlockOrigin::kSynchronisation,
                    .start_time = now};
  record.charged_producer = charged_producer;
  record.reservation =
      source == HeaderSource::kHeldLog ? Reservation::kDownload : Reservation::kNone;
  record.symbol_bytes = 0;
  record.awaits_download = record.is_supplied = false;
  record.progress_time = record.poll_time = now;
  record.parent_supply_time = kDistantPast;
  set_state(record, State::kAssembling);
  push_action(StartAssembly{record.summary.header});
  for (const LinkId link_id : record.holders)
    push_action(AddHolder{record.get_block_id(), link_id});
}

BlockAssembly& BlockTracker::set_assembly(const BlockId& block_id,
                                          std::unique_ptr<BlockAssembly> assembly) {
  return *(get_record(block_id, State::kAssembling).assembly = std::move(assembly));
}

void BlockTracker::set_early_offer(const BlockId& block_id, EarlyOffer offer) {
  get_record(block_id, State::kAssembling).early_offer = std::move(offer);
}

// A retained stream has only the symbols that a good pool needs. For any other pool they are wasted
// bytes that also delay the fetch (journal/catch-up.md). At height 1, no pool has been tried yet.
bool BlockTracker::prefers_fetch(const Header& header, Duration link_age) const {
  return header.height > 1 && !is_pool_effective_ && link_age < kRetainedStreamPeriod;
}

bool BlockTracker::is_left_to_fetch(const BlockId& block_id) const {
  const Record& record = *find_record(block_id);
  if (is_pool_effective_ || is_pool_current_) return false;
  if (record.summary.fetch_start_time && !record.holders.empty()) return true;
  const std::uint64_t height = record.get_header().height;
  return height > index_.get_tip().height + kMaxStreamLead && height % kPoolProbeInterval != 0 &&
         (get_connection(record) != Connection::kConnected || get_max_missing_height() > 0);
}

bool BlockTracker::handle_supply(TimePoint now, const BlockId& block_id, const Supply& supply) {
  Record& record = get_record(block_id, State::kAssembling);
  BlockSummary& summary = record.summary;
  const Duration elapsed = now - std::exchange(record.poll_time, now);
  // A held block's requests may be queued behind those of other blocks, which is no stall.
  if (!record.holders.empty() && now - get_last_transfer_time() < kMaxFetchGap) {
    record.progress_time = std::min(now, record.progress_time + elapsed);
  }
  // The peers, too, obtain the parent first, so none may hold this block yet.
  const Record* parent = find_record(record.get_header().parent_id);
  const bool follows_parent = parent != nullptr && parent->state == State::kAssembling &&
                              parent->get_header().height < record.get_header().height;
  if (follows_parent && record.holders.empty())
    record.progress_time = std::max(record.progress_time, parent->progress_time);
  if (follows_parent) record.parent_supply_time = parent->is_supplied ? now : kDistantPast;
  const bool awaits_turn = supply.has_stream && now < record.parent_supply_time + kTurnTimeout;
  record.is_supplied =
      (supply.is_supplying || awaits_turn) && now - summary.start_time < kMaxSupplyDuration;
  record_fetch_time(record, supply.fetch_time);
  if (!record.has_reservation()) {
    charge_budget(record, -1);
    record.symbol_bytes = supply.symbol_bytes;
    charge_budget(record, 1);
  }

  bool requests_download = false;
  if (record.is_supplied) {
    record.progress_time = now;
    record.awaits_download = false;
    if (!record.holders.empty() && now - summary.start_time >= kSlowStreamDuration)
      last_slow_stream_time_ = now;
  } else if (!summary.fetch_start_time && record.get_header().transaction_count > 0 &&
             (summary.origin == BlockOrigin::kSynchronisation || !record.holders.empty() ||
              now - record.progress_time >= kCutThroughFetchDelay)) {
    requests_download = !record.has_reservation() && !record.holders.empty() &&
                        !std::exchange(record.awaits_download, true);
    if (record.holders.empty() ? reserve_memory(block_id) : record.has_reservation())
      start_fetch(now, record);
  }
  if (now - record.progress_time >= kStallTimeout * (1 << record.stall_count)) {
    stall_assembly(now, record);
  }
  return requests_download;
}

void BlockTracker::start_fetch(TimePoint now, Record& record) {
  record.summary.fetch_start_time = now;
  const bool is_old =
      !is_pool_effective_ && get_max_missing_height() >= record.get_header().height + kCatchUpDepth;
  push_action(StartFetch{record.get_block_id(), is_old ? FetchMode::kWhole : FetchMode::kMatched});
}

void BlockTracker::handle_assembly_progress(TimePoint now, const BlockId& block_id) {
  get_record(block_id, State::kAssembling).progress_time = now;
}

void BlockTracker::handle_allocation_failure(TimePoint now, const BlockId& block_id) {
  stall_assembly(now, get_record(block_id, State::kAssembling));
}

void BlockTracker::stall_assembly(TimePoint now, Record& record) {
  push_action(ReportStall{record.get_reference(), record.get_holder_set()});
  record.stall_time = now;
  record.stall_count = std::min(record.stall_count + 1, kMaxStallDoublingCount);
  return_to_missing(record);
}

void BlockTracker::return_to_missing(Record& record) {
  set_state(record, State::kMissing);
  if (record.holders.empty()) erase_record(record);
}

void BlockTracker::set_start_time(const BlockId& block_id, TimePoint start_time) {
  BlockSummary& summary = get_record(block_id, State::kAssembling).summary;
  if (start_time >= summary.start_time) return;
  summary.start_time = start_time;
  summary.origin = BlockOrigin::kPropagation;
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
  // During a catch-up, the pool has the newest blocks but not the next ones.
  if (const std::uint64_t total_bytes = block->header.transaction_bytes; total_bytes > 0) {
    const bool is_matched = 2 * statistics.missing_bytes < total_bytes;
    if (block->header.height < index_.get_tip().height + kCatchUpDepth)
      is_pool_effective_ = is_matched;
    if (statistics.received_symbol_count > 0) is_pool_current_ = is_matched;
  }
  record.summary.assembly = statistics;
  save_or_defer(now, record, {block, std::move(record.early_offer)});
}

void BlockTracker::publish_block(TimePoint now, const BlockPtr& block) {
  Record& record = add_record(*block);
  if (record.state == State::kSaving) return;
  record.summary = {.header = *block, .origin = BlockOrigin::kPublished, .start_time = now};
  start_save(now, record, {block});
}

bool BlockTracker::can_save(const Record& record) const {
  return has_save_capacity(record.get_header()) && get_connection(record) == Connection::kConnected;
}

Connection BlockTracker::get_connection(const Record& record) const {
  return record.is_lost ? Connection::kConnected : tree_.get_connection(record.get_block_id());
}

void BlockTracker::save_or_defer(TimePoint now, Record& record, SaveBlock save) {
  if (can_save(record)) return start_save(now, record, std::move(save));
  // A composed block has no reservation, so only the BlockCache keeps it.
  const bool is_retained = record.state == State::kAssembling && record.has_reservation();
  set_state(record, State::kVerified);
  if (!is_retained) return;
  record.block = std::move(save.block);
  charge_budget(record, 1);
}

void BlockTracker::start_save(TimePoint now, Record& record, SaveBlock save) {
  growth_limiter_.begin_save(now, record.get_header(), record.charged_producer);
  tree_.save_ancestors(now, record.get_header());
  set_state(record, State::kSaving);
  record.summary.verified_time = now;
  record.block = save.block;
  push_action(std::move(save));
}

BlockSummary BlockTracker::handle_finished_save(TimePoint now, const BlockId& block_id,
                                                bool is_stored) {
  Record& record = get_record(block_id, State::kSaving);
  BlockSummary summary = record.summary;
  push_action(ResolveBlock{block_id});
  if (is_stored && !is_discarded(summary.header)) {
    set_state(record, State::kHeld);
  } else {
    erase_record(record);
  }
  // The next block's announcement can precede the next start_downloads.
  growth_limiter_.update_levels(now, save_budget_);
  return summary;
}

bool BlockTracker::add_held_block(const SignedHeader& header) {
  if (records_.contains(get_block_reference(header)) || is_discarded(header)) return false;
  // The ledger may have rejected the block during its read.
  tree_.add_header(header, /*is_rejected=*/std::nullopt);
  set_state(add_record(header), State::kHeld);
  return true;
}

void BlockTracker::update_verified_blocks(TimePoint now, bool has_disk_failure,
                                          const std::function<BlockPtr(const BlockId&)>& find_block,
                                          const std::function<bool(const BlockId&)>& has_stream) {
  for (auto entry = records_.begin(); entry != records_.end();) {
    Record& record = (entry++)->second;
    if (record.state < State::kVerified) continue;
    // Its reservation would keep the node from assembling blocks for its peers.
    if (has_disk_failure && record.block) set_state(record, State::kVerified);
    const BlockPtr block = record.block ? record.block : find_block(record.get_block_id());
    if (record.state == State::kHeld) {
      if (!block && !has_stream(record.get_block_id())) erase_record(record);
    } else if (!block) {
      return_to_missing(record);
    } else if (can_save(record)) {
      start_save(now, record, {block});
    }
  }
}

void BlockTracker::apply_decisions() {
  for (auto entry = records_.begin(); entry != records_.end();) {
    Record& record = (entry++)->second;
    const SignedHeader& header = record.summary.header;
    const bool is_new = !record.is_lost && record.state != State::kHeld;
    const bool is_refused = is_new && validator_.check_policy(header.header);
    if (!is_refused && !is_discarded(header)) continue;
    if (record.state != State::kSaving) {
      resolve_record(record);
    } else if (std::exchange(record.block, nullptr)) {
      // The record lasts as long as the save, which may keep failing.
      push_action(ReleaseBlock{header.block_id});
    }
  }
}

bool BlockTracker::is_discarded(const SignedHeader& header) const {
  return header.header.height < index_.get_prune_height() ||
         tree_.get_connection(header.block_id) == Connection::kRejected;
}

BlockTracker::Record* BlockTracker::find_mutable_record(const BlockId& block_id) const {
  const auto entry = records_by_id_.find(block_id);
  return entry == records_by_id_.end() ? nullptr : entry->second;
}

BlockAssembly* BlockTracker::find_assembly(const BlockId& block_id) const {
  const Record* record = find_record(block_id);
  return record == nullptr ? nullptr : record->assembly.get();
}

std::vector<const BlockAssembly*> BlockTracker::list_assemblies() const {
  std::vector<const BlockAssembly*> assemblies;
  for (const auto& [block, record] : records_) {
    if (record.assembly) assemblies.push_back(record.assembly.get());
  }
  return assemblies;
}

BlockProgress BlockTracker::get_progress(const BlockId& block_id) const {
  const Record* record = find_record(block_id);
  if (record == nullptr) {
    const bool is_rejected = tree_.get_connection(block_id) == Connection::kRejected;
    return is_rejected ? BlockProgress::kRejected : BlockProgress::kNone;
  }
  if (get_connection(*record) == Connection::kUnconnected) return BlockProgress::kStalled;
  if (record->state == State::kDelayed) return BlockProgress::kDelayed;
  return record->stall_time && !record->has_data() ? BlockProgress::kStalled
                                                   : BlockProgress::kActive;
}

std::uint64_t BlockTracker::get_max_missing_height() const {
  LinkSet stalled_links;
  for (const auto& [block, record] : records_) {
    if (record.stall_time) stalled_links |= record.get_holder_set();
  }
  // A correct peer may lack the data of one block and supply all others.
  std::set<BlockId> arriving_ids;
  std::uint64_t max_height = 0;
  for (const auto& [block, record] : records_) {
    if (record.state == State::kDelayed || record.holders.empty() ||
        get_connection(record) == Connection::kUnconnected) {
      continue;
    }
    const BlockId& parent_id = record.get_header().parent_id;
    if (stalled_links.any() &&
        (record.has_data() ||
         (!record.stall_time && (arriving_ids.contains(parent_id) || index_.is_held(parent_id))))) {
      arriving_ids.insert(block.block_id);
    } else if ((record.get_holder_set() & ~stalled_links).none()) {
      continue;
    }
    max_height = block.height;
  }
  return max_height;
}

bool BlockTracker::is_following_streams() const {
  return std::ranges::all_of(records_by_id_, [this](const auto& entry) {
    const Record& record = *entry.second;
    return record.holders.empty() || get_connection(record) == Connection::kUnconnected ||
           (record.state >= State::kAssembling &&
            record.summary.origin == BlockOrigin::kPropagation && !record.summary.fetch_start_time);
  });
}

bool BlockTracker::is_repairing() const {
  return std::ranges::any_of(records_by_id_, [this](const auto& entry) {
    return index_.is_damaged(entry.first) && get_progress(entry.first) == BlockProgress::kActive;
  });
}

bool BlockTracker::has_save_capacity(const Header& header) const {
  const ProducerBudget::Usage total = save_budget_.get_total_usage();
  // A second share is reserved for producers without an unsaved block.
  const std::size_t share_count = save_budget_.get_usage(header.producer_key).block_count ? 1 : 2;
  return total.block_count < share_count * ProducerBudget::kMinBlockCount ||
         (total.block_count < share_count * kMaxUnsavedUsage.block_count &&
          total.byte_count + header.get_list_bytes() <= share_count * kMaxUnsavedUsage.byte_count);
}

void BlockTracker::check_invariants() const {
  BlockTracker expected(index_, tree_, validator_, growth_limiter_);
  for (const auto& [block, record] : records_) {
    BLOCKRELAY_CHECK(tree_.find_node(block.block_id) != nullptr);
    Record& copy = expected.add_record(record.summary.header);
    copy.reservation = record.reservation;
    copy.symbol_bytes = record.symbol_bytes;
    copy.charged_producer = record.charged_producer;
    expected.set_state(copy, record.state);
    if (record.state == State::kVerified && record.block) expected.charge_budget(record, 1);
    const bool is_held = record.state == State::kHeld;
    BLOCKRELAY_CHECK(find_record(block.block_id) == (is_held ? nullptr : &record));
    BLOCKRELAY_CHECK(record.state >= State::kAssembling || !record.holders.empty());
    BLOCKRELAY_CHECK((record.state == State::kAssembling) == (record.assembly != nullptr));
    const bool is_saving = record.state == State::kSaving;
    BLOCKRELAY_CHECK(is_saving || record.state == State::kVerified || !record.block);
    const Presence presence = index_.get_presence(block);
    BLOCKRELAY_CHECK(is_held || is_saving || presence == Presence::kUnknown || is_needed(presence));
  }
  BLOCKRELAY_CHECK(records_by_id_.size() + get_count(State::kHeld) == records_.size() &&
                   counts_ == expected.counts_);
  BLOCKRELAY_CHECK(symbol_budget_ == expected.symbol_budget_ &&
                   announced_budget_ == expected.announced_budget_ &&
                   download_budget_ == expected.download_budget_ &&
                   save_budget_ == expected.save_budget_);
}

BlockTracker::Record& BlockTracker::get_record(const BlockId& block_id, State state) {
  Record* record = find_mutable_record(block_id);
  BLOCKRELAY_CHECK(record != nullptr && record->state == state);
  return *record;
}

BlockTracker::Record& BlockTracker::add_record(const SignedHeader& header) {
  if (Record* record = find_mutable_record(header.block_id)) return *record;
  const BlockReference block = get_block_reference(header);
  if (const auto held = records_.find(block); held != records_.end()) erase_record(held->second);
  ++counts_[static_cast<std::size_t>(State::kMissing)];
  tree_.add_header(header, /*is_rejected=*/false);
  Record& record = records_[block];
  record.summary.header = header;
  record.charged_producer = header.header.producer_key;
  records_by_id_[header.block_id] = &record;
  return record;
}

void BlockTracker::erase_record(Record& record) {
  set_state(record, State::kMissing);
  --counts_[static_cast<std::size_t>(State::kMissing)];
  records_by_id_.erase(record.get_block_id());
  records_.erase(record.get_reference());
}

void BlockTracker::resolve_record(Record& record) {
  push_action(ResolveBlock{record.get_block_id()});
  erase_record(record);
}

void BlockTracker::set_state(Record& record, State state) {
  charge_budget(record, -1);
  // A stream refers to the assembly, so it is released first.
  if (record.state >= State::kAssembling && state < State::kAssembling) {
    push_action(ReleaseBlock{record.get_block_id()});
  }
  if (record.state == State::kAssembling) {
    push_action(ReleaseAssembly{record.get_block_id(), std::move(record.assembly)});
  }
  record.early_offer = {};
  record.block.reset();
  if (state == State::kHeld) {
    record.holders.clear();
    records_by_id_.erase(record.get_block_id());
  }
  --counts_[static_cast<std::size_t>(std::exchange(record.state, state))];
  ++counts_[static_cast<std::size_t>(state)];
  charge_budget(record, 1);
}

void BlockTracker::record_fetch_time(Record& record, TimePoint fetch_time) {
  if (fetch_time == kDistantPast) return;
  record.progress_time = std::max(record.progress_time, fetch_time);
  if (!record.summary.first_fetched_time) record.summary.first_fetched_time = fetch_time;
  last_fetch_time_ = std::max(last_fetch_time_, fetch_time);
}

}  // namespace blockrelay
