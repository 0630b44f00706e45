#include "testnet/simulator/event_feed.h"

#include "diagnostics/block_stages.h"

namespace blockrelay::testnet {
namespace {

NodeEvent to_node_event(const LoggedEvent& event) {
  return {.type = std::string(get_event_name(event.type)),
          .id = event.event_id,
          .block_id = event.block_id,
          .parent_id = event.parent_id,
          .height = event.height};
}

}  // namespace

void EventFeed::add_subscriber(TimePoint now, const EventSubscription& subscription,
                               const Responder<Reply>& responder) {
  const std::string& last_event_id = subscription.last_event_id;
  const std::optional<EventCursor> cursor =
      last_event_id.empty() ? 0 : disk_.find_event_cursor(last_event_id);
  if (!cursor) return responder.send_reply(now, {410, last_event_id + " is not in this log"});
  responder.send_reply(now, {.status = 200});
  subscribers_.push_back({*cursor, subscription.handle_event});
  send_new_events(now);
}

void EventFeed::send_new_events(TimePoint now) {
  for (Subscriber& subscriber : subscribers_) {
    for (EventPage page; !page.is_at_end; subscriber.cursor = page.next_cursor) {
      page = disk_.read_events(subscriber.cursor);
      // A replay from the start omits what has been pruned.
      if (page.pruned && subscriber.cursor > 0) {
        const auto& [below_height, event_id] = *page.pruned;
        const NodeEvent event{.type = "pruned",
                              .id = event_id + "-pruned-" + std::to_string(below_height),
                              .height = below_height};
        event_loop_.schedule_task(now, std::bind_front(subscriber.handle_event, now, event));
      }
      for (const LoggedEvent& event : page.events) {
        event_loop_.schedule_task(
            now, std::bind_front(subscriber.handle_event, now, to_node_event(event)));
      }
    }
  }
}

}  // namespace blockrelay::testnet
