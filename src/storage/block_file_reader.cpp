#include <algorithm>

#include <fmt/core.h>

#include "base/parallel.h"
#include "block/body_builder.h"
#include "block/merkle.h"
#include "index/block_store.h"
#include "storage/block_file.h"
#include "storage/block_file_format.h"

namespace blockrelay {
namespace {

/// The unit of parallel reading. Its checksums are computed while it is in the L2 cache.
constexpr std::size_t kReadTaskBytes = 32 * kChecksumSegmentBytes;

}  // namespace

template <typename Function>
auto BlockFileReader::report_as_damage(Function read) const {
  try {
    return read();
  } catch (const InputError& error) {
    throw DamagedBlockError(
        fmt::format("block file {} is damaged: {}", quote_text(path_), error.what()));
  }
}

BlockFileReader::BlockFileReader(std::unique_ptr<File> file, std::string path)
    : file_(std::move(file)), path_(std::move(path)) {
  report_as_damage([&] { read_metadata(); });
}

void BlockFileReader::read_metadata() {
  Bytes metadata(PageBuffer::kPageBytes);
  metadata.resize(file_->read_bytes(0, metadata));
  WireReader header_reader(metadata);
  const ByteSpan magic = header_reader.read_bytes("magic", kContiguousFileMagic.size());
  const bool has_extents = std::ranges::equal(magic, kExtentFileMagic);
  if (!has_extents && !std::ranges::equal(magic, kContiguousFileMagic)) {
    throw InputError(fmt::format("magic={} is unknown", to_hex(magic)));
  }
  signed_header_ = read_signed_header(header_reader);
  const Header& header = signed_header_.header;
  data_bytes_ = header.get_list_bytes();
  std::size_t extent_count = 0;
  if (has_extents) {
    data_bytes_ = header_reader.read_integer<std::uint32_t>("data_bytes");
    extent_count = header_reader.read_integer<std::uint32_t>("extent_count");
  }
  const std::size_t header_bytes = metadata.size() - header_reader.get_remainder().size();
  const std::size_t table_bytes =
      extent_count * 2 * sizeof(std::uint32_t) + get_table_bytes(header, data_bytes_);
  check_range("table_bytes", table_bytes, 0, file_->get_size());

  metadata.resize(header_bytes + table_bytes);
  data_offset_ = has_extents ? PageBuffer::kPageBytes : round_up_to_page(metadata.size());
  metadata.resize(header_bytes +
                  file_->read_bytes(has_extents ? data_offset_ + data_bytes_ : header_bytes,
                                    MutableByteSpan(metadata).subspan(header_bytes)));
  WireReader reader(metadata);
  reader.read_bytes("header", header_bytes);
  if (has_extents) read_extent_table(reader, extent_count);
  while (chunk_roots_.size() < get_chunk_count(header.transaction_count)) {
    chunk_roots_.push_back(reader.read_array<sizeof(Hash)>("chunk_root"));
    const auto chunk_end = reader.read_integer<std::uint32_t>("chunk_end");
    check_range("chunk_end", chunk_end, chunk_offsets_.back(), header.get_list_bytes());
    chunk_offsets_.push_back(chunk_end);
  }
  checksums_.resize(get_checksum_count(data_bytes_));
  for (auto& checksum : checksums_) checksum = reader.read_integer<std::uint64_t>("checksum");
  const auto checksum = reader.read_integer<std::uint64_t>("metadata_checksum");
  if (checksum != compute_checksum(ByteSpan(metadata).first(metadata.size() - sizeof(checksum)))) {
    throw InputError("the metadata fails its checksum");
  }
}

void BlockFileReader::read_extent_table(WireReader& reader, std::size_t extent_count) {
  const std::size_t list_bytes = signed_header_.header.get_list_bytes();
  std::size_t list_offset = 0;
  extents_.reserve(extent_count + 1);
  while (extents_.size() < extent_count) {
    const auto byte_count = reader.read_integer<std::uint32_t>("extent_bytes");
    const auto data_offset = reader.read_integer<std::uint32_t>("data_offset");
    check_range("extent_bytes", byte_count, 1, std::min(list_bytes - list_offset, data_bytes_));
    check_range("data_offset", data_offset, 0, data_bytes_ - byte_count);
    extents_.emplace_back(list_offset, data_offset);
    list_offset += byte_count;
  }
  check_range("total_extent_bytes", list_offset, list_bytes, list_bytes);
  extents_.emplace_back(list_offset, 0);
}

std::size_t BlockFileReader::get_covering_bytes(std::size_t begin, std::size_t end) const {
  return std::min(get_checksum_count(end) * kChecksumSegmentBytes, data_bytes_) -
         (begin - begin % kChecksumSegmentBytes);
}

ByteSpan BlockFileReader::read_range(std::size_t begin, std::size_t end,
                                     MutableByteSpan output) const {
  const std::size_t skipped_bytes = begin % kChecksumSegmentBytes;
  const auto read_part = [&](std::size_t task_index) {
    const MutableByteSpan part = get_part(output, task_index, kReadTaskBytes);
    const std::size_t offset = begin - skipped_bytes + task_index * kReadTaskBytes;
    if (file_->read_bytes(data_offset_ + offset, part) != part.size()) {
      throw InputError(fmt::format("the data ends before offset {}", offset + part.size()));
    }
    for (std::size_t index = 0; index < get_checksum_count(part.size()); ++index) {
      if (compute_checksum(get_part(part, index, kChecksumSegmentBytes)) !=
          checksums_[offset / kChecksumSegmentBytes + index]) {
        throw InputError(fmt::format("the data fails its checksum at offset {}",
                                     offset + index * kChecksumSegmentBytes));
      }
    }
  };
  report_as_damage([&] {
    run_in_parallel(divide_rounding_up(output.size(), kReadTaskBytes), output.size(), read_part);
  });
  return output.subspan(skipped_bytes, end - begin);
}

std::vector<ListExtent> BlockFileReader::find_extents(std::size_t begin, std::size_t end) const {
  std::vector<ListExtent> extents;
  const auto starts_by_begin = [&](const auto& entry) { return entry.first <= begin; };
  for (auto entry = std::ranges::partition_point(extents_, starts_by_begin) - 1; begin < end;
       ++entry) {
    const std::size_t byte_count = std::min<std::size_t>(entry[1].first, end) - begin;
    extents.push_back({begin, entry->second + (begin - entry->first), byte_count});
    begin += byte_count;
  }
  std::ranges::sort(extents, {}, &ListExtent::data_offset);
  return extents;
}

void BlockFileReader::read_extents(std::size_t list_offset, MutableByteSpan output) const {
  const auto read_part = [&](std::size_t task_index) {
    const std::size_t part_offset = list_offset + task_index * kReadTaskBytes;
    const std::size_t part_bytes = get_part(output, task_index, kReadTaskBytes).size();
    const std::vector<ListExtent> extents = find_extents(part_offset, part_offset + part_bytes);
    const auto buffer =
        std::make_unique_for_overwrite<std::uint8_t[]>(part_bytes + 2 * kChecksumSegmentBytes);
    // One read serves each group of extents that are close together in the data.
    for (auto first = extents.begin(); first != extents.end();) {
      const std::size_t begin = first->data_offset;
      std::size_t end = begin;
      auto last = first;
      for (; last != extents.end() && last->data_offset <= end + kChecksumSegmentBytes &&
             last->data_offset + last->byte_count <= begin + part_bytes;
           ++last) {
        end = std::max(end, last->data_offset + last->byte_count);
      }
      const ByteSpan data = read_range(begin, end, {buffer.get(), get_covering_bytes(begin, end)});
      for (; first != last; ++first) {
        std::copy_n(&data[first->data_offset - begin], first->byte_count,
                    &output[first->list_offset - list_offset]);
      }
    }
  };
  run_in_parallel(divide_rounding_up(output.size(), kReadTaskBytes), output.size(), read_part);
}

SharedBytes BlockFileReader::read_list(std::size_t offset, std::size_t max_bytes) const {
  const std::size_t list_bytes = signed_header_.header.get_list_bytes();
  if (offset >= list_bytes) return {};
  const std::size_t end = offset + std::min(max_bytes, list_bytes - offset);
  const auto buffer = std::make_shared<PageBuffer>(PageBuffer::allocate_recycled(
      extents_.empty() ? get_covering_bytes(offset, end) : end - offset));
  if (extents_.empty()) return {buffer, read_range(offset, end, buffer->get_span())};
  read_extents(offset, buffer->get_span());
  return {buffer, buffer->get_span()};
}

void BlockFileReader::verify_checksums() const {
  for (std::size_t offset = 0; offset < signed_header_.header.get_list_bytes();
       offset += kReadTaskBytes) {
    read_list(offset, kReadTaskBytes);
  }
}

Bytes BlockFileReader::read_chunk(std::size_t chunk_index) const {
  check_chunk_index(chunk_index);
  const std::size_t begin = chunk_offsets_[chunk_index];
  const std::size_t end = chunk_offsets_[chunk_index + 1];
  if (!extents_.empty()) {
    Bytes chunk(end - begin);
    read_extents(begin, chunk);
    return chunk;
  }
  Bytes buffer(get_covering_bytes(begin, end));
  const ByteSpan chunk = read_range(begin, end, buffer);
  return {chunk.begin(), chunk.end()};
}

BlockPtr BlockFileReader::read_block() const {
  const std::size_t list_bytes = signed_header_.header.get_list_bytes();
  PageBuffer buffer = PageBuffer::allocate_recycled(list_bytes);
  if (extents_.empty()) {
    read_range(0, list_bytes, buffer.get_span());
  } else {
    read_extents(0, buffer.get_span());
  }
  return report_as_damage([&] {
    BlockBody body = build_block_body(std::move(buffer), list_bytes);
    check_body_matches_header(body, signed_header_.header);
    return std::make_shared<const Block>(Block{signed_header_, std::move(body)});
  });
}

}  // namespace blockrelay
