// The hashing of a transaction list that may still be arriving.
#pragma once

#include "base/parallel.h"
#include "block/block.h"

namespace blockrelay {

/// Extends a body's transaction_ids and chunk_roots to the transactions that its offsets cover.
/// While tasks run, the caller may append to the list and the offsets, but must not move either.
/// The functions throw only std::bad_alloc. Thread safety: one caller at a time.
class ListHasher {
 public:
  /// body must outlive this object.
  explicit ListHasher(BlockBody& body) : body_(body) {}

  /// Passes the further transactions to other threads, as far as they fill tasks.
  void start_tasks();
  /// Returns when no task is running, and at least the transactions below end_index are hashed.
  void finish_tasks(std::size_t end_index = 0);

 private:
  /// Returns the end of the next task, or nothing if the transactions do not fill one.
  std::optional<std::size_t> find_task_end() const;
  /// The task has the further transactions below end_index, or those up to a chunk boundary.
  std::function<void()> create_task(std::size_t end_index);

  BlockBody& body_;
  /// The chunks of which a task has only a part, so that it cannot compute the root.
  std::vector<std::size_t> split_chunk_indexes_;
  TaskQueue tasks_;
};

}  // namespace blockrelay
