#include "engine/excluded_branch_finder.h"

namespace blockrelay {
namespace {

/// Bounds one job to about 10 ms.
constexpr std::size_t kMaxJobLookupCount = 512;
/// Bounds the searches of a branch that is not excluded to about a tenth of one core.
constexpr Duration kSearchDelayPerJob = 100ms;

}  // namespace

ExcludedBranchFinder::Search::Status ExcludedBranchFinder::Search::read_ancestors(
    BlockStore& store) {
  for (std::size_t count = 0; count < kMaxJobLookupCount; ++count) {
    if (ancestor == required_block) return Status::kConnected;
    if (ancestor.height <= required_block.height || ancestor.block_id == last_excluded_id) {
      return Status::kExcluded;
    }
    const std::optional<StoredBlock> entry = store.find_entry(ancestor.block_id);
    if ((!entry || entry->state != BlockState::kDelivered) && ancestor.height < prune_height) {
      return Status::kExcluded;
    }
    if (!entry) return Status::kMissingAncestor;
    if (entry->height != ancestor.height || entry->state == BlockState::kInvalid ||
        entry->availability == Availability::kRejected) {
      return Status::kExcluded;
    }
    if (entry->is_on_main_chain) return Status::kConnected;
    ancestor = {entry->height - 1, entry->parent_id};
  }
  return Status::kUnfinished;
}

const std::set<BlockId>& ExcludedBranchFinder::update_excluded_ids() {
  if (std::exchange(lookup_generation_, index_.get_lookup_generation()) !=
      index_.get_lookup_generation()) {
    excluded_ids_.clear();
    last_excluded_id_.reset();
  }
  if (excluded_ids_.empty()) return excluded_ids_;
  std::set<BlockId> block_ids;
  // A parent precedes its children in the order of heights.
  for (const auto& [block, record] : tracker_.get_records()) {
    const BlockId& parent_id = record.get_header().parent_id;
    if (excluded_ids_.contains(block.block_id) || excluded_ids_.contains(parent_id) ||
        block_ids.contains(parent_id)) {
      block_ids.insert(block.block_id);
    }
  }
  excluded_ids_ = std::move(block_ids);
  return excluded_ids_;
}

void ExcludedBranchFinder::start_search(TimePoint now, const BlockReference& block) {
  if (now < next_search_time_) return;
  const IndexTotals& totals = index_.get_totals();
  const bool is_finalized_higher = index_.get_finalized_height() > totals.root.height;
  Search search{.ancestor = block,
                .required_block = is_finalized_higher ? *totals.finalized : totals.root,
                .prune_height = totals.prune_height,
                .lookup_generation = lookup_generation_,
                .last_excluded_id = last_excluded_id_};
  const BlockRecord* lowest_record = skip_tracked_ancestors(search);
  if (lowest_record == nullptr) return;
  search.block_id = lowest_record->get_block_id();
  next_search_time_ = kNoDeadline;
  submit_job(search);
}

const BlockRecord* ExcludedBranchFinder::skip_tracked_ancestors(Search& search) const {
  const BlockRecord* record = nullptr;
  while (search.ancestor.height > search.required_block.height) {
    const auto entry = tracker_.get_records().find(search.ancestor);
    if (entry == tracker_.get_records().end()) break;
    record = &entry->second;
    search.ancestor = {search.ancestor.height - 1, record->get_header().parent_id};
  }
  return record;
}

void ExcludedBranchFinder::submit_job(const Search& search) {
  const auto copy = std::make_shared<Search>(search);
  store_.submit_operation(
      JobKind::kReadBlock, sizeof(StoredBlock),
      {[copy](BlockStore& store) { copy->status = copy->read_ancestors(store); },
       [this, copy](TimePoint now, const StoreResult& result) {
         handle_finished_job(now, *copy, result);
       }});
}

void ExcludedBranchFinder::handle_finished_job(TimePoint now, Search& search,
                                               const StoreResult& result) {
  using Status = Search::Status;
  ++search.job_count;
  if (result.is_success() && search.lookup_generation == index_.get_lookup_generation()) {
    if (search.status == Status::kExcluded) {
      excluded_ids_.insert(search.block_id);
      last_excluded_id_ = search.block_id;
      next_search_time_ = now;
      return handle_exclusion_(now);
    }
    if (search.status == Status::kUnfinished ||
        (search.status == Status::kMissingAncestor && skip_tracked_ancestors(search) != nullptr)) {
      return submit_job(search);
    }
  }
  next_search_time_ = now + search.job_count * kSearchDelayPerJob;
}

}  // namespace blockrelay
