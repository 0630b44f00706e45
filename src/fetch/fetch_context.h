// What the parts of a Fetcher share.
#pragma once

#include <deque>
#include <map>

#include "fetch/fetcher.h"

namespace blockrelay {

/// Returns true if the pool has supplied enough of the block to be worth a peer's requests.
inline bool has_pool_match(const BlockAssembly& assembly) {
  const AssemblyStatistics& statistics = assembly.get_statistics();
  return statistics.matched_time &&
         4 * statistics.matched_transaction_count >= assembly.get_header().header.transaction_count;
}

struct FetchContext {
  const BlockLookup& blocks;
  Transport& transport;
  JobRunner& job_runner;
  std::map<BlockId, BlockAssembly*> assemblies;
  FetchCounters counters;
  std::deque<Fetcher::Action> actions;
};

}  // namespace blockrelay
