// When the kernel lets a network thread that shares its core run.
#pragma once

#include <algorithm>

#include "testnet/simulator/cost_table.h"

namespace blockrelay::testnet {

/// Linux lets a waking thread preempt another only if it has not had more than its share of the
/// core. Otherwise it runs at the next tick, and the wait counts towards its share.
class ThreadScheduler {
 public:
  explicit ThreadScheduler(Duration tick_phase) : tick_phase_(tick_phase) {}

  /// now is the end of the thread's latest iteration.
  TimePoint find_start_time(TimePoint now, TimePoint event_time) const {
    if (event_time >= now || !has_exceeded_share_) return std::max(now, event_time);
    // The caller may repeat the call at the returned tick, which must not postpone the start.
    const Duration elapsed = (now.time_since_epoch() + tick_phase_) % kSchedulerTick;
    return now + (kSchedulerTick - elapsed) % kSchedulerTick;
  }

  /// tick_wait is the time for which the thread has been runnable.
  void start_iteration(Duration tick_wait) {
    wait_credit_ = std::min(wait_credit_ + tick_wait, kSchedulerTick);
    total_wait_ += tick_wait;
    has_exceeded_share_ = false;
  }

  /// Returns the time that passes while the thread, with share of a core, computes for cost.
  Duration run_thread(Duration cost, double share) {
    const Duration fair_wait = std::chrono::round<Duration>(cost / share) - cost;
    const Duration wait = std::max(Duration{}, fair_wait - wait_credit_);
    wait_credit_ -= fair_wait - wait;
    has_exceeded_share_ |= wait > 0s;
    total_wait_ += wait;
    return cost + wait;
  }

  Duration get_total_wait() const { return total_wait_; }

 private:
  Duration tick_phase_;
  /// What the thread has waited for a tick, and need not wait again while it runs.
  Duration wait_credit_{};
  Duration total_wait_{};
  bool has_exceeded_share_ = false;
};

}  // namespace blockrelay::testnet
