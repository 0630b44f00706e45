// What the parts of a Fetcher share.
#pragma once

#include <deque>
#include <map>

#include "fetch/fetcher.h"

namespace blockrelay {

struct FetchContext {
  const BlockLookup& blocks;
  Transport& transport;
  JobRunner& job_runner;
  std::map<BlockId, BlockAssembly*> assemblies;
  FetchCounters counters;
  std::deque<Fetcher::Action> actions;
};

}  // namespace blockrelay
