#include "engine/node_loop.h"

#include <utility>

#include "base/input_error.h"

namespace blockrelay {

DurationHistogram NodeLoop::get_hop_delays() const {
  DurationHistogram delays = hop_delays_;
  delays.add_samples(counters_->deferral_delay);
  return delays;
}

void NodeLoop::attach_engine(Engine& engine, Transport& transport) {
  engine_ = &engine;
  transport_ = &transport;
  counters_ = &engine.get_propagation_counters();
  previous_wakeup_time_ = now_ = read_clock();
}

TimePoint NodeLoop::get_timer_deadline() const {
  return std::min(engine_->get_next_deadline(),
                  is_socket_full_ ? kNoDeadline : transport_->get_next_deadline());
}

NodeLoop::Wait NodeLoop::get_next_wait() const {
  if (!is_socket_full_ && transport_->is_deadline_exact()) {
    const TimePoint deadline = get_timer_deadline();
    return {deadline, /*is_ended_by_packet=*/deadline > batch_time_};
  }
  if (now_ < batch_time_) return {batch_time_, /*is_ended_by_packet=*/false};
  // The sum cannot overflow, because the engine always has a deadline.
  return {get_timer_deadline() + WakeupLimiter::get_timer_slack(transport_->get_uplink_rate())};
}

void NodeLoop::run_iteration(const Wait& wait, TimePoint wakeup_time) {
  now_ = read_clock();
  first_arrival_time_ = kNoDeadline;
  receive_packets();
  const bool has_received = first_arrival_time_ != kNoDeadline;
  const TimePoint event_time =
      std::max(std::min(wait.deadline, wait.is_ended_by_packet ? first_arrival_time_ : kNoDeadline),
               std::exchange(previous_wakeup_time_, wakeup_time));
  // The time at which a task was posted is unknown, so its wake-up gives no sample.
  if (event_time <= wakeup_time) transport_->add_scheduling_delay(now_, wakeup_time - event_time);
  if (engine_->get_next_deadline() <= now_) engine_->handle_timeout(now_);
  if (send_due_packets() || has_received) {
    batch_time_ = wakeup_limiter_.add_traffic(wakeup_time, transport_->get_host_load(),
                                              transport_->get_uplink_rate());
  }
}

bool NodeLoop::send_due_packets() {
  is_socket_full_ = !send_packets({});
  bool has_sent = false;
  for (bool has_more = true; has_more && !is_socket_full_;) {
    batch_.clear();
    now_ = read_clock();
    has_more = transport_->fill_batch(now_, batch_);
    if (batch_.get_packets().empty()) break;
    has_sent = true;
    is_socket_full_ = !send_packets(batch_.get_packets());
    if (is_socket_full_) transport_->handle_backpressure();
  }
  return has_sent;
}

void NodeLoop::handle_link_up(LinkId link_id, const PeerInfo& peer) {
  engine_->handle_link_up(now_, link_id, peer);
}

void NodeLoop::handle_link_down(LinkId link_id) { engine_->handle_link_down(now_, link_id); }

void NodeLoop::handle_packets(TimePoint arrival_time, LinkId link_id,
                              std::span<const ByteSpan> packets) {
  first_arrival_time_ = std::min(first_arrival_time_, arrival_time);
  const auto count_undeferred_symbols = [&] {
    return counters_->accepted_symbol_count - counters_->deferral_delay.get_sample_count();
  };
  const std::uint64_t previous_count = count_undeferred_symbols();
  try {
    transport_->handle_packets(now_, arrival_time, link_id, packets);
  } catch (const InputError& error) {
    engine_->handle_faulty_packet(now_, link_id, error.what());
  }
  if (const std::uint64_t symbol_count = count_undeferred_symbols() - previous_count) {
    now_ = read_clock();
    hop_delays_.add_sample(now_ - arrival_time, symbol_count);
  }
}

}  // namespace blockrelay
