#include "index/early_write_queue.h"

#include <algorithm>

#include "block/list_segment.h"

namespace blockrelay {

struct EarlyData {
  struct Batch {
    std::vector<std::shared_ptr<const void>> owners;
    std::vector<ByteSpan> parts;
    std::size_t byte_count = 0;
    /// If set, the job copies its list instead of writing parts.
    std::shared_ptr<const BlockBody> scattered_body;
  };

  /// Null after adoption or abandonment.
  std::shared_ptr<EarlyWrite> early_write;
  bool is_background = false;
  std::list<Batch> batches;
  std::size_t queued_bytes = 0;
  std::size_t submitted_bytes = 0;
  /// The batches wait unless this is null or has failed.
  std::shared_ptr<ReferenceQueue> references;

  bool has_references() const { return references && !references->has_failed(); }
};

namespace {

/// Each job ends with a sync. A larger one syncs less often, but a save may wait for it.
constexpr std::size_t kMaxEarlyJobBytes = 32 << 20;
/// The unit that the store reads and checks.
constexpr std::size_t kReadUnitBytes = 16 << 10;
/// About one chunk, the smallest range that peers request.
constexpr std::size_t kReadRangeBytes = 64 << 10;
/// Trades the share of reordered blocks that save quickly against the cost of serving them later.
constexpr std::size_t kMaxReadAmplification = 4;

/// Returns the bytes that the store would read to serve extents in ranges of kReadRangeBytes.
std::size_t estimate_read_bytes(std::span<const ListExtent> extents, std::size_t data_bytes) {
  std::vector<std::size_t> last_range_indexes(data_bytes / kReadUnitBytes + 1, SIZE_MAX);
  std::size_t read_bytes = 0;
  for (const ListExtent& extent : extents) {
    const std::size_t range_index = extent.list_offset / kReadRangeBytes;
    std::size_t& last_range_index = last_range_indexes[extent.data_offset / kReadUnitBytes];
    if (std::exchange(last_range_index, range_index) != range_index) {
      read_bytes += std::max(kReadUnitBytes, extent.byte_count);
    }
  }
  return read_bytes;
}

}  // namespace

EarlyDataPtr EarlyWriteQueue::create_data(bool is_background) {
  return active_data_.emplace_back(
      std::make_shared<EarlyData>(EarlyData{store_.begin_early_write(), is_background}));
}

std::size_t EarlyWriteQueue::append_bytes(EarlyData& data, const std::shared_ptr<const void>& owner,
                                          std::span<const ByteSpan> parts) {
  const std::size_t data_offset = data.queued_bytes;
  for (ByteSpan part : parts) {
    data.queued_bytes += part.size();
    while (data.early_write && !part.empty()) {
      if (data.batches.empty() || data.batches.back().scattered_body ||
          data.batches.back().byte_count == kMaxEarlyJobBytes) {
        data.batches.emplace_back();
      }
      EarlyData::Batch& batch = data.batches.back();
      if (batch.owners.empty() || batch.owners.back() != owner) batch.owners.push_back(owner);
      const std::size_t byte_count = std::min(part.size(), kMaxEarlyJobBytes - batch.byte_count);
      batch.parts.push_back(part.first(byte_count));
      batch.byte_count += byte_count;
      part = part.subspan(byte_count);
    }
  }
  start_next_job();
  return data_offset;
}

void EarlyWriteQueue::append_body(EarlyData& data, const std::shared_ptr<const BlockBody>& body) {
  if (scheduler_ != nullptr && data.early_write && !data.is_background && data.queued_bytes == 0 &&
      scheduler_->permits_references(kMaxWholeListBytes)) {
    data.references = scheduler_->create_reference_queue(kMaxReferenceByteShare);
  }
  if (data.references) data.references->append_body(body);
  // Only a write that starts soon may keep the list in which a segment was decoded.
  std::shared_ptr<const std::uint8_t> list(body, body->buffer.data());
  if (body->scattered_list) {
    list = data.batches.empty() && !data.has_references()
               ? body->scattered_list->decoded_list.lock()
               : nullptr;
  }
  if (list) {
    append_bytes(data, list, std::array{ByteSpan(list.get(), body->get_list_bytes())});
    return;
  }
  data.queued_bytes += body->get_list_bytes();
  if (data.early_write)
    data.batches.push_back({.byte_count = body->get_list_bytes(), .scattered_body = body});
  start_next_job();
}

void EarlyWriteQueue::reference_layout(EarlyData& data,
                                       const std::shared_ptr<const BlockBody>& layout) {
  if (scheduler_ == nullptr || !scheduler_->permits_references(layout->offsets.back())) return;
  data.references = scheduler_->create_reference_queue(kMaxReferenceByteShare);
  data.references->append_layout(layout);
}

std::shared_ptr<ReferenceQueue> EarlyWriteQueue::take_references(
    EarlyData& data, std::span<const ListExtent> extents) {
  if (!data.has_references()) return nullptr;
  std::size_t prefix_bytes = 0;
  for (const ListExtent& extent : extents) {
    if (extent.list_offset != prefix_bytes || extent.data_offset != prefix_bytes) break;
    prefix_bytes += extent.byte_count;
  }
  std::shared_ptr<ReferenceQueue> references = std::exchange(data.references, nullptr);
  data.early_write.reset();
  data.batches.clear();
  std::erase_if(active_data_, [&](const EarlyDataPtr& entry) { return entry.get() == &data; });
  return references->get_list_bytes() <= prefix_bytes ? references : nullptr;
}

EarlyBytes EarlyWriteQueue::take_bytes(EarlyData& data, std::vector<ListExtent> extents,
                                       std::size_t list_bytes) {
  const std::size_t data_bytes = data.submitted_bytes;
  std::erase_if(extents, [&](const auto& extent) { return extent.data_offset >= data_bytes; });
  std::size_t reused_bytes = 0;
  for (ListExtent& extent : extents) {
    extent.byte_count = std::min(extent.byte_count, data_bytes - extent.data_offset);
    reused_bytes += extent.byte_count;
  }
  // The file may exceed the list by a quarter.
  if (!data.early_write || reused_bytes == 0 ||
      data_bytes + kExtentTableBytes * extents.size() > reused_bytes + list_bytes / 4 ||
      estimate_read_bytes(extents, data_bytes) > kMaxReadAmplification * list_bytes) {
    return {};
  }
  EarlyBytes bytes{std::exchange(data.early_write, nullptr), std::move(extents), reused_bytes};
  data.batches.clear();
  std::erase_if(active_data_, [&](const EarlyDataPtr& entry) { return entry.get() == &data; });
  return bytes;
}

void EarlyWriteQueue::abandon_all_data() {
  for (const EarlyDataPtr& data : std::exchange(active_data_, {})) {
    data->early_write.reset();
    data->references.reset();
    data->batches.clear();
    has_abandoned_files_ = true;
  }
  start_next_job();
}

void EarlyWriteQueue::remove_unused_data() {
  const auto is_unused = [](const EarlyDataPtr& data) { return data.use_count() == 1; };
  has_abandoned_files_ |= std::erase_if(active_data_, is_unused) > 0;
  start_next_job();
}

SaveActivity EarlyWriteQueue::get_activity() const {
  if (is_job_running_) return SaveActivity::kWriting;
  const auto is_arriving = [](const EarlyDataPtr& data) {
    return !data->is_background && data.use_count() > 1;
  };
  return std::ranges::any_of(active_data_, is_arriving) ? SaveActivity::kImminent
                                                        : SaveActivity::kIdle;
}

void EarlyWriteQueue::start_next_job() {
  if (is_job_running_) return;
  // A failure costs only the gain. If it persists, the block's save reports it.
  const auto complete = [this](TimePoint, const StoreResult&) {
    is_job_running_ = false;
    start_next_job();
    if (scheduler_ != nullptr) scheduler_->start_background_job();
  };
  if (std::exchange(has_abandoned_files_, false)) {
    is_job_running_ = true;
    return store_.submit_operation(JobKind::kWriteExtents, 0,
                                   {&BlockStore::remove_abandoned_writes, complete});
  }
  EarlyData* next_data = nullptr;
  for (const EarlyDataPtr& data : active_data_) {
    if (data->batches.empty() || data->has_references()) continue;
    if (!next_data || (next_data->is_background && !data->is_background)) next_data = data.get();
  }
  if (!next_data) return;
  const std::size_t byte_count = next_data->batches.front().byte_count;
  auto run = [early_write = next_data->early_write, batch = std::move(next_data->batches.front()),
              data_offset = next_data->submitted_bytes](BlockStore&) {
    if (!batch.scattered_body) return early_write->append_bytes(batch.parts);
    const PageBuffer list = allocate_segment_list(data_offset, batch.byte_count);
    batch.scattered_body->copy_list(0, list.get_span());
    early_write->append_bytes(std::array{ByteSpan(list.get_span())});
  };
  next_data->batches.pop_front();
  next_data->submitted_bytes += byte_count;
  is_job_running_ = true;
  store_.submit_operation(JobKind::kWriteExtents, byte_count, {std::move(run), complete});
}

}  // namespace blockrelay
