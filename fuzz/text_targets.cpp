// Text from operators and API clients. No target resolves or dials an address that it parses.
#include "api/api_request.h"
#include "daemon/config.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "testnet/scenario/scenario.h"

namespace blockrelay {
namespace {

Bytes reserialize_peer_address(ByteSpan input) {
  return copy_bytes(to_byte_span(format_peer_address(parse_peer_address("peer", to_text(input)))));
}

std::vector<Bytes> make_peer_address_seeds() {
  return make_text_seeds({kSeedHex + "@127.0.0.1:1", kSeedHex + "@[::1]:65535",
                          kSeedHex + "@[::ffff:127.0.0.1]:80", kSeedHex + "@Node-1.example:7000"});
}

Bytes reserialize_seed_address(ByteSpan input) {
  const PeerAddress address = parse_seed_address("seed", to_text(input));
  return copy_bytes(to_byte_span(address.node_id == kAnyNodeId
                                     ? format_host_port(address.host, address.port)
                                     : format_peer_address(address)));
}

std::vector<Bytes> make_seed_address_seeds() {
  return make_text_seeds({"Seed.example:7000", "[::1]:1", kSeedHex + "@127.0.0.1:1"});
}

Bytes reserialize_query(ByteSpan input) {
  constexpr std::array<std::string_view, 2> kNames{"height", "extra"};
  std::string query;
  for (const auto& [name, value] : parse_query(to_text(input), kNames)) {
    query += name + "=";
    query += name == "height" ? std::to_string(parse_unsigned(name, value))
                              : to_hex(parse_hex(name, value));
    query += "&";
  }
  return copy_bytes(to_byte_span(query));
}

std::vector<Bytes> make_query_seeds() {
  return make_text_seeds({"height=18446744073709551615&extra=0aFF", "%68eight=%37&&extra"});
}

void check_scenario(const testnet::Scenario& scenario) {
  // A NaN differs from its copy.
  check_property(scenario == testnet::Scenario(scenario), "no value of a scenario is NaN");
  check_property(scenario.network.node_count > 0, "node_count > 0");
}

void check_scenario_input(ByteSpan input) {
  check_scenario(testnet::parse_scenario(to_text(input), "fuzz.toml"));
}

std::vector<Bytes> make_scenario_seeds() {
  return make_text_seeds(
      {"seed = 3\n[network]\nnode_count = 20\n[workload]\nblock_count = 4\n[[fork]]\nblock = 2\n"
       "[[fault]]\nkind = 'pause'\nnode_percent = 2.5\noffset_ms = -10\nduration_s = 1\n"});
}

void check_override_input(ByteSpan input) {
  check_scenario(testnet::parse_scenario("[[fault]]", "fuzz.toml", {std::string(to_text(input))}));
}

std::vector<Bytes> make_override_seeds() {
  return make_text_seeds({"network.node_count=200", "fault.0.kind=pause", "fault.0.offset_ms=1.5"});
}

}  // namespace

std::vector<FuzzTarget> get_text_targets() {
  return {{"peer_address", check_round_trip<reserialize_peer_address>, make_peer_address_seeds},
          {"seed_address", check_round_trip<reserialize_seed_address>, make_seed_address_seeds},
          {"api_query", check_round_trip<reserialize_query>, make_query_seeds},
          {"scenario", check_scenario_input, make_scenario_seeds},
          {"scenario_override", check_override_input, make_override_seeds}};
}

}  // namespace blockrelay
