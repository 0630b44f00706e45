// The ledger's publish calls.
#include <fmt/core.h>

#include "engine/block_transfer.h"

namespace blockrelay {
namespace {

/// Bounds the memory of callers that do not wait for their saves. A higher limit permits more
/// concurrent publish calls: 16 nominal blocks.
constexpr std::size_t kMaxUnsavedBytesForPublish = 512 << 20;
/// Bound the memory of the publish calls that wait for the PublishWindow, and the wait of each.
constexpr std::size_t kMaxWaitingPublishBytes = 512 << 20;
constexpr Duration kMaxPublishWait = 20s;
/// A shorter list is hashed within a few ticks.
constexpr std::size_t kMinPreannouncedListBytes = 8 << 20;

}  // namespace

SignedHeader BlockTransfer::complete_header(Header header, const IndexLookups& lookups) const {
  return publisher.complete_header(std::move(header), lookups);
}

void BlockTransfer::preannounce_block(TimePoint now, const BlockId& parent_id,
                                      std::size_t list_bytes) {
  const std::uint64_t tip_height = index_.get_tip().height;
  update_publish_window(now);
  // During a backlog, a stream's offers already have time until its turn.
  if (list_bytes < kMinPreannouncedListBytes || list_bytes > kMaxWholeListBytes ||
      !publish_window_.is_empty() || index_.find_delivered_height(parent_id) != tip_height) {
    return;
  }
  const auto header = publisher.make_preannounced_header(tip_height + 1, list_bytes);
  if (header)
    propagation->preannounce_block(now, *header,
                                   *publisher.find_stream_key(header->header.stream_key));
}

void BlockTransfer::publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                                  PublishCallback callback) {
  const BlockId& block_id = block->block_id;
  const Presence presence = publisher.check_header(*block, lookups);
  if (presence == Presence::kStored) {
    draft_sender.mark_published_drafts(*block);
    const BlockState state = index_.get_stored_state(block_id, lookups);
    if (state != BlockState::kHeld || !index_.are_deliveries_due())
      return callback(now, {.state = state});
    // Startup recovers a block as held, and the ledger's next request needs it delivered.
    return chain_.await_due_deliveries(now, [=, this](TimePoint time, const std::string& error) {
      const bool is_delivered = index_.find_delivered_height(block_id).has_value();
      callback(time, {error, false, is_delivered ? BlockState::kDelivered : BlockState::kHeld});
    });
  }
  if (block->header.height < chain_.decisions.get_pending_prune_height()) {
    throw ConflictError(fmt::format("height={} is being pruned", block->header.height));
  }
  const BlockTracker::Record* record = tracker_.find_record(block_id);
  const bool is_being_saved = record != nullptr && record->state == BlockTracker::State::kSaving;
  if (!is_being_saved && !tracker_.has_save_capacity(block->header)) {
    std::string error = chain_.describe_disk_failure();
    if (error.empty() && tracker_.get_unsaved_bytes() >= kMaxUnsavedBytesForPublish) {
      error = fmt::format("the disk is too slow: unsaved_bytes={}; repeat the request later",
                          tracker_.get_unsaved_bytes());
    }
    if (!error.empty()) return callback(now, {error});
  }

  const bool is_new = !is_being_saved && !index_.is_damaged(block_id);
  const SigningKey* stream_key = publisher.find_stream_key(block->header.stream_key);
  const bool is_streamed = is_new && presence == Presence::kNew && stream_key != nullptr;
  update_publish_window(now);
  if (is_streamed && !publish_window_.has_capacity(block->header)) {
    return postpone_publish_call(
        {std::move(block), lookups, index_.get_lookup_generation(), std::move(callback), now});
  }
  provenances_.add_block(block_id, {BlockAge{block->publish_time.value_or(now)}});
  pending_publishes_.emplace(block_id, PendingPublish{std::move(callback), is_new});
  if (tracker_.find_assembly(block_id) != nullptr) propagation->handle_verified_block(now, block);
  tracker_.publish_block(now, block);
  run_actions(now);
  if (is_new) ++reporter_.get_counters().published_block_count;
  if (is_streamed) {
    publish_window_.add_block(now, block->header);
    if (!segment_sender_.seal_sequence(now, *block)) {
      draft_sender.stream_block(block, *stream_key, links_.get_median_connect_time(),
                                propagation->should_stream_segments());
    }
    peers_.manager->record_local_block(now);
  }
  run_actions(now);
  draft_sender.mark_published_drafts(*block);
}

void BlockTransfer::postpone_publish_call(WaitingPublish call) {
  std::size_t waiting_bytes = 0;
  for (const WaitingPublish& other : waiting_publishes_)
    waiting_bytes += other.block->header.get_list_bytes();
  if (waiting_bytes < kMaxWaitingPublishBytes) return waiting_publishes_.push_back(std::move(call));
  call.callback(
      call.start_time,
      {.storage_error = fmt::format(
           "the network is too slow: waiting_bytes={}; repeat the request later", waiting_bytes),
       .is_overloaded = true});
}

void BlockTransfer::update_publish_window(TimePoint now) {
  if (publish_window_.is_empty()) return;
  publish_window_.release_blocks(now, peers_.list_voter_heights(),
                                 context_.transport.get_uplink_rate());
}

void BlockTransfer::resume_publish_calls(TimePoint now) {
  update_publish_window(now);
  while (!waiting_publishes_.empty()) {
    const Header& header = waiting_publishes_.front().block->header;
    const bool fits =
        publish_window_.has_capacity(header) && !chain_.decisions.may_exclude_height(header.height);
    if (!fits && now < waiting_publishes_.front().start_time + kMaxPublishWait) return;
    const WaitingPublish call = std::move(waiting_publishes_.front());
    waiting_publishes_.pop_front();
    if (!fits) {
      call.callback(now,
                    {.storage_error = fmt::format("the network is too slow: the block has waited "
                                                  "{} s for the peers; repeat the request later",
                                                  kMaxPublishWait / 1s),
                     .is_overloaded = true});
      continue;
    }
    try {
      if (!call.lookups.empty() && call.lookup_generation != index_.get_lookup_generation())
        throw ConflictError("a decision has preceded the block");
      publish_block(now, call.block, call.lookups, call.callback);
    } catch (const InputError& error) {
      call.callback(now, {.storage_error = error.what(), .requires_repetition = true});
    }
  }
}

void BlockTransfer::finish_publish_calls(TimePoint now, const BlockId& block_id,
                                         PublishResult result) {
  for (auto [entry, end] = pending_publishes_.equal_range(block_id); entry != end; ++entry) {
    result.is_new = entry->second.is_new;
    entry->second.callback(now, result);
  }
  pending_publishes_.erase(block_id);
}

}  // namespace blockrelay
