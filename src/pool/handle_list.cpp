#include "pool/handle_list.h"

#include <fmt/format.h>

#include "base/bulk_copy.h"
#include "base/parallel.h"
#include "block/merkle.h"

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

/// The transactions of a body whose list is not written yet.
class HandleResolver {
 public:
  HandleResolver(const TransactionPool& pool, std::span<const PoolHandle> handles) {
    transactions_.resize(check_range("handle_count", handles.size(), 0, kMaxTransactionCount));
    body_.transaction_ids.resize(handles.size());
    owner_ = pool.find_transactions(handles, transactions_, body_.transaction_ids);
  }

  /// Returns the indexes of the handles that are zero or unknown.
  std::vector<std::size_t> list_missing_indexes() const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < transactions_.size(); ++index) {
      if (transactions_[index].empty()) indexes.push_back(index);
    }
    return indexes;
  }

  void set_transaction(std::size_t index, ByteSpan transaction, const Hash& id) {
    transactions_[index] = transaction;
    body_.transaction_ids[index] = id;
  }

  /// No transaction may be missing.
  BlockBody build_body(SegmentHandler handle_segment = {}) && {
    const std::size_t count = transactions_.size();
    body_.offsets.resize(count + 1);
    std::size_t list_bytes = 0;
    for (std::size_t index = 0; index < count; ++index) {
      list_bytes += kLengthPrefixBytes + transactions_[index].size();
      body_.offsets[index + 1] = static_cast<std::uint32_t>(list_bytes);
    }
    check_range("transaction_bytes", list_bytes - kLengthPrefixBytes * count, 0, kMaxBlockBytes);
    body_.buffer = PageBuffer::allocate_recycled(list_bytes);
    body_.chunk_roots.resize(get_chunk_count(count));
    SegmentCutter(std::move(handle_segment), list_bytes)
        .cut_segments(body_, body_.offsets, std::bind_front(&HandleResolver::write_until, this));
    write_until(count);
    return std::move(body_);
  }

 private:
  /// Writes the further chunks that start below end_index.
  void write_until(std::size_t end_index) {
    /// About one huge page of a nominal block, so that threads seldom fault on the same page.
    constexpr std::size_t kTaskChunkCount = 40;
    const std::size_t first_chunk = std::exchange(written_chunk_count_, get_chunk_count(end_index));
    if (first_chunk == written_chunk_count_) return;
    run_in_parallel(divide_rounding_up(written_chunk_count_ - first_chunk, kTaskChunkCount),
                    body_.offsets[end_index] - body_.offsets[first_chunk * kChunkTransactionCount],
                    [&](std::size_t task_index) {
                      const std::size_t begin = first_chunk + task_index * kTaskChunkCount;
                      write_chunks(begin, std::min(begin + kTaskChunkCount, written_chunk_count_));
                    });
  }

  void write_chunks(std::size_t begin_chunk, std::size_t end_chunk) {
    /// In transactions; covers the latency of main memory.
    constexpr std::size_t kPrefetchDistance = 16;
    const std::size_t count = transactions_.size();
    NonTemporalWriter writer(body_.buffer.data() +
                             body_.offsets[begin_chunk * kChunkTransactionCount]);
    for (std::size_t chunk_index = begin_chunk; chunk_index < end_chunk; ++chunk_index) {
      const std::size_t begin = chunk_index * kChunkTransactionCount;
      const std::size_t chunk_size = get_chunk_transaction_count(count, chunk_index);
      for (std::size_t index = begin; index < begin + chunk_size; ++index) {
        const ByteSpan later = transactions_[std::min(index + kPrefetchDistance, count - 1)];
        prefetch_bytes(later.data(), later.size());
        writer.append_integer(static_cast<std::uint32_t>(transactions_[index].size()));
        writer.append_bytes(transactions_[index]);
      }
      body_.chunk_roots[chunk_index] =
          compute_merkle_root({&body_.transaction_ids[begin], chunk_size});
    }
  }

  BlockBody body_;
  UninitializedVector<ByteSpan> transactions_;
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
  const std::vector<std::size_t> indexes = resolver.list_missing_indexes();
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
