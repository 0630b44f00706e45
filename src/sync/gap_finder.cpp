#include "sync/gap_finder.h"

namespace blockrelay {
namespace {

/// Bounds one gap's share of a search to about 5 ms. The next search continues it.
constexpr std::size_t kMaxGapLookupCount = 256;
/// A shorter interval costs a message per link more often while no peer has the block.
constexpr Duration kGapQueryInterval = 30s;

}  // namespace

void GapFinder::add_waiting_block(const SignedHeader& header) {
  const Gap new_gap{header.block_id, {header.header.height - 1, header.header.parent_id}};
  for (auto& [producer_key, gaps] : gaps_) {
    replace_gaps(
        gaps, [&](const Gap& gap) { return gap.block.block_id == header.block_id; }, new_gap);
  }
  std::vector<Gap>& gaps = gaps_[header.header.producer_key];
  // The search from the new gap leads to that of the block's parent.
  std::erase_if(gaps, [&](const Gap& gap) {
    return gap.child_id == header.block_id || gap.child_id == header.header.parent_id;
  });
  if (gaps.size() == kMaxGapCountPerProducer) gaps.erase(gaps.begin());
  gaps.push_back(new_gap);
}

void GapFinder::replace_gaps(std::vector<Gap>& gaps,
                             const std::function<bool(const Gap&)>& is_replaced,
                             const std::optional<Gap>& new_gap) {
  if (std::ranges::none_of(gaps, is_replaced)) return;
  std::vector<Gap> remaining_gaps;
  for (const Gap& old_gap : gaps) {
    const std::optional<Gap> gap = is_replaced(old_gap) ? new_gap : old_gap;
    if (!gap) continue;
    std::erase_if(remaining_gaps,
                  [&](const Gap& other) { return other.child_id == gap->child_id; });
    remaining_gaps.push_back(*gap);
  }
  gaps = std::move(remaining_gaps);
}

void GapFinder::run_maintenance(TimePoint now) {
  if (is_search_running_) return;
  struct Search {
    PublicKey producer_key;
    Gap gap;
    std::optional<Gap> result;
  };
  std::vector<Search> due_searches;
  for (const auto& [producer_key, gaps] : gaps_) {
    for (const Gap& gap : gaps) {
      if (now >= gap.search_time && !is_tracked(get_progress_(gap.block.block_id))) {
        due_searches.push_back({producer_key, gap});
      }
    }
  }
  if (due_searches.empty()) return;
  is_search_running_ = true;
  const auto searches = std::make_shared<std::vector<Search>>(std::move(due_searches));
  const auto run = [searches, now](BlockStore& store) {
    for (Search& search : *searches) search.result = search_store(store, now, search.gap);
  };
  const auto complete = [this, searches](TimePoint, const StoreResult& store_result) {
    is_search_running_ = false;
    if (!store_result.is_success()) return;
    for (const auto& [producer_key, gap, result] : *searches) {
      if (result && result->search_time > gap.search_time &&
          !is_tracked(get_progress_(result->block.block_id))) {
        push_action(FoundGap{result->block});
      }
      const auto is_searched = [child_id = gap.child_id](const Gap& other) {
        return other.child_id == child_id;
      };
      replace_gaps(gaps_.at(producer_key), is_searched, result);
    }
    std::erase_if(gaps_, [](const auto& entry) { return entry.second.empty(); });
  };
  store_.submit_operation(JobKind::kReadBlock, searches->size() * sizeof(StoredBlock),
                          {run, complete});
}

std::optional<GapFinder::Gap> GapFinder::search_store(BlockStore& store, TimePoint now, Gap gap) {
  std::optional<StoredBlock> entry = store.find_entry(gap.child_id);
  for (std::size_t count = 0; entry && count < kMaxGapLookupCount; ++count) {
    if (entry->state != BlockState::kHeld || entry->availability != Availability::kStored) {
      return std::nullopt;
    }
    gap.child_id = entry->block_id;
    gap.block = {entry->height - 1, entry->parent_id};
    entry = store.find_entry(gap.block.block_id);
  }
  if (!entry) gap.search_time = now + kGapQueryInterval;
  return gap;
}

std::multimap<PublicKey, BlockId> GapFinder::list_gaps() const {
  std::multimap<PublicKey, BlockId> block_ids;
  for (const auto& [producer_key, gaps] : gaps_) {
    for (const Gap& gap : gaps) block_ids.emplace(producer_key, gap.block.block_id);
  }
  return block_ids;
}

}  // namespace blockrelay
