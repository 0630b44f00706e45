// The text/event-stream format, for the clients of /v1/events.
#pragma once

#include <string>
#include <vector>

namespace blockrelay {

/// A field is empty if the event lacks it.
struct ServerSentEvent {
  std::string id;
  std::string type;
  /// Each data line, followed by a line feed.
  std::string data;

  bool operator==(const ServerSentEvent&) const = default;
};

/// Accepts any input, with the same result however it is split. Ignores carriage returns, comments,
/// unknown fields and events without data.
class ServerSentEventParser {
 public:
  /// Returns the events that part completes.
  std::vector<ServerSentEvent> parse_part(std::string_view part);

 private:
  void parse_field(std::string_view line);

  std::string partial_line_;
  ServerSentEvent partial_event_;
};

}  // namespace blockrelay
