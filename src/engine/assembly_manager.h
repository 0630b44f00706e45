// Owns the blocks that are being reconstructed, and decides when to fetch or release each.
#pragma once

#include <deque>

#include "engine/missing_blocks.h"
#include "engine/producer_budget.h"
#include "engine/reporter.h"
#include "fetch/fetcher.h"
#include "propagation/propagation.h"

namespace blockrelay {

class AssemblyHost {
 public:
  virtual ~AssemblyHost() = default;
  virtual PoolSnapshot get_known_transactions(const Header& header) = 0;
  virtual void handle_verified_block(TimePoint now, const BlockPtr& block,
                                     BlockSummary summary) = 0;
  virtual void handle_invalid_block(TimePoint now, const SignedHeader& header) = 0;
  /// The block was released for lack of progress.
  virtual void handle_stalled_block(TimePoint now, const BlockId& block_id) = 0;
};

/// Only handle_timeout, release_block and job completions call the Propagation, so the other
/// functions are safe inside its calls to the engine.
class AssemblyManager {
 public:
  struct Entry {
    std::unique_ptr<BlockAssembly> assembly;
    BlockOrigin origin;
    ProducerBudget* budget;
    TimePoint start_time;
    /// The latest supply by the Propagation, fetched data, completed job or new holder, plus the
    /// time since then during which the block has waited behind other fetches.
    TimePoint progress_time;
    std::optional<TimePoint> fetch_start_time;
    std::optional<TimePoint> first_fetched_time;
  };

  struct Dependencies {
    AssemblyHost& host;
    Propagation& propagation;
    Fetcher& fetcher;
    const MissingBlocks& missing_blocks;
    JobRunner& job_runner;
    Reporter& reporter;
    AssemblyFactory create_assembly;
  };

  explicit AssemblyManager(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// Announced and held blocks have separate budgets. Rationale: a producer's abandoned
  /// announcements must not delay one of its blocks on which other producers have built.
  const ProducerBudget& get_budget(BlockOrigin origin) const {
    return budgets_[origin == BlockOrigin::kSynchronisation];
  }
  /// Precondition: the header has passed all checks, and its block has no assembly.
  void start_assembly(TimePoint now, const SignedHeader& header, BlockOrigin origin);
  /// No peer is known to hold the block of a relayed header, so it counts as announced, and gets
  /// one attempt. Rationale: nodes would otherwise restart each other's fetches of a block that
  /// cannot be completed.
  bool accepts_relayed_header(const SignedHeader& header) const;
  /// Has the precondition of start_assembly.
  void start_relayed_assembly(TimePoint now, const SignedHeader& header);
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  /// Ends an assembly with a block that the Propagation has verified.
  void submit_verified_block(TimePoint now, const BlockPtr& block);
  void release_block(TimePoint now, BlockId block_id);

  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return entries_.empty() ? kNoDeadline : poll_time_; }

  BlockAssembly* find_assembly(const BlockId& block_id) const;
  const std::map<BlockId, Entry>& get_entries() const { return entries_; }
  /// Returns when fetched data of any block last arrived.
  TimePoint get_last_fetch_time() const { return last_fetch_time_; }
  /// Returns true if the pool supplied most of the latest block since this process started.
  bool is_pool_effective() const { return is_pool_effective_; }

 private:
  void add_entry(TimePoint now, const SignedHeader& header, BlockOrigin origin,
                 BlockOrigin budget_origin);
  void handle_update(TimePoint now, BlockId block_id, const AssemblyUpdate& update);
  void finish_assembly(TimePoint now, const AssemblyUpdate& update);
  void poll_entry(TimePoint now, const BlockId& block_id, Entry& entry);
  void record_fetch_progress(const BlockId& block_id, Entry& entry);
  void start_fetch(TimePoint now, Entry& entry);
  void erase_entry(TimePoint now, const BlockId& block_id);

  Dependencies dependencies_;
  std::map<BlockId, Entry> entries_;
  std::array<ProducerBudget, 2> budgets_;
  /// The latest blocks of start_relayed_assembly, oldest first.
  std::deque<BlockId> relayed_ids_;
  TimePoint poll_time_ = kNoDeadline;
  TimePoint last_poll_time_ = kDistantPast;
  TimePoint last_fetch_time_ = kDistantPast;
  bool is_pool_effective_ = false;
};

}  // namespace blockrelay
