// Runs early writes as jobs, and decides whether a save adopts one.
#pragma once

#include "index/pool_log_scheduler.h"

namespace blockrelay {

/// References are used if they save half of the bytes that the block file still needs.
constexpr double kMaxReferenceByteShare = 0.5;
/// The table entries of an extent and of the gap before it.
constexpr std::size_t kExtentTableBytes = 16;

/// The event loop's view of one EarlyWrite. Releasing the last reference abandons it.
struct EarlyData;
using EarlyDataPtr = std::shared_ptr<EarlyData>;

/// The arguments of BlockStore::finish_early_write.
struct EarlyBytes {
  /// Null if the whole block must be written.
  std::shared_ptr<EarlyWrite> early_write;
  std::vector<ListExtent> extents;
  /// The sum over extents.
  std::size_t byte_count = 0;
};

/// Runs one short job at a time, so a save finds a free thread and waits little for the disk.
class EarlyWriteQueue {
 public:
  explicit EarlyWriteQueue(StoreClient& store, PoolLogScheduler* scheduler = nullptr)
      : store_(store), scheduler_(scheduler) {}

  /// Background data, such as a draft's, is written only while no other data waits.
  EarlyDataPtr create_data(bool is_background);
  /// Queues parts, which owner keeps alive and unchanged. Returns the data_offset of the first.
  std::size_t append_bytes(EarlyData& data, const std::shared_ptr<const void>& owner,
                           std::span<const ByteSpan> parts);
  /// Appends the list of a verified body. If all foreground data comes from this function, it may
  /// be written as references instead.
  void append_body(EarlyData& data, const std::shared_ptr<const BlockBody>& body);
  /// Precedes the append_bytes of a PartialList, whose layout may be written as references instead.
  void reference_layout(EarlyData& data, const std::shared_ptr<const BlockBody>& layout);
  /// Returns data's references if, according to extents, they are the start of a list. Abandons the
  /// rest of data then.
  std::shared_ptr<ReferenceQueue> take_references(EarlyData& data,
                                                  std::span<const ListExtent> extents);
  /// extents are disjoint, are sorted by list_offset, and name bytes of data that equal those of a
  /// list of list_bytes. Gives data's file to that list's save, unless the result would be too
  /// large or too slow to read.
  EarlyBytes take_bytes(EarlyData& data, std::vector<ListExtent> extents, std::size_t list_bytes);
  /// Frees the disk space of all data, which remains safe to use.
  void abandon_all_data();
  /// Call after releasing a reference, or periodically.
  void remove_unused_data();
  std::size_t get_data_count() const { return active_data_.size(); }
  SaveActivity get_activity() const;
  /// Call when a ReferenceQueue may have failed.
  void start_next_job();

 private:
  StoreClient& store_;
  PoolLogScheduler* const scheduler_;
  /// The data whose file is in use, oldest first.
  std::vector<EarlyDataPtr> active_data_;
  bool has_abandoned_files_ = false;
  bool is_job_running_ = false;
};

}  // namespace blockrelay
