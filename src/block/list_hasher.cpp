#include "block/list_hasher.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// Takes under a millisecond. The last task of a list delays its header.
constexpr std::size_t kHashTaskBytes = 1 << 20;
constexpr std::size_t kMaxTaskTransactionCount = kMaxBatchChunkCount * kChunkTransactionCount;

}  // namespace

void ListHasher::start_tasks() {
  while (const std::optional<std::size_t> end_index = find_task_end())
    tasks_.add_task(create_task(*end_index));
}

void ListHasher::finish_tasks(std::size_t end_index) {
  start_tasks();
  while (body_.transaction_ids.size() < end_index) create_task(end_index)();
  tasks_.finish_tasks();
  const std::span<const Hash> ids = body_.transaction_ids;
  for (const std::size_t index : std::exchange(split_chunk_indexes_, {})) {
    body_.chunk_roots[index] = compute_merkle_root(ids.subspan(
        index * kChunkTransactionCount, get_chunk_transaction_count(ids.size(), index)));
  }
}

std::optional<std::size_t> ListHasher::find_task_end() const {
  const std::size_t first_index = body_.transaction_ids.size();
  const auto offsets = std::span(body_.offsets).subspan(first_index);
  const std::size_t count = std::min<std::size_t>(
      kMaxTaskTransactionCount,
      std::ranges::lower_bound(offsets, offsets.front() + kHashTaskBytes) - offsets.begin());
  return count < offsets.size() ? std::optional(first_index + count) : std::nullopt;
}

std::function<void()> ListHasher::create_task(std::size_t end_index) {
  SharedArray<Hash>& ids = body_.transaction_ids;
  std::vector<Hash>& roots = body_.chunk_roots;
  const std::size_t first_index = ids.size(), chunk_index = first_index / kChunkTransactionCount;
  const std::size_t chunk_count = first_index % kChunkTransactionCount == 0
                                      ? (end_index - first_index) / kChunkTransactionCount
                                      : 0;
  end_index = std::min(
      end_index, (chunk_index + std::max<std::size_t>(chunk_count, 1)) * kChunkTransactionCount);
  if (chunk_count == 0 &&
      (split_chunk_indexes_.empty() || split_chunk_indexes_.back() != chunk_index)) {
    split_chunk_indexes_.push_back(chunk_index);
  }
  if (end_index > ids.capacity() || get_chunk_count(end_index) > roots.capacity()) {
    tasks_.finish_tasks();
    const std::size_t count = std::max(body_.get_transaction_count(), 2 * first_index);
    if (end_index > ids.capacity()) ids.reserve(count);
    roots.reserve(get_chunk_count(ids.capacity()));
  }
  ids.resize(end_index);
  roots.resize(get_chunk_count(end_index));
  const std::size_t count = end_index - first_index;
  return [list = body_.buffer.get_span(),
          offsets = std::span(body_.offsets).subspan(first_index, count + 1),
          task_ids = std::span(ids).subspan(first_index),
          task_roots = std::span(roots).subspan(chunk_index, chunk_count)] {
    hash_list_entries(list, offsets, task_ids);
    if (!task_roots.empty()) compute_chunk_roots_into(task_ids, task_roots);
  };
}

}  // namespace blockrelay
