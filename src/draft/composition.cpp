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
  std::size_t first_index = 0;
  std::size_t list_offset = 0;
  std::vector<CopiedSlice> slices;
};

/// Copies nothing if input is at output already.
template <typename Value>
void copy_unless_shared(const Value* input, std::size_t count, Value* output) {
  if (input != output) std::copy_n(input, count, output);
}

/// Copies the addresses of the transactions to scattered_list if that is set, and else their bytes.
void run_copy_task(const CopyTask& task, BlockBody& body, ScatteredList* scattered_list) {
  std::size_t index = task.first_index, offset = task.list_offset;
  std::size_t root_count = index / kChunkTransactionCount;
  const auto hash_chunks = [&](std::size_t end_chunk_index) {
    for (; root_count < end_chunk_index; ++root_count) {
      body.chunk_roots[root_count] =
          compute_merkle_root({&body.transaction_ids[root_count * kChunkTransactionCount],
                               get_chunk_transaction_count(index, root_count)});
    }
  };
  for (const auto& [source, begin, end] : task.slices) {
    if (index % kChunkTransactionCount == 0 && begin % kChunkTransactionCount == 0) {
      hash_chunks(index / kChunkTransactionCount);
      const std::size_t chunk_count = (end - begin) / kChunkTransactionCount;
      std::copy_n(&source->chunk_roots[begin / kChunkTransactionCount], chunk_count,
                  &body.chunk_roots[std::exchange(root_count, root_count + chunk_count)]);
    }
    const std::size_t source_offset = source->offsets[begin];
    const std::size_t byte_count = source->offsets[end] - source_offset;
    if (scattered_list != nullptr) {
      copy_unless_shared(&source->scattered_list->addresses[begin], end - begin,
                         &scattered_list->addresses[index]);
    } else {
      source->copy_list(source_offset, body.buffer.get_span().subspan(offset, byte_count));
    }
    copy_unless_shared(&source->transaction_ids[begin], end - begin, &body.transaction_ids[index]);
    for (std::size_t source_index = begin; source_index < end; ++source_index) {
      body.offsets[++index] =
          static_cast<std::uint32_t>(offset + source->offsets[source_index + 1] - source_offset);
    }
    offset += byte_count;
  }
  hash_chunks(get_chunk_count(index));
}

/// Returns the array from which get_range takes the range of each source, if the slices fill its
/// start in their order, as the segments of a list do. Otherwise the result is empty.
template <typename Value>
SharedArray<Value> find_filled_array(std::span<const CopyTask> tasks,
                                     const SharedArray<Value>& (*get_range)(const BlockBody&)) {
  const CopiedSlice& last = tasks.back().slices.back();
  SharedArray<Value> array = get_range(*last.source).share_range(0, last.end).share_prefix();
  const Value* address = array.data();
  for (const CopyTask& task : tasks) {
    for (const auto& [source, begin, end] : task.slices) {
      if (&get_range(*source)[begin] != address) return {};
      address += end - begin;
    }
  }
  return array;
}

/// Returns a list that owns the sources, if they are scattered and no larger than the result.
/// Otherwise returns null.
std::shared_ptr<ScatteredList> retain_scattered_sources(std::span<const CopyTask> tasks,
                                                        std::size_t list_bytes) {
  const auto list = std::make_shared<ScatteredList>();
  std::size_t source_bytes = 0;
  for (const CopyTask& task : tasks) {
    for (const auto& [source, begin, end] : task.slices) {
      if (!source->scattered_list) return nullptr;
      if (!list->owners.empty() && list->owners.back() == source->scattered_list) continue;
      if ((source_bytes += source->get_list_bytes()) > list_bytes) return nullptr;
      list->owners.push_back(source->scattered_list);
    }
  }
  if (list->owners.empty()) return nullptr;
  list->addresses = find_filled_array<const std::uint8_t*>(
      tasks, [](const BlockBody& source) -> auto& { return source.scattered_list->addresses; });
  return list;
}

