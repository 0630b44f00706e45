#include "runtime/block_list_reader.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay {
namespace {

/// Holds the largest transaction.
constexpr std::size_t kStoredBatchBytes = 2 * kMaxTransactionBytes;

/// Appends the transactions with ids, whose entries are at list_offset + offsets[i].
void append_handles(const TransactionPool& pool, std::span<const Hash> ids,
                    std::span<const std::uint32_t> offsets, std::size_t list_offset,
                    BlockHandles& result) {
  result.handles.resize(result.handles.size() + ids.size());
  const std::span<PoolHandle> handles = std::span(result.handles).last(ids.size());
  pool.find_handles(ids, handles);
  std::vector<ListRange>& ranges = result.missing_ranges;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    if (handles[index] != 0) continue;
    const std::size_t begin = list_offset + offsets[index];
    if (ranges.empty() || ranges.back().end != begin) ranges.push_back({begin});
    ranges.back().end = list_offset + offsets[index + 1];
  }
}

std::vector<Hash> hash_entries(ByteSpan entries, std::span<const std::uint32_t> offsets) {
  std::vector<Hash> ids(offsets.size() - 1);
  run_in_parallel(get_chunk_count(ids.size()), entries.size(), [&](std::size_t chunk_index) {
    const std::size_t begin = chunk_index * kChunkTransactionCount;
    const std::size_t count = get_chunk_transaction_count(ids.size(), chunk_index);
    hash_list_entries(entries, offsets.subspan(begin, count + 1),
                      std::span(ids).subspan(begin, count));
  });
  return ids;
}

}  // namespace

BlockListReader::BlockListReader(Relay& relay, const HeldBlock& block)
    : relay_(relay),
      id_(block.signed_header.block_id),
      is_draft_(false),
      bodies_{{block.recent_block ? share_body(block.recent_block) : nullptr}},
      end_{block.signed_header.header.transaction_count,
           block.signed_header.header.get_list_bytes()} {}

BlockListReader::BlockListReader(Relay& relay, const DraftId& draft_id)
    : relay_(relay), id_(draft_id), is_draft_(true), end_(load_draft()) {}

BlockListReader::Position BlockListReader::load_draft() const {
  const TransactionSequence sequence = relay_.read_draft(id_);
  bodies_.clear();
  Position position;
  for (const BodyPtr& body : sequence.get_bodies()) {
    bodies_.push_back({body, position});
    position.index += body->get_transaction_count();
    position.offset += body->get_list_bytes();
  }
  return position;
}

std::pair<BodyPtr, BlockListReader::Position> BlockListReader::lock_body(
    std::size_t Position::*field, std::size_t value) const {
  while (true) {
    const WeakBody& entry =
        *std::prev(std::partition_point(bodies_.begin(), bodies_.end(), [&](const WeakBody& other) {
          return other.start.*field <= value;
        }));
    if (BodyPtr body = entry.body.lock(); body || !is_draft_) return {std::move(body), entry.start};
    if (const Position end = load_draft(); end.index < end_.index || end.offset < end_.offset) {
      bodies_ = {{}};
      throw UnknownDraftError(fmt::format("draft_id={} has ended", to_hex(id_)));
    }
  }
}

std::size_t BlockListReader::get_end_index(const TransactionRange& range) const {
  const std::size_t total_count = end_.index;
  const std::size_t max_count =
      total_count - check_range("first_index", range.first_index, 0, total_count);
  return range.first_index + check_range("count", range.count.value_or(max_count), 0, max_count);
}

ListRange BlockListReader::locate_transactions(const TransactionRange& range) const {
  const std::size_t end_index = get_end_index(range);
  return {locate_transaction(range.first_index), locate_transaction(end_index)};
}

std::size_t BlockListReader::locate_transaction(std::size_t index) const {
  if (index == 0) return 0;
  if (index == end_.index) return end_.offset;
  if (const auto [body, start] = lock_body(&Position::index, index); body)
    return start.offset + body->offsets[index - start.index];
  std::size_t offset = 0;
  visit_stored_transactions(index, index + 1, [&](ByteSpan, auto offsets, std::size_t list_offset) {
    offset = list_offset + offsets.front();
  });
  return offset;
}

