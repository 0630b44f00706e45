// The subscriptions to a simulated node's event log.
#pragma once

#include "testnet/simulator/node_disk.h"
#include "testnet/simulator/responder.h"

namespace blockrelay::testnet {

/// Like the HTTP API, it reads events from the store and not from the engine.
class EventFeed {
 public:
  EventFeed(EventLoop& event_loop, NodeDisk& disk) : event_loop_(event_loop), disk_(disk) {}

  void add_subscriber(TimePoint now, const EventSubscription& subscription,
                      const Responder<Reply>& responder);
  void send_new_events(TimePoint now);

 private:
  struct Subscriber {
    EventCursor cursor = 0;
    decltype(EventSubscription::handle_event) handle_event;
  };

  EventLoop& event_loop_;
  NodeDisk& disk_;
  std::vector<Subscriber> subscribers_;
};

}  // namespace blockrelay::testnet
