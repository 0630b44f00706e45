// The format of a block file: metadata, then the transaction list, each padded to a page boundary.
//
// The metadata is a magic string, the signed header, each chunk's root and end offset, a checksum
// for each 16 KiB of the list, and a checksum of all of these.
#pragma once

#include "block/block.h"
#include "storage/file_system.h"

namespace blockrelay {

/// Writes directly from the block's buffer, with the alignment that OpenMode::kDirectWrite needs.
void write_block_file(File& file, const Block& block);

/// Every function, including the constructor, throws DamagedBlockError instead of returning bytes
/// that fail a check. Thread safety: that of the file's read_bytes.
class BlockFileReader {
 public:
  /// Reads and checks the metadata. path is used only in messages.
  BlockFileReader(std::unique_ptr<File> file, std::string path);

  const SignedHeader& get_signed_header() const { return signed_header_; }
  const std::vector<Hash>& get_chunk_roots() const { return chunk_roots_; }
  /// Returns up to max_bytes of the transaction list from offset.
  SharedBytes read_list(std::size_t offset, std::size_t max_bytes) const;
  /// Reads the whole list, in constant memory.
  void verify_checksums() const;
  /// Throws InputError if there is no chunk with chunk_index.
  Bytes read_chunk(std::size_t chunk_index) const;
  /// Hashes every transaction, and verifies the header's commitment.
  BlockPtr read_block() const;

 private:
  void read_metadata();
  /// Returns the size of the checksum segments that overlap [begin, end) of the list.
  std::size_t get_covering_bytes(std::size_t begin, std::size_t end) const;
  /// Reads and checks those segments into output, and returns the part that is [begin, end).
  ByteSpan read_range(std::size_t begin, std::size_t end, MutableByteSpan output) const;
  /// Calls read, and converts its InputError or StorageError to a DamagedBlockError.
  template <typename Function>
  auto report_as_damage(Function read) const;

  const std::unique_ptr<File> file_;
  const std::string path_;
  SignedHeader signed_header_;
  std::vector<Hash> chunk_roots_;
  std::vector<std::uint32_t> chunk_offsets_{0};
  std::vector<std::uint64_t> checksums_;
  std::size_t list_offset_ = 0;
};

}  // namespace blockrelay
