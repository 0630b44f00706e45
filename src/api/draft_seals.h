// Keeps a publish request with draft=ID idempotent.
#pragma once

#include <map>
#include <mutex>

#include "crypto/sha256.h"

namespace blockrelay {

class Relay;
class TransactionSequence;
struct BlockBody;

/// A draft that a publish request names is sealed: it accepts no further transaction, so that a
/// repetition of the request builds the same block. Thread safety: any thread.
class DraftSeals {
 public:
  /// relay must outlive this object.
  explicit DraftSeals(Relay& relay) : relay_(relay) {}

  /// Adds a seal, and returns the draft's transactions. Throws UnknownDraftError.
  TransactionSequence seal_draft(const Hash& draft_id);
  /// Reverts one call of seal_draft, whose request was refused.
  void remove_seal(const Hash& draft_id);
  /// As Relay::append_to_draft, but throws ConflictError if body would extend a sealed draft.
  std::size_t append_to_draft(const Hash& draft_id, std::size_t first_index, BlockBody body);

 private:
  void erase_ended_drafts();

  Relay& relay_;
  std::mutex mutex_;
  std::map<Hash, std::size_t> seal_counts_;
};

}  // namespace blockrelay
