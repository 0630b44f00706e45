// The keys that may sign blocks, by height.
#pragma once

#include "block/header.h"

namespace blockrelay {

struct Producer {
  PublicKey key{};
  /// Both bounds are inclusive.
  std::uint64_t first_height = 0;
  std::uint64_t last_height = UINT64_MAX;

  auto operator<=>(const Producer&) const = default;
};

/// A key may have several height ranges.
class ProducerSet {
 public:
  /// Several times the number of nodes in the largest intended network.
  static constexpr std::size_t kMaxProducerCount = 65'536;

  /// Throws InputError for an empty height range or more than kMaxProducerCount entries.
  explicit ProducerSet(std::vector<Producer> producers);
  /// Reverses serialize_record. Throws InputError.
  static ProducerSet parse_record(ByteSpan record);

  Bytes serialize_record() const;
  bool contains_producer(const PublicKey& key, std::uint64_t height) const;
  /// Returns the entries in the order in which they were given.
  const std::vector<Producer>& get_producers() const { return producers_; }
  /// Identifies the entries regardless of their order.
  const Hash& get_digest() const { return digest_; }

 private:
  std::vector<Producer> producers_;
  std::vector<Producer> sorted_producers_;
  Hash digest_;
};

}  // namespace blockrelay
