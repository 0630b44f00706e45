// Learns which needed blocks each peer holds.
#pragma once

#include "engine/block_reader.h"
#include "engine/missing_blocks.h"
#include "sync/cursor_table.h"

namespace blockrelay {

/// No call re-enters the SyncClient.
class SyncHost {
 public:
  virtual ~SyncHost() = default;
  /// Returns a header that is in memory and has passed all checks, or null.
  virtual const SignedHeader* find_checked_header(const BlockId& block_id) = 0;
  /// Returns true if the block is being assembled or saved.
  virtual bool is_block_in_progress(const BlockId& block_id) const = 0;
  /// Returns false if the header is refused.
  virtual bool check_header(TimePoint now, LinkId link_id, const SignedHeader& header) = 0;
  /// The peer was added to the holders of a missing block.
  virtual void handle_holder(TimePoint now, LinkId link_id, const SignedHeader& header) = 0;
  /// A peer has answered that it does not hold the block.
  virtual void handle_absent_block(const BlockId& block_id) = 0;
  /// A lookup in the store has completed, which may have resolved a peer's last entries.
  virtual void handle_resolved_entries(TimePoint now) = 0;
};

/// Reads each peer's held log, obtains the header of each needed entry from that peer, and adds the
/// block to MissingBlocks. An entry is unresolved until its block is durable, refused, pruned, or
/// absent from the peer; the peer's cursor never passes an unresolved entry. An entry outside the
/// working set is first looked up in the store.
/// All limits are per peer, and nothing is shared before a header has passed its checks, so a lying
/// peer delays only its own log. Handlers throw InputError if the peer violates the protocol.
class SyncClient {
 public:
  SyncClient(SyncHost& host, const BlockIndex& index, BlockReader& reader,
             MissingBlocks& missing_blocks, Transport& transport, CursorTable cursors);

  void add_peer(LinkId link_id, const NodeId& node_id);
  void remove_peer(LinkId link_id);
  /// Forgets all entries and holders, and reads every log from its cursor in cursors.
  void replace_cursors(CursorTable cursors);

  void handle_message(TimePoint now, LinkId link_id, const LogEntriesMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const HeadersMessage& message);

  /// The block is durable or will never be needed.
  void resolve_block(const BlockId& block_id);
  /// Resolves the blocks that the index no longer needs.
  void resolve_pruned_blocks();
  /// Asks the peers in links whether they hold the block, regardless of the cursors.
  void query_block(const BlockReference& block, const LinkSet& links);
  /// Queries some of the damaged blocks; repeated calls cover all of them.
  void query_damaged_blocks();
  /// Repeats the header requests that a peer could not answer, and the failed lookups.
  void send_pending_requests();

  /// Returns true if the peer's log was read to its end, and every needed header has arrived.
  bool is_synchronised(LinkId link_id) const;
  bool are_all_synchronised() const;
  /// Returns the lowest sync_depth of the peers if all are catching up, and otherwise
  /// kMaxSyncDepth.
  std::size_t get_peer_sync_depth() const;
  /// Returns the serialized cursors if they have changed since the last call.
  std::optional<Bytes> poll_cursor_record();
  /// Throws std::logic_error if a peer's state exceeds its limits.
  void check_invariants() const;

 private:
  struct UnresolvedEntry {
    /// As the peer has claimed.
    std::uint64_t height = 0;
    /// Identifies the LogEntriesMessage that contained the entry.
    std::uint64_t page_index = 0;
    /// The position before that message.
    LogCursor preceding_cursor;
    bool has_header = false;
  };

  struct Peer {
    NodeId node_id{};
    std::uint64_t subscription_id = 0;
    std::uint64_t page_count = 0;
    LogCursor read_cursor;
    bool is_at_log_end = false;
    std::size_t sync_depth = 0;
    std::size_t credit = 0;
    std::map<BlockId, UnresolvedEntry> unresolved_entries;
    /// The unresolved entries that the store may have.
    std::set<BlockId> pending_lookups;
    /// Identifies the running lookup, or is 0.
    std::uint64_t lookup_id = 0;
    std::set<BlockReference> queued_requests;
    std::vector<BlockReference> sent_requests;
    /// The value of page_count when sent_requests was sent.
    std::uint64_t request_page_count = 0;

    LogCursor get_resolved_cursor() const;
    void resolve_entry(const BlockId& block_id);
  };

  void enqueue_query(const BlockReference& block, const LinkSet& links);
  void subscribe_to_log(LinkId link_id, Peer& peer);
  /// Such a block is known to be needed, so it requires no lookup.
  bool is_being_obtained(const BlockId& block_id) const;
  void obtain_header(TimePoint now, LinkId link_id, Peer& peer, const BlockReference& block);
  void start_lookup(LinkId link_id, Peer& peer);
  void handle_lookup_result(TimePoint now, LinkId link_id, std::span<const BlockId> block_ids,
                            const std::set<BlockId>& stored_ids);
  void handle_header(TimePoint now, LinkId link_id, const SignedHeader& header);
  void handle_absence(LinkId link_id, Peer& peer, const BlockId& block_id);
  const SignedHeader* find_checked_header(const BlockId& block_id);
  void add_holder(TimePoint now, LinkId link_id, Peer& peer, const SignedHeader& header);
  void send_header_request(LinkId link_id, Peer& peer);
  void send_credit(LinkId link_id, Peer& peer);

  SyncHost& host_;
  const BlockIndex& index_;
  BlockReader& reader_;
  MissingBlocks& missing_blocks_;
  Transport& transport_;
  CursorTable cursors_;
  std::map<LinkId, Peer> peers_;
  BlockReference next_damaged_block_;
  std::uint64_t lookup_count_ = 0;
};

}  // namespace blockrelay
