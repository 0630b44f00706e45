#include "testnet/scenario/input_file.h"

#include <fmt/core.h>
#include <lzma.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/input_error.h"

namespace blockrelay::testnet {
namespace {

constexpr std::array<std::uint8_t, 6> kXzMagic = {0xfd, '7', 'z', 'X', 'Z', 0};
constexpr std::size_t kReadStepBytes = 1 << 20;

Bytes decompress_xz(const std::string& path, ByteSpan input, std::size_t max_bytes) {
  lzma_stream stream = LZMA_STREAM_INIT;
  const std::unique_ptr<lzma_stream, decltype(&lzma_end)> guard(&stream, lzma_end);
  lzma_ret result = lzma_stream_decoder(&stream, UINT64_MAX, LZMA_CONCATENATED);
  stream.next_in = input.data();
  stream.avail_in = input.size();
  Bytes output;
  while (result == LZMA_OK) {
    output.resize(stream.total_out + kReadStepBytes);
    stream.next_out = output.data() + stream.total_out;
    stream.avail_out = kReadStepBytes;
    result = lzma_code(&stream, LZMA_FINISH);
    check_range(path + ": decompressed_bytes", stream.total_out, 0, max_bytes);
  }
  if (result != LZMA_STREAM_END) {
    throw InputError(
        fmt::format("{}: the xz data is damaged or truncated at offset {}", path, stream.total_in));
  }
  output.resize(stream.total_out);
  return output;
}

}  // namespace

Bytes read_input_file(const std::string& path, std::size_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  Bytes contents;
  while (file) {
    const std::size_t offset = contents.size();
    contents.resize(offset + kReadStepBytes);
    file.read(reinterpret_cast<char*>(contents.data() + offset), kReadStepBytes);
    contents.resize(check_range(path + ": file_bytes", offset + file.gcount(), 0, max_bytes));
  }
  if (!file.eof()) {
    throw InputError(fmt::format("cannot read {}: {}", quote_text(path), std::strerror(errno)));
  }
  if (contents.size() >= kXzMagic.size() &&
      std::equal(kXzMagic.begin(), kXzMagic.end(), contents.begin())) {
    return decompress_xz(path, contents, max_bytes);
  }
  return contents;
}

}  // namespace blockrelay::testnet
