#include "storage/reference_file.h"

#include <fmt/core.h>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "index/block_store.h"

namespace blockrelay {
namespace {

enum class ReferenceKind : std::uint8_t { kRange = 1, kEnd = 2 };

/// All saves reuse a buffer of one huge page. Only a single larger transaction exceeds it.
constexpr std::size_t kReferencePayloadBytes = (2 << 20) - FrameBuffer::kHeaderBytes;
/// Leaves a page for the fields.
constexpr std::size_t kMaxRangeBytes = kReferencePayloadBytes - PageBuffer::kPageBytes;

/// Returns the size of an entry of a transaction list, or 0 if transaction is empty.
std::size_t get_entry_bytes(ByteSpan transaction) {
  return transaction.empty() ? 0 : kLengthPrefixBytes + transaction.size();
}

/// Sets the elements of sequences that are 0 to the pool's number for their IDs.
void find_unknown_sequences(const TransactionPool& pool, std::span<const Hash> ids,
                            std::span<std::uint64_t> sequences) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < ids.size(); ++index) {
    if (sequences[index] == 0) indexes.push_back(index);
  }
  UninitializedVector<Hash> unknown_ids(indexes.size());
  std::ranges::transform(indexes, unknown_ids.begin(), [&](auto index) { return ids[index]; });
  UninitializedVector<std::uint64_t> results(indexes.size());
  pool.find_log_sequences(unknown_ids, results);
  for (std::size_t position = 0; position < indexes.size(); ++position)
    sequences[indexes[position]] = results[position];
}

using TransactionVisitor = std::function<void(std::size_t index, ByteSpan transaction)>;
/// A sequence number, and the index of its transaction in the block.
using LogReference = std::pair<std::uint64_t, std::uint32_t>;

struct ReferenceTable {
  SignedHeader header;
  std::size_t transaction_count = 0;
  std::vector<LogReference> references;
  /// The transactions that a later list must supply.
  std::deque<std::uint32_t> pending_indexes;
};

void read_reference_range(WireReader& reader, ReferenceTable& table) {
  check_range("first_index", reader.read_integer<std::uint32_t>("first_index"),
              table.transaction_count, table.transaction_count);
  const std::size_t count = check_range("count", reader.read_integer<std::uint32_t>("count"), 0,
                                        kMaxTransactionCount - table.transaction_count);
  const auto base = reader.read_integer<std::uint64_t>("base");
  WireReader references(reader.read_bytes("references", count * kReferenceBytes));
  for (; !references.is_empty(); ++table.transaction_count) {
    if (const auto reference = references.read_integer<std::uint32_t>("reference")) {
      table.references.emplace_back(base + reference, table.transaction_count);
    } else {
      table.pending_indexes.push_back(table.transaction_count);
    }
  }
}

ReferenceTable read_reference_table(File& file, const TransactionVisitor& visit_literal) {
  ReferenceTable table;
  FrameReader frames(file, kReferenceFileMagic);
  while (const std::optional<ByteSpan> payload = frames.read_frame()) {
    WireReader reader(*payload);
    const ReferenceKind kind{reader.read_integer<std::uint8_t>("kind")};
    if (kind == ReferenceKind::kEnd) {
      table.header = read_signed_header(reader);
    } else {
      check_range("kind", static_cast<std::uint8_t>(kind), 1, 2);
      read_reference_range(reader, table);
    }
    for (const ByteSpan transaction : parse_transaction_list(reader.get_remainder())) {
      check_range("pending_count", table.pending_indexes.size(), 1, SIZE_MAX);
      visit_literal(table.pending_indexes.front(), transaction);
      table.pending_indexes.pop_front();
    }
    if (kind == ReferenceKind::kRange) continue;
    check_range("transaction_count", table.header.header.transaction_count, table.transaction_count,
                table.transaction_count);
    return table;
  }
  throw InputError("the reference file has no end frame");
}

