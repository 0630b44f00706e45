#include "index/block_writer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace blockrelay {
namespace {

/// The number of writer threads. Further writes would queue there, where producers do not take
/// turns.
constexpr std::size_t kMaxRunningWriteCount = 3;
/// A producer takes the last free write only for a block of at most this size, which bounds the
/// wait of another producer to about one fsync.
constexpr std::size_t kMaxShortWriteBytes = 1 << 20;
/// For fewer known bytes, the additional sync costs a shared disk more than the save gains.
constexpr std::size_t kMinEarlyWriteBytes = 2 << 20;

}  // namespace

EarlyOffer BlockWriter::write_partial_list(const PartialList& partial_list) {
  const SharedBytes& list = partial_list.list;
  const std::vector<ByteRange>& missing_ranges = partial_list.missing_ranges;
  std::vector<ByteSpan> parts;
  std::vector<ListExtent> extents;
  parts.reserve(missing_ranges.size() + 1);
  extents.reserve(missing_ranges.size() + 1);
  std::size_t known_bytes = 0;
  const auto add_known_range = [&](std::size_t begin, std::size_t end) {
    if (begin == end) return;
    parts.push_back(list.bytes.subspan(begin, end - begin));
    extents.push_back({begin, known_bytes, end - begin});
    known_bytes += end - begin;
  };
  std::size_t offset = 0;
  for (const auto& range : missing_ranges) {
    // The length prefix between two missing transactions is smaller than its table entry.
    if (range.begin > offset + kLengthPrefixBytes) add_known_range(offset, range.begin);
    offset = range.end;
  }
  add_known_range(offset, list.bytes.size());
  if (known_bytes < kMinEarlyWriteBytes) return {};
  const EarlyDataPtr data = early_writes_.create_data(/*is_background=*/false);
  if (partial_list.layout) early_writes_.reference_layout(*data, partial_list.layout);
  early_writes_.append_bytes(*data, list.owner, parts);
  return {data, std::move(extents), list};
}

void BlockWriter::compare_partial_list(Save& save) {
  // A false match has a wrong reference.
  if (save.early_offer.data) early_writes_.take_references(*save.early_offer.data, {});
  const auto extents =
      std::make_shared<std::vector<ListExtent>>(std::exchange(save.early_offer.extents, {}));
  auto run = [extents, block = save.block,
              partial_list = std::exchange(save.early_offer.partial_list, {})](BlockStore&) {
    std::erase_if(*extents, [&](const ListExtent& extent) {
      return std::memcmp(&partial_list.bytes[extent.list_offset],
                         &block->body.get_list()[extent.list_offset], extent.byte_count) != 0;
    });
  };
  const auto complete = [this, &save, extents](TimePoint, const StoreResult&) {
    save.early_offer.extents = std::move(*extents);
    save.stage = Stage::kQueued;
    start_writes();
  };
  store_.submit_operation(JobKind::kVerifyChunks, save.block->header.get_list_bytes(),
                          {std::move(run), complete});
}

EarlyBytes BlockWriter::take_early_bytes(Save& save) {
  EarlyOffer offer = std::exchange(save.early_offer, {});
  if (!offer.data) return {};
  return early_writes_.take_bytes(*offer.data, std::move(offer.extents),
                                  save.block->header.get_list_bytes());
}

void BlockWriter::save_block(const BlockPtr& block, EarlyOffer early_offer,
                             std::function<bool()> is_refused) {
  saves_.emplace(save_count_++, Save{block, std::move(early_offer), std::move(is_refused)});
  log_scheduler_.record_block(block->header.get_list_bytes());
  start_writes();
}

void BlockWriter::commit_streamed_blocks() {
  for (auto& [save_index, save] : saves_) {
    if (save.stage != Stage::kAwaitingStream || is_stream_starting_(save.block->block_id)) continue;
    save.stage = Stage::kWritten;
    request_commit();
  }
}

void BlockWriter::invalidate_written_contents() {
  for (auto& [save_index, save] : saves_) save.may_be_deleted = true;
}

void BlockWriter::commit_due_deliveries() {
  if (index_.are_deliveries_due()) request_commit();
}

