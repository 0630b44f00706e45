#include "storage/frame_file.h"

#include <algorithm>

#include "crypto/random.h"
#include "storage/block_file_format.h"

namespace blockrelay {

std::size_t get_frame_bytes(std::size_t payload_bytes) {
  return round_up_to_page(FrameBuffer::kHeaderBytes + payload_bytes);
}

FrameBuffer::FrameBuffer(std::size_t max_payload_bytes)
    : buffer_(PageBuffer::allocate_recycled(get_frame_bytes(max_payload_bytes))) {}

ByteSpan FrameBuffer::finish_frame(std::uint64_t seed) {
  const ByteSpan frame(buffer_.data(), std::exchange(size_, kHeaderBytes));
  const auto payload_bytes = static_cast<std::uint32_t>(frame.size() - kHeaderBytes);
  std::memcpy(buffer_.data() + sizeof(std::uint64_t), &payload_bytes, sizeof(payload_bytes));
  const std::uint64_t checksum = compute_checksum(frame.subspan(sizeof(checksum)), seed);
  std::memcpy(buffer_.data(), &checksum, sizeof(checksum));
  buffer_.clear_page_remainder(frame.size());
  return {frame.data(), round_up_to_page(frame.size())};
}

FrameWriter FrameWriter::begin_file(File& file, std::string_view magic) {
  const std::uint64_t file_id = generate_random_integer();
  FrameBuffer frame(magic.size() + sizeof(file_id));
  frame.append_bytes(to_byte_span(magic));
  frame.append_integer(file_id);
  FrameWriter writer(/*file_id=*/0, /*offset=*/0);
  writer.write_frame(file, frame);
  return {file_id, writer.offset_};
}

void FrameWriter::write_frame(File& file, FrameBuffer& frame) {
  const ByteSpan bytes = frame.finish_frame(file_id_ + offset_);
  file.write_bytes(offset_, bytes);
  offset_ += bytes.size();
}

FrameReader::FrameReader(File& file, std::string_view magic)
    : file_(file), file_bytes_(file.get_size()) {
  const std::size_t expected_bytes = magic.size() + sizeof(std::uint64_t);
  const std::optional<ByteSpan> payload = read_payload(/*seed=*/0, expected_bytes);
  if (!payload || payload->size() != expected_bytes) return;
  WireReader reader(*payload);
  if (std::ranges::equal(reader.read_bytes("magic", magic.size()), to_byte_span(magic)))
    file_id_ = reader.read_integer<std::uint64_t>("file_id");
}

std::optional<ByteSpan> FrameReader::read_frame() {
  return file_id_ ? read_payload(*file_id_ + offset_, UINT32_MAX) : std::nullopt;
}

bool FrameReader::find_later_frame() {
  while ((offset_ += PageBuffer::kPageBytes) < file_bytes_) {
    if (read_frame()) return true;
  }
  return false;
}

std::optional<FrameWriter> FrameReader::get_writer() const {
  return file_id_ ? std::optional(FrameWriter(*file_id_, offset_)) : std::nullopt;
}

std::optional<ByteSpan> FrameReader::read_payload(std::uint64_t seed,
                                                  std::size_t max_payload_bytes) {
  std::array<std::uint8_t, FrameBuffer::kHeaderBytes> header{};
  if (file_.read_bytes(offset_, header) != header.size()) return std::nullopt;
  WireReader reader(header);
  const auto checksum = reader.read_integer<std::uint64_t>("checksum");
  const std::size_t payload_bytes = reader.read_integer<std::uint32_t>("payload_bytes");
  if (payload_bytes > max_payload_bytes || offset_ + header.size() + payload_bytes > file_bytes_)
    return std::nullopt;
  buffer_.resize(sizeof(std::uint32_t) + payload_bytes);
  if (file_.read_bytes(offset_ + sizeof(checksum), buffer_) != buffer_.size() ||
      compute_checksum(buffer_, seed) != checksum) {
    return std::nullopt;
  }
  offset_ += get_frame_bytes(payload_bytes);
  return ByteSpan(buffer_).last(payload_bytes);
}

}  // namespace blockrelay