/// Visits the transactions that the log has for the sorted references, and reads only their files.
void visit_logged_transactions(const PoolLogFiles& log_files,
                               std::span<const LogReference> references,
                               const TransactionVisitor& visit) {
  const auto find_reference = [&](std::uint64_t sequence) {
    return std::ranges::lower_bound(references, sequence, {}, &LogReference::first);
  };
  const std::vector<PoolLogFile> files = log_files.list_files();
  for (auto file = files.begin(); file != files.end(); ++file) {
    const auto end =
        file + 1 == files.end() ? references.end() : find_reference(file[1].first_sequence);
    if (find_reference(file->first_sequence) == end) continue;
    log_files.read_file(file->first_sequence, [&](const PoolLogFrame& frame) {
      auto reference = find_reference(frame.first_sequence);
      for (; reference < end && reference->first - frame.first_sequence < frame.transactions.size();
           ++reference) {
        visit(reference->second, frame.transactions[reference->first - frame.first_sequence]);
      }
      return reference < end;
    });
  }
}

/// Reads everything twice, for the sizes and then for the bytes, so it needs only the list's
/// memory.
void build_referenced_block(File& file, const PoolLogFiles& log_files, ResolvedFile& result) {
  std::vector<std::uint32_t> lengths;
  const auto set_length = [&](std::size_t index, ByteSpan transaction) {
    if (index >= lengths.size()) lengths.resize(index + 1);
    lengths[index] = check_range("length", transaction.size(), 1, kMaxTransactionBytes);
  };
  ReferenceTable table = read_reference_table(file, set_length);
  result.block_id = table.header.block_id;
  const Header& header = table.header.header;
  lengths.resize(table.transaction_count);
  std::ranges::sort(table.references);
  visit_logged_transactions(log_files, table.references, set_length);

  std::vector<std::uint32_t> offsets;
  std::size_t list_bytes = 0;
  for (const std::uint32_t length : lengths) {
    offsets.push_back(static_cast<std::uint32_t>(list_bytes));
    list_bytes += kLengthPrefixBytes + check_range("length", length, 1, kMaxTransactionBytes);
  }
  check_range("list_bytes", list_bytes, header.get_list_bytes(), header.get_list_bytes());
  PageBuffer list(check_range("list_bytes", list_bytes, 0, kMaxListBytes));
  const auto copy_entry = [&](std::size_t index, ByteSpan transaction) {
    if (index >= lengths.size() || transaction.size() != lengths[index])
      throw InputError("a file has changed between two reads");
    std::memcpy(list.data() + offsets[index], &lengths[index], kLengthPrefixBytes);
    std::ranges::copy(transaction, list.data() + offsets[index] + kLengthPrefixBytes);
  };
  read_reference_table(file, copy_entry);
  visit_logged_transactions(log_files, table.references, copy_entry);
  BlockBody body = build_block_body(std::move(list), list_bytes);
  check_body_matches_header(body, header);
  result.block = std::make_shared<const Block>(Block{table.header, std::move(body)});
}

}  // namespace

ReferenceRange find_reference_range(const TransactionPool& pool, const PoolLogLease& lease,
                                    std::shared_ptr<const BlockBody> body, std::size_t body_index) {
  const std::span<const Hash> ids = std::span(body->transaction_ids).subspan(body_index);
  const std::uint64_t oldest_encodable_base =
      lease.end_sequence - std::min<std::uint64_t>(lease.end_sequence, UINT32_MAX);
  ReferenceRange range{.body = std::move(body),
                       .body_index = body_index,
                       .base = std::max(lease.first_sequence - 1, oldest_encodable_base)};
  if (body_index == 0 && !range.body->log_sequences.empty()) {
    range.references = std::exchange(range.body->log_sequences, {});
    find_unknown_sequences(pool, ids, range.references);
  } else {
    range.references.resize(ids.size());
    pool.find_log_sequences(ids, range.references);
  }
  for (std::size_t index = 0; index < ids.size(); ++index) {
    std::uint64_t& value = range.references[index];
    value = value > range.base && value < lease.end_sequence ? value - range.base : 0;
    const std::uint32_t* offsets = &range.body->offsets[body_index + index];
    range.byte_count += kReferenceBytes + (value == 0 ? offsets[1] - offsets[0] : 0);
  }
  return range;
}

ReferenceFileWriter::ReferenceFileWriter(File& file)
    : file_(file), writer_(FrameWriter::begin_file(file, kReferenceFileMagic)) {}

