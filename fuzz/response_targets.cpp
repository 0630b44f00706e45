// The API's responses, as the command line and the testnet read them.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "testnet/runner/api_responses.h"

namespace blockrelay {
namespace {

void check_event_stream_input(ByteSpan input) {
  const std::vector<ServerSentEvent> events = ServerSentEventParser().parse_part(to_text(input));
  ServerSentEventParser parser;
  std::vector<ServerSentEvent> split_events;
  for (const char character : to_text(input)) {
    for (const auto& event : parser.parse_part({&character, 1})) split_events.push_back(event);
  }
  check_property(split_events == events, "the events are the same however the input is split");
  if (events.empty()) throw InputError("the input has no complete event");

  std::string text;
  for (const ServerSentEvent& event : events) {
    text += fmt::format("id: {}\nevent: {}\n", event.id, event.type);
    for (const char character : event.data) {
      if (text.back() == '\n') text += "data: ";
      text += character;
    }
    text += '\n';
  }
  check_property(ServerSentEventParser().parse_part(text) == events,
                 "a round trip preserves the events");
}

std::vector<Bytes> make_event_stream_seeds() {
  return make_text_seeds(
      {": comment\n\nid: a-1\r\nevent:held\r\ndata: 1\r\ndata\r\n\r\ndata:2\n\n"});
}

/// The testnet passes on the JSON library's errors, which name the key or the offset.
template <auto kCheckInput>
void check_json_input(ByteSpan input) {
  try {
    kCheckInput(to_text(input));
  } catch (const nlohmann::json::exception& error) {
    throw InputError(error.what());
  }
}

void check_block_event(std::string_view json) {
  if (json.find_first_of("\r\n") != json.npos) throw InputError("the data has a line break");
  const auto events = testnet::EventStreamParser().parse_data(fmt::format("data: {}\n\n", json));
  check_property(
      std::to_string(events.at(0).height) == nlohmann::json::parse(json)["height"].dump(),
      "height is neither rounded nor wrapped");
}

std::vector<Bytes> make_block_event_seeds() {
  return make_text_seeds({fmt::format(
      R"({{"block_id":"{0}","parent_id":"{0}","height":18446744073709551615}})", kSeedHex)});
}

void check_block_object(std::string_view json) {
  const bool has_seed_header = testnet::parse_block_object(json).header == get_seed_block()->header;
  const std::string block_id = nlohmann::json::parse(json)["block_id"];
  check_property(has_seed_header || block_id != to_hex(get_seed_block()->block_id),
                 "a block_id is accepted only with its header");
}

std::vector<Bytes> make_block_object_seeds() {
  const Block& block = *get_seed_block();
  return make_text_seeds(
      {fmt::format(R"({{"block_id":"{}","header":"{}","signature":"{}"}})", to_hex(block.block_id),
                   to_hex(serialize_header(block.header)), to_hex(block.signature))});
}

void check_diagnostics(std::string_view json) {
  const testnet::NodeStatistics statistics = testnet::parse_diagnostics(json, {{"aa", 1}});
  const double mean_ms = nlohmann::json::parse(json)["mean_uplink_queue_ms"];
  const double expected_ms = mean_ms * statistics.sent_symbol_count;
  check_property(std::abs(to_milliseconds(statistics.uplink_queue_time) - expected_ms) < 1,
                 "uplink_queue_time does not overflow");
}

std::vector<Bytes> make_diagnostics_seeds() {
  return make_text_seeds(
      {R"({"simd_kernel":"avx2","counters":{"sent_symbol_count":9000000},"uplink_mbps":50.5,)"
       R"("mean_uplink_queue_ms":100000.5,"bans":["aa"],)"
       R"("hop_delay":{"buckets":[{"upper_bound_ms":1e2,"count":3}]},"blocks":[{"block_id":")" +
       kSeedHex +
       R"(","fetched_transaction_count":0,"started_at_monotonic_ms":123456789012,)"
       R"("stage_ms":{"held":7.5}}]})"});
}

void check_address_file(std::string_view json) {
  const std::string port = std::to_string(testnet::parse_bound_port(json));
  const std::string address = nlohmann::json::parse(json)["api_listen"];
  check_property(address.ends_with(port), "the port is neither truncated nor wrapped");
}

std::vector<Bytes> make_address_file_seeds() {
  return make_text_seeds({R"({"api_listen":"127.0.0.1:65535"})", R"({"api_listen":"[::1]:1"})"});
}

}  // namespace

std::vector<FuzzTarget> get_response_targets() {
  return {{"event_stream", check_event_stream_input, make_event_stream_seeds},
          {"block_event", check_json_input<check_block_event>, make_block_event_seeds},
          {"block_object", check_json_input<check_block_object>, make_block_object_seeds},
          {"diagnostics", check_json_input<check_diagnostics>, make_diagnostics_seeds},
          {"address_file", check_json_input<check_address_file>, make_address_file_seeds}};
}

}  // namespace blockrelay
