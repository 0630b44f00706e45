// The answers to the ledger's decisions.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/input_error.h"

namespace blockrelay {

/// A well-formed request contradicts the node's state (HTTP 409).
class ConflictError : public InputError {
 public:
  using InputError::InputError;
};

/// A failure other than kStorageError has changed nothing.
struct DecisionResult {
  enum class Status { kSuccess, kConflict, kNotHeld, kPruned, kStorageError };

  Status status = Status::kSuccess;
  std::string message;
};

using DecisionCallback = std::function<void(TimePoint now, const DecisionResult& result)>;

}  // namespace blockrelay
