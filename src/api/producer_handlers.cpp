// /v1/producers.
#include "api/handlers.h"
#include "api/json_reader.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// The limit of one array in a request or a response.
constexpr std::size_t kProducerPageSize = 65'536;

Producer parse_producer(const std::string& field_name, JsonMembers& object) {
  const std::string key_name = field_name + ".key";
  Producer producer{parse_hex_array<32>(key_name, get_json_string(key_name, object["key"]))};
  const auto read_height = [&](const std::string& key, std::uint64_t& height) {
    if (object[key].is_null()) return;
    height = get_json_unsigned(field_name + "." + key, object[key]);
  };
  read_height("first_height", producer.first_height);
  read_height("last_height", producer.last_height);
  return producer;
}

JsonArray make_producer_array(std::span<const Producer> producers) {
  constexpr Producer kUnbounded;
  JsonArray objects;
  for (const auto& [key, first_height, last_height] : producers) {
    JsonObject object{{"key", to_hex(key)}};
    if (first_height != kUnbounded.first_height) object["first_height"] = first_height;
    if (last_height != kUnbounded.last_height) object["last_height"] = last_height;
    objects.emplace_back(object);
  }
  return objects;
}

JsonArraySchema make_producer_schema(const std::string& key, std::vector<Producer>& producers) {
  return {key, JsonSchema{"key", {"first_height", "last_height"}}, kProducerPageSize,
          [&producers](const std::string& field_name, JsonMembers& object) {
            producers.push_back(parse_producer(field_name, object));
          }};
}

/// A cursor is the page's last entry, so concurrent changes shift no other entry between pages.
std::string format_producer_cursor(const Producer& producer) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.write_bytes(producer.key);
  writer.write_integer(producer.first_height);
  writer.write_integer(producer.last_height);
  return to_hex(bytes);
}

Producer parse_producer_cursor(std::string_view text) {
  const auto bytes = parse_hex_array<sizeof(PublicKey) + 2 * sizeof(std::uint64_t)>("after", text);
  WireReader reader(bytes);
  return {reader.read_array<sizeof(PublicKey)>("key"),
          reader.read_integer<std::uint64_t>("first_height"),
          reader.read_integer<std::uint64_t>("last_height")};
}

}  // namespace

void handle_get_producers(ApiRequest& request) {
  const ProducerSet set = request.relay.get_producer_set();
  const auto cursor = request.find_parameter("after");
  if (!cursor && set.get_producers().size() <= kProducerPageSize)
    return send_json(request.exchange, {{"producers", make_producer_array(set.get_producers())}});
  std::span<const Producer> rest = set.get_sorted_producers();
  if (cursor) rest = {std::ranges::upper_bound(rest, parse_producer_cursor(*cursor)), rest.end()};
  const std::span<const Producer> page = rest.first(std::min(rest.size(), kProducerPageSize));
  JsonObject object{{"producers", make_producer_array(page)}};
  if (page.size() < rest.size()) object["next_cursor"] = format_producer_cursor(page.back());
  send_json(request.exchange, object);
}

void handle_set_producers(ApiRequest& request) {
  std::vector<Producer> producers;
  read_json_object(request.exchange, {"producers"},
                   std::array{make_producer_schema("producers", producers)});
  request.relay.set_producers(producers);
  send_json(request.exchange, {{"producers", make_producer_array(producers)}});
}

void handle_change_producers(ApiRequest& request) {
  ProducerChange change;
  const auto add_removed_key = [&](const std::string& field_name, JsonMembers& element) {
    change.removed_keys.push_back(parse_hex_array<32>(field_name, element[""].get<std::string>()));
  };
  const JsonArraySchema schemas[] = {make_producer_schema("add", change.added_producers),
                                     {"remove", std::nullopt, kProducerPageSize, add_removed_key}};
  read_json_object(request.exchange, {"", {"add", "remove"}}, schemas);
  const std::size_t count = request.relay.change_producers(change).get_producers().size();
  send_json(request.exchange, {{"producer_count", count}});
}

}  // namespace blockrelay
