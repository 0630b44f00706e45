#include "block/body_builder.h"

#include <sys/mman.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include <fmt/core.h>

#include "base/parallel.h"
#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay {
namespace {

/// A shorter list is hashed in under a millisecond, so it is not worth a thread.
constexpr std::size_t kMinBackgroundHashBytes = 1 << 20;
/// run_in_parallel sizes its thread count for memory-bound work, and hashing is this much slower.
constexpr std::size_t kHashCostFactor = 8;
/// A larger chunk is divided among threads, and hashed before it is complete. Its tree is then
/// computed twice, which costs about 2% at this size.
constexpr std::size_t kHashTaskBytes = 1 << 20;
/// The IDs are reallocated only if the mean transaction is shorter than this.
constexpr std::size_t kReservedListBytesPerId = 160;
/// One huge page. Each step delays the mmap calls of other threads.
constexpr std::size_t kPopulateStepBytes = 2 << 20;
constexpr std::size_t kMinPopulatedListBytes = 4 * kPopulateStepBytes;
constexpr std::size_t kStopHashing = SIZE_MAX;
/// The buffer is at most this multiple of the committed bytes, or kMaxInitialBytes. Each growth
/// pauses the hashing, and copies a list of known size, so a smaller factor slows a publish call.
constexpr std::size_t kMaxGrowthFactor = 64;
constexpr std::size_t kMaxInitialBytes = 1 << 20;

std::size_t get_next_capacity(std::size_t committed_bytes, std::size_t list_bytes) {
  while (list_bytes > std::max(kMaxInitialBytes, kMaxGrowthFactor * committed_bytes)) {
    list_bytes = divide_rounding_up(list_bytes, kMaxGrowthFactor);
  }
  return list_bytes;
}

/// Divides the transactions from first_index on into tasks, each within one chunk. Returns the
/// first index of each task, followed by the transaction count.
std::vector<std::size_t> plan_hash_tasks(std::span<const std::uint32_t> offsets,
                                         std::size_t first_index) {
  const std::size_t transaction_count = offsets.size() - 1;
  std::vector<std::size_t> boundaries{first_index};
  for (std::size_t index = first_index; index < transaction_count; boundaries.push_back(index)) {
    const std::size_t chunk_end = std::min(
        transaction_count, index - index % kChunkTransactionCount + kChunkTransactionCount);
    index =
        std::lower_bound(&offsets[index], &offsets[chunk_end], offsets[index] + kHashTaskBytes) -
        offsets.data();
  }
  return boundaries;
}

/// Hashes the transactions that offsets covers and body.transaction_ids does not, and sets the
/// roots of their chunks. Does not use body.offsets, which the builder's caller extends
/// concurrently.
void hash_new_transactions(BlockBody& body, std::span<const std::uint32_t> offsets) {
  const std::size_t transaction_count = offsets.size() - 1;
  const std::vector<std::size_t> boundaries = plan_hash_tasks(offsets, body.transaction_ids.size());
  body.transaction_ids.resize(transaction_count);
  body.chunk_roots.resize(get_chunk_count(transaction_count));
  const std::span<Hash> ids = body.transaction_ids;
  std::vector<Hash> task_roots(boundaries.size() - 1);
  const std::size_t byte_count = offsets.back() - offsets[boundaries.front()];
  run_in_parallel(task_roots.size(), kHashCostFactor * byte_count, [&](std::size_t task_index) {
    const std::size_t first_index = boundaries[task_index];
    const std::size_t count = boundaries[task_index + 1] - first_index;
    task_roots[task_index] =
        hash_chunk(body.buffer.get_span(), offsets.subspan(first_index, count + 1),
                   ids.subspan(first_index, count));
  });
  for (std::size_t task_index = 0; task_index < task_roots.size(); ++task_index) {
    const std::size_t chunk_index = boundaries[task_index] / kChunkTransactionCount;
    const std::size_t first_index = chunk_index * kChunkTransactionCount;
    const std::size_t count = get_chunk_transaction_count(transaction_count, chunk_index);
    if (boundaries[task_index + 1] < first_index + count) continue;
    body.chunk_roots[chunk_index] = boundaries[task_index] == first_index
                                        ? task_roots[task_index]
                                        : compute_merkle_root(ids.subspan(first_index, count));
  }
}

/// Takes the page faults of buffer from its end, while the upload fills it from its start.
void populate_pages(const std::stop_token& stop_token, MutableByteSpan buffer) {
  for (std::size_t index = buffer.size() / kPopulateStepBytes;
       index-- > 1 && !stop_token.stop_requested();) {
    // A failure affects only speed.
    madvise(&buffer[index * kPopulateStepBytes], kPopulateStepBytes, MADV_POPULATE_WRITE);
  }
}

/// At a limit of threads, returns a Thread that is not joinable. The threads only save time.
template <typename Thread>
Thread try_start_thread(auto... arguments) {
  try {
    return Thread(arguments...);
  } catch (const std::system_error&) {
    return {};
  }
}

template <typename Value>
void check_committed_field(std::string_view field_name, const Value& header_value,
                           const Value& body_value) {
  if (header_value == body_value) return;
  throw InputError(fmt::format("the header has {}={}, but the transaction list has {}", field_name,
                               header_value, body_value));
}

}  // namespace

