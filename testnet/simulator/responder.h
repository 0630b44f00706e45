// The reply to one request of the scenario driver.
#pragma once

#include "testnet/driver/cluster.h"
#include "testnet/simulator/event_loop.h"

namespace blockrelay::testnet {

/// Schedules the callback exactly once. If a kill destroys the last copy before send_reply, the
/// result is value-initialized, which means that the node did not answer.
template <typename Result>
class Responder {
 public:
  Responder(EventLoop& event_loop, Cluster::Callback<Result> callback)
      : state_(new State{event_loop, std::move(callback)}) {}

  void send_reply(TimePoint now, Result result) const {
    state_->send_reply(now, std::move(result));
  }

 private:
  struct State {
    ~State() { send_reply(event_loop.get_time(), {}); }

    void send_reply(TimePoint now, Result result) {
      if (!callback) return;
      event_loop.schedule_task(now,
                               std::bind_front(std::exchange(callback, {}), std::move(result)));
    }

    EventLoop& event_loop;
    Cluster::Callback<Result> callback;
  };

  std::shared_ptr<State> state_;
};

}  // namespace blockrelay::testnet
