#include "pool/handle_list.h"

#include <fmt/format.h>

#include "base/bulk_copy.h"
#include "base/parallel.h"
#include "block/merkle.h"
#include "pool/arena.h"

namespace blockrelay {
namespace {

std::string describe_unknown_handles(std::span<const PoolHandle> handles) {
  constexpr std::size_t kMaxNamedCount = 8;
  return fmt::format("the pool lacks handle={}{}; repeat the request with the bytes instead",
                     fmt::join(handles.first(std::min(handles.size(), kMaxNamedCount)), ", "),
                     handles.size() > kMaxNamedCount
                         ? fmt::format(" and {} more", handles.size() - kMaxNamedCount)
                         : "");
}

/// The transactions of a body whose list is not written yet. The first segment needs every length,
/// so all other work waits for the turn of its segment.
class HandleResolver {
 public:
  HandleResolver(const TransactionPool& pool, std::span<const PoolHandle> handles)
      : arenas_(check_range("handle_count", handles.size(), 0, kMaxTransactionCount)),
        entry_indexes_(handles.size()),
        offsets_(handles.size() + 1),
        owner_(pool.find_transactions(handles, arenas_, entry_indexes_, get_lengths())) {}

  /// Returns the indexes of the handles that are zero or unknown.
  std::vector<std::uint32_t> list_missing_indexes() {
    const std::span<const std::uint32_t> lengths = get_lengths();
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < lengths.size(); ++index) {
      if (lengths[index] == 0) indexes.push_back(index);
    }
    return indexes;
  }

  /// transaction and id must outlive build_body.
  void set_transaction(std::size_t index, ByteSpan transaction, const Hash& id) {
    entry_indexes_[index] = added_entries_.size();
    added_entries_.push_back({transaction.data(), &id});
    get_lengths()[index] = transaction.size();
  }

  /// No transaction may be missing.
  BlockBody build_body(SegmentHandler handle_segment = {}) && {
    const std::size_t count = arenas_.size();
    std::size_t list_bytes = offsets_[0] = 0;
    for (std::uint32_t& value : get_lengths())
      value = static_cast<std::uint32_t>(list_bytes += kLengthPrefixBytes + value);
    check_range("transaction_bytes", list_bytes - kLengthPrefixBytes * count, 0, kMaxBlockBytes);
    body_.buffer = PageBuffer::allocate_recycled(list_bytes);
    body_.transaction_ids.resize(count);
    body_.chunk_roots.resize(get_chunk_count(count));
    SegmentCutter(std::move(handle_segment), list_bytes)
        .cut_segments(body_, offsets_, std::bind_front(&HandleResolver::write_until, this));
    write_until(count);
    body_.offsets.assign(offsets_.begin(), offsets_.end());
    return std::move(body_);
  }

 private:
  struct Entry {
    const std::uint8_t* transaction;
    const Hash* id;
  };

  std::span<std::uint32_t> get_lengths() { return std::span(offsets_).subspan(1); }
  std::uint32_t get_length(std::size_t index) const {
    return offsets_[index + 1] - offsets_[index] - kLengthPrefixBytes;
  }

  /// Writes the further chunks that start below end_index.
  void write_until(std::size_t end_index) {
    /// About one huge page of a nominal block, so that threads seldom fault on the same page.
    constexpr std::size_t kTaskChunkCount = 2 * kMaxBatchChunkCount;
    const std::size_t first_chunk = std::exchange(written_chunk_count_, get_chunk_count(end_index));
    if (first_chunk == written_chunk_count_) return;
    run_in_parallel(divide_rounding_up(written_chunk_count_ - first_chunk, kTaskChunkCount),
                    offsets_[end_index] - offsets_[first_chunk * kChunkTransactionCount],
                    [&](std::size_t task_index) {
                      const std::size_t begin = first_chunk + task_index * kTaskChunkCount;
                      write_chunks(begin, std::min(begin + kTaskChunkCount, written_chunk_count_));
                    });
  }

  void write_chunks(std::size_t begin_chunk, std::size_t end_chunk) {
    const std::size_t begin = begin_chunk * kChunkTransactionCount;
    const std::size_t end = std::min(arenas_.size(), end_chunk * kChunkTransactionCount);
    NonTemporalWriter writer(body_.buffer.data() + offsets_[begin]);
    std::array<Entry, 4 * kChunkTransactionCount> buffer;
    for (std::size_t index = begin; index < end; index += buffer.size()) {
      const std::span<Entry> entries =
          std::span(buffer).first(std::min(buffer.size(), end - index));
      load_entries(index, entries);
      write_entries(index, entries, writer);
    }
    compute_chunk_roots_into({&body_.transaction_ids[begin], end - begin},
                             {&body_.chunk_roots[begin_chunk], end_chunk - begin_chunk});
  }

