#include "api/draft_seals.h"

#include <fmt/core.h>

#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// Exceeds the number of drafts that a node can have.
constexpr std::size_t kMaxSealedDraftCount = 16;

}  // namespace

TransactionSequence DraftSeals::seal_draft(const DraftId& draft_id) {
  const std::lock_guard lock(mutex_);
  if (seal_counts_.size() >= kMaxSealedDraftCount) erase_ended_drafts();
  TransactionSequence draft = relay_.get_draft(draft_id);
  ++seal_counts_[draft_id];
  return draft;
}

void DraftSeals::remove_seal(const DraftId& draft_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = seal_counts_.find(draft_id);
  if (entry != seal_counts_.end() && --entry->second == 0) seal_counts_.erase(entry);
}

std::size_t DraftSeals::append_to_draft(const DraftId& draft_id, std::size_t first_index,
                                        BlockBody body) {
  const std::lock_guard lock(mutex_);
  // The relay itself refuses any other first_index that does not repeat an append.
  if (seal_counts_.contains(draft_id) && body.get_transaction_count() > 0 &&
      first_index == relay_.get_draft(draft_id).get_transaction_count()) {
    throw ConflictError(fmt::format(
        "draft_id={} is published with transaction_count={}, and accepts no further transaction",
        to_hex(draft_id), first_index));
  }
  return relay_.append_to_draft(draft_id, first_index, std::move(body));
}

void DraftSeals::erase_ended_drafts() {
  std::erase_if(seal_counts_, [&](const auto& entry) {
    try {
      relay_.get_draft(entry.first);
      return false;
    } catch (const UnknownDraftError&) {
      return true;
    }
  });
}

}  // namespace blockrelay
