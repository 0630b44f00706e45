// Append-only files of checksummed frames. journal/storage-5.md has the reasons for the format.
//
// A frame is `u64 checksum || u32 payload_bytes || payload`, and zeros up to a page boundary, which
// keep a torn write away from the earlier frames. The checksum is XXH3 of the size and the payload,
// seeded with the file's ID plus the frame's offset, so stale or misplaced data is invalid. The
// first frame has the seed 0, and its payload is a magic string and the file's random u64 ID.
#pragma once

#include <optional>

#include "base/check.h"
#include "base/page_buffer.h"
#include "base/wire.h"
#include "storage/file_system.h"

namespace blockrelay {

/// Returns the space that a frame takes in its file.
std::size_t get_frame_bytes(std::size_t payload_bytes);

/// Builds payloads in memory that is aligned for OpenMode::kDirectWrite.
class FrameBuffer {
 public:
  static constexpr std::size_t kHeaderBytes = sizeof(std::uint64_t) + sizeof(std::uint32_t);

  explicit FrameBuffer(std::size_t max_payload_bytes);

  void append_bytes(ByteSpan bytes) {
    BLOCKRELAY_CHECK(bytes.size() <= buffer_.size() - size_);
    std::copy(bytes.begin(), bytes.end(), buffer_.data() + size_);
    size_ += bytes.size();
  }
  template <std::unsigned_integral Integer>
  void append_integer(Integer value) {
    append_bytes(std::bit_cast<std::array<std::uint8_t, sizeof(Integer)>>(value));
  }
  /// Returns the padded frame, which is valid until the next call. The next payload starts empty.
  ByteSpan finish_frame(std::uint64_t seed);

 private:
  PageBuffer buffer_;
  std::size_t size_ = kHeaderBytes;
};

/// The end of a frame file. It syncs nothing. To overwrite a frame whose sync has failed, continue
/// with a copy from before that frame.
class FrameWriter {
 public:
  FrameWriter(std::uint64_t file_id, std::uint64_t offset) : file_id_(file_id), offset_(offset) {}
  /// Writes the first frame.
  static FrameWriter begin_file(File& file, std::string_view magic);

  void write_frame(File& file, FrameBuffer& frame);
  std::uint64_t get_offset() const { return offset_; }

 private:
  std::uint64_t file_id_;
  std::uint64_t offset_;
};

/// A failed read throws its error, because it is no evidence of an invalid frame.
class FrameReader {
 public:
  /// file must outlive this object. Without a valid first frame with magic, it has no frames.
  FrameReader(File& file, std::string_view magic);

  /// Returns the next payload, which is valid until the next call, or nothing at the end of the
  /// file and at an invalid frame.
  std::optional<ByteSpan> read_frame();
  /// Call after the last read_frame. Returns whether a valid frame follows the invalid one.
  bool find_later_frame();
  /// Returns the position after the frames that were read, or nothing without a first frame.
  std::optional<FrameWriter> get_writer() const;

 private:
  std::optional<ByteSpan> read_payload(std::uint64_t seed, std::size_t max_payload_bytes);

  File& file_;
  const std::uint64_t file_bytes_;
  std::optional<std::uint64_t> file_id_;
  std::uint64_t offset_ = 0;
  Bytes buffer_;
};

}  // namespace blockrelay
