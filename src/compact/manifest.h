// The manifest, which describes a block's transactions. docs/protocol-manifest.md has the format.
#pragma once

#include "compact/check_code.h"
#include "compact/short_id.h"

namespace blockrelay {

/// Only chunk_roots can be checked against the header; the rest is the producer's claim.
struct Manifest {
  ShortIdFormat format;
  std::vector<Hash> chunk_roots;
  UninitializedVector<std::uint64_t> short_ids;
  UninitializedVector<std::uint32_t> lengths;
  /// The first repair elements of the check values, if the format is checked.
  Bytes check_elements;
};

/// check_matrix is that of the block, or null; it only saves a computation.
Bytes serialize_manifest(const Block& block, const ShortIdFormat& format,
                         const CheckMatrix* check_matrix = nullptr);
/// Uses unchecked short IDs.
inline Bytes serialize_manifest(const Block& block, unsigned short_id_bits) {
  return serialize_manifest(block, ShortIdFormat{block.block_id, short_id_bits});
}
CheckMatrix build_check_matrix(const Block& block);

/// Throws InputError if bytes are malformed, or contradict the header's root or byte total.
Manifest parse_manifest(const SignedHeader& signed_header, ByteSpan bytes);

/// Reads all chunk roots. Throws InputError if they are truncated or contradict the header.
std::vector<Hash> read_chunk_roots(WireReader& reader, const Header& header);

}  // namespace blockrelay
