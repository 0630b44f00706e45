// Limits the blocks that a catch-up downloads at a time.
#pragma once

#include "base/clock.h"
#include "block/header.h"
#include "transport/link_id.h"

namespace blockrelay {

/// A window of blocks and bytes that includes the blocks being saved. A download that receives
/// nothing leaves the window, and each peer can cause only a few such downloads. A peer that holds
/// none of the downloads gets one beyond the window. Rationale: a peer that announces blocks and
/// withholds them, or sends them slowly, must not stop progress.
class DownloadWindow {
 public:
  /// Blocks that the pool mostly supplies put few bytes on the links, so more must be in progress.
  /// Six nominal blocks.
  static constexpr std::size_t kMaxMatchedBytes = 192 << 20;

  DownloadWindow(std::size_t unsaved_count, std::size_t unsaved_bytes, bool is_pool_effective);

  void add_download(const Header& header, std::span<const LinkId> holders, Duration idle_duration,
                    bool has_data);
  bool has_capacity(const Header& header, std::span<const LinkId> holders) const;

 private:
  std::size_t block_count_;
  std::size_t byte_count_;
  std::size_t max_byte_count_;
  /// The holders of any download.
  LinkSet busy_links_;
  /// The downloads without data, by the link index of each holder.
  std::array<std::uint32_t, kMaxLinkCount> unanswered_counts_{};
};

}  // namespace blockrelay
