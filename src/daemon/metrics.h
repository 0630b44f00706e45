// The Prometheus form of a NodeReport.
#pragma once

#include <string>

namespace blockrelay {

struct NodeReport;

std::string format_metrics(const NodeReport& report);

}  // namespace blockrelay
