#include "runtime/event_reader.h"

#include "runtime/node_runtime.h"

namespace blockrelay {
namespace {

/// The ID of a pruned event is that of the last deleted event, this text, and below_height.
constexpr const char* kPrunedIdInfix = "-pruned-";

}  // namespace

std::optional<EventCursor> EventReader::find_cursor(NodeRuntime& runtime,
                                                    std::string_view event_id) {
  if (event_id.empty()) return 0;
  return runtime.get_store().find_event_cursor(event_id.substr(0, event_id.find(kPrunedIdInfix)));
}

EventReader::EventReader(NodeRuntime& runtime, EventCursor cursor, std::uint64_t from_height)
    : runtime_(runtime),
      subscription_(runtime.get_event_notifier()),
      cursor_(cursor),
      from_height_(from_height) {
  if (cursor > 0) return;
  const IndexTotals totals = runtime.get_store().get_totals();
  replay_start_ = {totals.prune_height, totals.event_sequence};
}

EventBatch EventReader::poll_events() {
  subscription_.clear_notification();
  while (true) {
    if (!pending_page_) pending_page_ = runtime_.get_store().read_events(cursor_, from_height_);
    if (!pending_page_->events.empty() && !is_applied(*pending_page_)) return {};
    if (pending_page_->pruned && !is_prune_applied(pending_page_->pruned->below_height)) return {};
    are_decisions_applied_.reset();
    EventPage page = *std::exchange(pending_page_, std::nullopt);
    cursor_ = page.next_cursor;
    if (page.pruned && !precedes_replay(*page.pruned)) {
      const std::uint64_t earlier_height = pending_pruned_ ? pending_pruned_->below_height : 0;
      page.pruned->below_height = std::max(page.pruned->below_height, earlier_height);
      pending_pruned_ = std::move(page.pruned);
    }
    if (page.events.empty() && !page.is_at_end) continue;
    EventBatch batch{std::exchange(pending_pruned_, std::nullopt), std::move(page.events)};
    if (batch.pruned) {
      batch.pruned->event_id += kPrunedIdInfix + std::to_string(batch.pruned->below_height);
    }
    return batch;
  }
}

bool EventReader::precedes_replay(const PrunedEvents& pruned) const {
  if (pruned.below_height > replay_start_.prune_height) return false;
  // After an undo, a prune to the same height can delete events that followed the replay's start.
  const std::optional<EventCursor> end = runtime_.get_store().find_event_cursor(pruned.event_id);
  return end && *end <= replay_start_.event_sequence;
}

/// An event is durable shortly before the engine learns of it. If it were returned in that
/// interval, the reader's next call could find the block absent or undelivered.
bool EventReader::is_applied(const EventPage& page) {
  const BlockEvent& last_event = page.events.back();
  if (last_event == runtime_.get_event_notifier().get_last_event()) return true;
  IndexView view;
  runtime_.call_engine(
      [&](Engine& engine, TimePoint) { view = engine.get_block_index().get_view(); });
  return page.next_cursor <= view.event_sequence;
}

/// A prune too is durable before the engine learns of it. After an undo, the prune height stays
/// under below_height, so the reader waits only for the decisions that are pending now.
bool EventReader::is_prune_applied(std::uint64_t below_height) {
  if (are_decisions_applied_ && *are_decisions_applied_) return true;
  bool is_pending = false;
  runtime_.call_engine([&](Engine& engine, TimePoint now) {
    is_pending = engine.get_block_index().get_prune_height() < below_height &&
                 engine.has_pending_decision(below_height - 1);
    // The callback of an earlier call shares the flag, unless a restart has destroyed the engine.
    if (!is_pending || are_decisions_applied_.use_count() > 1) return;
    are_decisions_applied_ = std::make_shared<std::atomic<bool>>(false);
    auto& notifier = runtime_.get_event_notifier();
    engine.await_decisions(
        now, [&notifier, flag = are_decisions_applied_](TimePoint, const std::string&) {
          *flag = true;
          notifier.notify_readers(notifier.get_last_event());
        });
  });
  return !is_pending;
}

}  // namespace blockrelay
