#include "storage/reference_file.h"

#include "block/body_builder.h"
#include "block/transaction_list.h"

namespace blockrelay {
namespace {

enum class ReferenceKind : std::uint8_t { kRange = 1, kEnd = 2 };

constexpr std::size_t kReferenceBytes = sizeof(std::uint32_t);
constexpr std::size_t kRangeFieldBytes = 1 + 2 * sizeof(std::uint32_t) + sizeof(std::uint64_t);
/// Fills one huge page, which all saves reuse. Only a single larger transaction exceeds it.
constexpr std::size_t kMaxRangeBytes = (2 << 20) - FrameBuffer::kHeaderBytes - kRangeFieldBytes;

/// Returns the length prefix and the bytes of the range's transaction, unless it has a reference.
ByteSpan get_literal_entry(const ReferenceRange& range, std::size_t index) {
  if (range.references[index] != 0) return {};
  const std::uint32_t* offsets = &range.body->offsets[range.body_index + index];
  return {range.body->buffer.data() + offsets[0], offsets[1] - offsets[0]};
}

using TransactionVisitor = std::function<void(std::size_t index, ByteSpan transaction)>;
/// A sequence number, and the index of its transaction in the block.
using LogReference = std::pair<std::uint64_t, std::uint32_t>;

struct ReferenceTable {
  SignedHeader header;
  std::size_t transaction_count = 0;
  std::vector<LogReference> references;
};

void read_reference_range(WireReader& reader, ReferenceTable& table,
                          const TransactionVisitor& visit_literal) {
  check_range("first_index", reader.read_integer<std::uint32_t>("first_index"),
              table.transaction_count, table.transaction_count);
  const std::size_t count = check_range("count", reader.read_integer<std::uint32_t>("count"), 1,
                                        kMaxTransactionCount - table.transaction_count);
  const auto base = reader.read_integer<std::uint64_t>("base");
  WireReader references(reader.read_bytes("references", count * kReferenceBytes));
  for (; !references.is_empty(); ++table.transaction_count) {
    if (const auto reference = references.read_integer<std::uint32_t>("reference")) {
      table.references.emplace_back(base + reference, table.transaction_count);
    } else {
      const std::size_t length = reader.read_integer<std::uint32_t>("length");
      visit_literal(table.transaction_count, reader.read_bytes("transaction", length));
    }
  }
}

ReferenceTable read_reference_table(File& file, const TransactionVisitor& visit_literal) {
  ReferenceTable table;
  FrameReader frames(file, kReferenceFileMagic);
  while (const std::optional<ByteSpan> payload = frames.read_frame()) {
    WireReader reader(*payload);
    const ReferenceKind kind{static_cast<std::uint8_t>(
        check_range("kind", reader.read_integer<std::uint8_t>("kind"), 1, 2))};
    if (kind == ReferenceKind::kEnd) {
      table.header = read_signed_header(reader);
      check_range("transaction_count", table.header.header.transaction_count,
                  table.transaction_count, table.transaction_count);
      return table;
    }
    read_reference_range(reader, table, visit_literal);
    reader.expect_end();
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
BlockPtr build_referenced_block(File& file, const PoolLogFiles& log_files) {
  std::vector<std::uint32_t> lengths;
  const auto set_length = [&](std::size_t index, ByteSpan transaction) {
    if (index >= lengths.size()) lengths.resize(index + 1);
    lengths[index] = check_range("length", transaction.size(), 1, kMaxTransactionBytes);
  };
  ReferenceTable table = read_reference_table(file, set_length);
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
  return std::make_shared<const Block>(Block{table.header, std::move(body)});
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
  range.references.resize(ids.size());
  pool.find_log_sequences(ids, range.references);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    std::uint64_t& value = range.references[index];
    value = value > range.base && value < lease.end_sequence ? value - range.base : 0;
    range.byte_count += kReferenceBytes + get_literal_entry(range, index).size();
  }
  return range;
}

ReferenceFileWriter::ReferenceFileWriter(File& file)
    : file_(file), writer_(FrameWriter::begin_file(file, kReferenceFileMagic)) {}

void ReferenceFileWriter::write_range(const ReferenceRange& range) {
  std::vector<ByteSpan> literals;
  for (std::size_t begin = 0, end = 0; begin < range.references.size(); begin = end) {
    literals.clear();
    std::size_t byte_count = 0;
    for (; end < range.references.size(); ++end) {
      const ByteSpan entry = get_literal_entry(range, end);
      if (byte_count + kReferenceBytes + entry.size() > kMaxRangeBytes && end > begin) break;
      byte_count += kReferenceBytes + entry.size();
      if (!entry.empty()) literals.push_back(entry);
    }
    FrameBuffer frame(kRangeFieldBytes + std::max(byte_count, kMaxRangeBytes));
    frame.append_integer(static_cast<std::uint8_t>(ReferenceKind::kRange));
    frame.append_integer(static_cast<std::uint32_t>(transaction_count_));
    frame.append_integer(static_cast<std::uint32_t>(end - begin));
    frame.append_integer(range.base);
    for (std::size_t index = begin; index < end; ++index)
      frame.append_integer(static_cast<std::uint32_t>(range.references[index]));
    for (std::size_t index = 0; index < literals.size(); ++index) {
      constexpr std::size_t kPrefetchDistance = 8;
      const ByteSpan later = literals[std::min(index + kPrefetchDistance, literals.size() - 1)];
      prefetch_bytes(later.data(), later.size());
      frame.append_bytes(literals[index]);
    }
    writer_.write_frame(file_, frame);
    transaction_count_ += end - begin;
  }
}

void ReferenceFileWriter::write_end(const SignedHeader& header) {
  BLOCKRELAY_CHECK(transaction_count_ == header.header.transaction_count);
  Bytes payload{static_cast<std::uint8_t>(ReferenceKind::kEnd)};
  WireWriter writer(payload);
  write_signed_header(writer, header);
  FrameBuffer frame(payload.size());
  frame.append_bytes(payload);
  writer_.write_frame(file_, frame);
}

BlockPtr resolve_reference_file(File& file, const PoolLogFiles& log_files) {
  try {
    return build_referenced_block(file, log_files);
  } catch (const InputError&) {
    return nullptr;
  }
}

}  // namespace blockrelay
