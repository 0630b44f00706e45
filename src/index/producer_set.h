// The keys that may sign blocks, by height.
#pragma once

#include <memory>

#include "block/header.h"

namespace blockrelay {

struct Producer {
  PublicKey key{};
  /// Both bounds are inclusive.
  std::uint64_t first_height = 0;
  std::uint64_t last_height = UINT64_MAX;

  auto operator<=>(const Producer&) const = default;
};

/// The removal comes first, so one change can replace a key's ranges.
struct ProducerChange {
  std::vector<Producer> added_producers;
  std::vector<PublicKey> removed_keys;

  /// Returns the bytes to append to a set's record.
  Bytes serialize_record() const;
};

/// A key may have several height ranges. The entries are immutable, and a copy shares them, so any
/// thread can build a set and pass it to the engine.
class ProducerSet {
 public:
  /// Each entry takes 96 bytes.
  static constexpr std::size_t kMaxProducerCount = 1 << 20;

  /// Throws InputError for an empty height range or more than kMaxProducerCount entries.
  explicit ProducerSet(std::vector<Producer> producers);
  /// Parses the result of serialize_record, followed by any number of changes. Throws InputError.
  static ProducerSet parse_record(ByteSpan record);

  /// Ignores the removal of an unknown key and the addition of an existing entry. Throws as the
  /// constructor does.
  [[nodiscard]] ProducerSet apply_change(ProducerChange change) const;

  Bytes serialize_record() const;
  bool contains_producer(const PublicKey& key, std::uint64_t height) const;
  /// Returns the entries in the order in which they were given.
  const std::vector<Producer>& get_producers() const { return entries_->producers; }
  const std::vector<Producer>& get_sorted_producers() const { return entries_->sorted_producers; }
  /// Identifies the entries regardless of their order.
  const Hash& get_digest() const { return entries_->digest; }

 private:
  struct Entries {
    std::vector<Producer> producers;
    std::vector<Producer> sorted_producers;
    Hash digest;
  };

  ProducerSet() = default;
  void set_entries(std::vector<Producer> producers, std::vector<Producer> sorted_producers);

  std::shared_ptr<const Entries> entries_;
};

}  // namespace blockrelay
