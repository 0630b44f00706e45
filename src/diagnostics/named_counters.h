// The names under which the daemon and the simulator report the protocol's counters.
#pragma once

#include "diagnostics/engine_observer.h"
#include "fetch/fetcher.h"
#include "propagation/propagation.h"

namespace blockrelay {

struct NamedCounter {
  /// Ends with "_count" or "_bytes".
  std::string_view name;
  std::uint64_t value;
  std::string_view description;
};

/// Returns the counters that have no label.
std::vector<NamedCounter> list_protocol_counters(const EngineCounters& engine,
                                                 const PropagationCounters& stream,
                                                 const FetchCounters& fetch);

}  // namespace blockrelay
