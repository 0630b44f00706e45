// The files of the pool log: a ring of frame files, each named after its first sequence number.
//
// A payload is `u64 first_sequence || u64 pool_bytes || transaction list`. pool_bytes is the size
// of the pool at that time, which tells a restart how much of the log to load.
#pragma once

#include <deque>
#include <mutex>

#include "pool/transaction_pool.h"
#include "storage/frame_file.h"
#include "storage/write_meter.h"

namespace blockrelay {

constexpr std::string_view kPoolLogMagic = "blockrelay/pool/v1\n";

/// The spans reference the payload.
struct PoolLogFrame {
  std::uint64_t first_sequence = 0;
  std::uint64_t pool_bytes = 0;
  std::vector<ByteSpan> transactions;
};

/// Throws InputError.
PoolLogFrame parse_pool_log_frame(ByteSpan payload);

struct PoolLogFile {
  std::uint64_t first_sequence = 0;
  std::uint64_t byte_count = 0;
};

/// The sequence numbers in [first_sequence, end_sequence) that the pool has are durable. They stay
/// so while a copy of pin exists.
struct PoolLogLease {
  std::shared_ptr<const void> pin;
  std::uint64_t first_sequence = 1;
  std::uint64_t end_sequence = 1;
};

/// A file beyond the size limit expires, which excludes it from new leases. It is deleted when the
/// earlier leases have ended.
/// Thread safety: one thread at a time may call the functions that write, and any the others.
class PoolLogFiles {
 public:
  /// The transaction list of a frame has at most this size.
  static constexpr std::size_t kMaxBatchBytes = kLengthPrefixBytes + kMaxTransactionBytes;

  /// Lists the files. The directory is created with the first one. A log without files starts at
  /// initial_sequence, which must exceed the numbers of any log that an operator may restore.
  PoolLogFiles(FileSystem& file_system, std::string data_directory, WriteMeter& write_meter,
               std::uint64_t initial_sequence);

  // These do not access the disk.
  PoolLogLease acquire_lease() const;
  /// Returns the files that have not expired, oldest first.
  std::vector<PoolLogFile> list_files() const;
  /// Includes the expired files.
  std::uint64_t get_total_bytes() const;

  /// Calls visit with each valid frame, until it returns false. A missing file has none.
  void read_file(std::uint64_t first_sequence,
                 const std::function<bool(const PoolLogFrame&)>& visit) const;
  /// Returns false if another program has removed or truncated a file of lease.
  bool are_files_present(const PoolLogLease& lease) const;
  std::uint64_t read_available_bytes() const {
    return file_system_.read_available_bytes(data_directory_);
  }

  // These write.
  /// Appends and syncs one frame with at most max_batch_bytes of the pool's unlogged transactions.
  /// Returns its size. A failure expires the whole log.
  std::size_t append_frame(TransactionPool& pool, std::size_t max_batch_bytes,
                           std::uint64_t max_log_bytes);
  /// Expires the oldest files beyond max_log_bytes, but never the latest one.
  void expire_old_files(std::uint64_t max_log_bytes);
  /// The pool's transactions are then logged again.
  void expire_all_files(TransactionPool* pool);
  void remove_expired_files();

 private:
  std::string get_file_path(std::uint64_t first_sequence) const;
  void begin_file();

  FileSystem& file_system_;
  const std::string data_directory_;
  const std::string path_;
  WriteMeter& write_meter_;
  /// Both are set while the latest file takes further frames.
  std::unique_ptr<File> file_;
  std::optional<FrameWriter> writer_;

  /// Guards the members below.
  mutable std::mutex mutex_;
  /// Oldest first. A lease shares the first file that had not expired, which also protects the
  /// later ones.
  std::deque<std::shared_ptr<PoolLogFile>> files_;
  std::size_t expired_count_ = 0;
  std::uint64_t next_sequence_;
};

}  // namespace blockrelay
