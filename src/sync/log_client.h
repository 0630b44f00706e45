// Reads one log of each peer, and obtains the headers of its needed entries.
#pragma once

#include "base/action_queue.h"
#include "sync/cursor_table.h"
#include "sync/header_offer.h"
#include "sync/peer_work_queue.h"
#include "sync/readiness.h"
#include "transport/transport.h"

namespace blockrelay {

/// A lookup has completed, which may have resolved a peer's last entries.
struct FinishedLookup {};
/// A peer has answered that it does not hold the block.
struct AbsentBlock {
  BlockId block_id{};
};

/// What the HeaderClient and the HolderClient share. They decide when an entry is resolved.
/// - A saved cursor never passes an unresolved entry. If one is dropped, the cursor stays, and the
///   log is read again from there after kRequeryInterval.
/// - All limits are per peer, and nothing is shared before a header has passed its checks, so a
///   lying peer delays only its own log.
/// The owner answers each HeaderOffer with handle_header_verdict. Handlers throw InputError if the
/// peer violates the protocol.
class LogClient : public ActionQueue<HeaderOffer, FinishedLookup, AbsentBlock> {
 public:
  /// A shorter interval obtains a skipped or missing block sooner, and costs more messages while no
  /// peer supplies it.
  static constexpr Duration kRequeryInterval = 30s;
  /// The blocked entries of a peer that use no credit.
  static constexpr std::size_t kRetainedEntryCount = 768;

  LogClient(HeaderSource source, PeerWorkQueue& work_queue, Transport& transport,
            CursorTable cursors)
      : work_queue_(work_queue),
        source_(source),
        transport_(transport),
        cursors_(std::move(cursors)) {}
  virtual ~LogClient() = default;

  void add_peer(LinkId link_id, const NodeId& node_id) { peers_[link_id] = {link_id, node_id}; }
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }
  /// Reads every log from its start if policy_digest has changed; see CursorTable.
  void set_policy_digest(const Hash& policy_digest);
  void relabel_cursors(const Hash& policy_digest) { cursors_.relabel_cursors(policy_digest); }
  void handle_entries(TimePoint now, LinkId link_id, const LogEntriesMessage& message);

  /// Returns nothing for a peer that was not added.
  std::optional<LogProgress> find_progress(LinkId link_id) const;
  /// Returns the serialized cursors if they have changed since the last call.
  std::optional<Bytes> poll_cursor_record() { return cursors_.poll_record(); }

 protected:
  enum class Stage {
    kLookup,      ///< The store may have what the entry offers.
    kRequested,   ///< The header is queued, requested or being checked.
    kUnanswered,  ///< The peer could not read the block.
    kTracked,     ///< The header has passed its checks, and the block is unfinished.
    kResolved,
  };

  struct Entry {
    /// As the peer has claimed.
    std::uint64_t height = 0;
    /// The index of the latest message that contained the entry, and the cursor before it. An entry
    /// that is not from the log has those of the next message.
    std::uint64_t page_index = 0;
    LogCursor page_cursor;
    Stage stage = Stage::kLookup;
    /// Known from Stage::kTracked on, and for a block from the header tree.
    std::optional<PublicKey> producer_key;
  };

  struct Peer {
    LinkId link_id = 0;
    NodeId node_id{};
    std::uint64_t subscription_id = 1;
    bool is_subscribed = false;
    std::size_t credit = 0;
    LogCursor read_cursor;
    bool is_at_log_end = false;
    std::uint64_t page_count = 0;
    /// The page_count at the first end of the log.
    std::uint64_t initial_page_count = UINT64_MAX;
    /// The messages that did not end the log.
    std::size_t partial_page_count = 0;
    std::size_t sync_depth = 0;
    std::map<BlockId, Entry> entries;
    /// The entries that use no credit.
    std::size_t retained_count = 0;
    /// Set if an entry after the saved cursor was dropped.
    TimePoint reread_time = kNoDeadline;
    bool requires_lookup = false;
    bool is_lookup_running = false;
    TimePoint lookup_retry_time = kDistantPast;
    std::map<BlockReference, TimePoint> query_times;
    std::set<BlockReference> queued_requests;
    std::vector<BlockReference> sent_requests;
    /// The path_length of sent_requests, and the page_count when they were sent.
    std::size_t path_length = 1;
    std::uint64_t request_page_count = 0;
    std::size_t unchecked_header_count = 0;

    bool is_read() const {
      return is_at_log_end && !requires_lookup && !is_lookup_running && queued_requests.empty() &&
             sent_requests.empty() && unchecked_header_count == 0;
    }
    void schedule_reread(TimePoint now) {
      reread_time = std::min(reread_time, now + kRequeryInterval);
    }
    void resolve_entry(const BlockId& block_id);
    /// Returns at most max_count of blocks that no call has returned within kRequeryInterval.
    std::vector<BlockReference> take_due_queries(TimePoint now,
                                                 const std::set<BlockReference>& blocks,
                                                 std::size_t max_count);
  };

  /// Returns the stage that memory shows for an entry of the link, and records what the link has.
  virtual Stage check_entry(TimePoint now, LinkId link_id, const BlockId& block_id,
                            Entry& entry) = 0;
  /// A new entry starts in at least min_stage.
  void add_entry(TimePoint now, Peer& peer, const BlockReference& block, Stage min_stage,
                 const std::optional<PublicKey>& producer_key = {});
  /// Does nothing without such an entry.
  void advance_entry(TimePoint now, Peer& peer, const BlockId& block_id, Stage min_stage);
  /// Sends the subscription, the lookup, the request and the credit that are due.
  void continue_log(TimePoint now, Peer& peer);
  void send_request(Peer& peer, std::vector<BlockReference> blocks, std::size_t path_length = 1);
  /// Offers the headers of a reply, and returns the requested blocks that it lacks.
  std::vector<BlockReference> finish_request(Peer& peer, std::vector<SignedHeader> headers);
  void save_cursor(const Peer& peer);

  PeerWorkQueue& work_queue_;
  std::map<LinkId, Peer> peers_;
  /// The header log omits lower entries.
  std::uint64_t min_height_ = 0;

 private:
  static void end_subscription(Peer& peer);
  void subscribe_to_log(Peer& peer);
  void start_lookup(TimePoint now, Peer& peer);
  /// Sends the first message on the held log, and the second on the header log.
  void send_message(const Peer& peer, const SyncMessage& held_message,
                    const SyncMessage& header_message);
  bool is_header_log() const { return source_ == HeaderSource::kHeaderLog; }

  HeaderSource source_;
  Transport& transport_;
  CursorTable cursors_;
};

}  // namespace blockrelay
