#include "engine/publish_window.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// The oldest block's timeout is this margin plus the time to upload all of it this many times,
/// which covers empty pools. Higher values let stopped peers delay a publish call for longer.
constexpr Duration kDeliveryMargin = 2s;
constexpr double kMaxUploadCount = 1.5;

}  // namespace

bool PublishWindow::has_capacity(const Header& header) const {
  std::size_t byte_count = header.get_list_bytes();
  for (const Entry& block : blocks_) byte_count += block.list_bytes;
  return blocks_.size() < kMinBlockCount ||
         (blocks_.size() < kMaxBlockCount && byte_count <= kMaxBytes);
}

void PublishWindow::add_block(TimePoint now, const Header& header) {
  if (blocks_.empty()) progress_time_ = now;
  blocks_.push_back({header.height, header.get_list_bytes()});
}

void PublishWindow::release_blocks(TimePoint now, std::vector<std::uint64_t> peer_heights,
                                   double uplink_rate) {
  while (!blocks_.empty()) {
    const Entry& block = blocks_.front();
    std::erase_if(peer_heights, [&](std::uint64_t height) { return height < min_peer_height_; });
    const std::size_t holder_count = std::ranges::count_if(
        peer_heights, [&](std::uint64_t height) { return height >= block.height; });
    if (holder_count == 0 || 2 * holder_count < peer_heights.size()) {
      const double upload_s = kMaxUploadCount * block.list_bytes / std::max(uplink_rate, 1.0);
      if (!peer_heights.empty() && now < progress_time_ + kDeliveryMargin + from_seconds(upload_s))
        return;
      min_peer_height_ = std::max(min_peer_height_, block.height);
    }
    blocks_.pop_front();
    progress_time_ = now;
  }
}

}  // namespace blockrelay
