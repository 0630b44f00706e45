// /v1/events. Each reader follows the durable log with a cursor of its own, so nothing is queued.
#include <fmt/core.h>

#include "api/handlers.h"
#include "node/node.h"

namespace blockrelay {
namespace {

constexpr Duration kEventCommentInterval = 15s;

class EventStream {
 public:
  EventStream(Node& node, HttpExchange& exchange)
      : node_(node), exchange_(exchange), subscription_(node.get_event_notifier()) {}

  /// Returns when the client disconnects or the server stops.
  void follow_log(EventCursor cursor, std::uint64_t from_height) {
    while (true) {
      const EventPage page = node_.get_store().read_events(cursor, from_height);
      bool has_waited = false;
      for (; !page.events.empty() && !is_applied(page); has_waited = true) {
        if (!wait_for_events()) return;
      }
      send_events(page.events);
      cursor = page.next_cursor;
      if (page.is_at_end && !has_waited && !wait_for_events()) return;
    }
  }

 private:
  /// An event is durable shortly before the engine learns of it. If it were sent in that interval,
  /// the reader's next request could find the block absent or undelivered.
  bool is_applied(const EventPage& page) {
    const BlockEvent& last_event = page.events.back();
    if (last_event == node_.get_event_notifier().get_last_event()) return true;
    IndexView view;
    node_.call_engine(
        [&](Engine& engine, TimePoint) { view = engine.get_block_index().get_view(); });
    return page.next_cursor <= view.event_sequence;
  }

  void send_events(const std::vector<LoggedEvent>& events) {
    std::string text;
    for (const LoggedEvent& event : events) {
      text += fmt::format(
          "id: {}\nevent: {}\n"
          R"(data: {{"block_id":"{}","parent_id":"{}","height":{}}})"
          "\n\n",
          event.event_id, get_event_name(event.type), to_hex(event.block_id),
          to_hex(event.parent_id), event.height);
    }
    if (!text.empty()) send_text(text);
  }

  void send_text(std::string_view text) {
    exchange_.write_body(to_byte_span(text));
    comment_time_ = std::chrono::steady_clock::now() + kEventCommentInterval;
  }

  /// Returns false if the stream must end.
  bool wait_for_events() {
    using enum HttpExchange::WaitResult;
    HttpExchange::WaitResult result = kTimeout;
    while (result == kTimeout) {
      const TimePoint now = std::chrono::steady_clock::now();
      if (now >= comment_time_) send_text(": keepalive\n\n");
      result = exchange_.wait_until_readable(subscription_.get_descriptor(), comment_time_ - now);
    }
    subscription_.clear_notification();
    return result == kReadable;
  }

  Node& node_;
  HttpExchange& exchange_;
  EventNotifier::Subscription subscription_;
  TimePoint comment_time_ = std::chrono::steady_clock::now() + kEventCommentInterval;
};

EventCursor get_start_cursor(ApiRequest& request) {
  const std::string_view event_id = request.exchange.get_header("Last-Event-ID");
  if (event_id.empty()) return 0;
  if (const auto cursor = request.node.get_store().find_event_cursor(event_id)) return *cursor;
  throw HttpError(
      410, "unknown_event_id",
      fmt::format("Last-Event-ID={} is not in this node's log; omit it to replay the log",
                  quote_text(event_id)));
}

}  // namespace

void handle_stream_events(ApiRequest& request) {
  const std::uint64_t from_height =
      parse_unsigned("from_height", request.find_parameter("from_height").value_or("0"));
  const EventCursor cursor = get_start_cursor(request);
  EventStream stream(request.node, request.exchange);
  request.exchange.add_response_header("Cache-Control", "no-store");
  request.exchange.begin_response("text/event-stream", std::nullopt);
  if (request.exchange.get_head().method != "HEAD") stream.follow_log(cursor, from_height);
}

}  // namespace blockrelay
