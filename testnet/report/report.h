// Computes report.json, the summary and the exit code from a finished run.
#pragma once

#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// Precondition: every block has a publish_time.
RunResult create_report(const Plan& plan, const RunRecord& record, const RunLabels& labels);

}  // namespace blockrelay::testnet
