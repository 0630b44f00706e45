#include "cli/block_archive.h"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

namespace blockrelay {
namespace {

constexpr std::string_view kArchiveMagic = "blockrelay/block/v1\n";
/// The header's fields up to and including extra_length.
constexpr std::size_t kHeaderBytesWithoutExtra = 186;

}  // namespace

std::string format_archive_prefix(ByteSpan header, ByteSpan signature) {
  return std::string(kArchiveMagic)
      .append(header.begin(), header.end())
      .append(signature.begin(), signature.end());
}

ArchiveReader::ArchiveReader(const std::string& path) : file_(stdin, [](std::FILE*) { return 0; }) {
  if (path != "-") file_ = {std::fopen(path.c_str(), "rb"), std::fclose};
  if (!file_) throw std::system_error(errno, std::generic_category(), "cannot open");
}

std::optional<SignedHeader> ArchiveReader::read_header() {
  std::array<std::uint8_t, kArchiveMagic.size()> magic{};
  if (read_bytes(magic) == 0 && entry_count_ > 0) return std::nullopt;
  ++entry_count_;
  if (!std::ranges::equal(magic, to_byte_span(kArchiveMagic))) {
    throw InputError(fmt::format("entry {} was not written by `get-block --export`", entry_count_));
  }
  Bytes header(kHeaderBytesWithoutExtra);
  read_field("header", header);
  const auto extra_length =
      WireReader(ByteSpan(header).last(2)).read_integer<std::uint16_t>("extra_length");
  header.resize(header.size() + extra_length);
  read_field("extra", MutableByteSpan(header).last(extra_length));
  Signature signature;
  read_field("signature", signature);
  return parse_signed_header(header, signature);
}

SharedBytes ArchiveReader::read_list(const Header& header) {
  SharedBytes list =
      read_into_pages(header.get_list_bytes(), std::bind_front(&ArchiveReader::read_bytes, this));
  check_field_size("transaction list", list.bytes.size(), header.get_list_bytes());
  return list;
}

std::size_t ArchiveReader::read_bytes(MutableByteSpan output) {
  if (output.empty()) return 0;
  const std::size_t byte_count = std::fread(output.data(), 1, output.size(), file_.get());
  if (std::ferror(file_.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot read");
  }
  return byte_count;
}

void ArchiveReader::read_field(const char* field_name, MutableByteSpan output) {
  check_field_size(field_name, read_bytes(output), output.size());
}

void ArchiveReader::check_field_size(const char* field_name, std::size_t byte_count,
                                     std::size_t expected_bytes) const {
  if (byte_count < expected_bytes) {
    throw InputError(fmt::format("entry {} is truncated: its {} has {} of {} bytes", entry_count_,
                                 field_name, byte_count, expected_bytes));
  }
}

}  // namespace blockrelay
