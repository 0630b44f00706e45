#ifdef BLOCKRELAY_XXHASH_DISPATCH
#include <xxh_x86dispatch.h>  // Redirects XXH3_64bits to the widest vectors of this CPU.
#else
#include <xxhash.h>
#endif

#include <algorithm>
#include <bit>

#include "base/bulk_copy.h"
#include "base/check.h"
#include "base/parallel.h"
#include "index/block_store.h"
#include "storage/block_file.h"
#include "storage/block_file_format.h"

namespace blockrelay {
namespace {

/// Trades memory against the number of writes. The misses of a nominal block take one.
constexpr std::size_t kStagingBytes = 2 << 20;

Bytes serialize_file_header(std::string_view magic, const Block& block) {
  Bytes metadata(magic.begin(), magic.end());
  WireWriter writer(metadata);
  write_signed_header(writer, block);
  return metadata;
}

void append_checksums(std::vector<std::uint64_t>& checksums, ByteSpan data) {
  for (std::size_t index = 0; index < get_checksum_count(data.size()); ++index) {
    checksums.push_back(compute_checksum(get_part(data, index, kChecksumSegmentBytes)));
  }
}

void append_tables(Bytes& metadata, const BlockBody& body,
                   std::span<const std::uint64_t> checksums) {
  WireWriter writer(metadata);
  for (std::size_t index = 0; index < body.chunk_roots.size(); ++index) {
    writer.write_bytes(body.chunk_roots[index]);
    writer.write_integer(
        body.offsets[std::min((index + 1) * kChunkTransactionCount, body.get_transaction_count())]);
  }
  for (const std::uint64_t checksum : checksums) writer.write_integer(checksum);
  writer.write_integer(compute_checksum(metadata));
}

void write_first_pages(File& file, ByteSpan bytes) {
  const PageBuffer buffer = PageBuffer::allocate_recycled(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  file.write_bytes(0, {buffer.data(), round_up_to_page(bytes.size())});
}

}  // namespace

std::uint64_t compute_checksum(ByteSpan bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void write_block_file(File& file, const Block& block) {
  ContiguousFileWriter().write_part(file, block, kMaxListBytes);
}

bool ContiguousFileWriter::write_part(File& file, const Block& block, std::size_t max_bytes) {
  Bytes metadata = serialize_file_header(kContiguousFileMagic, block);
  const std::size_t list_bytes = block.body.get_list_bytes();
  const std::size_t list_offset =
      round_up_to_page(metadata.size() + get_table_bytes(block.header, list_bytes));
  const std::size_t end =
      std::min(list_bytes, written_bytes_ + get_checksum_count(max_bytes) * kChecksumSegmentBytes);
  static_assert(BlockBody::kListPartBytes % kChecksumSegmentBytes == 0);
  block.body.visit_list(written_bytes_, end, [&](ByteSpan part) {
    // For a large part, another thread computes the checksums during the write.
    run_in_parallel(2, part.size() / 2, [&](std::size_t task_index) {
      if (task_index == 1) return append_checksums(checksums_, part);
      file.write_bytes(list_offset + written_bytes_, {part.data(), round_up_to_page(part.size())});
    });
    written_bytes_ += part.size();
  });
  if (written_bytes_ < list_bytes) return false;
  append_tables(metadata, block.body, checksums_);
  write_first_pages(file, metadata);
  return true;
}

void ExtentFileWriter::append_bytes(File& file, std::span<const ByteSpan> parts) {
  begin_staging(file);
  for (const ByteSpan part : parts) stage_bytes(file, part);
  write_staged_segments(file);
  buffer_ = PageBuffer();
}

void ExtentFileWriter::finish_file(File& file, const Block& block,
                                   std::span<const ListExtent> extents) {
  begin_staging(file);
  const std::size_t list_bytes = block.body.get_list_bytes();
  const std::size_t early_bytes = get_data_bytes();
  std::vector<std::array<std::uint32_t, 2>> table;
  table.reserve(2 * extents.size() + 1);
  std::size_t list_offset = 0;
  const auto add_extent = [&](std::uint32_t byte_count, std::uint32_t data_offset) {
    if (byte_count > 0) table.push_back({byte_count, data_offset});
    list_offset += byte_count;
  };
  const auto append_list_until = [&](std::size_t end) {
    BLOCKRELAY_CHECK(list_offset <= end && end <= list_bytes);
    const std::size_t begin = list_offset;
    add_extent(end - begin, get_data_bytes());
    block.body.visit_list(begin, end, [&](ByteSpan part) { stage_bytes(file, part); });
  };
  for (const ListExtent& extent : extents) {
    if (extent.data_offset >= early_bytes) continue;
    append_list_until(extent.list_offset);
    add_extent(std::min(extent.byte_count, early_bytes - extent.data_offset), extent.data_offset);
  }
  append_list_until(list_bytes);
  const std::size_t data_bytes = get_data_bytes();
  BLOCKRELAY_CHECK(data_bytes <= UINT32_MAX);

  Bytes metadata = serialize_file_header(kExtentFileMagic, block);
  WireWriter writer(metadata);
  writer.write_integer(static_cast<std::uint32_t>(data_bytes));
  writer.write_integer(static_cast<std::uint32_t>(table.size()));
  const std::size_t header_bytes = metadata.size();
  static_assert(std::endian::native == std::endian::little);
  writer.write_bytes(
      {reinterpret_cast<const std::uint8_t*>(table.data()), std::span(table).size_bytes()});
  append_checksums(checksums_, {segment_.data(), segment_bytes_});
  append_tables(metadata, block.body, checksums_);
  stage_bytes(file, ByteSpan(metadata).subspan(header_bytes));
  std::copy_n(segment_.data(), segment_bytes_, buffer_.data() + staged_bytes_);
  staged_bytes_ += std::exchange(segment_bytes_, 0);
  buffer_.clear_page_remainder(staged_bytes_);
  file.write_bytes(PageBuffer::kPageBytes + written_bytes_,
                   {buffer_.data(), round_up_to_page(staged_bytes_)});
  write_first_pages(file, ByteSpan(metadata).first(header_bytes));
}

void ExtentFileWriter::begin_staging(File& file) {
  if (written_bytes_ > 0 && file.get_size() != PageBuffer::kPageBytes + written_bytes_) {
    throw StorageError("another program has changed the file of an early write");
  }
  buffer_ = PageBuffer::allocate_recycled(kStagingBytes);
  segment_.resize(kChecksumSegmentBytes);
}

void ExtentFileWriter::stage_bytes(File& file, ByteSpan bytes) {
  while (!bytes.empty()) {
    // The segments of a list have the same page offset in memory as in the file.
    if (segment_bytes_ == 0 && bytes.size() >= kStagingBytes &&
        reinterpret_cast<std::uintptr_t>(bytes.data()) % PageBuffer::kPageBytes == 0) {
      write_staged_segments(file);
      const ByteSpan segments = bytes.first(bytes.size() - bytes.size() % kChecksumSegmentBytes);
      append_checksums(checksums_, segments);
      file.write_bytes(PageBuffer::kPageBytes + written_bytes_, segments);
      written_bytes_ += segments.size();
      bytes = bytes.subspan(segments.size());
    }
    const std::size_t byte_count = std::min(bytes.size(), segment_.size() - segment_bytes_);
    copy_with_prefetch(bytes.first(byte_count), &segment_[segment_bytes_]);
    segment_bytes_ += byte_count;
    bytes = bytes.subspan(byte_count);
    if (segment_bytes_ < segment_.size()) return;
    checksums_.push_back(compute_checksum(segment_));
    copy_non_temporally(segment_, buffer_.data() + staged_bytes_);
    staged_bytes_ += std::exchange(segment_bytes_, 0);
    if (staged_bytes_ == kStagingBytes) write_staged_segments(file);
  }
}

void ExtentFileWriter::write_staged_segments(File& file) {
  const ByteSpan segments(buffer_.data(), std::exchange(staged_bytes_, 0));
  file.write_bytes(PageBuffer::kPageBytes + written_bytes_, segments);
  written_bytes_ += segments.size();
}

}  // namespace blockrelay
