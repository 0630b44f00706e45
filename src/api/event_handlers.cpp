// /v1/events.
#include <fmt/core.h>

#include "api/handlers.h"
#include "base/parse_number.h"
#include "diagnostics/block_stages.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

constexpr Duration kEventCommentInterval = 15s;
/// A ReplayStart, which a client copies from its first response to each later request.
constexpr const char* kReplayStartHeader = "Blockrelay-Replay-Start";

class EventStream {
 public:
  EventStream(EventReader& reader, HttpExchange& exchange) : reader_(reader), exchange_(exchange) {}

  /// Returns when the client disconnects or the server stops.
  void follow_log() {
    while (true) {
      const EventBatch batch = reader_.poll_events();
      send_events(batch);
      if (batch.is_empty() && !wait_for_events()) return;
    }
  }

 private:
  void send_events(const EventBatch& batch) {
    std::string text;
    if (batch.pruned) {
      // The data of every event has a block's fields, on which clients may rely.
      text = fmt::format(
          "id: {0}\nevent: pruned\n"
          R"(data: {{"below_height":{1},"block_id":"{2}","parent_id":"{2}","height":0}})"
          "\n\n",
          batch.pruned->event_id, batch.pruned->below_height, to_hex(BlockId{}));
    }
    for (const LoggedEvent& event : batch.events) {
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
      result = exchange_.wait_until_readable(reader_.get_descriptor(), comment_time_ - now);
    }
    return result == kReadable;
  }

  EventReader& reader_;
  HttpExchange& exchange_;
  TimePoint comment_time_ = std::chrono::steady_clock::now() + kEventCommentInterval;
};

std::string format_replay_start(const ReplayStart& start) {
  return fmt::format("{}-{}", start.prune_height, start.event_sequence);
}

ReplayStart parse_replay_start(std::string_view text) {
  const std::size_t separator = text.find('-');
  if (separator == text.npos) {
    throw_value_error(kReplayStartHeader, text, "the value from an earlier response");
  }
  return {parse_unsigned(kReplayStartHeader, text.substr(0, separator)),
          parse_unsigned(kReplayStartHeader, text.substr(separator + 1))};
}

std::unique_ptr<EventReader> open_reader(ApiRequest& request, std::uint64_t from_height) {
  const std::string_view event_id = request.exchange.get_header("Last-Event-ID");
  if (auto reader = request.relay.open_event_reader(event_id, from_height)) return reader;
  throw HttpError(
      410, "unknown_event_id",
      fmt::format("Last-Event-ID={} is not in this node's log; omit it to replay the log",
                  quote_text(event_id)));
}

}  // namespace

void handle_stream_events(ApiRequest& request) {
  const std::uint64_t from_height =
      parse_unsigned("from_height", request.find_parameter("from_height").value_or("0"));
  const auto reader = open_reader(request, from_height);
  if (const std::string_view text = request.exchange.get_header(kReplayStartHeader);
      !text.empty()) {
    reader->set_replay_start(parse_replay_start(text));
  }
  EventStream stream(*reader, request.exchange);
  request.exchange.add_response_header(kReplayStartHeader,
                                       format_replay_start(reader->get_replay_start()));
  request.exchange.add_response_header("Cache-Control", "no-store");
  request.exchange.add_response_header("X-Accel-Buffering", "no");  // Or nginx delays the events.
  request.exchange.begin_response("text/event-stream", std::nullopt);
  if (request.exchange.get_head().method != "HEAD") stream.follow_log();
}

}  // namespace blockrelay
