#include "bridge/early_publisher.h"

namespace blockrelay {

void EarlyPublisher::set_parent(std::optional<CommonBlock> parent) {
  const std::lock_guard lock(mutex_);
  parent_ = std::move(parent);
}

std::optional<CommonBlock> EarlyPublisher::find_parent(const NativeBlock& block) const {
  const std::lock_guard lock(mutex_);
  return parent_ && parent_->native_id == get_native_parent_id(block.header) ? parent_
                                                                             : std::nullopt;
}

bool EarlyPublisher::is_block_needed(const NativeBlock& block) const {
  return find_parent(block) && block.has_coinbase_tag(options_.coinbase_tag);
}

void EarlyPublisher::publish_block(const NativeBlock& block, TimePoint start_time) {
  const std::optional<CommonBlock> parent = find_parent(block);
  if (!parent || block.find_commitment_defect()) return;
  const std::string native_id = compute_native_id(block.header);
  try {
    if (std::ranges::count(relay_.list_blocks(parent->height + 1), native_id,
                           &RelayBlock::native_id) > 0) {
      return;
    }
    const Duration bridge_time = std::chrono::steady_clock::now() - start_time;
    const RelayBlock published = relay_.publish_block(parent->block_id, block);
    set_parent(CommonBlock{published.block_id, published.height, native_id});
    logger_.write_log(LogSeverity::kInfo, "published",
                      {{"native_id", native_id},
                       {"height", published.height},
                       {"bridge_ms", to_milliseconds(bridge_time)}});
  } catch (const std::runtime_error&) {
    // The ChainPublisher repeats the publication, and reports a lasting failure.
  }
}

}  // namespace blockrelay
