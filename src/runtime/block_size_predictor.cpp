#include "runtime/block_size_predictor.h"

namespace blockrelay {
namespace {

/// A block also has the transactions that the pool lacks.
constexpr double kMaxInflowFactor = 1.125;
/// A smaller growth causes few page faults, and is within the variation of the arrivals.
constexpr double kMinGrowthFactor = 1.25;

BlockSize get_pool_size(const TransactionPool& pool) {
  const std::size_t count = pool.get_transaction_count(), used_bytes = pool.get_used_bytes();
  const std::size_t overhead_bytes = count * (kPoolEntryOverheadBytes - kLengthPrefixBytes);
  return {used_bytes - std::min(used_bytes, overhead_bytes), count};
}

BlockSize scale_to_bytes(BlockSize size, std::size_t list_bytes) {
  return {list_bytes,
          size.transaction_count * list_bytes / std::max<std::size_t>(1, size.list_bytes)};
}

}  // namespace

BlockSize BlockSizePredictor::get_new_inflow() const {
  const PoolInflow inflow = pool_.get_inflow();
  const std::size_t count = inflow.transaction_count - inflow_.transaction_count;
  return {inflow.transaction_bytes - inflow_.transaction_bytes + count * kLengthPrefixBytes, count};
}

void BlockSizePredictor::add_block(const Header& header) {
  if (header.height <= height_) return;
  height_ = header.height;
  last_size_ = {header.get_list_bytes(), header.transaction_count};
  max_list_bytes_ = std::max(max_list_bytes_, last_size_.list_bytes);
  if (const std::size_t inflow_bytes = get_new_inflow().list_bytes; inflow_bytes > 0)
    inflow_factor_ = std::min(kMaxInflowFactor, 1.0 * last_size_.list_bytes / inflow_bytes);
  inflow_ = pool_.get_inflow();
}

BlockSize BlockSizePredictor::predict_block_size() const {
  const BlockSize pool_size = get_pool_size(pool_);
  if (height_ == 0)
    return scale_to_bytes(pool_size, std::min(pool_size.list_bytes / 2, kMaxInitialBytes));
  const BlockSize inflow = get_new_inflow();
  const auto list_bytes = std::min<std::size_t>(
      {static_cast<std::size_t>(inflow_factor_ * std::min(inflow.list_bytes, pool_size.list_bytes)),
       kMaxGrowthFactor * max_list_bytes_, kMaxListBytes});
  return list_bytes > kMinGrowthFactor * last_size_.list_bytes ? scale_to_bytes(inflow, list_bytes)
                                                               : last_size_;
}

}  // namespace blockrelay
