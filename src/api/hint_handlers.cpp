// /v1/hints.
#include <fmt/core.h>

#include "api/handlers.h"
#include "api/server_sent_events.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

std::string format_hint(const SignedHeader& signed_header) {
  const Header& header = signed_header.header;
  return fmt::format(
      "event: header\n"
      R"(data: {{"block_id":"{}","parent_id":"{}","height":{},"header":"{}","signature":"{}"}})"
      "\n\n",
      to_hex(signed_header.block_id), to_hex(header.parent_id), header.height,
      to_hex(serialize_header(header)), to_hex(signed_header.signature));
}

std::string format_hint(const DraftProgress& draft) {
  return fmt::format(
      "event: draft\n"
      R"(data: {{"draft_id":"{}","height":{},"producer_key":"{}","transaction_count":{}}})"
      "\n\n",
      to_hex(draft.draft_id), draft.height, to_hex(draft.producer_key), draft.transaction_count);
}

}  // namespace

void handle_stream_hints(ApiRequest& request) {
  const std::unique_ptr<HintReader> reader = request.relay.open_hint_reader();
  ServerSentEvents stream(request.exchange, HttpExchange::StalledReader::kDisconnect);
  if (request.exchange.get_head().method == "HEAD") return;
  while (stream.wait_until_readable(reader->get_descriptor())) {
    const std::optional<std::vector<Hint>> hints = reader->poll_hints();
    if (!hints) return;
    std::string text;
    for (const Hint& hint : *hints)
      text += std::visit([](const auto& fields) { return format_hint(fields); }, hint);
    stream.send_text(text);
  }
}

}  // namespace blockrelay
