// The verdict of a run.
#pragma once

#include "testnet/report/observations.h"

namespace blockrelay::testnet {

/// The exit status of blockrelay-testnet.
enum class ExitCode { kSuccess = 0, kPromiseViolated = 1, kRunFailed = 2, kLatencyMissed = 3 };

/// A violation of one of promises 1 to 4.
struct Violation {
  int promise = 0;
  NodeIndex node = 0;
  BlockId block_id{};
  std::string message;
};

struct RunResult {
  ExitCode exit_code = ExitCode::kSuccess;
  std::vector<Violation> violations;
  /// Why a run that reached its end is invalid, such as a fault that did not take effect.
  std::vector<std::string> failures;
  /// The contents of report.json.
  std::string report_json;
  /// The same in a few readable lines.
  std::string summary;
};

}  // namespace blockrelay::testnet
