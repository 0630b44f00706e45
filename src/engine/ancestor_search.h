// Follows a block's parent IDs through the index, the tracked headers and the peers' headers.
#pragma once

#include "engine/block_tracker.h"
#include "sync/gap_finder.h"

namespace blockrelay {

/// Rejecting a block raises max_refused_height, and no undo lowers it.
inline bool has_had_rejections(const BlockIndex& index) {
  return index.get_totals().max_refused_height > 0;
}

/// A lookup has completed, so a search can continue.
struct AdvancedSearch {};

/// Runs any number of searches for a rejected ancestor, each in constant memory. A block counts as
/// its own ancestor. A peer's header needs no check here, because its hash is the requested ID.
class AncestorSearch : public ActionQueue<FoundGap, AdvancedSearch> {
 public:
  struct Result {
    enum class Outcome {
      kConnected,    ///< No ancestor is rejected.
      kUnavailable,  ///< No peer has supplied the header of an ancestor.
      kRejected,
    };

    Outcome outcome{};
    /// For kRejected: the entry that makes the index reject the block, unless it does so already.
    std::optional<RefusedBlock> refusal;
    /// If entries divide the path into several gaps, refusal is for the lowest and this for the
    /// highest.
    std::optional<RefusedBlock> upper_refusal;
  };

  AncestorSearch(const BlockTracker& tracker, StoreClient& store)
      : tracker_(tracker), store_(store) {}

  /// Starts or continues the search from block, and returns its result once it has one. If all of
  /// links lack a header, the search still waits until min_query_duration after its query.
  /// From deadline on, it returns kUnavailable while the search waits for a peer.
  std::optional<Result> poll_search(TimePoint now, const BlockReference& block,
                                    const LinkSet& links, Duration min_query_duration,
                                    TimePoint deadline = kNoDeadline);
  /// Ends the searches that were not polled since the last call, and starts the due lookups.
  void finish_polling();
  void cancel_searches();

  /// These return true if a search has waited for the answer.
  bool handle_header(const SignedHeader& header);
  bool handle_absence(LinkId link_id, const BlockId& block_id);

 private:
  struct Search {
    enum class Stage { kLookupDue, kLookupRunning, kQueryDue, kQueryRunning };

    /// The lowest known ancestor.
    BlockReference ancestor;
    /// The highest block above ancestor such that none of those from it down has an index entry.
    std::optional<BlockReference> unindexed_block;
    std::optional<BlockReference> first_unindexed_block;
    Stage stage = Stage::kLookupDue;
    TimePoint query_time;
    LinkSet queried_links;
    LinkSet unanswered_links;
    std::optional<Result> result;
    bool is_polled = false;

    void move_to_parent(std::uint64_t height, const BlockId& parent_id);
    void follow_entries(BlockStore& store);
  };

  void start_lookups();

  const BlockTracker& tracker_;
  StoreClient& store_;
  /// Keyed by the first block.
  std::map<BlockId, Search> searches_;
  bool is_lookup_running_ = false;
};

}  // namespace blockrelay
