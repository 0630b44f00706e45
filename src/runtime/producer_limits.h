// The ledger's height ranges for the configured, current and former producers, in a file that
// outlives a wipe of the storage.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "index/producer_set.h"

namespace blockrelay {

class BlockStore;

/// Each line of the file is `KEY FIRST_HEIGHT LAST_HEIGHT`, or `KEY` alone for a revoked key.
/// The file is behind the store after an upgrade, a crash or a full disk, and ahead of a restored
/// one. To distinguish these, the store has the digest of the latest file that it knows.
/// Thread safety: one caller at a time.
class ProducerLimits {
 public:
  /// Throws InputError if the file is malformed.
  ProducerLimits(const std::string& data_directory, std::vector<PublicKey> configured_keys);

  /// Returns the configured producers within their limits.
  std::vector<Producer> list_producers() const;
  /// Call at start-up. Returns the store's producer set, if it has one. If the store does not know
  /// the file, that set is first reduced to the file's limits and saved. Throws StorageError.
  std::optional<std::vector<Producer>> recover_producers(BlockStore& store);
  /// Saves the file's digest, unless the store has it. Must precede each change of the store's
  /// producer set. Throws StorageError.
  void save_digest(BlockStore& store);
  /// Writes the file if its contents change, and then its digest. Throws StorageError.
  void save_limits(BlockStore& store, const std::vector<Producer>& ledger_producers);

 private:
  /// An unlimited key has an entry too, so that its later removal is detected without the store.
  using RangesByKey = std::map<PublicKey, std::vector<Producer>>;

  static std::string format_limits(const RangesByKey& ranges_by_key);
  Bytes compute_digest() const;
  std::vector<Producer> apply_limits(const std::vector<Producer>& producers) const;
  /// Saves in the store those of unlisted_keys_ that are revoked in ranges_by_key.
  void save_unlisted_revocations(BlockStore& store, const RangesByKey& ranges_by_key) const;
  void write_file(RangesByKey ranges_by_key);

  const std::string path_;
  const std::vector<PublicKey> configured_keys_;
  RangesByKey ranges_by_key_;
  /// Keys that were in the ledger's set, and that the file lacks because its write failed.
  std::set<PublicKey> unlisted_keys_;
  /// After a failed write, a power loss may leave the file with either version.
  bool has_failed_write_ = false;
  Bytes saved_digest_;
};

}  // namespace blockrelay
