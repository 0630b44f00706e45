// Learns which needed blocks each peer holds.
#pragma once

#include "base/action_queue.h"
#include "sync/block_progress.h"
#include "sync/cursor_table.h"
#include "sync/header_offer.h"
#include "sync/peer_work_queue.h"
#include "sync/query_schedule.h"
#include "sync/readiness.h"
#include "sync/skipped_ranges.h"
#include "transport/transport.h"

namespace blockrelay {

/// The peer holds the block of this unchecked header. handle_header_verdict must answer.
struct ReceivedHeader {
  LinkId link_id = 0;
  SignedHeader header;
};
/// The peer holds a block whose header the node has checked.
struct FoundHolder {
  LinkId link_id = 0;
  BlockId block_id{};
};
struct LostHolder {
  LinkId link_id = 0;
  BlockId block_id{};
  /// The peer has answered that it does not hold the block. Otherwise its entry was skipped.
  bool is_absent = false;
};

struct PeerTip {
  LinkId link_id = 0;
  BlockReference block;
  /// The peer has reported another tip before on this link, or had none.
  bool has_advanced = false;
  /// The peer may yet supply the header of a missing block.
  bool has_pending_headers = false;
  /// The peer holds a backlog of delayed blocks, of which the node may not keep every header.
  bool has_skipped_delayed_blocks = false;
};

/// Reads each peer's held log, and obtains the header of each needed entry from that peer. An entry
/// is unresolved until its block is durable, refused, pruned, or absent from the peer, and the
/// peer's saved cursor never passes an unresolved entry.
/// - Up to kRetainedEntryCount blocked entries use no credit, and further ones are skipped.
///   Rationale: lost or delayed blocks must neither hide the blocks after them nor be forgotten,
///   and memory must stay bounded.
/// - Before a producer has used up its retained entries, the reader returns to its first skipped
///   one, refills its share, and resumes where it was. Rationale: later blocks would otherwise take
///   the producer's disk rate. All skipped entries are also read again after an interval.
/// - All limits are per peer, and nothing is shared before a header has passed its checks, so a
///   lying peer delays only its own log.
/// Handlers throw InputError if the peer violates the protocol.
class SyncClient : public ActionQueue<ReceivedHeader, FoundHolder, LostHolder, FinishedLookup> {
 public:
  /// The blocked entries of a peer that are not skipped, in equal shares per producer. A refill
  /// takes two subscriptions, of which a peer answers one per second, and half of this count lasts
  /// 2.5 s at the default disk rate.
  static constexpr std::size_t kRetainedEntryCount = 768;

  /// Returns nothing unless the block is tracked.
  using ProducerQuery = std::function<std::optional<PublicKey>(const BlockId& block_id)>;

  SyncClient(const BlockIndex& index, BlockProgressQuery get_progress, ProducerQuery get_producer,
             PeerWorkQueue& work_queue, Transport& transport, CursorTable cursors);

  void add_peer(LinkId link_id, const NodeId& node_id);
  void remove_peer(LinkId link_id);
  /// Reads every log from its start if policy_digest has changed; see CursorTable.
  void set_policy_digest(const Hash& policy_digest);
  void relabel_cursors(const Hash& policy_digest) { cursors_.relabel_cursors(policy_digest); }

  void handle_message(TimePoint now, LinkId link_id, const LogEntriesMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const HeadersMessage& message);
  /// The checks of a ReceivedHeader have ended, and the BlockProgressQuery reflects their result.
  void handle_header_verdict(LinkId link_id, const BlockId& block_id);
  /// The block is durable, or is not needed under the current policy.
  void resolve_block(const BlockId& block_id);
  /// Asks the peers in links whether they hold the block, regardless of the cursors.
  void query_block(const BlockReference& block, const LinkSet& links);
  /// The same for one peer, unless it was asked within kRequeryInterval.
  void query_missing_blocks(TimePoint now, LinkId link_id, const std::set<BlockReference>& blocks);
  /// Queries damaged blocks, repeats failed lookups and unanswered requests, and skips entries.
  void run_maintenance(TimePoint now);

  /// Returns true if the peer's log was read to its end, and every needed header has arrived.
  bool is_synchronised(LinkId link_id) const;
  bool is_at_log_end(LinkId link_id) const { return peers_.at(link_id).is_at_log_end; }
  bool is_any_synchronised() const;
  /// Returns true while the node may lack a block that a peer held when its log was first read.
  bool has_initial_entries() const;
  bool has_skipped_delayed_blocks() const;
  /// Returns the height of the tip that the peer claims, or 0 if it has reported none.
  std::uint64_t get_tip_height(LinkId link_id) const;
  LogProgress get_log_progress(LinkId link_id) const;
  /// Returns the claims of the peers that are not catching up.
  std::vector<PeerTip> get_peer_tips() const;
  /// Returns the median of the first tip heights that the peers in links reported while ready.
  /// The other peers count too if they are ahead of this node, or have not reported yet.
  std::optional<std::uint64_t> find_initial_tip_height(const LinkSet& links) const;
  /// Returns the serialized cursors if they have changed since the last call.
  std::optional<Bytes> poll_cursor_record();
  /// Throws std::logic_error if a peer's state exceeds its limits.
  void check_invariants() const;

