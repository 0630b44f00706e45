// The hash table from a transaction ID to its arena entry.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "pool/arena.h"

namespace blockrelay {

/// Stores the hash code, so that growing the table reads no ID. Compaction moves the entry.
struct PoolIndexEntry {
  mutable PoolArena* arena;
  mutable std::uint32_t index;
  std::uint32_t hash_code;

  const Hash& get_id() const { return arena->get_id(index); }
};

struct PoolIndexKey {
  const Hash& id;
  std::uint32_t hash_code;

  const Hash& get_id() const { return id; }
};

/// Finds the probable entry of an ID without accessing an arena.
struct PoolIndexHashCode {
  std::uint32_t hash_code;
};

struct PoolIndexHash {
  using is_transparent = void;
  std::size_t operator()(const auto& key) const { return key.hash_code; }
};

struct PoolIndexEqual {
  using is_transparent = void;
  bool operator()(const PoolIndexHashCode& key, const PoolIndexEntry& entry) const {
    return key.hash_code == entry.hash_code;
  }
  bool operator()(const auto& left, const auto& right) const {
    return left.hash_code == right.hash_code && left.get_id() == right.get_id();
  }
};

using PoolIndex = boost::unordered_flat_set<PoolIndexEntry, PoolIndexHash, PoolIndexEqual>;

}  // namespace blockrelay
