// The bridge's errors, and the log of its lasting states. Any other exception is retried.
#pragma once

#include <optional>
#include <stdexcept>

#include "base/logger.h"

namespace blockrelay {

/// Ends the bridge, because the node or the relay refuses its credentials.
class CredentialsError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The head or the publication cannot advance in the current state of the node and the relay.
class ChainBlockedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Logs a condition when it begins or changes.
class ConditionLog {
 public:
  void report_condition(const Logger& logger, std::string_view message,
                        const std::optional<std::string>& reason) {
    if (reason && reason != reason_)
      logger.write_log(LogSeverity::kWarning, message, {{"reason", *reason}});
    reason_ = reason;
  }

 private:
  std::optional<std::string> reason_;
};

}  // namespace blockrelay
