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
  /// Six nominal blocks, which cover the three round trips of those that the pool mostly supplies.
  /// A block takes little memory until the lower ones have been requested.
  static constexpr std::size_t kMaxBytes = 192 << 20;

  DownloadWindow(std::size_t unsaved_count, std::size_t unsaved_bytes)
      : block_count_(unsaved_count), byte_count_(unsaved_bytes) {}

  void add_download(const Header& header, std::span<const LinkId> holders, Duration idle_duration,
                    bool has_data);
  bool has_capacity(const Header& header, std::span<const LinkId> holders) const;

 private:
  std::size_t block_count_;
  std::size_t byte_count_;
  /// The holders of any download.
  LinkSet busy_links_;
  /// The downloads without data, by the link index of each holder.
  std::array<std::uint32_t, kMaxLinkCount> unanswered_counts_{};
};

}  // namespace blockrelay
