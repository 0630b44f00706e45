#include "compact/manifest.h"

#include <zstd.h>

#include "base/parallel.h"
#include "block/merkle.h"

namespace blockrelay {
namespace {

/// Plane p has byte p of every length. The planes' distributions differ, so each is its own frame.
constexpr std::size_t kLengthPlaneCount = 3;
static_assert(kMaxTransactionBytes >> (8 * kLengthPlaneCount) == 0);

/// A multiple of 8, so that the packed IDs of a task end on a byte boundary.
constexpr std::size_t kShortIdsPerTask = 8'192;

Bytes compress_length_plane(const BlockBody& body, std::size_t plane_index) {
  Bytes plane(body.get_transaction_count());
  std::transform(body.offsets.begin(), body.offsets.end() - 1, body.offsets.begin() + 1,
                 plane.begin(), [plane_index](std::uint32_t begin, std::uint32_t end) {
                   return (end - begin - kLengthPrefixBytes) >> (8 * plane_index);
                 });
  Bytes frame(ZSTD_compressBound(plane.size()));
  const std::size_t frame_bytes =
      ZSTD_compress(frame.data(), frame.size(), plane.data(), plane.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(frame_bytes)) throw std::bad_alloc();  // The output capacity always suffices.
  frame.resize(frame_bytes);
  return frame;
}

std::vector<std::uint32_t> decompress_lengths(const Header& header, ByteSpan frames) {
  const std::size_t count = header.transaction_count;
  Bytes planes(kLengthPlaneCount * count);
  const std::size_t plane_bytes =
      ZSTD_decompress(planes.data(), planes.size(), frames.data(), frames.size());
  if (ZSTD_isError(plane_bytes)) {
    throw InputError(std::string("lengths: ") + ZSTD_getErrorName(plane_bytes));
  }
  check_range("length_plane_bytes", plane_bytes, planes.size(), planes.size());

  std::vector<std::uint32_t> lengths(count);
  std::uint64_t length_sum = 0;
  for (std::size_t index = 0; index < count; ++index) {
    lengths[index] = planes[index] | planes[count + index] << 8 | planes[2 * count + index] << 16;
    length_sum += check_range("transaction_length", lengths[index], 1, kMaxTransactionBytes);
  }
  check_range("length_sum", length_sum, header.transaction_bytes, header.transaction_bytes);
  return lengths;
}

}  // namespace

Bytes serialize_manifest(const Block& block, unsigned short_id_bits) {
  const BlockBody& body = block.body;
  std::vector<Bytes> sections(divide_rounding_up(body.get_transaction_count(), kShortIdsPerTask) +
                              kLengthPlaneCount);
  // The planes are the longest tasks, so they start first.
  run_in_parallel(sections.size(), body.get_list().size(), [&](std::size_t task_index) {
    if (task_index < kLengthPlaneCount) {
      sections[task_index] = compress_length_plane(body, task_index);
      return;
    }
    auto ids = std::span(body.transaction_ids)
                   .subspan((task_index - kLengthPlaneCount) * kShortIdsPerTask);
    ids = ids.first(std::min(ids.size(), kShortIdsPerTask));
    sections[task_index] =
        pack_short_ids(compute_short_ids({block.block_id, short_id_bits}, ids), short_id_bits);
  });
  std::rotate(sections.begin(), sections.begin() + kLengthPlaneCount, sections.end());

  std::size_t manifest_bytes = 1 + sizeof(Hash) * body.chunk_roots.size();
  for (const Bytes& section : sections) manifest_bytes += section.size();
  Bytes manifest;
  manifest.reserve(manifest_bytes);
  WireWriter writer(manifest);
  writer.write_integer<std::uint8_t>(short_id_bits);
  for (const Hash& chunk_root : body.chunk_roots) writer.write_bytes(chunk_root);
  for (const Bytes& section : sections) writer.write_bytes(section);
  return manifest;
}

Manifest parse_manifest(const SignedHeader& signed_header, ByteSpan bytes) {
  const Header& header = signed_header.header;
  WireReader reader(bytes);
  Manifest manifest{.format = {signed_header.block_id}};
  manifest.format.bit_count =
      check_range("short_id_bits", reader.read_integer<std::uint8_t>("short_id_bits"),
                  kMinShortIdBits, kMaxShortIdBits);
  manifest.chunk_roots = read_chunk_roots(reader, header);
  manifest.short_ids = read_short_ids(reader, header.transaction_count, manifest.format.bit_count);
  manifest.lengths = decompress_lengths(header, reader.get_remainder());
  return manifest;
}

std::vector<Hash> read_chunk_roots(WireReader& reader, const Header& header) {
  std::vector<Hash> chunk_roots(get_chunk_count(header.transaction_count));
  for (Hash& chunk_root : chunk_roots) chunk_root = reader.read_array<sizeof(Hash)>("chunk_root");
  if (!verify_chunk_roots(header, chunk_roots)) {
    throw InputError("chunk_roots contradict transaction_root=" + to_hex(header.transaction_root));
  }
  return chunk_roots;
}

}  // namespace blockrelay
