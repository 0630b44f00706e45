// The life cycle of every block, from its header to its events.
#pragma once

#include "base/action_queue.h"
#include "engine/block_record.h"
#include "fetch/fetcher.h"
#include "index/header_tree.h"
#include "index/recent_ids.h"
#include "sync/block_progress.h"
#include "sync/header_offer.h"
#include "sync/header_validator.h"

namespace blockrelay {

// The actions of the BlockTracker.
/// set_assembly or handle_allocation_failure must answer.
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
  FetchMode mode{};
};
/// The block has obtained the reservation for which it was waiting.
struct ResumeMatch {
  BlockId block_id{};
};
/// The block has left kAssembling. Its fetch must end before assembly is destroyed.
struct ReleaseAssembly {
  BlockId block_id{};
  std::unique_ptr<BlockAssembly> assembly;
};
/// The node must stop serving the block from memory.
struct ReleaseBlock {
  BlockId block_id{};
};
struct ReportStall {
  BlockReference block;
  LinkSet holders;
};
struct SaveBlock {
  BlockPtr block;
  EarlyOffer early_offer;
};
/// The block has entered kDelayed.
struct ReportDelay {
  SignedHeader header;
};
/// The block is durable, or is no longer needed.
struct ResolveBlock {
  BlockId block_id{};
};

