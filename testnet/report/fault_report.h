// The faults of report.json: how soon and how fast their nodes caught up.
#pragma once

#include "testnet/report/json.h"
#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// Returns one object for each element of plan.faults.
Json report_faults(const Plan& plan, const RunRecord& record);

}  // namespace blockrelay::testnet
