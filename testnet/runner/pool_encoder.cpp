#include "testnet/runner/pool_encoder.h"

#include <algorithm>
#include <numeric>

#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kMaxCachedRemovalCount = 16;

std::uint64_t get_first_handle(const WorkloadBlock& block) {
  return std::uint64_t{block.ordinal + 1} << 32;
}

SharedBytes attach_handles(std::span<const ByteSpan> transactions, std::size_t list_bytes,
                           std::uint64_t next_handle) {
  Bytes output;
  output.reserve(list_bytes + sizeof(next_handle) * transactions.size());
  WireWriter writer(output);
  for (const ByteSpan transaction : transactions) {
    writer.write_integer(next_handle++);
    writer.write_integer<std::uint32_t>(transaction.size());
    writer.write_bytes(transaction);
  }
  return share_bytes(std::move(output));
}

template <typename Value>
ByteSpan view_bytes(std::span<const Value> values) {
  return {reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()};
}

template <typename Value>
SharedBytes share_values(std::vector<Value> values) {
  const auto owner = std::make_shared<const std::vector<Value>>(std::move(values));
  return {owner, view_bytes<Value>(*owner)};
}

}  // namespace

std::vector<WorkloadBlockPtr> PoolEncoder::order_added_blocks(std::vector<WorkloadBlockPtr> blocks,
                                                              NodeIndex node) const {
  std::stable_partition(blocks.begin(), blocks.end(),
                        [&](const WorkloadBlockPtr& block) { return !is_producer(*block, node); });
  return blocks;
}

SharedBytes PoolEncoder::encode_addition(const WorkloadBlock& block, NodeIndex node) {
  if (!uses_handles()) return share_bytes(workload_.build_pool_list(block, node));
  std::vector<ByteSpan> transactions;
  std::vector<std::uint64_t> handles(block.get_count());
  for (const std::uint32_t index : workload_.list_pool_indexes(block, node)) {
    handles[index] = get_first_handle(block) + transactions.size();
    transactions.push_back(block.get_transaction(index));
  }
  if (is_producer(block, node)) {
    const std::lock_guard lock(mutex_);
    producer_handles_[block.ordinal] = std::move(handles);
  }
  return attach_handles(transactions, block.list.size(), get_first_handle(block));
}

SharedBytes PoolEncoder::encode_insertion(const SharedBytes& list) {
  if (!uses_handles()) return list;
  const std::vector<ByteSpan> transactions = parse_transaction_list(list.bytes);
  return attach_handles(transactions, list.bytes.size(),
                        next_insertion_handle_.fetch_add(transactions.size()));
}

SharedBytes PoolEncoder::encode_removal(const WorkloadBlock& block) {
  if (uses_handles()) {
    std::vector<std::uint64_t> handles(block.get_count());
    std::iota(handles.begin(), handles.end(), get_first_handle(block));
    return share_values(std::move(handles));
  }
  const std::lock_guard lock(mutex_);
  if (!removals_.contains(block.ordinal)) {
    if (removals_.size() == kMaxCachedRemovalCount) removals_.erase(removals_.begin());
    std::vector<Hash> ids(block.get_count());
    compute_transaction_ids(parse_transaction_list(block.list), ids);
    removals_[block.ordinal] = share_values(std::move(ids));
  }
  return removals_[block.ordinal];
}

SharedBytes PoolEncoder::encode_publication(const PublishRequest& request) {
  if (!request.uses_handles) return {request.block, request.get_uploaded_list()};
  std::unique_lock lock(mutex_);
  const std::vector handles = std::move(producer_handles_.at(request.block->ordinal));
  producer_handles_.erase(request.block->ordinal);
  lock.unlock();
  const std::size_t first_index = request.get_first_uploaded_index();
  Bytes output;
  WireWriter writer(output);
  writer.write_integer<std::uint32_t>(handles.size() - first_index);
  writer.write_bytes(view_bytes(std::span(handles).subspan(first_index)));
  for (std::size_t index = first_index; index < handles.size(); ++index) {
    if (handles[index] == 0) writer.write_bytes(request.block->get_entry(index));
  }
  return share_bytes(std::move(output));
}

}  // namespace blockrelay::testnet
