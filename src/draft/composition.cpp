#include "draft/composition.h"

#include <algorithm>

#include "base/parallel.h"
#include "block/merkle.h"

namespace blockrelay {
namespace {

/// Smaller tasks balance the cores better, and cost more scheduling. A whole number of chunks, so
/// that a task hashes the IDs while they are in its cache.
constexpr std::size_t kCopyTaskTransactionCount = 16 * kChunkTransactionCount;

/// Lies within one task's transactions.
struct CopiedSlice {
  const BlockBody* source = nullptr;
  std::size_t begin = 0;
  std::size_t end = 0;
};

struct CopyTask {
  std::size_t list_offset = 0;
  std::vector<CopiedSlice> slices;
};

void run_copy_task(const CopyTask& task, std::size_t first_index, std::size_t known_root_count,
                   BlockBody& body) {
  std::size_t index = first_index, offset = task.list_offset;
  for (const auto& [source, begin, end] : task.slices) {
    const std::size_t source_offset = source->offsets[begin];
    const std::size_t byte_count = source->offsets[end] - source_offset;
    std::copy_n(source->buffer.data() + source_offset, byte_count, body.buffer.data() + offset);
    std::copy_n(&source->transaction_ids[begin], end - begin, &body.transaction_ids[index]);
    for (std::size_t source_index = begin; source_index < end; ++source_index) {
      body.offsets[++index] =
          static_cast<std::uint32_t>(offset + source->offsets[source_index + 1] - source_offset);
    }
    offset += byte_count;
  }
  for (std::size_t chunk_index = std::max(first_index / kChunkTransactionCount, known_root_count);
       chunk_index < get_chunk_count(index); ++chunk_index) {
    body.chunk_roots[chunk_index] =
        compute_merkle_root({&body.transaction_ids[chunk_index * kChunkTransactionCount],
                             get_chunk_transaction_count(index, chunk_index)});
  }
}

}  // namespace

void append_to_runs(std::vector<TransactionRun>& runs, std::size_t index) {
  if (runs.empty() || runs.back().first_index + runs.back().count != index) {
    runs.push_back({static_cast<std::uint32_t>(index), 0});
  }
  ++runs.back().count;
}

void TransactionSequence::append_body(BodyPtr body) {
  if (body->get_transaction_count() == 0) return;
  first_indexes_.push_back(get_transaction_count() + body->get_transaction_count());
  list_offsets_.push_back(get_list_bytes() + body->get_list().size());
  bodies_.push_back(std::move(body));
}

void TransactionSequence::append_sequence(const TransactionSequence& other,
                                          std::size_t transaction_count) {
  if (bodies_.empty()) {
    chunk_roots_ = other.chunk_roots_;
    chunk_roots_.resize(std::min(chunk_roots_.size(), transaction_count / kChunkTransactionCount));
  }
  for (std::size_t index = 0; index < other.bodies_.size(); ++index) {
    if (other.first_indexes_[index] < transaction_count) append_body(other.bodies_[index]);
  }
}

std::size_t TransactionSequence::find_body_index(std::size_t index) const {
  return std::ranges::upper_bound(first_indexes_, index) - first_indexes_.begin() - 1;
}

std::size_t TransactionSequence::get_list_offset(std::size_t index) const {
  if (index >= get_transaction_count()) return get_list_bytes();
  const std::size_t body_index = find_body_index(index);
  return list_offsets_[body_index] +
         bodies_[body_index]->offsets[index - first_indexes_[body_index]];
}

TransactionRun TransactionSequence::get_whole_run() const {
  return {0, static_cast<std::uint32_t>(get_transaction_count())};
}

void TransactionSequence::visit_run(const TransactionRun& run, const SliceVisitor& visitor) const {
  const std::size_t run_end =
      check_range("run_end", std::size_t{run.first_index} + run.count, 0, get_transaction_count());
  for (std::size_t index = run.first_index, body_index = find_body_index(index); index < run_end;
       ++body_index) {
    const std::size_t first_index = first_indexes_[body_index];
    const std::size_t end = std::min(run_end, first_indexes_[body_index + 1]);
    visitor(*bodies_[body_index], index - first_index, end - first_index);
    index = end;
  }
}

bool TransactionSequence::has_ids_at(std::size_t first_index, std::span<const Hash> ids) const {
  if (first_index > get_transaction_count() || ids.size() > get_transaction_count() - first_index) {
    return false;
  }
  bool are_equal = true;
  visit_run({static_cast<std::uint32_t>(first_index), static_cast<std::uint32_t>(ids.size())},
            [&](const BlockBody& body, std::size_t begin, std::size_t end) {
              are_equal = are_equal && std::memcmp(&body.transaction_ids[begin], ids.data(),
                                                   (end - begin) * sizeof(Hash)) == 0;
              ids = ids.subspan(end - begin);
            });
  return are_equal;
}

void TransactionSequence::hash_complete_chunks() {
  std::array<Hash, kChunkTransactionCount> ids;
  while (chunk_roots_.size() < get_transaction_count() / ids.size()) {
    Hash* output = ids.data();
    visit_run(
        {static_cast<std::uint32_t>(chunk_roots_.size() * ids.size()), kChunkTransactionCount},
        [&](const BlockBody& body, std::size_t begin, std::size_t end) {
          output = std::copy_n(&body.transaction_ids[begin], end - begin, output);
        });
    chunk_roots_.push_back(compute_merkle_root(ids));
  }
}

BlockBody compose_body(const TransactionSequence& sequence, std::span<const TransactionRun> runs,
                       std::size_t max_list_bytes) {
  std::vector<CopyTask> tasks;
  std::size_t transaction_count = 0, list_bytes = 0;
  const TransactionSequence::SliceVisitor add_slice = [&](const BlockBody& source,
                                                          std::size_t begin, std::size_t end) {
    while (begin < end) {
      const std::size_t used_count = transaction_count % kCopyTaskTransactionCount;
      if (used_count == 0) tasks.push_back({list_bytes});
      const std::size_t count = std::min(end - begin, kCopyTaskTransactionCount - used_count);
      tasks.back().slices.push_back({&source, begin, begin + count});
      list_bytes += source.offsets[begin + count] - source.offsets[begin];
      transaction_count += count;
      begin += count;
    }
    check_range("transaction_count", transaction_count, 0, kMaxTransactionCount);
  };
  for (const TransactionRun& run : runs) sequence.visit_run(run, add_slice);
  check_range("transaction_bytes", list_bytes - kLengthPrefixBytes * transaction_count, 0,
              kMaxBlockBytes);
  check_range("list_bytes", list_bytes, 0, max_list_bytes);

  BlockBody body{.buffer = PageBuffer::allocate_recycled(list_bytes)};
  body.offsets.resize(transaction_count + 1);
  body.transaction_ids.resize(transaction_count);
  if (!runs.empty() && runs[0].first_index == 0) {
    body.chunk_roots = sequence.get_chunk_roots();
    body.chunk_roots.resize(
        std::min(body.chunk_roots.size(), runs[0].count / kChunkTransactionCount));
  }
  const std::size_t known_root_count = body.chunk_roots.size();
  body.chunk_roots.resize(get_chunk_count(transaction_count));
  run_in_parallel(tasks.size(), list_bytes, [&](std::size_t task_index) {
    run_copy_task(tasks[task_index], task_index * kCopyTaskTransactionCount, known_root_count,
                  body);
  });
  return body;
}

BlockBody concatenate_body(TransactionSequence draft, BlockBody remainder) {
  draft.append_body(std::make_shared<BlockBody>(std::move(remainder)));
  const TransactionRun run = draft.get_whole_run();
  return compose_body(draft, {&run, 1});
}

}  // namespace blockrelay
