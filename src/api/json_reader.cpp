#include "api/json_reader.h"

#include <fmt/core.h>

#include "base/input_error.h"

namespace blockrelay {
namespace {

using Json = nlohmann::json;

/// Suffices for 65,536 producers.
constexpr std::size_t kMaxJsonBytes = 12 << 20;

[[noreturn]] void throw_json_type_error(std::string_view field_name, const Json& value,
                                        std::string_view expected_type) {
  const std::string text = value.is_structured() ? fmt::format("({})", value.type_name())
                           : value.is_string()   ? quote_text(value.get_ref<const std::string&>())
                                                 : value.dump();
  throw InputError(fmt::format("{}={} is not {}", field_name, text, expected_type));
}

/// Keeps the members of the body and of the current element, and skips all deeper values.
class JsonBodyHandler final : public Json::json_sax_t {
 public:
  JsonBodyHandler(const JsonSchema& schema, std::span<const JsonArraySchema> array_schemas)
      : body_{"body", &schema}, array_schemas_(array_schemas) {}

  JsonMembers take_members() { return std::move(body_.members); }

  bool null() override { return add_value(nullptr); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(number_integer_t value) override { return add_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return add_value(value); }
  bool number_float(number_float_t value, const string_t&) override { return add_value(value); }
  bool string(string_t& value) override { return add_value(std::move(value)); }
  bool binary(binary_t&) override { return false; }
  bool start_object(std::size_t) override { return add_value(Json::value_t::object); }
  bool start_array(std::size_t) override { return add_value(Json::value_t::array); }

  bool key(string_t& name) override {
    OpenObject* object = find_open_object();
    if (object == nullptr) return true;
    if ((name.empty() || name != object->schema->required_key) &&
        std::ranges::count(object->schema->optional_keys, name) == 0) {
      throw InputError(
          fmt::format("{} has the unknown key {}", object->field_name, quote_text(name)));
    }
    object->key = name;
    if (object == &body_) {
      const auto schema = std::ranges::find(array_schemas_, name, &JsonArraySchema::key);
      array_schema_ = schema == array_schemas_.end() ? nullptr : &*schema;
      element_count_ = 0;
    }
    if (object->members.contains(name)) {
      throw InputError(fmt::format("{} repeats the key {}", object->field_name, name));
    }
    return true;
  }

  bool end_object() override {
    OpenObject* object = find_open_object();
    --depth_;
    if (object != nullptr && !object->schema->required_key.empty() &&
        !object->members.contains(object->schema->required_key)) {
      throw InputError(
          fmt::format("{} lacks the key {}", object->field_name, object->schema->required_key));
    }
    if (object == &element_) array_schema_->handle_element(element_.field_name, element_.members);
    return true;
  }

  bool end_array() override {
    --depth_;
    return true;
  }

  bool parse_error(std::size_t, const std::string&, const Json::exception& error) override {
    throw InputError("the body is not valid JSON: " + quote_text(error.what()));
  }

 private:
  /// The number of arrays and objects around the values of the body, its array and an element.
  static constexpr std::size_t kBodyDepth = 1, kArrayDepth = 2, kElementDepth = 3;

  struct OpenObject {
    std::string field_name;
    const JsonSchema* schema = nullptr;
    std::string key;
    JsonMembers members;
  };

  bool is_in_array_member() const { return array_schema_ != nullptr; }

  OpenObject* find_open_object() {
    if (depth_ == kBodyDepth) return &body_;
    return depth_ == kElementDepth && is_in_array_member() ? &element_ : nullptr;
  }

  bool add_value(Json value) {
    if (depth_ == 0 && !value.is_object()) throw_json_type_error("body", value, "an object");
    if (depth_ == kBodyDepth && is_in_array_member() && !value.is_array())
      throw_json_type_error(body_.key, value, "an array");
    if (depth_ == kArrayDepth && is_in_array_member()) {
      element_ = {fmt::format("{}[{}]", body_.key, element_count_)};
      if (++element_count_ > array_schema_->max_count) {
        throw InputError(
            fmt::format("{} has more than {} elements", body_.key, array_schema_->max_count));
      }
      if (array_schema_->element_schema) {
        if (!value.is_object()) throw_json_type_error(element_.field_name, value, "an object");
        element_.schema = &*array_schema_->element_schema;
      } else {
        element_.members[""] = get_json_string(element_.field_name, value);
        array_schema_->handle_element(element_.field_name, element_.members);
      }
    }
    OpenObject* object = find_open_object();
    depth_ += value.is_structured();
    if (object != nullptr) object->members[object->key] = std::move(value);
    return true;
  }

  OpenObject body_;
  OpenObject element_;
  std::span<const JsonArraySchema> array_schemas_;
  /// That of the body's current member, or null.
  const JsonArraySchema* array_schema_ = nullptr;
  std::size_t depth_ = 0;
  std::size_t element_count_ = 0;
};

}  // namespace

JsonMembers read_json_object(HttpExchange& exchange, const JsonSchema& schema,
                             std::span<const JsonArraySchema> array_schemas) {
  const SharedBytes text = exchange.read_whole_body(kMaxJsonBytes);
  // The parser would take a NUL byte for the end of the body.
  if (std::ranges::count(text.bytes, 0) > 0) {
    throw InputError("the body is not valid JSON: it contains a NUL byte");
  }
  JsonBodyHandler handler(schema, array_schemas);
  Json::sax_parse(text.bytes.data(), text.bytes.data() + text.bytes.size(), &handler);
  return handler.take_members();
}

Json read_json_member(HttpExchange& exchange, const std::string& key) {
  return std::move(read_json_object(exchange, {key})[key]);
}

std::string get_json_string(std::string_view field_name, const Json& value) {
  if (!value.is_string()) throw_json_type_error(field_name, value, "a string");
  return value;
}

std::uint64_t get_json_unsigned(std::string_view field_name, const Json& value) {
  if (!value.is_number_unsigned()) throw_json_type_error(field_name, value, "an unsigned integer");
  return value;
}

}  // namespace blockrelay
