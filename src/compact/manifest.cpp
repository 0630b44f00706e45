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
constexpr unsigned kCheckedFormatFlag = 0x80, kSortedFormatFlag = 0x40;

/// A multiple of 8, so that the packed IDs of a task end on a byte boundary.
constexpr std::size_t kShortIdsPerTask = 8'192;

Bytes compress_bytes(ByteSpan content) {
  Bytes frame(ZSTD_compressBound(content.size()));
  const std::size_t frame_bytes = ZSTD_compress(frame.data(), frame.size(), content.data(),
                                                content.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(frame_bytes)) throw std::bad_alloc();  // The output capacity always suffices.
  frame.resize(frame_bytes);
  return frame;
}

UninitializedVector<std::uint8_t> decompress_bytes(const char* field_name, ByteSpan frames,
                                                   std::size_t max_bytes) {
  UninitializedVector<std::uint8_t> content(max_bytes);
  const std::size_t content_bytes =
      ZSTD_decompress(content.data(), content.size(), frames.data(), frames.size());
  if (ZSTD_isError(content_bytes)) {
    throw InputError(std::string(field_name) + ": " + ZSTD_getErrorName(content_bytes));
  }
  content.resize(content_bytes);
  return content;
}

/// Returns the first value, and a frame with the run length of each consecutive value from it on.
Bytes compress_sorted_bits(std::span<const Hash> ids, const ShortIdFormat& format) {
  const auto get_value = [&](const Hash& id) {
    return compute_checked_short_id(format, get_id_prefix(id)) >> format.get_keyed_bit_count();
  };
  const std::uint64_t mask = ~(UINT64_MAX << format.sorted_bit_count);
  Bytes content;
  WireWriter content_writer(content);
  std::uint64_t value = get_value(ids.front()), run_length = 0;
  for (const Hash& id : ids) {
    for (const std::uint64_t next = get_value(id); value != next; value = (value + 1) & mask) {
      content_writer.write_varint(std::exchange(run_length, 0));
    }
    ++run_length;
  }
  content_writer.write_varint(run_length);
  const Bytes frame = compress_bytes(content);
  Bytes section;
  WireWriter writer(section);
  writer.write_varint(get_value(ids.front()));
  writer.write_varint(frame.size());
  writer.write_bytes(frame);
  return section;
}

/// short_ids have only their keyed bits.
void read_sorted_bits_into(WireReader& reader, const ShortIdFormat& format,
                           std::span<std::uint64_t> short_ids) {
  const std::uint64_t mask = ~(UINT64_MAX << format.sorted_bit_count);
  std::uint64_t value = reader.read_varint("first_sorted_value", mask);
  const ByteSpan frame = reader.read_bytes("run_lengths", reader.read_varint("run_length_bytes"));
  const auto content = decompress_bytes("run_lengths", frame, short_ids.size());
  WireReader content_reader(content);
  for (; !short_ids.empty(); value = (value + 1) & mask) {
    const std::size_t run_length = content_reader.read_varint("run_length", short_ids.size());
    for (std::uint64_t& short_id : short_ids.first(run_length))
      short_id |= value << format.get_keyed_bit_count();
    short_ids = short_ids.subspan(run_length);
  }
  content_reader.expect_end();
}

ShortIdFormat read_format(WireReader& reader, const SignedHeader& signed_header) {
  const auto format_byte = reader.read_integer<std::uint8_t>("short_id_bits");
  const bool is_checked = (format_byte & kCheckedFormatFlag) != 0;
  const unsigned flags = is_checked ? kCheckedFormatFlag | kSortedFormatFlag : 0;
  const unsigned bit_count =
      check_range("short_id_bits", format_byte & ~flags,
                  is_checked ? kMinCheckedShortIdBits : kMinShortIdBits, kMaxShortIdBits);
  ShortIdFormat format = make_short_id_format(signed_header, bit_count, is_checked);
  if ((format_byte & kSortedFormatFlag) != 0) {
    format.sorted_bit_count =
        check_range("sorted_bits", reader.read_integer<std::uint8_t>("sorted_bits"), 1,
                    std::min(bit_count - 1, kMaxSortedBits));
  }
  return format;
}

void write_format(WireWriter& writer, const ShortIdFormat& format) {
  const bool is_sorted = format.sorted_bit_count > 0;
  writer.write_integer<std::uint8_t>(format.bit_count |
                                     (format.is_checked ? kCheckedFormatFlag : 0) |
                                     (is_sorted ? kSortedFormatFlag : 0));
  if (is_sorted) writer.write_integer<std::uint8_t>(format.sorted_bit_count);
}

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
  return compress_bytes(content);
}

UninitializedVector<std::uint32_t> decompress_lengths(const Header& header, ByteSpan frames) {
  const std::size_t count = header.transaction_count;
  const auto content = decompress_bytes("lengths", frames, (1 + kMaxExcessBytes) * count);
  WireReader reader(content);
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
    sections[task_index] =
        pack_short_ids(compute_short_ids(format, ids), format.get_keyed_bit_count());
  });
  if (format.sorted_bit_count > 0)
    sections.push_back(compress_sorted_bits(body.transaction_ids, format));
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

  std::size_t manifest_bytes = 2 + sizeof(Hash) * body.chunk_roots.size();
  for (const Bytes& section : sections) manifest_bytes += section.size();
  Bytes manifest;
  manifest.reserve(manifest_bytes);
  WireWriter writer(manifest);
  write_format(writer, format);
  for (const Hash& chunk_root : body.chunk_roots) writer.write_bytes(chunk_root);
  for (const Bytes& section : sections) writer.write_bytes(section);
  return manifest;
}

Manifest parse_manifest(const SignedHeader& signed_header, ByteSpan bytes) {
  const Header& header = signed_header.header;
  WireReader reader(bytes);
  Manifest manifest{read_format(reader, signed_header)};
  manifest.chunk_roots = read_chunk_roots(reader, header);
  WireWriter(manifest.check_elements)
      .write_bytes(
          reader.read_bytes("check_elements", get_check_element_bytes(header, manifest.format)));
  manifest.short_ids.resize(header.transaction_count);
  read_short_ids_into(reader, manifest.format.get_keyed_bit_count(), manifest.short_ids);
  if (manifest.format.sorted_bit_count > 0)
    read_sorted_bits_into(reader, manifest.format, manifest.short_ids);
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
