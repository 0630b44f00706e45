// What a receiver must know to decode a block's symbols.
#pragma once

#include "block/header.h"
#include "fec/codec.h"

namespace blockrelay {

/// The two erasure-coded objects of a block. The body is the transaction list.
enum class StreamObject : std::uint8_t { kManifest, kBody };

struct IndexedSymbol {
  std::size_t index;
  SharedBytes symbol;
};

struct StreamLayout {
  std::uint32_t manifest_bytes = 0;
  Hash manifest_hash{};

  bool operator==(const StreamLayout&) const = default;
};

/// Returns an upper bound of manifest_bytes. The lower bound is 1.
constexpr std::size_t get_max_manifest_bytes(std::size_t transaction_count) {
  return 1'024 + 12 * transaction_count;
}

}  // namespace blockrelay
