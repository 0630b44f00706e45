// A reference file: a block whose known transactions are sequence numbers of the pool log.
//
// It is a frame file. Each payload is a kind, its fields and a transaction list:
// - 1, a range: `u32 first_index || u32 count || u64 base`, and a u32 for each transaction, which
// is
//   its sequence number minus base, or 0. Each range starts where the previous one ends.
// - 2, the end: the signed header.
// The lists supply the transactions with 0, in order, in the frame of their range or a later one.
#pragma once

#include "index/pool_log.h"
#include "storage/pool_log_files.h"

namespace blockrelay {

constexpr std::string_view kReferenceFileMagic = "blockrelay/references/v1\n";

/// The transactions of body from body_index on.
struct ReferenceRange {
  std::shared_ptr<const BlockBody> body;
  std::size_t body_index = 0;
  std::uint64_t base = 0;
  /// The value to write for each transaction.
  UninitializedVector<std::uint64_t> references;
  /// The size of the references, and of the transactions that have none.
  std::size_t byte_count = 0;
};

/// Looks up only the transactions for which body has no sequence number. Refers only to the
/// sequence numbers of lease.
ReferenceRange find_reference_range(const TransactionPool& pool, const PoolLogLease& lease,
                                    std::shared_ptr<const BlockBody> body, std::size_t body_index);

/// Syncs nothing. After an exception, only destruction is allowed.
class ReferenceFileWriter {
 public:
  /// Writes the first frame. file must outlive this object.
  explicit ReferenceFileWriter(File& file);

  /// Without has_bytes, only write_end writes the transactions that have no reference.
  void write_range(ReferenceRange range, bool has_bytes);
  /// The ranges must have covered the block. Throws StorageError if one without bytes refers to
  /// another transaction than the block's.
  void write_end(const Block& block);

 private:
  void write_range_frame(std::span<const std::uint64_t> references, std::uint64_t base,
                         std::span<const ByteSpan> entries);
  void write_frame(ByteSpan fields, std::span<const std::uint64_t> references,
                   std::span<const ByteSpan> entries);

  File& file_;
  FrameWriter writer_;
  std::size_t transaction_count_ = 0;
  /// The ranges without bytes, and the block index of the first.
  std::vector<ReferenceRange> postponed_ranges_;
  std::size_t postponed_index_ = 0;
};

struct ResolvedFile {
  /// Absent unless the file is a complete reference file.
  std::optional<BlockId> block_id;
  /// Matches its header's commitment. Null if the log lacks a transaction.
  BlockPtr block;
};

/// A failed read throws its error.
ResolvedFile resolve_reference_file(File& file, const PoolLogFiles& log_files);

}  // namespace blockrelay
