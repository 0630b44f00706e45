#include "sync/download_window.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// With two blocks, the links stay busy while one is verified and saved.
constexpr std::size_t kMinWindowBlockCount = 2;
/// More blocks speed up a catch-up of small blocks at a high RTT, and cost memory and polling.
constexpr std::size_t kMaxWindowBlockCount = 64;
/// A shorter timeout replaces a withheld block sooner, and widens the window on a slow link.
constexpr Duration kDownloadIdleTimeout = 2s;
/// Half of a producer's budget, which one peer therefore cannot exhaust.
constexpr std::size_t kMaxUnansweredCountPerPeer = 32;

}  // namespace

void DownloadWindow::add_download(const Header& header, std::span<const LinkId> holders,
                                  Duration idle_duration, bool has_data) {
  if (idle_duration < kDownloadIdleTimeout) {
    ++block_count_;
    byte_count_ += header.get_list_bytes();
  }
  for (const LinkId link_id : holders) {
    busy_links_.set(link_id);
    unanswered_counts_[get_link_index(link_id)] += !has_data;
  }
}

bool DownloadWindow::has_capacity(const Header& header, std::span<const LinkId> holders) const {
  const bool has_space =
      block_count_ < kMinWindowBlockCount ||
      (block_count_ < kMaxWindowBlockCount && byte_count_ + header.get_list_bytes() <= kMaxBytes);
  return std::ranges::any_of(holders, [&](LinkId link_id) {
    return (has_space || (busy_links_.any() && !busy_links_[link_id])) &&
           unanswered_counts_[get_link_index(link_id)] < kMaxUnansweredCountPerPeer;
  });
}

}  // namespace blockrelay
