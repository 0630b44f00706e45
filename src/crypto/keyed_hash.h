// The keyed pseudorandom function from which short IDs are taken.
#pragma once

#include "crypto/sha256.h"

namespace blockrelay {

/// AES-128 CBC-MAC, which is a pseudorandom function because every input is 32 bytes long.
/// Thread safety: hash_ids may run concurrently.
class KeyedHasher {
 public:
  /// The AES key is the first 16 bytes of key_material, which must be the output of a hash.
  explicit KeyedHasher(const Hash& key_material) : key_material_(key_material) {}

  /// Sets values[i] to the first 8 bytes of the MAC of ids[i], little-endian. Each call expands
  /// the key, so pass hundreds of IDs at once.
  void hash_ids(std::span<const Hash> ids, std::span<std::uint64_t> values) const;

 private:
  Hash key_material_;
};

}  // namespace blockrelay
