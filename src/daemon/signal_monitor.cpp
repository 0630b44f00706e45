#include "daemon/signal_monitor.h"

#include <unistd.h>

#include <csignal>

#include "base/best_effort.h"

namespace blockrelay {
namespace {

/// Exceeds the time that the API gives its responses in progress. A blocked log adds 1 s, and
/// the process must exit within 5 s.
constexpr Duration kShutdownTimeout = 3s;

sigset_t get_monitored_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void block_monitored_signals() {
  const sigset_t signals = get_monitored_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

SignalMonitor::SignalMonitor(const Logger& logger, const LogWriter& log_writer)
    : thread_([&] { monitor_signals(logger, log_writer); }) {}

SignalMonitor::~SignalMonitor() {
  destruction_.set_value();
  kill(getpid(), SIGHUP);  // Ends sigwait.
}

void SignalMonitor::monitor_signals(const Logger& logger, const LogWriter& log_writer) {
  pthread_setname_np(pthread_self(), "signal");
  const sigset_t signals = get_monitored_signals();
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0 && signal_number == SIGHUP) {
    if (is_destroyed_.wait_for(0s) == std::future_status::ready) return;
    try_allocating([&] {
      logger.write_log(LogSeverity::kWarning,
                       "SIGHUP ignored; restart the node to change its configuration");
    });
  }
  try_allocating([&] {
    logger.write_log(LogSeverity::kInfo, "node stopping",
                     {{"signal", signal_number == SIGINT ? "SIGINT" : "SIGTERM"}});
  });
  stop_signal_.set_value();
  if (is_destroyed_.wait_for(kShutdownTimeout) == std::future_status::ready) return;
  try_allocating([&] {
    logger.write_log(LogSeverity::kWarning,
                     "shutdown timeout; exiting without the blocked threads");
    log_writer.flush_lines();
  });
  std::_Exit(0);
}

}  // namespace blockrelay
