// The files of `get-block --export` and `import`. An archive is a sequence of entries, so archives
// may be concatenated. An entry is "blockrelay/block/v1\n", header, signature and transaction list.
#pragma once

#include <cstdio>
#include <optional>

#include "base/page_buffer.h"
#include "block/header.h"

namespace blockrelay {

/// Returns the part of an entry that precedes the transaction list.
std::string format_archive_prefix(ByteSpan header, ByteSpan signature);

/// Calls alternate between read_header and read_list. Malformed input throws InputError, and a
/// failed read throws std::system_error; neither names the path.
class ArchiveReader {
 public:
  /// The path "-" is standard input.
  explicit ArchiveReader(const std::string& path);

  /// Returns nothing after the last entry. An archive has at least one.
  std::optional<SignedHeader> read_header();
  SharedBytes read_list(const Header& header);

 private:
  /// Returns less than output.size() only at the end of the file.
  std::size_t read_bytes(MutableByteSpan output);
  void read_field(const char* field_name, MutableByteSpan output);
  void check_field_size(const char* field_name, std::size_t byte_count,
                        std::size_t expected_bytes) const;

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::size_t entry_count_ = 0;
};

}  // namespace blockrelay
