#include "testnet/scenario/input_file.h"

#include <fmt/core.h>
#include <lzma.h>

#include "base/input_error.h"
#include "base/whole_file.h"

namespace blockrelay::testnet {
namespace {

constexpr std::string_view kXzMagic("\3757zXZ\0", 6);
constexpr std::size_t kOutputStepBytes = 1 << 20;

Bytes decompress_xz(const std::string& path, ByteSpan input, std::size_t max_bytes) {
  lzma_stream stream = LZMA_STREAM_INIT;
  const std::unique_ptr<lzma_stream, decltype(&lzma_end)> guard(&stream, lzma_end);
  lzma_ret result = lzma_stream_decoder(&stream, UINT64_MAX, LZMA_CONCATENATED);
  stream.next_in = input.data();
  stream.avail_in = input.size();
  Bytes output;
  while (result == LZMA_OK) {
    output.resize(stream.total_out + kOutputStepBytes);
    stream.next_out = output.data() + stream.total_out;
    stream.avail_out = kOutputStepBytes;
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
  const std::string contents = read_whole_file(path, max_bytes);
  const ByteSpan bytes = to_byte_span(contents);
  return contents.starts_with(kXzMagic) ? decompress_xz(path, bytes, max_bytes)
                                        : Bytes(bytes.begin(), bytes.end());
}

}  // namespace blockrelay::testnet