/// body has the first transactions of runs already. Its offsets tell how many.
void extend_by_runs(BlockBody& body, const TransactionSequence& sequence,
                    std::span<const TransactionRun> runs, std::size_t max_list_bytes) {
  std::vector<CopyTask> tasks;
  std::size_t transaction_count = body.get_transaction_count(), list_bytes = body.offsets.back();
  // The first task also hashes the last chunk of a body that was truncated.
  tasks.push_back({transaction_count, list_bytes});
  std::size_t skipped_count = transaction_count;
  const TransactionSequence::SliceVisitor add_slice = [&](const BlockBody& source,
                                                          std::size_t begin, std::size_t end) {
    const std::size_t known_count = std::min(skipped_count, end - begin);
    skipped_count -= known_count;
    for (begin += known_count; begin < end;) {
      const std::size_t used_count = transaction_count % kCopyTaskTransactionCount;
      if (used_count == 0) tasks.push_back({transaction_count, list_bytes});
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

  const std::shared_ptr<ScatteredList> scattered_list =
      body.buffer.size() == 0 ? retain_scattered_sources(tasks, list_bytes) : nullptr;
  if (scattered_list) {
    scattered_list->addresses.resize(transaction_count);
    body.scattered_list = scattered_list;
    body.transaction_ids = find_filled_array<Hash>(
        tasks, [](const BlockBody& source) -> auto& { return source.transaction_ids; });
  } else if (body.buffer.size() == 0) {
    body.buffer = PageBuffer::allocate_recycled(list_bytes);
  } else {
    body.buffer.grow_capacity(list_bytes, kMaxListBytes);
    body.buffer.clear_page_remainder(list_bytes);
  }
  body.offsets.resize(transaction_count + 1);
  body.transaction_ids.resize(transaction_count);
  body.chunk_roots.resize(get_chunk_count(transaction_count));
  run_in_parallel(tasks.size(), list_bytes - tasks[0].list_offset, [&](std::size_t task_index) {
    run_copy_task(tasks[task_index], body, scattered_list.get());
  });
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
  list_offsets_.push_back(get_list_bytes() + body->get_list_bytes());
  bodies_.push_back(std::move(body));
}

void TransactionSequence::append_sequence(const TransactionSequence& other,
                                          std::size_t transaction_count) {
  if (bodies_.empty()) {
    set_prepared_body(other.prepared_body_, std::min(other.prepared_count_, transaction_count));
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

void TransactionSequence::set_prepared_body(std::shared_ptr<PreparedBody> prepared,
                                            std::size_t transaction_count) {
  prepared_body_ = std::move(prepared);
  prepared_count_ = transaction_count;
}

void PreparedBody::extend_body(const TransactionSequence& sequence) {
  const std::lock_guard lock(mutex_);
  if (!body_) return;
  try {
    const TransactionRun run = sequence.get_whole_run();
    // The block's remainder must fit without a reallocation.
    body_->buffer.grow_capacity(sequence.get_list_bytes() * 9 / 8, kMaxListBytes);
    if (body_->transaction_ids.capacity() < run.count + run.count / 8) {
      body_->transaction_ids.reserve(std::size_t{2} * run.count);
      body_->offsets.reserve(std::size_t{2} * run.count + 1);
    }
    extend_by_runs(*body_, sequence, {&run, 1}, kMaxListBytes);
  } catch (const std::exception&) {
    body_.reset();  // The memory is exhausted, or the draft exceeds the limits of a block.
  }
}

std::optional<BlockBody> PreparedBody::take_body() {
  const std::lock_guard lock(mutex_);
  return std::exchange(body_, std::nullopt);
}

BlockBody compose_body(const TransactionSequence& sequence, std::span<const TransactionRun> runs,
                       std::size_t max_list_bytes) {
  BlockBody body;
  const std::size_t prefix_count =
      runs.empty() || runs[0].first_index != 0
          ? 0
          : std::min<std::size_t>(runs[0].count, sequence.get_prepared_count());
  // A shorter prefix would leave most of the prepared pages resident and unused.
  if (2 * prefix_count > sequence.get_prepared_count()) {
    body = sequence.get_prepared_body()->take_body().value_or(BlockBody());
    body.offsets.resize(std::min(body.offsets.size(), prefix_count + 1));
  }
  extend_by_runs(body, sequence, runs, max_list_bytes);
  return body;
}

std::size_t get_extension_bytes(const TransactionSequence& draft, std::size_t list_bytes,
                                std::size_t transaction_count) {
  const std::size_t count = std::min(draft.get_prepared_count(), transaction_count);
  return get_composition_bytes(list_bytes - std::min(list_bytes, draft.get_list_offset(count)),
                               transaction_count - count);
}

BlockBody concatenate_body(TransactionSequence draft, BlockBody remainder,
                           std::size_t prefix_count) {
  const TransactionRun draft_run = draft.get_whole_run();
  const TransactionRun prefix_run{
      draft_run.count, static_cast<std::uint32_t>(check_range("prefix_count", prefix_count, 0,
                                                              remainder.get_transaction_count()))};
  if (draft_run.count == 0) return remainder;
  draft.append_body(std::make_shared<BlockBody>(std::move(remainder)));
  const TransactionRun whole_run = draft.get_whole_run();
  if (prefix_count == 0) return compose_body(draft, {&whole_run, 1});
  const std::uint32_t rest_index = prefix_run.first_index + prefix_run.count;
  return compose_body(draft, std::array{prefix_run, draft_run,
                                        TransactionRun{rest_index, whole_run.count - rest_index}});
}

}  // namespace blockrelay
