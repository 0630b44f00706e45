#include "compact/manifest.h"

#include <zstd.h>

#include "base/parallel.h"
#include "block/merkle.h"

namespace blockrelay {
namespace {

/// A length is one byte, which saturates at this value; the excess is then a varint. The first
/// bytes and the excesses have different distributions, so each kind has its own frame.
constexpr std::size_t kSaturatedLength = 255;
constexpr std::size_t kLengthFrameCount = 2;
constexpr std::size_t kMaxExcessBytes = 4;
static_assert(kMaxTransactionBytes >> (7 * kMaxExcessBytes) == 0);

/// Added to short_id_bits.
constexpr unsigned kCheckedFormatFlag = 0x80;

/// A multiple of 8, so that the packed IDs of a task end on a byte boundary.
constexpr std::size_t kShortIdsPerTask = 8'192;

Bytes compress_lengths(const BlockBody& body, std::size_t frame_index) {
  Bytes content;
  content.reserve(body.get_transaction_count());
  for (std::size_t index = 0; index < body.get_transaction_count(); ++index) {
    const std::size_t length = body.get_transaction(index).size();
    if (frame_index == 0) {
      content.push_back(std::min(length, kSaturatedLength));
    } else if (length >= kSaturatedLength) {
      WireWriter(content).write_varint(length - kSaturatedLength);
    }
  }
  Bytes frame(ZSTD_compressBound(content.size()));
  const std::size_t frame_bytes = ZSTD_compress(frame.data(), frame.size(), content.data(),
                                                content.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(frame_bytes)) throw std::bad_alloc();  // The output capacity always suffices.
  frame.resize(frame_bytes);
  return frame;
}

UninitializedVector<std::uint32_t> decompress_lengths(const Header& header, ByteSpan frames) {
  const std::size_t count = header.transaction_count;
  UninitializedVector<std::uint8_t> content((1 + kMaxExcessBytes) * count);
  const std::size_t content_bytes =
      ZSTD_decompress(content.data(), content.size(), frames.data(), frames.size());
  if (ZSTD_isError(content_bytes)) {
    throw InputError(std::string("lengths: ") + ZSTD_getErrorName(content_bytes));
  }
  WireReader reader(ByteSpan(content).first(content_bytes));
  const ByteSpan first_bytes = reader.read_bytes("lengths", count);
  if (count > 0 && std::memchr(first_bytes.data(), 0, count) != nullptr) {
    throw_range_error("transaction_length", 0, 1, kMaxTransactionBytes);
  }
  // A branch on each length would often be mispredicted.
  UninitializedVector<std::uint32_t> lengths(count), saturated_indexes(count);
  std::uint64_t length_sum = 0, saturated_count = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t length = first_bytes[index];
    length_sum += lengths[index] = length;
    saturated_indexes[saturated_count] = index;
    saturated_count += length == kSaturatedLength;
  }
  for (const std::uint32_t index : std::span(saturated_indexes).first(saturated_count)) {
    const std::uint64_t excess = reader.read_varint("length_excess", kMaxTransactionBytes);
    lengths[index] =
        check_range("transaction_length", kSaturatedLength + excess, 1, kMaxTransactionBytes);
    length_sum += excess;
  }
  reader.expect_end();
  check_range("length_sum", length_sum, header.transaction_bytes, header.transaction_bytes);
  return lengths;
}

std::size_t get_check_element_bytes(const Header& header, const ShortIdFormat& format) {
  if (!format.is_checked) return 0;
  return CheckGeometry(header).column_count * CheckGeometry::kManifestRowCount * sizeof(CheckValue);
}

}  // namespace

CheckMatrix build_check_matrix(const Block& block) {
  return {CheckGeometry(block.header),
          compute_check_values(block.block_id, block.body.transaction_ids)};
}

Bytes serialize_manifest(const Block& block, const ShortIdFormat& format,
                         const CheckMatrix* check_matrix) {
  BLOCKRELAY_CHECK(block.body.get_transaction_count() > 0);
  const BlockBody& body = block.body;
  std::vector<Bytes> sections(divide_rounding_up(body.get_transaction_count(), kShortIdsPerTask) +
                              kLengthFrameCount);
  // The lengths are the longest tasks, so they start first.
  run_in_parallel(sections.size(), body.get_list().size(), [&](std::size_t task_index) {
    if (task_index < kLengthFrameCount) {
      sections[task_index] = compress_lengths(body, task_index);
      return;
    }
    auto ids = std::span(body.transaction_ids)
                   .subspan((task_index - kLengthFrameCount) * kShortIdsPerTask);
    ids = ids.first(std::min(ids.size(), kShortIdsPerTask));
    sections[task_index] = pack_short_ids(compute_short_ids(format, ids), format.bit_count);
  });
  std::rotate(sections.begin(), sections.begin() + kLengthFrameCount, sections.end());
  if (format.is_checked) {
    Bytes& elements =
        *sections.emplace(sections.begin(), get_check_element_bytes(block.header, format));
    if (check_matrix) {
      check_matrix->encode_elements(0, elements);
    } else {
      build_check_matrix(block).encode_elements(0, elements);
    }
  }

  std::size_t manifest_bytes = 1 + sizeof(Hash) * body.chunk_roots.size();
  for (const Bytes& section : sections) manifest_bytes += section.size();
  Bytes manifest;
  manifest.reserve(manifest_bytes);
  WireWriter writer(manifest);
  writer.write_integer<std::uint8_t>(format.bit_count |
                                     (format.is_checked ? kCheckedFormatFlag : 0));
  for (const Hash& chunk_root : body.chunk_roots) writer.write_bytes(chunk_root);
  for (const Bytes& section : sections) writer.write_bytes(section);
  return manifest;
}

Manifest parse_manifest(const SignedHeader& signed_header, ByteSpan bytes) {
  const Header& header = signed_header.header;
  WireReader reader(bytes);
  const auto format_byte = reader.read_integer<std::uint8_t>("short_id_bits");
  const bool is_checked = (format_byte & kCheckedFormatFlag) != 0;
  const unsigned bit_count =
      check_range("short_id_bits", format_byte & ~kCheckedFormatFlag,
                  is_checked ? kMinCheckedShortIdBits : kMinShortIdBits, kMaxShortIdBits);
  Manifest manifest{make_short_id_format(signed_header, bit_count, is_checked)};
  manifest.chunk_roots = read_chunk_roots(reader, header);
  WireWriter(manifest.check_elements)
      .write_bytes(
          reader.read_bytes("check_elements", get_check_element_bytes(header, manifest.format)));
  manifest.short_ids.resize(header.transaction_count);
  read_short_ids_into(reader, manifest.format.bit_count, manifest.short_ids);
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
