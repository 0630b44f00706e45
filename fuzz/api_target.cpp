// One HTTP request, against the router, the handlers and a running node.
#include <fmt/core.h>

#include <fstream>

#include "api/api_router.h"
#include "block/body_builder.h"
#include "daemon/config.h"
#include "daemon/data_directory.h"
#include "daemon/metrics.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "fuzz/socket_pair.h"
#include "runtime/relay.h"
#include "tests/support/blocks.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

constexpr const char* kFuzzToken = "token";

const BlockPtr& get_held_api_block() {
  static const BlockPtr block = make_test_block(std::vector<Bytes>{{'a'}});
  return block;
}

NodeConfig initialize_api_node(const std::string& data_directory) {
  const std::string key_path = data_directory + "/stream.key";
  std::ofstream(key_path) << to_hex(compute_sha256({to_byte_span("0")}));  // Test key 0.
  initialize_data_directory(data_directory);
  NodeConfig config = load_config(data_directory, {{"listen", {"127.0.0.1:0"}}});
  config.chain = kTestChainName;
  config.producers = {make_test_key().get_public_key()};
  config.producer_key_path = key_path;
  config.is_discovery_enabled = false;
  return config;
}

/// A producer without peers that holds one block, whose transaction has handle 1.
struct ApiNode {
  ApiNode() {
    node.publish_block(get_held_api_block());
    node.get_pool().add_transactions(std::array{get_held_api_block()->body.get_transaction(0)},
                                     std::array{PoolHandle{1}});
  }

  /// Returns all that a request can change. A draft counts only once its first part is sent.
  auto get_state(bool counts_drafts = true) {
    const EngineStatus status = node.get_status();
    return std::tuple(status.held_block_count, status.prune_height, status.head, status.finalized,
                      counts_drafts ? status.draft_count : 0, node.get_producers(),
                      node.get_pool().get_transaction_count());
  }

  TemporaryDirectory directory;
  Relay node{initialize_api_node(directory.get_path())};
  ApiRouter router{node, format_metrics, {.token = kFuzzToken}};
};

/// Returns the reason if the request is refused.
std::optional<std::string> serve_api_input(ApiRouter& router, ByteSpan input) {
  const SocketPair sockets = create_socket_pair(input);
  const auto connection = create_server_connection(sockets.input_socket);
  HttpExchange exchange(*connection);
  const HttpHead& head = exchange.get_head();
  try {
    exchange.read_head();
    if (head.method == "POST" && head.target.starts_with("/v1/peers")) {
      return "the node must not dial an address from fuzz input";
    }
    router.handle_request(exchange, router.authenticate_request(exchange));
  } catch (const HttpError& error) {
    check_property(error.status < 500, "no request causes a server error");
    return error.what();
  } catch (const HttpConnectionError& error) {
    return error.what();
  } catch (const InputError& error) {
    return error.what();
  }
  check_property(exchange.has_begun_response(), "an accepted request has a response");
  check_property(
      !head.target.starts_with("/v1") || exchange.get_header("Authorization").ends_with(kFuzzToken),
      "/v1 requires the token");
  return std::nullopt;
}

void check_api_input(ByteSpan input) {
  // Being thread_local, the node stops before the static objects that it uses are destroyed.
  thread_local std::optional<ApiNode> api_node(std::in_place);
  const auto initial_state = api_node->get_state();
  const std::optional<std::string> refusal = serve_api_input(api_node->router, input);
  if (api_node->get_state() != initial_state) {
    api_node.emplace();  // Every input starts from the same state.
    check_property(!refusal, "a refused request changes nothing");
  }
  if (refusal) throw InputError(*refusal);
}

std::string format_api_request(const std::string& method_and_target, std::string_view body = {}) {
  return fmt::format(
      "{} HTTP/1.1\r\nAuthorization: Bearer {}\r\nLast-Event-ID: \r\nContent-Length: {}\r\n\r\n{}",
      method_and_target, kFuzzToken, body.size(), body);
}

