// The life cycle of every block, from its header to its events.
#pragma once

#include "base/action_queue.h"
#include "fetch/fetcher.h"
#include "index/producer_budget.h"
#include "index/recent_ids.h"
#include "sync/block_progress.h"
#include "sync/header_offer.h"
#include "sync/header_validator.h"

namespace blockrelay {

// The actions of the BlockTracker.
struct StartAssembly {
  SignedHeader header;
};
/// The peer holds a block that is being assembled.
struct AddHolder {
  BlockId block_id{};
  LinkId link_id = 0;
};
struct StartFetch {
  BlockId block_id{};
  FetchPriority priority{};
};
struct ReleaseAssembly {
  BlockReference block;
  bool is_stalled = false;
  LinkSet holders;
};
struct SaveBlock {
  BlockPtr block;
};
/// The block has entered kDelayed.
struct ReportDelay {
  SignedHeader header;
};
/// The block is durable, or is no longer needed.
struct ResolveBlock {
  BlockId block_id{};
};

/// Has one record for each block with a checked header that the node is obtaining, and makes every
/// decision about it. It performs no I/O and calls no component that changes state.
///
///   State       Kept in        Left by
///   lookup      HeaderChecker  admit_header with more evidence. There is no record yet, because a
///                              header that is only a peer's claim must cost only that peer.
///   missing     record         Room in the DownloadWindow, or an announcement: assembling.
///                              Its producer exceeds the StorageBudget: delayed.
///   delayed     record         Room in the StorageBudget: missing.
///   assembling  record         Verification: saving, or missing if too much is unsaved.
///                              A stall or a failed allocation: missing, behind all other blocks.
///                              Invalid contents: rejected.
///   saving      record         The commit: held. A published or composed block starts here.
///   held        BlockIndex     The delivery of its parent: delivered or invalid; see plan_commit.
///   delivered   BlockIndex     Damage, or the undo of its deletion: lookup.
///   rejected    BlockIndex if it was held, else RecentIds. An undo: lookup.
///
/// A missing or delayed record is erased with its last holder. Any record that is not being saved
/// is erased when a decision of the ledger makes it unneeded.
///
/// - An assembling block is fetched unless the Propagation is supplying it; see handle_supply.
/// - Announced blocks and downloads have separate ProducerBudgets. Rationale: a producer's
///   abandoned announcements must not delay one of its blocks on which others have built.
/// - A header that a fetching peer relays gets one attempt. Rationale: nodes would otherwise
/// restart
///   each other's fetches of a block that cannot be completed.
///
/// Worst case: a peer keeps kMaxLogCredit records missing, and a producer keeps two ProducerBudgets
/// of blocks assembling and one StorageBudget on disk. Neither delays another's block.
/// Complexity for n records: O(log n), or O(n log n) for the functions that name no block.
class BlockTracker : public ActionQueue<StartAssembly, AddHolder, StartFetch, ReleaseAssembly,
                                        SaveBlock, ReportDelay, ResolveBlock> {
 public:
  enum class State : std::uint8_t { kMissing, kDelayed, kAssembling, kSaving };

  struct Record {
    /// Has the header, and the times of the latest attempt.
    BlockSummary summary;
    State state = State::kMissing;
    std::vector<LinkId> holders;
    /// The node has held the block before, so the producer set and finality do not apply.
    bool is_lost = false;
    /// Another producer has built on the block.
    bool has_foreign_child = false;
    /// kAssembling: the block counts against the budget of announced blocks.
    bool is_announced = false;
    /// kAssembling: the latest supply, fetched data, completed job or new holder, plus the time
    /// since then during which the block has waited behind other fetches.
    TimePoint progress_time;
    TimePoint poll_time;
    /// An attempt with the current holders has failed at this time.
    std::optional<TimePoint> stall_time;
    int stall_count = 0;
    /// Set in kSaving.
    BlockPtr block;

    const Header& get_header() const { return summary.header.header; }
    const BlockId& get_block_id() const { return summary.header.block_id; }
    LinkSet get_holder_set() const;
  };

  struct Verdict {
    enum class Outcome { kTracked, kUnneeded, kRefused, kRequiresLookup, kRequiresSignature };

    Outcome outcome{};
    /// Set if the refusal is to be reported.
    std::optional<RefusalReason> refusal_reason;
  };

  /// The first stall's timeout; each stall of a block doubles it, so that a slow holder succeeds.
  static constexpr Duration kStallTimeout = 10s;

  BlockTracker(const BlockIndex& index, const HeaderValidator& validator,
               StorageBudget storage_budget)
      : index_(index), validator_(validator), storage_budget_(std::move(storage_budget)) {}

  /// The only way in which a peer's header gets a record. An outcome that requires evidence has
  /// changed nothing.
  Verdict admit_header(TimePoint now, const HeaderOffer& offer);
  /// Does nothing for a block without a record, like remove_holder.
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  void remove_holder(const BlockId& block_id, LinkId link_id);
  void remove_peer(LinkId link_id);
  /// Applies the StorageBudget to the missing and delayed blocks, and starts what fits the window.
  void start_downloads(TimePoint now);

  // These require an assembling block.
  /// Call often. is_supplying is the Propagation's answer, and fetch_time is when fetched data of
  /// the block last arrived, or kDistantPast.
  void handle_supply(TimePoint now, const BlockId& block_id, bool is_supplying,
                     TimePoint fetch_time);
  void handle_assembly_progress(TimePoint now, const BlockId& block_id);
  /// Ends the assembly without a ReleaseAssembly.
  void handle_verified_block(TimePoint now, const BlockPtr& block,
                             const AssemblyStatistics& statistics, TimePoint fetch_time);
  void handle_invalid_block(const BlockId& block_id);
  void handle_allocation_failure(TimePoint now, const BlockId& block_id);

  /// Admits a verified block that has a valid signature and is not assembling, under the checks of
  /// admit_header, and saves it. summary has its start_time and assembly.
  Verdict::Outcome submit_block(TimePoint now, const BlockPtr& block, const IndexLookups& lookups,
                                BlockSummary summary);
  /// The index must need the block. Does nothing if it is being saved.
  void publish_block(TimePoint now, const BlockPtr& block);
  /// Requires a saving block. Returns the times up to its verification.
  BlockSummary handle_finished_save(const BlockId& block_id);

  /// Erases the records that the index or the validator no longer admits, the blocks of
  /// rejected_ids, and their descendants.
  void apply_decisions(std::span<const BlockId> rejected_ids = {});
  void forget_rejections() { rejected_ids_.clear(); }

  const Record* find_record(const BlockId& block_id) const;
  const std::map<BlockReference, Record>& get_records() const { return records_; }
  std::size_t get_count(State state) const { return counts_[static_cast<std::size_t>(state)]; }
  BlockProgress get_progress(const BlockId& block_id) const;
  /// Returns the greatest height that the node expects to fetch, or 0. Ignores delayed blocks, and
  /// the holders of stalled ones.
  std::uint64_t get_max_missing_height() const;
  /// Bounds the memory of a node whose disk is slow or failing.
  bool has_save_capacity(const Header& header) const;
  /// Returns when fetched data of any block last arrived.
  TimePoint get_last_fetch_time() const { return last_fetch_time_; }
  /// Returns true if a stream that a link of this age announces as retained should be declined.
  bool prefers_fetch(const Header& header, Duration link_age) const;
  /// Throws std::logic_error if a cached count or budget contradicts the records.
  void check_invariants() const;

 private:
  /// Returns nothing if a block without a record may get one.
  std::optional<Verdict> check_new_block(const HeaderOffer& offer);
  std::optional<Verdict> check_budgets(const HeaderOffer& offer, const Record* record) const;
  bool has_storage_capacity(const Header& header, bool has_foreign_child) const;
  void apply_storage_budget();

  Record& get_record(const BlockId& block_id, State state);
  /// Returns the existing record if there is one.
  Record& add_record(const SignedHeader& header);
  void erase_record(Record& record);
  void resolve_record(Record& record);
  void set_state(Record& record, State state);
  ProducerBudget* find_budget(const Record& record);
  void mark_foreign_parent(const Record& record);
  void start_assembly(TimePoint now, Record& record, HeaderSource source);
  void stall_assembly(TimePoint now, Record& record);
  void start_save(TimePoint now, Record& record, const BlockPtr& block);
  void record_fetch_time(Record& record, TimePoint fetch_time);

  const BlockIndex& index_;
  const HeaderValidator& validator_;
  StorageBudget storage_budget_;
  std::map<BlockReference, Record> records_;
  std::map<BlockId, Record*> records_by_id_;
  /// Indexed by State.
  std::array<std::size_t, 4> counts_{};
  ProducerBudget announced_budget_;
  ProducerBudget download_budget_;
  ProducerBudget save_budget_;
  // A forgotten ID costs another download.
  RecentIds invalid_ids_;
  RecentIds rejected_ids_;
  RecentIds relayed_ids_;
  bool has_new_rejections_ = false;
  TimePoint last_fetch_time_ = kDistantPast;
  /// The pool supplied most of the latest block since this process started.
  bool is_pool_effective_ = false;
};

}  // namespace blockrelay
