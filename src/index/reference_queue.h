// Runs the steps of one reference file as jobs.
#pragma once

#include <deque>

#include "index/store_client.h"

namespace blockrelay {

class PoolLogScheduler;

/// Releasing the last reference abandons an unfinished file.
class ReferenceQueue : public std::enable_shared_from_this<ReferenceQueue> {
 public:
  using BodyPointer = std::shared_ptr<const BlockBody>;
  /// Without is_saved, the block needs its block file.
  using FinishHandler = std::function<void(TimePoint now, bool is_saved)>;

  /// The queue fails unless its first body takes at most max_byte_share of its list's size.
  ReferenceQueue(PoolLogScheduler& scheduler, std::shared_ptr<ReferenceWrite> write,
                 double max_byte_share)
      : scheduler_(scheduler), write_(std::move(write)), max_byte_share_(max_byte_share) {}

  /// Queues the block's next transactions.
  void append_body(BodyPointer body);
  /// Instead, queues the references of a PartialList's layout. The other transactions follow in
  /// finish_file.
  void append_layout(BodyPointer layout);
  /// The appended bodies are the start of the block's list, and the queue has not failed.
  void finish_file(const BlockPtr& block, FinishHandler handle_finish);

  bool has_failed() const { return !write_; }
  /// Returns the list size of the appended bodies.
  std::size_t get_list_bytes() const { return list_bytes_; }

 private:
  struct Lookup {
    BodyPointer body;
    std::size_t body_index = 0;
    bool is_matched = true;
  };

  void start_next_job();
  void start_lookup();
  /// Calls handle_success unless the queue has been released.
  void submit_job(JobKind kind, std::size_t byte_count, std::function<void(ReferenceWrite&)> run,
                  std::function<void(TimePoint)> handle_success);
  void fail_write(TimePoint now);

  PoolLogScheduler& scheduler_;
  std::shared_ptr<ReferenceWrite> write_;
  /// Cleared by the first lookup.
  std::optional<double> max_byte_share_;
  std::deque<Lookup> lookups_;
  std::size_t transaction_count_ = 0;
  std::size_t list_bytes_ = 0;
  /// The result of the lookups since the last write.
  std::size_t unwritten_bytes_ = 0;
  bool has_layout_ = false;
  /// The part of a layout's result that only finish_file can write.
  std::size_t postponed_bytes_ = 0;
  BlockPtr block_;
  FinishHandler handle_finish_;
  bool is_job_running_ = false;
};

}  // namespace blockrelay
