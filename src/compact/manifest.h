// The manifest, which describes a block's transactions. docs/protocol-manifest.md has the format.
#pragma once

#include "compact/short_id.h"

namespace blockrelay {

/// Only chunk_roots can be checked against the header; the rest is the producer's claim.
struct Manifest {
  ShortIdFormat format;
  std::vector<Hash> chunk_roots;
  RecycledVector<std::uint64_t> short_ids;
  RecycledVector<std::uint32_t> lengths;
};

Bytes serialize_manifest(const Block& block, unsigned short_id_bits);

/// Throws InputError if bytes are malformed, or contradict the header's root or byte total.
Manifest parse_manifest(const SignedHeader& signed_header, ByteSpan bytes);

/// Reads all chunk roots. Throws InputError if they are truncated or contradict the header.
std::vector<Hash> read_chunk_roots(WireReader& reader, const Header& header);

}  // namespace blockrelay