/// Has one record for each block with a checked header that the node is obtaining or has in memory,
/// and makes every decision about it. It performs no I/O.
///
///   State       Left by
///   missing     Room in the DownloadWindow, or an announcement: assembling.
///               Its producer exceeds the GrowthLimit, as do its descendants': delayed.
///   delayed     The end of either condition: missing.
///   assembling  Verification: saving, or verified if too much is unsaved or the header does not
///               connect.
///               A stall or a failed allocation: missing, behind all other blocks.
///               Invalid contents: erased.
///   verified    The end of both conditions: saving. It keeps its reservation unless the disk
///               fails.
///               Eviction from the BlockCache without one: missing.
///   saving      The commit: held. A published or composed block starts here.
///   held        The end of its streams and its eviction: erased. Damage: missing.
///
/// A header that is only a peer's claim has no record, because it must cost only that peer. A
/// missing or delayed record is erased with its last holder. Any record that is not being saved is
/// erased when a decision of the ledger makes it unneeded. The BlockIndex has the durable states.
///
/// - A block is downloaded, given memory or saved only while its header connects. Its symbols are
///   forwarded regardless. Rationale: it may descend from a rejected block.
/// - An assembling block is fetched unless the Propagation is supplying it, or its stream waits
///   behind that of its parent; see handle_supply.
/// - An announced block is charged for its symbols until its match or fetch needs memory for the
///   whole block. It then waits for a reservation, lowest height first, and still forwards symbols.
///   Excess symbols release the highest block. Rationale: a refused stream has to be fetched, and
///   delivery waits for the lowest block.
/// - Without a reservation, a block that must be fetched from holders waits for the DownloadWindow.
///   Rationale: a backlog would otherwise take the memory of new streams, which then expire.
/// - Announced blocks and downloads have separate ProducerBudgets. Rationale: a producer's
///   abandoned announcements must not delay one of its blocks that a peer holds.
/// - A download that its producer's limits refuse is charged to the producer of any descendant.
///   Rationale: a producer could otherwise stop the chain by using up its limits after a block on
///   which others have built, and an exemption would let two producers evade them.
/// - The start of a branch goes first if its producer has no download, and needs no room in the
///   window if it raises the tip. Rationale: another producer can sign any number of lower blocks.
/// - A header that a fetching peer relays gets one attempt. Rationale: nodes would otherwise
///   restart each other's fetches of a block that cannot be completed.
///
/// Worst case: a peer keeps kMaxLogCredit records missing, and a producer keeps three
/// ProducerBudgets of blocks assembling and stores blocks at its GrowthLimit. Neither delays
/// another's block. Complexity for n records: O(log n), or O(n log n) for the functions that name
/// no block.
class BlockTracker
    : public ActionQueue<StartAssembly, AddHolder, StartFetch, ResumeMatch, ReleaseAssembly,
                         ReleaseBlock, ReportStall, SaveBlock, ReportDelay, ResolveBlock> {
 public:
  using Record = BlockRecord;
  using State = BlockRecord::State;
  using Reservation = BlockRecord::Reservation;

  struct Verdict {
    enum class Outcome { kTracked, kUnneeded, kRefused, kRequiresLookup, kRequiresSignature };

    Outcome outcome{};
    /// Set if the refusal is to be reported.
    std::optional<RefusalReason> refusal_reason;
    bool has_rejected_parent = false;
  };

  struct Supply {
    /// The Propagation's answer.
    bool is_supplying = false;
    /// When fetched data of the block last arrived.
    TimePoint fetch_time = kDistantPast;
    /// All symbols that the block has received.
    std::size_t symbol_bytes = 0;
    bool has_stream = false;
  };

  /// The first stall's timeout; each stall of a block doubles it, so that a slow holder succeeds.
  static constexpr Duration kStallTimeout = 10s;

  BlockTracker(const BlockIndex& index, HeaderTree& tree, const HeaderValidator& validator,
               GrowthLimiter& growth_limiter)
      : index_(index), tree_(tree), validator_(validator), growth_limiter_(growth_limiter) {}

  /// The only way in which a peer's header gets a record or enters the tree. An outcome that
  /// requires evidence has changed nothing.
  Verdict admit_header(TimePoint now, const HeaderOffer& offer);
  /// Does nothing for a block without a record, like remove_holder.
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  void remove_holder(const BlockId& block_id, LinkId link_id);
  void remove_peer(LinkId link_id);
  /// Applies the GrowthLimit to the missing and delayed blocks, and starts what fits the window.
  /// gaps has the missing ancestors of each producer's waiting blocks.
  void start_downloads(TimePoint now, const std::multimap<PublicKey, BlockId>& gaps);

  // These require an assembling block.
  BlockAssembly& set_assembly(const BlockId& block_id, std::unique_ptr<BlockAssembly> assembly);
  void set_early_offer(const BlockId& block_id, EarlyOffer offer);
  /// As in AssemblyContext. ResumeMatch follows if it returns false.
  bool reserve_memory(const BlockId& block_id);
  /// Data of the assembling block has arrived at start_time, which may precede its header.
  void set_start_time(const BlockId& block_id, TimePoint start_time);
  /// Call often. Returns true if the block has begun to wait for start_downloads.
  bool handle_supply(TimePoint now, const BlockId& block_id, const Supply& supply);
  /// Call after handle_supply. Releases the highest blocks of a producer with too many symbols.
  void release_excess_symbols();
  void handle_assembly_progress(TimePoint now, const BlockId& block_id);
  void handle_verified_block(TimePoint now, const BlockPtr& block,
                             const AssemblyStatistics& statistics, TimePoint fetch_time);
  void handle_invalid_block(const BlockId& block_id);
  void handle_allocation_failure(TimePoint now, const BlockId& block_id);

  /// Admits a verified block that has a valid signature and is not assembling, under the checks of
  /// admit_header, and saves it. summary has its start_time and assembly.
  Verdict submit_block(TimePoint now, const SaveBlock& save, const IndexLookups& lookups,
                       BlockSummary summary);
  /// Returns false if submit_block would not track the block, whatever the lookups.
  bool would_admit(const SignedHeader& header) const;
  /// The index must need the block. Does nothing if it is being saved.
  void publish_block(TimePoint now, const BlockPtr& block);
  /// Requires a saving block. Returns the times up to its verification.
  BlockSummary handle_finished_save(TimePoint now, const BlockId& block_id, bool is_stored);
  /// Adds a record for a stored block that the node has read. Returns false if it has one, or is
  /// discarded.
  bool add_held_block(const SignedHeader& header);
  /// Moves the verified and held blocks on. find_block returns a block of the BlockCache, or null.
  void update_verified_blocks(TimePoint now, bool has_disk_failure,
                              const std::function<BlockPtr(const BlockId&)>& find_block,
                              const std::function<bool(const BlockId&)>& has_stream);

  /// Erases the records that the index, the tree or the validator no longer admits.
  void apply_decisions();
  /// Returns true if the node would obtain the block of a checked header that it has not held.
  bool is_expected(const SignedHeader& header) const;

  /// Returns null for a held block.
  const Record* find_record(const BlockId& block_id) const { return find_mutable_record(block_id); }
  BlockAssembly* find_assembly(const BlockId& block_id) const;
  std::vector<const BlockAssembly*> list_assemblies() const;
  bool has_unfinished_blocks() const { return !records_by_id_.empty(); }
  /// Returns true if the block is pruned, or is known to be rejected.
  bool is_discarded(const SignedHeader& header) const;
  const std::map<BlockReference, Record>& get_records() const { return records_; }
  std::size_t get_count(State state) const { return counts_[static_cast<std::size_t>(state)]; }
  BlockProgress get_progress(const BlockId& block_id) const;
  /// Returns the greatest height that the node expects to fetch, or 0. Ignores delayed and
  /// unconnected blocks, and the holders of stalled ones except on a branch that is arriving.
  std::uint64_t get_max_missing_height() const;
  /// Returns true if streams alone supply every unfinished block that a peer holds.
  bool is_following_streams() const;
  /// Returns true if a damaged block is queued for a download, or is being assembled or saved.
  bool is_repairing() const;
  /// Bounds the memory of a node whose disk is slow or failing.
  bool has_save_capacity(const Header& header) const;
  std::size_t get_unsaved_bytes() const { return save_budget_.get_total_usage().byte_count; }
  /// Returns when fetched data of any block last arrived.
  TimePoint get_last_fetch_time() const { return last_fetch_time_; }
  /// Also counts the slow streams of blocks that peers hold, because they can supply a catch-up.
  TimePoint get_last_transfer_time() const {
    return std::max(last_fetch_time_, last_slow_stream_time_);
  }
  /// Returns true if a stream that a link of this age announces as retained should be declined.
  bool prefers_fetch(const Header& header, Duration link_age) const;
  /// Returns true if any stream of the assembling block should be declined, because it would only
  /// delay the lower blocks.
  bool is_left_to_fetch(const BlockId& block_id) const;
  /// Throws std::logic_error if a cached count or budget contradicts the records.
  void check_invariants() const;

 private:
  Verdict check_offer(const HeaderOffer& offer) const;
  // These return nothing if the offer passes.
  std::optional<Verdict> check_new_block(const HeaderOffer& offer) const;
  std::optional<Verdict> check_budgets(const HeaderOffer& offer) const;
  bool exceeds_growth_limit(const SignedHeader& header) const;
  Verdict admit_tree_header(TimePoint now, const HeaderOffer& offer);
  void add_rejected_header(TimePoint now, const HeaderOffer& offer);
  /// A block that the node has held counts as connected.
  Connection get_connection(const Record& record) const;

  void assign_descendant_producers(const std::multimap<PublicKey, BlockId>& gaps);
  void update_delay(Record& record);
  /// Returns the producer or else the descendant's producer, if its limits admit the download.
  std::optional<PublicKey> find_charged_producer(const Record& record, bool must_be_idle) const;
  /// Returns true if the block is probably the next one of its branch to be delivered.
  bool is_branch_start(const Header& header) const;

  Record* find_mutable_record(const BlockId& block_id) const;
  Record& get_record(const BlockId& block_id, State state);
  /// Returns the existing record if there is one.
  Record& add_record(const SignedHeader& header);
  void erase_record(Record& record);
  void resolve_record(Record& record);
  void set_state(Record& record, State state);
  /// sign is 1 to charge the record to the budget that it uses, if any, or -1 to undo that.
  void charge_budget(const Record& record, int sign);
  void set_reservation(Record& record, Reservation reservation, const PublicKey& charged_producer);
  /// Gives the free capacity of announced_budget_ to the lowest blocks that wait for it.
  void grant_reservations();
  void start_assembly(TimePoint now, Record& record, HeaderSource source,
                      const PublicKey& charged_producer);
  void start_fetch(TimePoint now, Record& record);
  void stall_assembly(TimePoint now, Record& record);
  void return_to_missing(Record& record);
  bool can_save(const Record& record) const;
  void save_or_defer(TimePoint now, Record& record, SaveBlock save);
  void start_save(TimePoint now, Record& record, SaveBlock save);
  void record_fetch_time(Record& record, TimePoint fetch_time);

  const BlockIndex& index_;
  HeaderTree& tree_;
  const HeaderValidator& validator_;
  GrowthLimiter& growth_limiter_;
  std::map<BlockReference, Record> records_;
  /// Omits the held blocks.
  std::map<BlockId, Record*> records_by_id_;
  /// Indexed by State.
  std::array<std::size_t, Record::kStateCount> counts_{};
  ProducerBudget symbol_budget_;
  ProducerBudget announced_budget_;
  ProducerBudget download_budget_;
  ProducerBudget save_budget_;
  // A forgotten ID costs another download.
  RecentIds invalid_ids_;
  RecentIds relayed_ids_;
  TimePoint last_fetch_time_ = kDistantPast;
  TimePoint last_slow_stream_time_ = kDistantPast;
  /// The pool supplied most of the latest block near the tip since this process started.
  bool is_pool_effective_ = false;
  /// The same for the latest streamed block at any height.
  bool is_pool_current_ = false;
};

}  // namespace blockrelay
