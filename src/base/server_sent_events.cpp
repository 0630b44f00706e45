#include "base/server_sent_events.h"

#include <utility>

namespace blockrelay {

std::vector<ServerSentEvent> ServerSentEventParser::parse_part(std::string_view part) {
  std::vector<ServerSentEvent> events;
  for (const char character : part) {
    if (character == '\r') continue;
    if (character != '\n') {
      partial_line_ += character;
    } else if (!partial_line_.empty()) {
      parse_field(partial_line_);
      partial_line_.clear();
    } else if (ServerSentEvent event = std::exchange(partial_event_, {}); !event.data.empty()) {
      events.push_back(std::move(event));
    }
  }
  return events;
}

void ServerSentEventParser::parse_field(std::string_view line) {
  const std::string_view name = line.substr(0, line.find(':'));
  std::string_view value = line.substr(std::min(name.size() + 1, line.size()));
  if (value.starts_with(' ')) value.remove_prefix(1);
  if (name == "id") partial_event_.id = value;
  if (name == "event") partial_event_.type = value;
  if (name == "data") partial_event_.data.append(value).append("\n");
}

}  // namespace blockrelay
