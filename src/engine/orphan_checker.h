// Finds the held blocks that descend from a rejected one through blocks that the index lacks.
#pragma once

#include "engine/ancestor_search.h"
#include "index/refusal_writer.h"

namespace blockrelay {

/// A pass searches from each missing parent of a waiting block. It runs after a rejection and
/// after a start. While a search has found no peer with a header, passes repeat at an interval and
/// for each new peer, without waiting for a long search. The held log is read in pages, so memory
/// is bounded.
class OrphanChecker : public ActionQueue<AdvancedSearch> {
 public:
  using Callback = std::function<void(TimePoint now)>;

  OrphanChecker(const BlockIndex& index, StoreClient& store, const BlockWriter& writer,
                AncestorSearch& search, RefusalWriter& refusals)
      : index_(index), store_(store), writer_(writer), search_(search), refusals_(refusals) {}

  /// Call after a rejection.
  void restart_pass();
  /// Call when an orphan has become held. A peer may have connected since its search.
  void handle_waiting_block(TimePoint now);
  /// Calls callback from check_orphans, when the pass has ended and the index has its results, or
  /// after a timeout.
  void await_pass(TimePoint now, Callback callback);
  void check_orphans(TimePoint now, const LinkSet& links);

 private:
  /// Copied for a job.
  struct Scan {
    enum class Status { kDue, kUnavailable, kFinished };

    LogCursor cursor;
    /// The parents of the waiting blocks before cursor, unless they are stored or delivered.
    std::map<BlockReference, Status> parents;
    /// parents was full, and was emptied.
    bool is_incomplete = false;
    /// No block before this position has a missing parent.
    LogCursor first_cursor;

    void read_entries(BlockStore& store, const LogCursor& log_end);
  };

  void start_due_pass(TimePoint now);
  void continue_pass(TimePoint now, const LinkSet& links);
  void start_scan();

  const BlockIndex& index_;
  StoreClient& store_;
  const BlockWriter& writer_;
  AncestorSearch& search_;
  RefusalWriter& refusals_;
  Scan scan_;
  bool is_scan_running_ = false;
  bool is_pass_running_ = true;
  /// The pass has continued searches of the previous one, which may not have queried a new peer.
  bool has_inherited_searches_ = false;
  /// Where the pass ends. Set by its first scan.
  std::optional<LogCursor> log_end_;
  /// The saves that began before the rejection.
  std::uint64_t preceding_save_count_ = 0;
  std::uint64_t restart_count_ = 0;
  TimePoint next_pass_time_;
  LinkSet previous_links_;
  /// Ordered by their deadlines.
  std::list<std::pair<TimePoint, Callback>> callbacks_;
};

}  // namespace blockrelay
