// The interface through which sans-I/O code moves computation and disk access off its thread.
#pragma once

#include <cstddef>
#include <functional>

#include "base/clock.h"

namespace blockrelay {

/// Selects a job's thread pool, metric label and simulated cost. Each comment defines byte_count.
enum class JobKind {
  kHashBlock,       ///< Transaction list bytes.
  kBuildManifest,   ///< Transaction list bytes.
  kEncodeSymbols,   ///< Transaction list bytes.
  kSignBatches,     ///< Symbol bytes.
  kMatchPool,       ///< Transaction list bytes. Includes manifest decoding and gathering.
  kPrepareDecoder,  ///< Transaction list bytes.
  kRecoverBlock,    ///< Transaction list bytes. Includes verification of the recovered chunks.
  kVerifyChunks,    ///< Chunk bytes.
  kServeChunks,     ///< Reply bytes, built from memory.
  kComposeBlock,    ///< The result of get_composition_bytes.
  kWriteBlock,      ///< File bytes.
  kWriteExtents,    ///< Bytes appended to an early write, a reference file or the pool log.
  kFindReferences,  ///< The bytes of the transaction IDs that a save looks up in the pool log.
  kReadBlock,       ///< Bytes read.
  kUpdateIndex,     ///< 0. One durable index transaction.
};

struct Job {
  JobKind kind;
  std::size_t byte_count = 0;
  /// Runs on a worker thread, concurrently with other jobs. Must not throw, and must share
  /// ownership of any state that its submitter can release.
  std::function<void()> run;
  /// Runs on the event loop thread after run, and never inside submit_job. It is skipped if the
  /// node stops first.
  std::function<void(TimePoint now)> complete;
};

class JobRunner {
 public:
  virtual ~JobRunner() = default;
  /// Thread safety: event loop thread only. Jobs may complete in any order.
  virtual void submit_job(Job job) = 0;
};

}  // namespace blockrelay
