#include "storage/write_meter.h"

#include <utility>

namespace blockrelay {
namespace {

/// A throttled disk regains its allowance during a longer pause.
constexpr Duration kMaxBurstGap = 30ms;
constexpr std::size_t kMinBurstBytes = 16 << 20;
/// A longer burst is divided, so that the rate follows a change.
constexpr std::size_t kMaxBurstBytes = 48 << 20;
/// Many small saves in a row would measure the latency.
constexpr std::size_t kMinMeteredWriteBytes = 1 << 20;
constexpr double kNewBurstWeight = 0.25;

}  // namespace

class WriteMeter::MeteredFile final : public File {
 public:
  MeteredFile(std::unique_ptr<File> file, WriteMeter& meter)
      : file_(std::move(file)), meter_(meter) {}

  std::size_t read_bytes(std::uint64_t offset, MutableByteSpan output) override {
    return file_->read_bytes(offset, output);
  }
  void write_bytes(std::uint64_t offset, ByteSpan bytes) override {
    if (bytes.size() < kMinMeteredWriteBytes) return file_->write_bytes(offset, bytes);
    has_unsynced_burst_ = true;
    measure_operation(bytes.size(), [&] { file_->write_bytes(offset, bytes); });
  }
  std::uint64_t get_size() override { return file_->get_size(); }
  void set_size(std::uint64_t byte_count) override { file_->set_size(byte_count); }
  void allocate_space(std::uint64_t byte_count) override { file_->allocate_space(byte_count); }
  void sync_data() override {
    if (!std::exchange(has_unsynced_burst_, false)) return file_->sync_data();
    measure_operation(0, [&] { file_->sync_data(); });
  }

 private:
  void measure_operation(std::size_t byte_count, const auto& run_operation) {
    meter_.begin_operation(byte_count);
    try {
      run_operation();
    } catch (...) {
      meter_.end_operation(0);
      throw;
    }
    meter_.end_operation(byte_count);
  }

  const std::unique_ptr<File> file_;
  WriteMeter& meter_;
  bool has_unsynced_burst_ = false;
};

std::unique_ptr<File> WriteMeter::open_file(FileSystem& file_system, const std::string& path) {
  return std::make_unique<MeteredFile>(file_system.open_file(path, OpenMode::kDirectWrite), *this);
}

std::optional<double> WriteMeter::get_write_rate() {
  const std::lock_guard lock(mutex_);
  if (burst_bytes_ > 0 && running_count_ == 0 && read_clock_() - update_time_ > kMaxBurstGap)
    end_burst();
  return seconds_per_byte_ ? std::optional(1 / *seconds_per_byte_) : std::nullopt;
}

void WriteMeter::begin_operation(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (running_count_++ > 0) return;
  const TimePoint now = read_clock_();
  // A sync stays in the burst of its writes.
  if (now - update_time_ > kMaxBurstGap || (byte_count > 0 && burst_bytes_ >= kMaxBurstBytes))
    end_burst();
  update_time_ = now;
}

void WriteMeter::end_operation(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  burst_duration_ += now - std::exchange(update_time_, now);
  burst_bytes_ += byte_count;
  --running_count_;
}

void WriteMeter::end_burst() {
  const std::size_t byte_count = std::exchange(burst_bytes_, 0);
  const Duration duration = std::exchange(burst_duration_, {});
  if (byte_count < kMinBurstBytes) return;
  const double sample = to_seconds(std::max(duration, Duration(1))) / byte_count;
  seconds_per_byte_ =
      kNewBurstWeight * sample + (1 - kNewBurstWeight) * seconds_per_byte_.value_or(sample);
}

}  // namespace blockrelay
