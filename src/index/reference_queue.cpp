#include "index/reference_queue.h"

#include "index/pool_log_scheduler.h"

namespace blockrelay {

void ReferenceQueue::append_body(BodyPointer body) {
  if (has_failed()) return;
  transaction_count_ += body->get_transaction_count();
  list_bytes_ += body->get_list_bytes();
  lookups_.push_back({std::move(body)});
  start_next_job();
}

void ReferenceQueue::append_layout(BodyPointer layout) {
  has_layout_ = true;
  transaction_count_ = layout->get_transaction_count();
  lookups_.push_back({std::move(layout)});
  start_next_job();
}

void ReferenceQueue::finish_file(const BlockPtr& block, FinishHandler handle_finish) {
  if (transaction_count_ < block->header.transaction_count)
    lookups_.push_back({{block, &block->body}, transaction_count_, /*is_matched=*/false});
  block_ = block;
  handle_finish_ = std::move(handle_finish);
  start_next_job();
}

void ReferenceQueue::start_next_job() {
  if (is_job_running_ || has_failed()) return;
  if (block_ && lookups_.empty()) {
    submit_job(
        JobKind::kWriteExtents, std::exchange(unwritten_bytes_, 0) + postponed_bytes_,
        [block = std::exchange(block_, nullptr)](ReferenceWrite& write) {
          write.finish_file(block);
        },
        [this](TimePoint now) { std::exchange(handle_finish_, nullptr)(now, true); });
  } else if (unwritten_bytes_ > 0) {
    submit_job(
        JobKind::kWriteExtents, std::exchange(unwritten_bytes_, 0),
        [has_bytes = !has_layout_](ReferenceWrite& write) { write.write_references(has_bytes); },
        [](TimePoint) {});
  } else if (!lookups_.empty()) {
    start_lookup();
  }
}

void ReferenceQueue::start_lookup() {
  Lookup lookup = std::move(lookups_.front());
  lookups_.pop_front();
  const BlockBody& body = *lookup.body;
  // The match has supplied most sequence numbers of an appended body, at a third of the cost.
  const std::size_t id_bytes = (body.get_transaction_count() - lookup.body_index) * sizeof(Hash) /
                               (lookup.is_matched ? 3 : 1);
  const std::size_t list_bytes = body.offsets.back() - body.offsets[lookup.body_index];
  const auto byte_count = std::make_shared<std::size_t>();
  auto run = [lookup = std::move(lookup), byte_count](ReferenceWrite& write) {
    *byte_count = write.find_references(lookup.body, lookup.body_index);
  };
  submit_job(JobKind::kFindReferences, id_bytes, std::move(run), [=, this](TimePoint now) {
    if (has_layout_) postponed_bytes_ = *byte_count - transaction_count_ * kReferenceBytes;
    unwritten_bytes_ += *byte_count - postponed_bytes_;
    const std::optional<double> max_share = std::exchange(max_byte_share_, std::nullopt);
    if (max_share && *byte_count > *max_share * list_bytes) fail_write(now);
  });
}

void ReferenceQueue::submit_job(JobKind kind, std::size_t byte_count,
                                std::function<void(ReferenceWrite&)> run,
                                std::function<void(TimePoint)> handle_success) {
  is_job_running_ = true;
  auto complete = [weak_queue = weak_from_this(), handle_success = std::move(handle_success)](
                      TimePoint now, const StoreResult& result) {
    const std::shared_ptr<ReferenceQueue> queue = weak_queue.lock();
    if (!queue) return;
    queue->is_job_running_ = false;
    // If the error persists, the write of the block file reports it.
    result.is_success() ? handle_success(now) : queue->fail_write(now);
    queue->start_next_job();
  };
  scheduler_.submit_reference_job(
      kind, byte_count,
      {[write = write_, run = std::move(run)](BlockStore&) { run(*write); }, std::move(complete)});
}

void ReferenceQueue::fail_write(TimePoint now) {
  write_.reset();
  lookups_.clear();
  block_.reset();
  if (handle_finish_) std::exchange(handle_finish_, nullptr)(now, false);
}

}  // namespace blockrelay