/// While hash_thread runs, it owns body.transaction_ids and body.chunk_roots.
struct BlockBodyBuilder::State {
  ~State() { stop_hash_thread(); }

  void set_ready_count(std::size_t transaction_count) {
    const std::lock_guard lock(mutex);
    ready_count = transaction_count;
    ready_count_changed.notify_one();
  }

  std::size_t wait_for_ready_count() {
    std::unique_lock lock(mutex);
    ready_count_changed.wait(lock, [&] { return ready_count > body.transaction_ids.size(); });
    return ready_count;
  }

  void hash_transactions(std::span<const std::uint32_t> offsets) {
    const auto hash_until = [&](std::size_t end_index) {
      if (end_index > body.transaction_ids.size())
        hash_new_transactions(body, offsets.first(end_index + 1));
    };
    if (cutter) cutter->cut_segments(body, offsets, hash_until);
    hash_until(offsets.size() - 1);
  }

  void hash_until_stopped(const std::uint32_t* offsets) {
    try {
      for (std::size_t count; (count = wait_for_ready_count()) != kStopHashing;) {
        hash_transactions({offsets, count + 1});
      }
    } catch (const std::bad_alloc&) {
      has_allocation_failed = true;
    }
  }

  void stop_hash_thread() {
    if (!hash_thread.joinable()) return;
    set_ready_count(kStopHashing);
    hash_thread.join();
    ready_count = body.transaction_ids.size();
  }

  void grow_buffer() {
    stop_hash_thread();
    if (has_allocation_failed) throw std::bad_alloc();
    populate_thread = {};
    if (max_list_bytes == kMaxListBytes) {
      body.buffer.grow_capacity(std::max<std::size_t>(1, kMaxGrowthFactor * list_bytes),
                                kMaxListBytes);
    } else {
      PageBuffer buffer =
          PageBuffer::allocate_recycled(get_next_capacity(list_bytes, max_list_bytes));
      std::copy_n(body.buffer.data(), list_bytes, buffer.data());
      body.buffer = std::move(buffer);
      if (body.buffer.size() == max_list_bytes) cutter.emplace(handle_segment, max_list_bytes);
      // Only the first segment of a longer list is urgent, and that thread would compete with it.
      if (body.buffer.size() >= kMinPopulatedListBytes &&
          !(handle_segment && max_list_bytes > kMaxWholeListBytes))
        populate_thread = try_start_thread<std::jthread>(populate_pages, body.buffer.get_span());
    }
    // The hash thread reads the offsets, so they must not be reallocated while it runs.
    const std::size_t max_transaction_count =
        std::min(kMaxTransactionCount, body.buffer.size() / (kLengthPrefixBytes + 1));
    body.offsets.reserve(max_transaction_count + 1);
    body.transaction_ids.reserve(
        std::min(max_transaction_count, body.buffer.size() / kReservedListBytesPerId));
  }

  ByteSpan get_committed_bytes() const { return body.buffer.get_span().first(list_bytes); }

