// The daemon's response to signals.
#pragma once

#include <future>
#include <thread>

#include "daemon/log_writer.h"

namespace blockrelay {

/// Directs SIGINT, SIGTERM and SIGHUP to a SignalMonitor. Call it before any thread starts.
void block_monitored_signals();

/// Ends the process with status 0 if this object still exists 4 s after SIGINT or SIGTERM.
/// Rationale: a thread may be blocked for ever, and the store is consistent at all times.
class SignalMonitor {
 public:
  /// The arguments must outlive this object.
  SignalMonitor(const Logger& logger, const LogWriter& log_writer);
  ~SignalMonitor();

  void wait_for_stop_signal() { stop_signal_.get_future().wait(); }

 private:
  void monitor_signals(const Logger& logger, const LogWriter& log_writer);

  std::promise<void> stop_signal_;
  std::promise<void> destruction_;
  std::future<void> is_destroyed_ = destruction_.get_future();
  std::jthread thread_;
};

}  // namespace blockrelay
