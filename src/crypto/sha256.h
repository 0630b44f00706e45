// SHA-256 of single messages and of batches.
#pragma once

#include <initializer_list>

#include "base/bytes.h"
#include "crypto/sha256_kernel.h"

namespace blockrelay {

using Hash = std::array<std::uint8_t, 32>;

/// Returns the hash of the concatenation of parts.
Hash compute_sha256(std::initializer_list<ByteSpan> parts);

/// Sets hashes[i] to SHA-256(prefix || messages[i]), computing several hashes at once.
/// hashes must overlap no message.
void compute_sha256_batch(std::uint8_t prefix, std::span<const ByteSpan> messages,
                          std::span<Hash> hashes);

/// Sets parents[i] to SHA-256(prefix || children[2i] || children[2i + 1]).
/// Both spans may start at the same address.
void compute_sha256_pairs(std::uint8_t prefix, std::span<const Hash> children,
                          std::span<Hash> parents);
/// The same at any addresses. A parent may overlap only the children of its own or an earlier pair.
void compute_sha256_pairs(std::uint8_t prefix, std::span<const Sha256Pair> pairs);

}  // namespace blockrelay