  void load_entries(std::size_t first_index, std::span<Entry> entries) const {
    for (std::size_t index = first_index; index < first_index + entries.size(); ++index) {
      if (const PoolArena* arena = arenas_[index])
        arena->prefetch_entry<PoolArena::kBoundaryField>(entry_indexes_[index]);
    }
    for (std::size_t index = first_index; Entry & entry : entries) {
      const PoolArena* const arena = arenas_[index];
      const std::uint32_t entry_index = entry_indexes_[index++];
      entry = arena != nullptr
                  ? Entry{arena->get_transaction(entry_index).data(), &arena->get_id(entry_index)}
                  : added_entries_[entry_index];
    }
  }

  void write_entries(std::size_t first_index, std::span<const Entry> entries,
                     NonTemporalWriter& writer) {
    /// In transactions; covers the latency of main memory.
    constexpr std::size_t kPrefetchDistance = 16;
    for (std::size_t position = 0; position < entries.size(); ++position) {
      const std::size_t later = std::min(position + kPrefetchDistance, entries.size() - 1);
      prefetch_bytes(entries[later].transaction, get_length(first_index + later));
      prefetch_line(entries[later].id);
      const std::uint32_t length = get_length(first_index + position);
      writer.append_integer(length);
      writer.append_bytes({entries[position].transaction, length});
      body_.transaction_ids[first_index + position] = *entries[position].id;
    }
  }

  BlockBody body_;
  /// Without an arena, the entry index refers to added_entries_.
  UninitializedVector<const PoolArena*> arenas_;
  UninitializedVector<std::uint32_t> entry_indexes_;
  RecycledVector<Entry> added_entries_;
  /// Until build_body, the elements after the first are the lengths.
  UninitializedVector<std::uint32_t> offsets_;
  PoolSnapshot owner_;
  std::size_t written_chunk_count_ = 0;
};

}  // namespace

UnknownHandleError::UnknownHandleError(std::vector<PoolHandle> unknown_handles)
    : ConflictError(describe_unknown_handles(unknown_handles)),
      handles(std::move(unknown_handles)) {}

PoolEntries parse_pool_entries(ByteSpan entries) {
  PoolEntries result;
  for (WireReader reader(entries); !reader.is_empty();) {
    const std::size_t offset = entries.size() - reader.get_remainder().size();
    try {
      check_range("transaction_count", result.handles.size() + 1, 1, kMaxTransactionCount);
      result.handles.push_back(reader.read_integer<PoolHandle>("handle"));
      const std::size_t length = reader.read_integer<std::uint32_t>("length");
      result.transactions.push_back(
          reader.read_bytes("transaction", check_range("length", length, 1, kMaxTransactionBytes)));
    } catch (const InputError& error) {
      throw InputError(fmt::format("entry {} at offset {}: {}", result.transactions.size(), offset,
                                   error.what()));
    }
  }
  return result;
}

BlockBody resolve_handle_list(const TransactionPool& pool, std::span<const PoolHandle> handles,
                              const BlockBody& transactions, SegmentHandler handle_segment) {
  HandleResolver resolver(pool, handles);
  std::vector<PoolHandle> unknown_handles;
  std::size_t zero_count = 0;
  for (const std::size_t index : resolver.list_missing_indexes()) {
    if (handles[index] != 0) {
      unknown_handles.push_back(handles[index]);
    } else if (const std::size_t entry = zero_count++;
               entry < transactions.get_transaction_count()) {
      resolver.set_transaction(index, transactions.get_transaction(entry),
                               transactions.transaction_ids[entry]);
    }
  }
  if (zero_count != transactions.get_transaction_count()) {
    throw InputError(
        fmt::format("the handle list has zero_handle_count={}, but transaction_count={}",
                    zero_count, transactions.get_transaction_count()));
  }
  if (unknown_handles.empty()) return std::move(resolver).build_body(std::move(handle_segment));
  std::ranges::sort(unknown_handles);
  unknown_handles.erase(std::unique(unknown_handles.begin(), unknown_handles.end()),
                        unknown_handles.end());
  throw UnknownHandleError(std::move(unknown_handles));
}

BlockBody resolve_handles(const TransactionPool& pool, std::span<const PoolHandle> handles,
                          const std::function<ByteSpan(std::size_t index)>& get_transaction) {
  HandleResolver resolver(pool, handles);
  const std::vector<std::uint32_t> indexes = resolver.list_missing_indexes();
  std::vector<ByteSpan> transactions;
  transactions.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    check_range("length", transactions.emplace_back(get_transaction(index)).size(), 1,
                kMaxTransactionBytes);
  }
  std::vector<Hash> ids(indexes.size());
  compute_transaction_ids(transactions, ids);
  for (std::size_t entry = 0; entry < indexes.size(); ++entry)
    resolver.set_transaction(indexes[entry], transactions[entry], ids[entry]);
  return std::move(resolver).build_body();
}

}  // namespace blockrelay
