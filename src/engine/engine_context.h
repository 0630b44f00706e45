// What the three parts of the NodeEngine share.
#pragma once

#include "diagnostics/reporter.h"
#include "engine/engine.h"
#include "engine/job_monitor.h"

namespace blockrelay {

/// The period of retries and of coarse timeouts. A shorter one costs idle wake-ups.
constexpr Duration kMaintenanceInterval = 500ms;

struct EngineContext {
  /// The engine's next timeout then starts downloads, saves headers and updates the readiness.
  void request_update() { is_update_due = true; }

  /// Runs the components' actions after each completion.
  JobMonitor job_runner;
  Reporter reporter;
  Transport& transport;
  bool is_update_due = false;
  /// The time of the latest input that has run the actions.
  TimePoint action_time;
  /// The earliest deadline of every component but the Propagation. Any action resets it.
  mutable std::optional<TimePoint> cached_deadline;
};

}  // namespace blockrelay
