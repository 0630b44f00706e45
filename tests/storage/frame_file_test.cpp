#include "storage/frame_file.h"

#include <gtest/gtest.h>

#include "storage/write_meter.h"
#include "testnet/disk/memory_file_system.h"

namespace blockrelay {
namespace {

class FrameFile : public testing::Test {
 protected:
  void write_payload(FrameWriter& writer, const Bytes& payload) {
    FrameBuffer frame(payload.size());
    frame.append_bytes(payload);
    writer.write_frame(*file, frame);
  }

  std::vector<Bytes> read_payloads(std::string_view magic = "magic") {
    std::vector<Bytes> result;
    FrameReader reader(*file, magic);
    while (const auto payload = reader.read_frame())
      result.emplace_back(payload->begin(), payload->end());
    return result;
  }

  MemoryFileSystem disk{1};
  const bool has_directory = disk.create_directory("/data");
  const std::unique_ptr<File> file = disk.open_file("/data/frames", OpenMode::kDirectWrite);
  const std::vector<Bytes> payloads{{}, Bytes(4'084, 1), Bytes(4'085, 2), {3}};
};

TEST_F(FrameFile, ReaderReturnsEachPayloadAndTheEnd) {
  FrameWriter writer = FrameWriter::begin_file(*file, "magic");
  for (const Bytes& payload : payloads) write_payload(writer, payload);
  EXPECT_EQ(read_payloads(), payloads);
  EXPECT_EQ(file->get_size(), 6 * PageBuffer::kPageBytes);
  EXPECT_TRUE(read_payloads("other").empty());
  EXPECT_FALSE(FrameReader(*file, "other").get_writer());

  FrameReader reader(*file, "magic");
  reader.read_frame();
  writer = reader.get_writer().value();
  write_payload(writer, {4});
  EXPECT_EQ(read_payloads().at(1), Bytes{4});
}

TEST_F(FrameFile, StaleAndMisplacedFramesAreInvalid) {
  FrameWriter writer = FrameWriter::begin_file(*file, "magic");
  write_payload(writer, {1});
  const PageBuffer page(PageBuffer::kPageBytes);
  file->read_bytes(page.size(), page.get_span());
  file->write_bytes(writer.get_offset(), page.get_span());
  EXPECT_EQ(read_payloads().size(), 1U);
  FrameWriter::begin_file(*file, "magic");
  EXPECT_TRUE(read_payloads().empty());
}

TEST(WriteMeter, MeasuresOnlyLongBursts) {
  MemoryFileSystem disk(1);
  disk.create_directory("/data");
  TimePoint now;
  // Each write reads the clock twice.
  Duration write_duration = 1ms;
  WriteMeter meter([&] { return now += write_duration; });
  const auto file = meter.open_file(disk, "/data/file");
  const PageBuffer part(2 << 20);
  const auto write_burst = [&](std::size_t part_count) {
    for (; part_count > 0; --part_count) file->write_bytes(0, part.get_span());
    now += 1s;
  };
  for (int burst_count = 0; burst_count < 10; ++burst_count) write_burst(4);
  EXPECT_FALSE(meter.get_write_rate());
  write_duration = 16ms;
  write_burst(10);
  EXPECT_NEAR(meter.get_write_rate().value(), 131e6, 1e6);
  write_duration = 1ms;
  write_burst(400);
  EXPECT_GT(meter.get_write_rate().value(), 1.5e9);
}

}  // namespace
}  // namespace blockrelay