void BlockWriter::retry_failed_saves(const std::function<bool(const SignedHeader&)>& is_discarded) {
  early_writes_.remove_unused_data();
  if (!commit_error_.empty()) request_commit();
  for (auto next = saves_.begin(); next != saves_.end();) {
    const auto entry = next++;
    Save& save = entry->second;
    if (save.stage != Stage::kWriteFailed) continue;
    save.stage = Stage::kQueued;
    if (!is_discarded(*save.block)) continue;
    push_action(FinishedSave{save.block, FinishedSave::Outcome::kDiscarded});
    saves_.erase(entry);
  }
  start_writes();
  log_scheduler_.run_maintenance();
}

bool BlockWriter::has_pending_save(
    std::uint64_t save_count, const std::function<bool(const SignedHeader&)>& is_relevant) const {
  return commit_error_.empty() && std::ranges::any_of(saves_, [&](const auto& entry) {
           return entry.first < save_count && entry.second.write_error.empty() &&
                  is_relevant(*entry.second.block);
         });
}

std::string BlockWriter::get_storage_error() const {
  for (const auto& [save_index, save] : saves_) {
    if (!save.write_error.empty()) return save.write_error;
  }
  return commit_error_;
}

void BlockWriter::start_writes() {
  while (writing_producers_.size() < kMaxRunningWriteCount) {
    Save* next_save = nullptr;
    std::size_t min_write_count = kMaxRunningWriteCount;
    for (auto& [save_index, save] : saves_) {
      const Header& header = save.block->header;
      const std::size_t write_count = writing_producers_.count(header.producer_key);
      if (save.stage != Stage::kQueued || write_count >= min_write_count ||
          (write_count + 1 == kMaxRunningWriteCount &&
           header.get_list_bytes() > kMaxShortWriteBytes)) {
        continue;
      }
      next_save = &save;
      min_write_count = write_count;
    }
    if (next_save == nullptr) return;
    start_write(*next_save);
  }
}

void BlockWriter::start_write(Save& save) {
  save.stage = Stage::kWriting;
  if (const SharedBytes& list = save.early_offer.partial_list;
      list.owner && list.bytes.data() != save.block->body.buffer.data()) {
    return compare_partial_list(save);
  }
  save.may_be_deleted = false;
  writing_producers_.insert(save.block->header.producer_key);
  const std::size_t list_bytes = save.block->header.get_list_bytes();
  const EarlyOffer& offer = save.early_offer;
  if (offer.data) save.references = early_writes_.take_references(*offer.data, offer.extents);
  EarlyBytes early_bytes = take_early_bytes(save);
  const std::size_t remaining_bytes = list_bytes - early_bytes.byte_count;
  if (!log_scheduler_.permits_references(remaining_bytes)) {
    save.references.reset();
    return write_block_file(save, std::move(early_bytes));
  }
  if (!save.references) {
    save.references = log_scheduler_.create_reference_queue(kMaxReferenceByteShare *
                                                            remaining_bytes / list_bytes);
  }
  log_scheduler_.finish_reference_file(
      *save.references, save.block,
      [this, &save, early_bytes = std::move(early_bytes)](TimePoint now, bool is_saved) mutable {
        save.references.reset();
        is_saved ? finish_write(now, save, {}) : write_block_file(save, std::move(early_bytes));
      });
}

void BlockWriter::write_block_file(Save& save, EarlyBytes early_bytes) {
  const auto complete = [this, &save](TimePoint now, const StoreResult& result) {
    finish_write(now, save, result);
  };
  if (early_bytes.early_write) {
    const std::size_t remaining_bytes = save.block->header.get_list_bytes() -
                                        early_bytes.byte_count +
                                        kExtentTableBytes * early_bytes.extents.size();
    auto run = [block = save.block, bytes = std::move(early_bytes)](BlockStore& store) {
      store.finish_early_write(block, *bytes.early_write, bytes.extents);
    };
    return store_.submit_operation(JobKind::kWriteExtents, remaining_bytes,
                                   {std::move(run), complete});
  }
  store_.submit_operation(
      JobKind::kWriteBlock, save.block->header.get_list_bytes(),
      {[block = save.block](BlockStore& store) { store.write_block(block); }, complete});
}

void BlockWriter::finish_write(TimePoint now, Save& save, const StoreResult& result) {
  writing_producers_.erase(writing_producers_.find(save.block->header.producer_key));
  if (result.is_success()) {
    save.stage = Stage::kAwaitingStream;
    save.written_time = now;
    commit_streamed_blocks();
  } else {
    save.stage = Stage::kWriteFailed;
    save.write_error = result.error;
    early_writes_.abandon_all_data();  // The retry may need their space.
    push_action(FailedSave{{save.block->block_id}, result.error});
  }
  start_writes();
}

