// The answers to the ledger's decisions.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/input_error.h"
#include "index/block_store.h"

namespace blockrelay {

/// The state directly after a decision. The fields are as in EngineStatus.
struct ChainState {
  BlockReference tip;
  std::optional<BlockReference> head;
  std::optional<BlockReference> finalized;
  std::uint64_t prune_height = 0;
};

/// A failure other than kStorageError has changed nothing.
struct DecisionResult {
  enum class Status { kSuccess, kConflict, kNotHeld, kPruned, kStorageError };

  Status status = Status::kSuccess;
  std::string message;
  /// Valid for kSuccess.
  ChainState state;
};

using DecisionCallback = std::function<void(TimePoint now, const DecisionResult& result)>;

}  // namespace blockrelay
