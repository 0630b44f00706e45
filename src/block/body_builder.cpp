#include "block/body_builder.h"

#include <sys/mman.h>

#include <optional>
#include <system_error>
#include <thread>

#include <fmt/core.h>

#include "block/list_hasher.h"
#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay {
namespace {

/// The IDs are reallocated only if the mean transaction is shorter than this.
constexpr std::size_t kReservedListBytesPerId = 160;
/// One huge page. Each step delays the mmap calls of other threads.
constexpr std::size_t kPopulateStepBytes = 2 << 20;
constexpr std::size_t kMinPopulatedListBytes = 4 * kPopulateStepBytes;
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

/// Takes the page faults of buffer from its end, while the upload fills it from its start.
void populate_pages(const std::stop_token& stop_token, MutableByteSpan buffer) {
  for (std::size_t index = buffer.size() / kPopulateStepBytes;
       index-- > 1 && !stop_token.stop_requested();) {
    // A failure affects only speed.
    madvise(&buffer[index * kPopulateStepBytes], kPopulateStepBytes, MADV_POPULATE_WRITE);
  }
}

/// At a limit of threads, the result is not joinable. The thread only saves time.
std::jthread try_start_populate_thread(MutableByteSpan buffer) {
  try {
    return std::jthread(populate_pages, buffer);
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

struct BlockBodyBuilder::State {
  void cut_segments() {
    cutter->cut_segments(body, body.offsets, std::bind_front(&ListHasher::finish_tasks, &hasher));
  }

  void grow_buffer() {
    hasher.finish_tasks();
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
        populate_thread = try_start_populate_thread(body.buffer.get_span());
    }
    // The hasher's tasks read the offsets, so they must not be reallocated.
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
  ListHasher hasher{body};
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
  state.hasher.start_tasks();
  if (state.cutter) state.cut_segments();
}

BlockBody BlockBodyBuilder::finish() {
  state_->populate_thread = {};
  BlockBody& body = state_->body;
  check_list_complete(state_->get_committed_bytes(), body.offsets);
  body.buffer.clear_page_remainder(state_->list_bytes);
  if (!state_->cutter) state_->cutter.emplace(state_->handle_segment, state_->list_bytes);
  state_->cut_segments();
  state_->hasher.finish_tasks(body.get_transaction_count());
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
  ListHasher(body).finish_tasks(body.get_transaction_count());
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
