#include "engine/ancestor_search.h"

namespace blockrelay {
namespace {

/// Bounds one job to about 20 ms. The next job continues the searches.
constexpr std::size_t kMaxLookupCountPerSearch = 64;
constexpr std::size_t kMaxSearchCountPerJob = 16;
/// A longer timeout tolerates a slower peer, and lets a silent one delay an orphan for longer.
constexpr Duration kAncestorQueryTimeout = 5s;
/// A queried header gets a record outside the peer's log credit. This bounds their memory, and
/// exceeds the credit of 12 peers.
constexpr std::size_t kMaxRecordCountForQueries = 8'192;

}  // namespace

void AncestorSearch::Search::move_to_parent(std::uint64_t height, const BlockId& parent_id) {
  ancestor = {height - 1, parent_id};
  stage = Stage::kLookupDue;
  if (height <= 1) result = {Result::Outcome::kConnected};
}

void AncestorSearch::Search::follow_entries(BlockStore& store) {
  const BlockId root_id = store.get_totals().root.block_id;
  for (std::size_t count = 0; !result && count < kMaxLookupCountPerSearch; ++count) {
    const std::optional<StoredBlock> entry = store.find_entry(ancestor.block_id);
    if (entry && entry->availability == Availability::kRejected) {
      result = {Result::Outcome::kRejected};
      if (unindexed_block) result->refusal = RefusedBlock{*unindexed_block, ancestor.block_id};
      if (first_unindexed_block && first_unindexed_block != unindexed_block) {
        result->upper_refusal = RefusedBlock{*first_unindexed_block, ancestor.block_id};
      }
    } else if (ancestor.block_id == root_id || (entry && entry->state == BlockState::kDelivered)) {
      result = {Result::Outcome::kConnected};
    } else if (entry) {
      unindexed_block.reset();
      move_to_parent(entry->height, entry->parent_id);
    } else {
      if (!unindexed_block) unindexed_block = ancestor;
      if (!first_unindexed_block) first_unindexed_block = ancestor;
      stage = Stage::kQueryDue;
      return;
    }
  }
}

std::optional<AncestorSearch::Result> AncestorSearch::poll_search(TimePoint now,
                                                                  const BlockReference& block,
                                                                  const LinkSet& links,
                                                                  Duration min_query_duration,
                                                                  TimePoint deadline) {
  using enum Search::Stage;
  Search& search = searches_.try_emplace(block.block_id, Search{block}).first->second;
  search.is_polled = true;
  if (search.stage == kQueryDue || search.stage == kQueryRunning) {
    // The index has an entry for a lost block, so that one requires a lookup.
    for (const BlockRecord* record = tracker_.find_record(search.ancestor.block_id);
         record != nullptr && !search.result && (search.stage != kLookupDue || !record->is_lost);
         record = tracker_.find_record(search.ancestor.block_id)) {
      search.move_to_parent(record->get_header().height, record->get_header().parent_id);
    }
  }
  if (search.result) return search.result;
  // The result is not stored, because a caller with a later deadline may share the search.
  if (now >= deadline && (search.stage == kQueryDue || search.stage == kQueryRunning)) {
    return Result{Result::Outcome::kUnavailable};
  }
  if (search.stage == kQueryDue) {
    search.stage = kQueryRunning;
    search.query_time = now;
    search.queried_links = {};
  }
  if (search.stage != kQueryRunning) return std::nullopt;
  const LinkSet new_links = links & ~std::exchange(search.queried_links, links);
  search.unanswered_links |= new_links;
  if (new_links.any() && tracker_.get_records().size() < kMaxRecordCountForQueries) {
    push_action(FoundGap{search.ancestor});
  }
  const bool is_answered = (search.unanswered_links & links).none();
  if (now - search.query_time >= (is_answered ? min_query_duration : kAncestorQueryTimeout)) {
    search.result = {Result::Outcome::kUnavailable};
  }
  return search.result;
}

void AncestorSearch::finish_polling() {
  std::erase_if(searches_, [](const auto& entry) { return !entry.second.is_polled; });
  for (auto& [block_id, search] : searches_) search.is_polled = false;
  start_lookups();
}

void AncestorSearch::cancel_searches() { searches_.clear(); }

bool AncestorSearch::handle_header(const SignedHeader& header) {
  bool is_awaited = false;
  for (auto& [block_id, search] : searches_) {
    if (search.stage != Search::Stage::kQueryRunning || search.result ||
        search.ancestor.block_id != header.block_id) {
      continue;
    }
    search.move_to_parent(header.header.height, header.header.parent_id);
    is_awaited = true;
  }
  return is_awaited;
}

bool AncestorSearch::handle_absence(LinkId link_id, const BlockId& absent_id) {
  bool is_awaited = false;
  for (auto& [block_id, search] : searches_) {
    if (search.ancestor.block_id != absent_id) continue;
    search.unanswered_links.reset(link_id);
    is_awaited = true;
  }
  return is_awaited;
}

void AncestorSearch::start_lookups() {
  if (is_lookup_running_) return;
  const auto batch = std::make_shared<std::map<BlockId, Search>>();
  for (auto& [block_id, search] : searches_) {
    if (search.stage != Search::Stage::kLookupDue || search.result) continue;
    batch->emplace(block_id, search);
    search.stage = Search::Stage::kLookupRunning;
    if (batch->size() == kMaxSearchCountPerJob) break;
  }
  if (batch->empty()) return;
  is_lookup_running_ = true;
  const auto run = [batch](BlockStore& store) {
    for (auto& [block_id, search] : *batch) search.follow_entries(store);
  };
  const auto complete = [this, batch](TimePoint, const StoreResult& result) {
    is_lookup_running_ = false;
    for (const auto& [block_id, search] : *batch) {
      // A search that was cancelled and started again has another stage.
      const auto entry = searches_.find(block_id);
      if (entry != searches_.end() && entry->second.stage == Search::Stage::kLookupRunning) {
        entry->second = search;
      }
    }
    if (result.is_success()) push_action(AdvancedSearch());
  };
  store_.submit_operation(JobKind::kReadBlock, batch->size() * sizeof(StoredBlock),
                          {run, complete});
}

}  // namespace blockrelay
