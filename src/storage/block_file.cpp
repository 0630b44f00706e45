#include "storage/block_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/parallel.h"
#include "block/body_builder.h"
#include "block/merkle.h"
#include "index/block_store.h"

namespace blockrelay {
namespace {

constexpr std::string_view kBlockFileMagic = "blockrelay/block/v1\n";
/// A read of a nominal chunk (55 kB) then checks 30% more bytes than it returns.
constexpr std::size_t kChecksumSegmentBytes = 16 << 10;
/// The unit of parallel reading. Its checksums are computed while it is in the L2 cache.
constexpr std::size_t kReadTaskBytes = 32 * kChecksumSegmentBytes;

std::size_t round_up_to_page(std::size_t byte_count) {
  return divide_rounding_up(byte_count, PageBuffer::kPageBytes) * PageBuffer::kPageBytes;
}

std::size_t get_segment_count(std::size_t byte_count) {
  return divide_rounding_up(byte_count, kChecksumSegmentBytes);
}

/// Returns part number index of bytes. Only the last part is shorter than part_bytes.
template <typename Span>
Span get_part(Span bytes, std::size_t index, std::size_t part_bytes) {
  const std::size_t offset = index * part_bytes;
  return bytes.subspan(offset, std::min(part_bytes, bytes.size() - offset));
}

std::uint64_t compute_checksum(ByteSpan bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

/// Returns the size of the metadata that follows the signed header.
std::size_t get_table_bytes(const Header& header) {
  return get_chunk_count(header.transaction_count) * (sizeof(Hash) + sizeof(std::uint32_t)) +
         (get_segment_count(header.get_list_bytes()) + 1) * sizeof(std::uint64_t);
}

void append_tables(Bytes& metadata, const BlockBody& body) {
  WireWriter writer(metadata);
  for (std::size_t index = 0; index < body.chunk_roots.size(); ++index) {
    writer.write_bytes(body.chunk_roots[index]);
    writer.write_integer(
        body.offsets[std::min((index + 1) * kChunkTransactionCount, body.get_transaction_count())]);
  }
  const ByteSpan list = body.get_list();
  for (std::size_t index = 0; index < get_segment_count(list.size()); ++index) {
    writer.write_integer(compute_checksum(get_part(list, index, kChecksumSegmentBytes)));
  }
  writer.write_integer(compute_checksum(metadata));
}

}  // namespace

void write_block_file(File& file, const Block& block) {
  Bytes metadata(kBlockFileMagic.begin(), kBlockFileMagic.end());
  WireWriter writer(metadata);
  write_signed_header(writer, block);
  const std::size_t list_offset = round_up_to_page(metadata.size() + get_table_bytes(block.header));
  const ByteSpan list = block.body.get_list();
  // For a large block, another thread computes the checksums during the write.
  run_in_parallel(2, list.size(), [&](std::size_t task_index) {
    if (task_index == 0) {
      file.write_bytes(list_offset, {list.data(), round_up_to_page(list.size())});
    } else {
      append_tables(metadata, block.body);
    }
  });
  const PageBuffer aligned_metadata = PageBuffer::allocate_recycled(metadata.size());
  std::copy(metadata.begin(), metadata.end(), aligned_metadata.data());
  file.write_bytes(0, {aligned_metadata.data(), list_offset});
}

template <typename Function>
auto BlockFileReader::report_as_damage(Function read) const {
  const auto make_error = [&](const std::exception& cause) {
    return DamagedBlockError(
        fmt::format("block file {} is damaged: {}", quote_text(path_), cause.what()));
  };
  try {
    return read();
  } catch (const InputError& error) {
    throw make_error(error);
  } catch (const StorageError& error) {
    throw make_error(error);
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
  const ByteSpan magic = header_reader.read_bytes("magic", kBlockFileMagic.size());
  if (!std::equal(magic.begin(), magic.end(), kBlockFileMagic.begin())) {
    throw InputError(fmt::format("magic={} is unknown", to_hex(magic)));
  }
  signed_header_ = read_signed_header(header_reader);
  const Header& header = signed_header_.header;
  const std::size_t table_offset = metadata.size() - header_reader.get_remainder().size();

  metadata.resize(table_offset + get_table_bytes(header));
  metadata.resize(file_->read_bytes(0, metadata));
  WireReader reader(metadata);
  reader.read_bytes("header", table_offset);
  while (chunk_roots_.size() < get_chunk_count(header.transaction_count)) {
    chunk_roots_.push_back(reader.read_array<sizeof(Hash)>("chunk_root"));
    const auto chunk_end = reader.read_integer<std::uint32_t>("chunk_end");
    check_range("chunk_end", chunk_end, chunk_offsets_.back(), header.get_list_bytes());
    chunk_offsets_.push_back(chunk_end);
  }
  checksums_.resize(get_segment_count(header.get_list_bytes()));
  for (auto& checksum : checksums_) checksum = reader.read_integer<std::uint64_t>("checksum");
  const auto checksum = reader.read_integer<std::uint64_t>("metadata_checksum");
  if (checksum != compute_checksum(ByteSpan(metadata).first(metadata.size() - sizeof(checksum)))) {
    throw InputError("the metadata fails its checksum");
  }
  list_offset_ = round_up_to_page(metadata.size());
}

std::size_t BlockFileReader::get_covering_bytes(std::size_t begin, std::size_t end) const {
  return std::min(get_segment_count(end) * kChecksumSegmentBytes,
                  signed_header_.header.get_list_bytes()) -
         (begin - begin % kChecksumSegmentBytes);
}

ByteSpan BlockFileReader::read_range(std::size_t begin, std::size_t end,
                                     MutableByteSpan output) const {
  const std::size_t skipped_bytes = begin % kChecksumSegmentBytes;
  const auto read_part = [&](std::size_t task_index) {
    const MutableByteSpan part = get_part(output, task_index, kReadTaskBytes);
    const std::size_t offset = begin - skipped_bytes + task_index * kReadTaskBytes;
    if (file_->read_bytes(list_offset_ + offset, part) != part.size()) {
      throw InputError(fmt::format("the list ends before offset {}", offset + part.size()));
    }
    for (std::size_t index = 0; index < get_segment_count(part.size()); ++index) {
      if (compute_checksum(get_part(part, index, kChecksumSegmentBytes)) !=
          checksums_[offset / kChecksumSegmentBytes + index]) {
        throw InputError(fmt::format("the list fails its checksum at offset {}",
                                     offset + index * kChecksumSegmentBytes));
      }
    }
  };
  report_as_damage([&] {
    run_in_parallel(divide_rounding_up(output.size(), kReadTaskBytes), output.size(), read_part);
  });
  return output.subspan(skipped_bytes, end - begin);
}

SharedBytes BlockFileReader::read_list(std::size_t offset, std::size_t max_bytes) const {
  const std::size_t list_bytes = signed_header_.header.get_list_bytes();
  if (offset >= list_bytes) return {};
  const std::size_t end = offset + std::min(max_bytes, list_bytes - offset);
  const auto buffer =
      std::make_shared<PageBuffer>(PageBuffer::allocate_recycled(get_covering_bytes(offset, end)));
  return {buffer, read_range(offset, end, buffer->get_span())};
}

void BlockFileReader::verify_checksums() const {
  for (std::size_t offset = 0; offset < signed_header_.header.get_list_bytes();
       offset += kReadTaskBytes) {
    read_list(offset, kReadTaskBytes);
  }
}

Bytes BlockFileReader::read_chunk(std::size_t chunk_index) const {
  if (chunk_index >= chunk_roots_.size()) {
    throw InputError(fmt::format("chunk_index={} is not below chunk_count={}", chunk_index,
                                 chunk_roots_.size()));
  }
  const std::size_t begin = chunk_offsets_[chunk_index];
  const std::size_t end = chunk_offsets_[chunk_index + 1];
  Bytes buffer(get_covering_bytes(begin, end));
  const ByteSpan chunk = read_range(begin, end, buffer);
  return {chunk.begin(), chunk.end()};
}

BlockPtr BlockFileReader::read_block() const {
  const std::size_t list_bytes = signed_header_.header.get_list_bytes();
  PageBuffer buffer = PageBuffer::allocate_recycled(list_bytes);
  read_range(0, list_bytes, buffer.get_span());
  return report_as_damage([&] {
    BlockBody body = build_block_body(std::move(buffer), list_bytes);
    check_body_matches_header(body, signed_header_.header);
    return std::make_shared<const Block>(Block{signed_header_, std::move(body)});
  });
}

}  // namespace blockrelay
