// The JSON of a response. The destructor of an array or object of nlohmann::json allocates, and so
// terminates a process that is out of memory. These types have no such destructor.
#pragma once

#include <concepts>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace blockrelay {

class JsonText;
using JsonArray = std::vector<JsonText>;
using JsonObject = std::map<std::string, JsonText>;

/// A serialized value, by default null.
class JsonText {
 public:
  JsonText() = default;
  template <typename Scalar>
  requires std::is_arithmetic_v<Scalar> || std::convertible_to<Scalar, std::string_view> JsonText(
      const Scalar& value)
      : text_(
            nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)) {}
  JsonText(const JsonArray& elements);
  JsonText(const JsonObject& members);

  const std::string& get_text() const { return text_; }

 private:
  std::string text_ = "null";
};

}  // namespace blockrelay
