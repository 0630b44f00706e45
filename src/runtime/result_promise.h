// Passes one result from the network thread to a waiting thread.
#pragma once

#include <future>
#include <optional>

#include "index/block_store.h"

namespace blockrelay {

/// An unfulfilled std::promise allocates in its destructor, which terminates a process that is out
/// of memory. This one yields an empty result instead.
template <typename Value>
class ResultPromise {
 public:
  ~ResultPromise() {
    if (!has_value_) promise_.set_value(std::nullopt);
  }

  std::future<std::optional<Value>> get_future() { return promise_.get_future(); }

  void set_value(Value value) {
    has_value_ = true;
    promise_.set_value(std::move(value));
  }

 private:
  std::promise<std::optional<Value>> promise_;
  bool has_value_ = false;
};

/// Returns the value of a promise that only the engine owns. Throws StorageError if a restart of
/// the engine destroys the promise; the request may then have taken effect or not.
template <typename Value>
Value wait_for_result(std::future<std::optional<Value>>& future) {
  if (std::optional<Value> result = future.get()) return std::move(*result);
  throw StorageError("the node ran out of memory; repeat the request");
}

}  // namespace blockrelay
