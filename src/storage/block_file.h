// Writes and reads block files. block_file_format.h describes them.
#pragma once

#include "block/block.h"
#include "index/early_write.h"
#include "storage/block_contents.h"
#include "storage/file_system.h"

namespace blockrelay {

/// Writes directly from the block's buffer, with the alignment that OpenMode::kDirectWrite needs.
void write_block_file(File& file, const Block& block);

/// Writes the same file in steps. After an exception, only destruction is allowed.
class ContiguousFileWriter {
 public:
  /// Writes about max_bytes more, which is not 0. Returns true once the file is complete.
  bool write_part(File& file, const Block& block, std::size_t max_bytes);
  std::size_t get_written_bytes() const { return written_bytes_; }

 private:
  std::size_t written_bytes_ = 0;
  std::vector<std::uint64_t> checksums_;
};

/// Writes an incomplete block's file in steps. It copies the bytes to an aligned buffer, because a
/// direct write of the list would include the ranges that a decoder is changing, which breaks
/// btrfs's checksums. The first page stays empty until the end, so recovery never parses unverified
/// data as metadata. After an exception, only destruction is allowed. Thread safety: one caller at
/// a time.
class ExtentFileWriter {
 public:
  void append_bytes(File& file, std::span<const ByteSpan> parts);
  /// Appends the parts of the list that extents do not cover, and the metadata.
  void finish_file(File& file, const Block& block, std::span<const ListExtent> extents);

 private:
  std::size_t get_data_bytes() const { return written_bytes_ + staged_bytes_ + segment_bytes_; }
  void begin_staging(File& file);
  void stage_bytes(File& file, ByteSpan bytes);
  void write_staged_segments(File& file);

  std::size_t written_bytes_ = 0;
  std::vector<std::uint64_t> checksums_;
  /// The complete segments after written_bytes_. Empty between calls.
  PageBuffer buffer_;
  std::size_t staged_bytes_ = 0;
  /// The segment after those, which stays in the L1 cache until it has its checksum.
  Bytes segment_;
  std::size_t segment_bytes_ = 0;
};

/// Every function, including the constructor, throws DamagedBlockError instead of returning bytes
/// that fail a check. A failed read is no evidence of damage, so its error passes unchanged.
/// Thread safety: that of the file's read_bytes.
class BlockFileReader final : public BlockContents {
 public:
  /// Reads and checks the metadata. path is used only in messages.
  BlockFileReader(std::unique_ptr<File> file, std::string path);

  const SignedHeader& get_signed_header() const override { return signed_header_; }
  const std::vector<Hash>& get_chunk_roots() const override { return chunk_roots_; }
  const std::vector<std::uint32_t>& get_chunk_offsets() const override { return chunk_offsets_; }
  SharedBytes read_list(std::size_t offset, std::size_t max_bytes) const override;
  /// Reads the whole list, in constant memory.
  void verify_checksums() const;
  Bytes read_chunk(std::size_t chunk_index) const override;
  /// Hashes every transaction, and verifies the header's commitment.
  BlockPtr read_block() const override;

 private:
  void read_metadata();
  void read_extent_table(WireReader& reader, std::size_t extent_count);
  /// Returns the size of the checksum segments that overlap [begin, end) of the data.
  std::size_t get_covering_bytes(std::size_t begin, std::size_t end) const;
  /// Reads and checks those segments into output, and returns the part that is [begin, end).
  ByteSpan read_range(std::size_t begin, std::size_t end, MutableByteSpan output) const;
  /// Fills output with the list's bytes from list_offset, in a file with extents.
  void read_extents(std::size_t list_offset, MutableByteSpan output) const;
  /// Returns the extents of [begin, end), clipped to it and sorted by data_offset.
  std::vector<ListExtent> find_extents(std::size_t begin, std::size_t end) const;
  /// Calls read, and converts its InputError to a DamagedBlockError.
  template <typename Function>
  auto report_as_damage(Function read) const;

  const std::unique_ptr<File> file_;
  const std::string path_;
  SignedHeader signed_header_;
  std::vector<Hash> chunk_roots_;
  std::vector<std::uint32_t> chunk_offsets_{0};
  std::vector<std::uint64_t> checksums_;
  std::size_t data_offset_ = 0;
  std::size_t data_bytes_ = 0;
  /// Each extent's list offset and data offset, followed by the list's size. Empty for a contiguous
  /// file.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> extents_;
};

}  // namespace blockrelay
