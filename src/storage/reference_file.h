// A reference file: a block whose known transactions are sequence numbers of the pool log.
//
// It is a frame file. Each payload starts with its kind:
// - 1, a range: `u32 first_index || u32 count || u64 base`, a u32 for each transaction, and a
//   transaction list. The u32 is the sequence number minus base, or 0 for the list's next entry.
//   Each range starts where the previous one ends.
// - 2, the end: the signed header.
#pragma once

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

/// Refers only to the sequence numbers of lease.
ReferenceRange find_reference_range(const TransactionPool& pool, const PoolLogLease& lease,
                                    std::shared_ptr<const BlockBody> body, std::size_t body_index);

/// Syncs nothing. After an exception, only destruction is allowed.
class ReferenceFileWriter {
 public:
  /// Writes the first frame. file must outlive this object.
  explicit ReferenceFileWriter(File& file);

  void write_range(const ReferenceRange& range);
  /// The ranges must have covered the block.
  void write_end(const SignedHeader& header);

 private:
  File& file_;
  FrameWriter writer_;
  std::size_t transaction_count_ = 0;
};

/// Returns the block after verifying the header's commitment. Returns null if file is no complete
/// reference file, or if the log lacks a transaction. A failed read throws its error.
BlockPtr resolve_reference_file(File& file, const PoolLogFiles& log_files);

}  // namespace blockrelay
