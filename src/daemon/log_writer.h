// Writes the log to the standard error stream.
#pragma once

#include <memory>

#include "base/logger.h"

namespace blockrelay {

enum class LogFormat { kText, kJson };

/// A thread writes the log, so that a blocked reader of the log cannot block the node; the oldest
/// lines are then dropped.
class LogWriter {
 public:
  explicit LogWriter(LogFormat format);
  /// Waits until every line is written.
  ~LogWriter();

  /// The result must not be called after this object's end.
  LogSink get_sink() const;
  /// Waits at most 1 s for the queued lines. Returns false if the reader has not taken them.
  bool flush_lines() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