SaveActivity BlockWriter::get_save_activity() const {
  return has_pending_save(save_count_) ? SaveActivity::kWriting : early_writes_.get_activity();
}

void BlockWriter::request_commit() {
  if (std::exchange(is_commit_requested_, true)) return;
  store_.enqueue_update([this] { return create_commit(); });
}

StoreOperation BlockWriter::create_commit() {
  is_commit_requested_ = false;
  std::vector<std::uint64_t> save_indexes;
  std::vector<SignedHeader> headers;
  std::set<BlockId> refused_ids;
  std::vector<BlockPtr> rewritten_blocks;
  FailedSave failure;
  for (const auto& [save_index, save] : saves_) {
    if (save.stage != Stage::kWritten) continue;
    save_indexes.push_back(save_index);
    headers.push_back(*save.block);
    failure.block_ids.push_back(save.block->block_id);
    if (save.is_refused()) refused_ids.insert(save.block->block_id);
    if (save.may_be_deleted) rewritten_blocks.push_back(save.block);
  }
  CommitRequest request(index_, headers);
  request.refused_ids = std::move(refused_ids);
  request.due_headers = tree_.list_due_headers();
  auto run = [commit = commit_, save_indexes, block_ids = failure.block_ids, rewritten_blocks,
              request = std::move(request)](BlockStore& store) {
    for (const BlockPtr& block : rewritten_blocks) store.write_block(block);
    // A failed commit that has added events is repeated, so that they are reported.
    if (find_new_events(store, commit->plan, request.event_sequence).empty()) {
      *commit = {save_indexes, block_ids, plan_commit(store, request)};
    }
    commit->result = execute_commit(store, commit->plan, request.event_sequence);
    for (const BlockId& block_id : commit->block_ids) {
      const auto is_held_event = [&](const BlockEvent& event) {
        return event.type == BlockState::kHeld && event.block_id == block_id;
      };
      if (std::ranges::none_of(commit->result.events, is_held_event)) {
        add_lookup(store, block_id, commit->former_entries);
      }
    }
  };
  auto complete = [this, failure](TimePoint, const StoreResult& result) {
    commit_error_ = result.error;
    if (result.is_success()) return finish_commit();
    // The next plan may keep a block that this one has deleted.
    for (auto& [save_index, save] : saves_) {
      save.may_be_deleted |=
          std::ranges::count(commit_->plan.discarded_ids, save.block->block_id) > 0;
    }
    push_action(FailedSave{failure.block_ids, result.error});
  };
  return {std::move(run), std::move(complete)};
}

void BlockWriter::finish_commit() {
  const Commit commit = std::exchange(*commit_, {});
  const std::vector<BlockEvent>& events = commit.result.events;
  index_.apply_commit(events, commit.result.totals, commit.plan.are_deliveries_due);
  index_.update_counts(store_.get_totals());
  if (commit.plan.has_rejected_blocks || events.size() != commit.plan.events.size()) {
    index_.clear_working_set();
  }
  tree_.handle_commit(commit.plan.headers);
  push_action(CommittedEvents{events, commit.plan.has_rejected_blocks});
  for (const std::uint64_t save_index : commit.save_indexes) {
    const Save save = std::move(saves_.extract(save_index).mapped());
    const BlockId& block_id = save.block->block_id;
    index_.clear_damage(block_id);
    FinishedSave result{save.block, FinishedSave::Outcome::kRestored, save.written_time};
    for (const BlockEvent& event : events) {
      if (event.block_id != block_id) continue;
      result.state = event.type;
      if (event.type == BlockState::kHeld) result.outcome = FinishedSave::Outcome::kHeld;
    }
    if (result.outcome == FinishedSave::Outcome::kRestored) {
      const std::optional<StoredBlock>& entry = commit.former_entries.at(block_id);
      if (entry && entry->availability == Availability::kStored) {
        result.state = index_.get_view().get_state(*entry).value_or(BlockState::kHeld);
      } else {
        result.outcome = FinishedSave::Outcome::kDiscarded;
      }
    }
    push_action(std::move(result));
  }
  // The repetition of a failed commit omits the blocks that were written since.
  const auto is_written = [](const auto& entry) { return entry.second.stage == Stage::kWritten; };
  if (commit.plan.are_deliveries_due || std::ranges::any_of(saves_, is_written)) request_commit();
  log_scheduler_.start_background_job();
}

}  // namespace blockrelay