BlockHandles BlockListReader::find_handles(const TransactionRange& range) const {
  const std::size_t end_index = get_end_index(range), count = end_index - range.first_index;
  BlockHandles result;
  result.handles.reserve(count);
  std::size_t index = range.first_index;
  while (index < end_index) {
    const auto [body, start] = lock_body(&Position::index, index);
    if (!body) break;
    const auto ids = std::span(body->transaction_ids).subspan(index - start.index);
    const std::size_t slice_count = std::min(ids.size(), end_index - index);
    append_handles(relay_.get_pool(), ids.first(slice_count),
                   std::span(body->offsets).subspan(index - start.index), start.offset, result);
    index += slice_count;
  }
  if (index < end_index) {
    visit_stored_transactions(index, end_index,
                              [&](ByteSpan entries, auto offsets, std::size_t list_offset) {
                                append_handles(relay_.get_pool(), hash_entries(entries, offsets),
                                               offsets, list_offset, result);
                              });
  }
  return result;
}

void BlockListReader::visit_stored_transactions(std::size_t first_index, std::size_t end_index,
                                                const BatchVisitor& visit_batch) const {
  const std::vector<std::uint32_t> chunk_offsets = relay_.read_chunk_offsets(id_);
  const std::size_t end_offset = chunk_offsets[get_chunk_count(end_index)];
  std::size_t index = first_index - first_index % kChunkTransactionCount;
  for (std::size_t offset = chunk_offsets[index / kChunkTransactionCount]; index < end_index;) {
    const SharedBytes batch =
        relay_.read_transaction_list(id_, offset, std::min(kStoredBatchBytes, end_offset - offset));
    std::vector<std::uint32_t> offsets{0};
    extend_transaction_offsets(batch.bytes, offsets);
    const std::size_t batch_count = check_range("batch_count", offsets.size() - 1, 1, SIZE_MAX);
    const std::size_t begin = std::max(index, first_index) - index;
    const std::size_t end = std::min(batch_count, end_index - index);
    if (begin < end)
      visit_batch(batch.bytes, std::span(offsets).first(end + 1).subspan(begin), offset);
    index += batch_count;
    offset += offsets.back();
  }
}

void BlockListReader::read_ranges(std::span<const ListRange> ranges,
                                  const std::function<void(ByteSpan)>& consume_part) const {
  constexpr std::size_t kPrefetchDistance = 16;
  Bytes part;
  for (std::size_t range_index = 0, offset = 0; range_index < ranges.size();) {
    offset = std::max(offset, ranges[range_index].begin);
    if (is_draft_ && offset == ranges.back().end) return consume_part({});
    // The bytes of the list from source_offset on.
    const std::size_t source_offset = offset;
    SharedBytes source;
    auto [body, start] = lock_body(&Position::offset, offset);
    if (!body) {
      source = relay_.read_transaction_list(id_, offset,
                                            std::min(kPartBytes, ranges.back().end - offset));
      if (ranges.size() == 1) {
        consume_part(source.bytes);
        range_index += (offset += source.bytes.size()) == ranges[0].end;
        continue;
      }
    }
    const std::size_t source_end =
        body ? start.offset + body->get_list_bytes() : source_offset + source.bytes.size();
    for (part.clear(); part.size() < kPartBytes && offset <= source_end;) {
      const ListRange& later = ranges[std::min(range_index + kPrefetchDistance, ranges.size() - 1)];
      if (body && !body->scattered_list)
        prefetch_line(body->buffer.data(), later.begin - start.offset);
      const std::size_t end =
          std::min({ranges[range_index].end, source_end, offset + kPartBytes - part.size()});
      part.resize(part.size() + end - offset);
      const MutableByteSpan output = std::span(part).last(end - offset);
      if (body) {
        body->copy_list(offset - start.offset, output);
      } else {
        std::copy_n(source.bytes.data() + (offset - source_offset), output.size(), output.data());
      }
      offset = end;
      if (end < ranges[range_index].end || ++range_index == ranges.size()) break;
      offset = ranges[range_index].begin;
    }
    source = {};
    body.reset();
    consume_part(part);
  }
}

}  // namespace blockrelay
