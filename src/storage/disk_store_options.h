// The settings of a DiskBlockStore.
#pragma once

#include "base/clock.h"
#include "crypto/random.h"
#include "index/pool_log.h"
#include "pool/transaction_pool.h"

namespace blockrelay {

struct DiskStoreOptions {
  /// Created if its parent exists.
  std::string data_directory;
  /// A directory that has blocks of another chain is refused.
  Hash chain_id{};
  /// Part of the IDs of this instance's events, so it must differ at every start. The default is a
  /// random value; a simulation derives it from its seed.
  std::uint64_t event_epoch = generate_random_integer();
  /// The pool to log, which must outlive the store. Without one, pool_log_mode counts as kOff.
  TransactionPool* pool = nullptr;
  PoolLogMode pool_log_mode = PoolLogMode::kAuto;
  /// In bytes per second. The default is to measure it, which a simulation cannot.
  std::optional<double> write_rate;
  /// The first number of a new pool log, and the least ID of a commit. The default is the Unix
  /// time in ns, which exceeds the numbers of every earlier log.
  std::uint64_t initial_log_sequence = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  /// The commit log is compacted when it exceeds twice its snapshot by this.
  std::uint64_t compaction_margin_bytes = 16 << 20;
};

}  // namespace blockrelay
