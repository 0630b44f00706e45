#include "engine/download_window.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// With two blocks, the links stay busy while one is verified and saved.
constexpr std::size_t kMinWindowBlockCount = 2;
constexpr std::size_t kMaxWindowBlockCount = 64;
/// Three times the bandwidth-delay product of an 800 Mbit/s downlink at 250 ms.
constexpr std::size_t kMaxWindowBytes = 72 << 20;
/// Blocks that the pool mostly supplies put few bytes on the links, so more must be in progress.
/// Six nominal blocks.
constexpr std::size_t kMaxMatchedWindowBytes = 192 << 20;
constexpr Duration kDownloadIdleTimeout = 2s;
/// Half of a producer's budget, which one peer therefore cannot exhaust.
constexpr std::size_t kMaxUnansweredCountPerPeer = ProducerBudget::kMaxBlockCount / 2;
/// Lets the holders of a stalled block report that they have pruned it.
constexpr Duration kStallRetryDelay = 1s;

class DownloadWindow {
 public:
  DownloadWindow(const SavePipeline& saves, std::size_t max_byte_count)
      : max_byte_count_(max_byte_count),
        block_count_(saves.get_unsaved_count()),
        byte_count_(saves.get_unsaved_bytes()) {}

  void add_block(const Header& header) {
    ++block_count_;
    byte_count_ += header.get_list_bytes();
  }

  bool has_capacity(const Header& header) const {
    return block_count_ < kMinWindowBlockCount ||
           (block_count_ < kMaxWindowBlockCount &&
            byte_count_ + header.get_list_bytes() <= max_byte_count_);
  }

  /// Records a download that has received no data yet.
  void add_unanswered_download(const LinkSet& holders) {
    for (LinkId link_id = 0; link_id < kMaxLinkCount; ++link_id) {
      if (holders[link_id] && ++unanswered_counts_[link_id] >= kMaxUnansweredCountPerPeer) {
        saturated_links_.set(link_id);
      }
    }
  }

  bool has_available_holder(const LinkSet& holders) const {
    return (holders & ~saturated_links_).any();
  }

 private:
  std::size_t max_byte_count_;
  std::size_t block_count_;
  std::size_t byte_count_;
  std::array<std::uint32_t, kMaxLinkCount> unanswered_counts_{};
  LinkSet saturated_links_;
};

/// Stalled blocks follow all others and take turns, so they cannot occupy the window for ever.
std::vector<const MissingBlock*> order_candidates(TimePoint now, const MissingBlocks& blocks) {
  std::vector<const MissingBlock*> candidates;
  for (const auto& [reference, block] : blocks.get_blocks()) {
    if (now - block.stall_time.value_or(kDistantPast) >= kStallRetryDelay) {
      candidates.push_back(&block);
    }
  }
  std::stable_sort(candidates.begin(), candidates.end(), [](const auto* left, const auto* right) {
    return left->stall_time < right->stall_time;
  });
  return candidates;
}

}  // namespace

void start_downloads(TimePoint now, const MissingBlocks& missing_blocks, const BlockIndex& index,
                     const SavePipeline& saves, AssemblyManager& assemblies) {
  DownloadWindow window(saves,
                        assemblies.is_pool_effective() ? kMaxMatchedWindowBytes : kMaxWindowBytes);
  for (const auto& [block_id, entry] : assemblies.get_entries()) {
    const MissingBlock* missing = missing_blocks.find_block(block_id);
    if (missing == nullptr || entry.origin != BlockOrigin::kSynchronisation) continue;
    if (now - entry.progress_time < kDownloadIdleTimeout) window.add_block(missing->header.header);
    if (!entry.first_fetched_time) window.add_unanswered_download(missing->holders);
  }

  const ProducerBudget& budget = assemblies.get_budget(BlockOrigin::kSynchronisation);
  for (const MissingBlock* missing : order_candidates(now, missing_blocks)) {
    const auto& [header, block_id, signature] = missing->header;
    const bool is_exempt =
        header.height == index.get_tip().height + 1 && budget.is_unused(header.producer_key);
    const bool has_capacity = (is_exempt || window.has_capacity(header)) &&
                              budget.has_capacity(header) && saves.has_capacity(header);
    if (!has_capacity || !(is_exempt || window.has_available_holder(missing->holders))) continue;
    if (assemblies.find_assembly(block_id) != nullptr) continue;
    if (saves.find_unsaved_block(block_id)) continue;
    assemblies.start_assembly(now, missing->header, BlockOrigin::kSynchronisation);
    window.add_block(header);
    window.add_unanswered_download(missing->holders);
  }
}

}  // namespace blockrelay