const std::string kProducersSeed =
    R"({"producers":[{"key":")" + kSeedHex + R"(","first_height":10,"last_height":null}]})";

std::vector<Bytes> make_api_seeds() {
  const Block& parent = *get_held_api_block();
  const std::string parent_id = to_hex(parent.block_id);
  const BlockPtr child = make_test_block(std::vector<Bytes>{{'b'}, {'c'}}, {.parent = &parent});
  const std::string_view list = to_text(child->body.get_list());
  return make_text_seeds(
      {format_api_request("POST /v1/transactions", list),
       format_api_request("POST /v1/transactions/remove", to_text(parent.body.transaction_ids[0])),
       format_api_request("POST /v1/blocks?extra=0a&parent=" + parent_id, list),
       format_api_request("POST /v1/blocks?header=" + to_hex(serialize_header(child->header)) +
                              "&signature=" + to_hex(child->signature),
                          list),
       format_api_request("GET /v1/blocks?height=1"),
       format_api_request("GET /v1/blocks/" + parent_id + "/transactions"),
       format_api_request("GET /v1/events?from_height=1"),
       format_api_request("PUT /v1/head",
                          fmt::format(R"({{"head_id":"{0}","finalized_id":"{0}"}})", parent_id)),
       format_api_request("POST /v1/blocks/" + parent_id + "/reject"),
       format_api_request("POST /v1/drafts?height=2"),
       format_api_request("GET /v1/side-blocks?after=0"),
       format_api_request("POST /v1/prune/undo", R"({"from_height": 1})"),
       format_api_request("POST /v1/prune", R"({"below_height": 2})"),
       format_api_request("PATCH /v1/producers",
                          fmt::format(R"({{"add":[{{"key":"{0}"}}],"remove":["{0}"]}})", kSeedHex)),
       format_api_request("GET /v1/blocks/" + parent_id +
                          "/transactions?format=handles&first_index=0&count=1"),
       format_api_request("GET /v1/blocks?extra=0a"),
       format_api_request("GET /v1/pending-blocks?height=2"),
       format_api_request("GET /v1/producers?after=" + kSeedHex + std::string(32, '0')),
       format_api_request("GET /v1/hints"),
       format_api_request("PUT /v1/producers", kProducersSeed),
       format_api_request("HEAD /livez")});
}

/// A mutation of a whole request rarely changes both the body's size and Content-Length.
void check_api_json_input(ByteSpan input) {
  check_api_input(to_byte_span(format_api_request("PUT /v1/producers", to_text(input))));
}

/// {0} is the pool_epoch, {1} the held block's ID, and {2} the ID of a draft.
constexpr std::array<std::string_view, 8> kBodyRequests{
    "POST /v1/transactions?format=handles&pool_epoch={0}",
    "POST /v1/transactions/remove?format=handles&pool_epoch={0}",
    "POST /v1/blocks?parent={1}&format=handles&pool_epoch={0}",
    "POST /v1/drafts/{2}/transactions?first_index=1&format=handles&pool_epoch={0}",
    "POST /v1/blocks?parent={1}&draft={2}&prefix_count=1&format=handles&pool_epoch={0}",
    "PATCH /v1/producers",
    "PUT /v1/head",
    "POST /v1/prune"};

/// The first byte selects one of kBodyRequests, and the rest is its body.
void check_api_body_input(ByteSpan input) {
  WireReader reader(input);
  const std::size_t index = reader.read_integer<std::uint8_t>("request") % kBodyRequests.size();
  thread_local std::optional<ApiNode> api_node;
  if (!api_node) api_node.emplace();
  const Block& block = *get_held_api_block();
  Relay& node = api_node->node;
  const DraftId draft_id = node.create_draft(2);
  node.append_to_draft(draft_id, 0, build_block_body(block.body.get_list()));
  const auto initial_state = api_node->get_state(/*counts_drafts=*/false);
  const std::string target = fmt::format(fmt::runtime(kBodyRequests[index]), node.get_pool_epoch(),
                                         to_hex(block.block_id), to_hex(draft_id));
  const std::optional<std::string> refusal = serve_api_input(
      api_node->router, to_byte_span(format_api_request(target, to_text(reader.get_remainder()))));
  if (!refusal) return api_node.reset();
  check_property(api_node->get_state(/*counts_drafts=*/false) == initial_state,
                 "a refused request changes nothing");
  check_property(node.get_draft(draft_id).get_transaction_count() == 1,
                 "a refused request appends nothing");
  node.delete_draft(draft_id);
  throw InputError(*refusal);
}

std::vector<Bytes> make_api_body_seeds() {
  const std::string block_id = to_hex(get_held_api_block()->block_id);
  const Bytes handle{1, 0, 0, 0, 0, 0, 0, 0}, entry{2, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 'b'};
  Bytes handle_list{2, 0, 0, 0};
  for (const Bytes& part : {handle, Bytes(sizeof(PoolHandle)), Bytes{1, 0, 0, 0, 'b'}})
    WireWriter(handle_list).write_bytes(part);
  std::vector<Bytes> seeds = make_text_seeds(
      {fmt::format(R"({{"add":[{{"key":"{0}","last_height":3}}],"remove":["{0}"]}})", kSeedHex),
       fmt::format(R"({{"head_id":"{0}","finalized_id":"{0}"}})", block_id),
       R"({"below_height":2})"});
  seeds.insert(seeds.begin(), {entry, handle, handle_list, handle_list, handle_list});
  for (std::size_t index = 0; index < seeds.size(); ++index)
    seeds[index].insert(seeds[index].begin(), index);
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> get_api_targets() {
  return {{"api_request", check_api_input, make_api_seeds, /*test_input_count=*/300},
          {"api_body", check_api_body_input, make_api_body_seeds, /*test_input_count=*/24},
          {"api_json", check_api_json_input, [] { return make_text_seeds({kProducersSeed}); },
           /*test_input_count=*/100}};
}

}  // namespace blockrelay