  BlockBody body;
  std::size_t list_bytes = 0;
  std::size_t max_list_bytes = 0;
  SegmentHandler handle_segment;
  /// Exists once the list has its final size and address.
  std::optional<SegmentCutter> cutter;
  /// The number of transactions that hash_thread may hash, or kStopHashing.
  std::size_t ready_count = 0;
  /// Set by hash_thread, which then ends.
  bool has_allocation_failed = false;
  std::mutex mutex;
  std::condition_variable ready_count_changed;
  std::thread hash_thread;
  std::jthread populate_thread;
};

BlockBodyBuilder::BlockBodyBuilder(std::size_t max_list_bytes, SegmentHandler handle_segment)
    : state_(std::make_unique<State>()) {
  state_->handle_segment = std::move(handle_segment);
  state_->max_list_bytes = check_range("list_bytes", max_list_bytes, 0, kMaxListBytes);
  state_->grow_buffer();
}

BlockBodyBuilder::BlockBodyBuilder(BlockBodyBuilder&&) noexcept = default;
BlockBodyBuilder& BlockBodyBuilder::operator=(BlockBodyBuilder&&) noexcept = default;
BlockBodyBuilder::~BlockBodyBuilder() = default;

MutableByteSpan BlockBodyBuilder::get_writable_bytes() {
  return state_->body.buffer.get_span().subspan(state_->list_bytes);
}

void BlockBodyBuilder::commit_bytes(std::size_t byte_count) {
  BLOCKRELAY_CHECK(byte_count <= get_writable_bytes().size());
  State& state = *state_;
  state.list_bytes += byte_count;
  extend_transaction_offsets(state.get_committed_bytes(), state.body.offsets);
  if (get_writable_bytes().empty() && state.list_bytes < state.max_list_bytes) state.grow_buffer();
  if (state.list_bytes < kMinBackgroundHashBytes) return;
  const std::size_t transaction_count = state.body.get_transaction_count();
  const std::size_t ready_count =
      std::max(state.ready_count, transaction_count - transaction_count % kChunkTransactionCount);
  const bool has_full_task =
      state.body.offsets.back() - state.body.offsets[ready_count] >= kHashTaskBytes;
  state.set_ready_count(has_full_task ? transaction_count : ready_count);
  if (!state.hash_thread.joinable()) {
    state.hash_thread = try_start_thread<std::thread>(&State::hash_until_stopped, &state,
                                                      state.body.offsets.data());
  }
}

BlockBody BlockBodyBuilder::finish() {
  state_->populate_thread = {};
  state_->stop_hash_thread();
  if (state_->has_allocation_failed) throw std::bad_alloc();
  BlockBody& body = state_->body;
  check_list_complete(state_->get_committed_bytes(), body.offsets);
  body.buffer.clear_page_remainder(state_->list_bytes);
  if (!state_->cutter) state_->cutter.emplace(state_->handle_segment, state_->list_bytes);
  state_->hash_transactions(body.offsets);
  return std::move(body);
}

BlockBody build_block_body(ByteSpan list) {
  PageBuffer buffer(check_range("list_bytes", list.size(), 0, kMaxListBytes));
  std::copy(list.begin(), list.end(), buffer.data());
  return build_block_body(std::move(buffer), list.size());
}

BlockBody build_block_body(PageBuffer buffer, std::size_t list_bytes) {
  BlockBody body{.buffer = std::move(buffer)};
  body.offsets = parse_transaction_offsets(body.buffer.get_span().first(list_bytes));
  hash_new_transactions(body, body.offsets);
  return body;
}

void set_header_commitment(Header& header, const BlockBody& body) {
  header.transaction_count = static_cast<std::uint32_t>(body.get_transaction_count());
  header.transaction_bytes = body.offsets.back() - kLengthPrefixBytes * header.transaction_count;
  header.transaction_root = compute_merkle_root(body.chunk_roots);
}

void check_body_matches_header(const BlockBody& body, const Header& header) {
  Header actual;
  set_header_commitment(actual, body);
  check_committed_field("transaction_count", header.transaction_count, actual.transaction_count);
  check_committed_field("transaction_bytes", header.transaction_bytes, actual.transaction_bytes);
  check_committed_field("transaction_root", to_hex(header.transaction_root),
                        to_hex(actual.transaction_root));
}

}  // namespace blockrelay