void ReferenceFileWriter::write_range(ReferenceRange range, bool has_bytes) {
  BLOCKRELAY_CHECK(!has_bytes || postponed_ranges_.empty());
  if (postponed_ranges_.empty()) postponed_index_ = transaction_count_;
  const std::span<const std::uint64_t> references = range.references;
  std::vector<ByteSpan> entries;
  for (std::size_t begin = 0, end = 0; begin < references.size(); begin = end) {
    entries.clear();
    for (std::size_t byte_count = 0; end < references.size(); ++end) {
      const ByteSpan entry = has_bytes && references[end] == 0
                                 ? range.body->get_transaction(range.body_index + end)
                                 : ByteSpan();
      if ((byte_count += kReferenceBytes + get_entry_bytes(entry)) > kMaxRangeBytes && end > begin)
        break;
      if (!entry.empty()) entries.push_back(entry);
    }
    write_range_frame(references.subspan(begin, end - begin), range.base, entries);
  }
  if (!has_bytes) postponed_ranges_.push_back(std::move(range));
}

void ReferenceFileWriter::write_end(const Block& block) {
  BLOCKRELAY_CHECK(transaction_count_ == block.header.transaction_count);
  std::vector<ByteSpan> entries;
  std::size_t byte_count = 0, block_index = postponed_index_;
  for (const ReferenceRange& range : postponed_ranges_) {
    for (std::size_t index = 0; index < range.references.size(); ++index, ++block_index) {
      if (range.references[index] == 0) {
        const ByteSpan entry = block.body.get_transaction(block_index);
        if ((byte_count += get_entry_bytes(entry)) > kMaxRangeBytes && !entries.empty()) {
          write_range_frame({}, /*base=*/0, std::exchange(entries, {}));
          byte_count = get_entry_bytes(entry);
        }
        entries.push_back(entry);
      } else if (range.body.get() != &block.body &&
                 std::memcmp(&range.body->transaction_ids[range.body_index + index],
                             &block.body.transaction_ids[block_index], sizeof(Hash)) != 0) {
        throw StorageError(fmt::format("the reference at index={} is a false match", block_index));
      }
    }
  }
  Bytes fields{static_cast<std::uint8_t>(ReferenceKind::kEnd)};
  WireWriter writer(fields);
  write_signed_header(writer, block);
  write_frame(fields, {}, entries);
}

void ReferenceFileWriter::write_range_frame(std::span<const std::uint64_t> references,
                                            std::uint64_t base, std::span<const ByteSpan> entries) {
  Bytes fields{static_cast<std::uint8_t>(ReferenceKind::kRange)};
  WireWriter writer(fields);
  writer.write_integer(static_cast<std::uint32_t>(transaction_count_));
  writer.write_integer(static_cast<std::uint32_t>(references.size()));
  writer.write_integer(base);
  write_frame(fields, references, entries);
  transaction_count_ += references.size();
}

void ReferenceFileWriter::write_frame(ByteSpan fields, std::span<const std::uint64_t> references,
                                      std::span<const ByteSpan> entries) {
  constexpr std::size_t kPrefetchDistance = 8;
  std::size_t payload_bytes = fields.size() + references.size() * kReferenceBytes;
  for (const ByteSpan entry : entries) payload_bytes += get_entry_bytes(entry);
  FrameBuffer frame(std::max(payload_bytes, kReferencePayloadBytes));
  frame.append_bytes(fields);
  for (const std::uint64_t reference : references)
    frame.append_integer(static_cast<std::uint32_t>(reference));
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const ByteSpan later = entries[std::min(index + kPrefetchDistance, entries.size() - 1)];
    prefetch_bytes(later.data(), later.size());
    frame.append_integer(static_cast<std::uint32_t>(entries[index].size()));
    frame.append_bytes(entries[index]);
  }
  writer_.write_frame(file_, frame);
}

ResolvedFile resolve_reference_file(File& file, const PoolLogFiles& log_files) {
  ResolvedFile result;
  try {
    build_referenced_block(file, log_files, result);
  } catch (const InputError&) {
    // result shows which of the files is invalid.
  }
  return result;
}

}  // namespace blockrelay
