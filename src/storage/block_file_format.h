// The two layouts of a block file.
//
// Each starts with a magic string and the signed header. Its tables are each chunk's root and end
// offset, a checksum for each segment of the data, and a checksum of the whole metadata.
// - Contiguous: the tables follow the header. The data starts at the next page, and is the list.
// - Extents, from an early write: the data's size and the extent count follow the header. The data
//   starts at the second page, and has the list's bytes in any order. Each extent's size and data
//   offset follow it in list order, and then the tables.
#pragma once

#include "block/block.h"

namespace blockrelay {

constexpr std::string_view kContiguousFileMagic = "blockrelay/block/v1\n";
constexpr std::string_view kExtentFileMagic = "blockrelay/block/v2\n";
/// A read of a nominal chunk (55 kB) then checks 30% more bytes than it returns.
constexpr std::size_t kChecksumSegmentBytes = 16 << 10;

constexpr std::size_t round_up_to_page(std::size_t byte_count) {
  return divide_rounding_up(byte_count, PageBuffer::kPageBytes) * PageBuffer::kPageBytes;
}

constexpr std::size_t get_checksum_count(std::size_t byte_count) {
  return divide_rounding_up(byte_count, kChecksumSegmentBytes);
}

inline std::size_t get_table_bytes(const Header& header, std::size_t data_bytes) {
  return get_chunk_count(header.transaction_count) * (sizeof(Hash) + sizeof(std::uint32_t)) +
         (get_checksum_count(data_bytes) + 1) * sizeof(std::uint64_t);
}

/// Returns part number index of bytes. Only the last part is shorter than part_bytes.
template <typename Span>
Span get_part(Span bytes, std::size_t index, std::size_t part_bytes) {
  const std::size_t offset = index * part_bytes;
  return bytes.subspan(offset, std::min(part_bytes, bytes.size() - offset));
}

std::uint64_t compute_checksum(ByteSpan bytes, std::uint64_t seed = 0);

}  // namespace blockrelay
