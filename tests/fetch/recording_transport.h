// A transport that only records fetch messages.
#pragma once

#include <map>

#include "fetch/messages.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {

struct RecordingTransport final : StubTransport {
  void send_message(LinkId link_id, Channel, SharedBytes message) override {
    messages[link_id].push_back(std::move(message));
  }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return statistics.at(link_id);
  }
  double get_uplink_rate() const override { return 10e6; }

  template <typename Message>
  std::vector<Message> get_messages(LinkId link_id) {
    std::vector<Message> result;
    for (const SharedBytes& bytes : messages[link_id]) {
      const FetchMessage message = parse_fetch_message(bytes.bytes);
      if (const auto* selected = std::get_if<Message>(&message)) result.push_back(*selected);
    }
    return result;
  }

  std::map<LinkId, std::vector<SharedBytes>> messages;
  std::map<LinkId, LinkStatistics> statistics;
};

}  // namespace blockrelay
