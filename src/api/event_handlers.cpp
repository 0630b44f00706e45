// /v1/events.
#include <fmt/core.h>

#include "api/handlers.h"
#include "api/server_sent_events.h"
#include "base/parse_number.h"
#include "diagnostics/block_stages.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// A ReplayStart, which a client copies from its first response to each later request.
constexpr const char* kReplayStartHeader = "Blockrelay-Replay-Start";

std::string format_event_batch(const EventBatch& batch) {
  std::string text;
  if (batch.pruned) {
    // The data of every event has a block's fields, on which clients may rely.
    text = fmt::format(
        "id: {0}\nevent: pruned\n"
        R"(data: {{"below_height":{1},"block_id":"{2}","parent_id":"{2}","height":0,"extra":""}})"
        "\n\n",
        batch.pruned->event_id, batch.pruned->below_height, to_hex(BlockId{}));
  }
  for (const LoggedEvent& event : batch.events) {
    text += fmt::format(
        "id: {}\nevent: {}\n"
        R"(data: {{"block_id":"{}","parent_id":"{}","height":{},"extra":"{}"}})"
        "\n\n",
        event.event_id, get_event_name(event.type), to_hex(event.block_id), to_hex(event.parent_id),
        event.height, to_hex(event.extra));
  }
  return text;
}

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
  request.exchange.add_response_header(kReplayStartHeader,
                                       format_replay_start(reader->get_replay_start()));
  ServerSentEvents stream(request.exchange, HttpExchange::StalledReader::kKeep);
  if (request.exchange.get_head().method == "HEAD") return;
  while (true) {
    const EventBatch batch = reader->poll_events();
    stream.send_text(format_event_batch(batch));
    if (batch.is_empty() && !stream.wait_until_readable(reader->get_descriptor())) return;
  }
}

}  // namespace blockrelay
