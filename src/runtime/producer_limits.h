// The ledger's limits on the configured producers, in a file that outlives a wipe of the storage.
#pragma once

#include <map>

#include "index/producer_set.h"

namespace blockrelay {

/// Each line of the file is `KEY FIRST_HEIGHT LAST_HEIGHT`, or `KEY` alone for a revoked key.
/// Thread safety: one caller at a time.
class ProducerLimits {
 public:
  /// Throws InputError if the file is malformed.
  ProducerLimits(const std::string& data_directory, std::vector<PublicKey> configured_keys);

  /// Returns the configured producers within their limits.
  std::vector<Producer> list_producers() const;
  /// Writes the file only if its contents change. Throws StorageError.
  void save_limits(const std::vector<Producer>& ledger_producers);

 private:
  /// Has no entry for an unlimited key.
  using RangesByKey = std::map<PublicKey, std::vector<Producer>>;

  const std::string path_;
  const std::vector<PublicKey> configured_keys_;
  RangesByKey ranges_by_key_;
};

}  // namespace blockrelay
