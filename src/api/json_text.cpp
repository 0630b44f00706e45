#include "api/json_text.h"

namespace blockrelay {

JsonText::JsonText(const JsonArray& elements) : text_("[") {
  for (const JsonText& element : elements) {
    text_.append(text_.size() > 1 ? "," : "").append(element.text_);
  }
  text_ += ']';
}

JsonText::JsonText(const JsonObject& members) : text_("{") {
  for (const auto& [key, value] : members) {
    text_.append(text_.size() > 1 ? "," : "")
        .append(JsonText(key).text_)
        .append(":")
        .append(value.text_);
  }
  text_ += '}';
}

}  // namespace blockrelay
