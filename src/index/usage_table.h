// The disk use of each producer.
#pragma once

#include "index/index_tables.h"

namespace blockrelay {

/// Holds either absolute values or the changes of one transaction.
class UsageTable {
 public:
  /// sign is 1 to add the block, or -1 to subtract it.
  void add_block(const BlockRow& row, int sign);
  void add_table(const UsageTable& changes);
  ProducerUsage get_usage(const PublicKey& producer_key) const;

 private:
  void add_usage(const PublicKey& producer_key, const ProducerUsage& change);

  /// Has no entry whose values are all 0.
  std::map<PublicKey, ProducerUsage> usage_by_producer_;
};

}  // namespace blockrelay