 private:
  struct UnresolvedEntry {
    enum class Stage {
      kLookup,      ///< The store may have the block.
      kRequested,   ///< The header is queued, requested or being checked.
      kUnanswered,  ///< The peer could not read the block.
      kTracked,     ///< The header has passed its checks.
    };

    /// As the peer has claimed.
    std::uint64_t height = 0;
    /// Identifies the LogEntriesMessage that contained the entry.
    std::uint64_t page_index = 0;
    /// The range of the latest message that contained the entry.
    LogRange page;
    Stage stage = Stage::kLookup;
  };

  struct Peer {
    NodeId node_id{};
    std::uint64_t subscription_id = 0;
    std::uint64_t page_count = 0;
    /// The page_count at the first end of the log.
    std::uint64_t initial_page_count = UINT64_MAX;
    /// The messages that did not end the log.
    std::size_t partial_page_count = 0;
    LogPosition read_position;
    /// Set during a refill: where reading continues afterwards.
    std::optional<LogPosition> resume_position;
    /// No message has answered the latest subscription.
    bool is_subscription_pending = false;
    bool is_at_log_end = false;
    std::size_t sync_depth = 0;
    std::optional<PeerTip> tip;
    /// That of the first message in which the peer was not catching up.
    std::optional<std::uint64_t> initial_tip_height;
    std::size_t credit = 0;
    std::map<BlockId, UnresolvedEntry> unresolved_entries;
    /// The unresolved entries that use no credit, as of the latest maintenance.
    std::size_t retained_count = 0;
    SkippedRanges skipped;
    /// From before the entries of absent blocks to the first log end reported after the latest
    /// absence. end_offset is UINT64_MAX until that report.
    std::optional<LogRange> absence_range;
    /// When the log is read again from the first skipped entry to its end.
    TimePoint reread_time = kNoDeadline;
    /// Lasts until no entry is skipped, and the unresolved ones are fewer than kMaxLogCredit.
    bool has_skipped_delayed_blocks = false;
    bool is_lookup_running = false;
    QuerySchedule queries;
    std::set<BlockReference> queued_requests;
    std::vector<BlockReference> sent_requests;
    /// The value of page_count when sent_requests was sent.
    std::uint64_t request_page_count = 0;
    std::size_t unchecked_header_count = 0;
    /// The retries of kUnanswered entries continue at this ID.
    BlockId next_retry_id{};

    LogPosition get_resolved_position() const;
    /// Stays at the start of absence_range until the resolved position exceeds its end. An earlier
    /// cursor may precede the decision that deleted a block, so a restored log would accept it.
    /// That includes the end itself: a peer's store commits a decision before its log reports it.
    LogPosition get_saved_position() const;
    bool has_pending_headers() const;
    void resolve_entry(const BlockId& block_id);
  };

  using Stage = UnresolvedEntry::Stage;

  /// Discards the peer's entries, and subscribes from cursor.
  void restart_log(LinkId link_id, Peer& peer, const LogCursor& cursor);
  void subscribe_to_log(LinkId link_id, Peer& peer, const LogPosition& position);
  /// Moves an entry on from Stage::kLookup, unless it needs a lookup that is not in lookups.
  void advance_entry(LinkId link_id, Peer& peer, const BlockId& block_id,
                     const IndexLookups& lookups);
  void start_lookup(TimePoint now, LinkId link_id, Peer& peer);
  void handle_absence(LinkId link_id, Peer& peer, const BlockId& block_id);
  void query_damaged_blocks();
  static void retry_unanswered_entries(Peer& peer);
  void skip_blocked_entries(TimePoint now, LinkId link_id, Peer& peer);
  /// Starts or ends a refill, or reads all skipped entries again, if that is due.
  void update_subscription(TimePoint now, LinkId link_id, Peer& peer);
  /// Returns the start of the skipped range whose producer has the fewest entries before it, if
  /// they are fewer than half of its share. During a refill, returns read_position while a range
  /// that starts there has less than a whole share before it.
  std::optional<LogPosition> find_refill_position(const Peer& peer) const;
  /// Sends the next header request and new credit, if they are due.
  void send_requests(LinkId link_id, Peer& peer);

  const BlockIndex& index_;
  BlockProgressQuery get_progress_;
  ProducerQuery get_producer_;
  PeerWorkQueue& work_queue_;
  Transport& transport_;
  CursorTable cursors_;
  std::map<LinkId, Peer> peers_;
  /// The start of the batch of damaged blocks that is being queried.
  BlockReference next_damaged_block_;
  bool is_damaged_batch_queried_ = false;
};

}  // namespace blockrelay
