// Learns which needed blocks each peer holds.
#pragma once

#include "engine/local_chain.h"
#include "sync/chain_monitor.h"
#include "sync/log_client.h"

namespace blockrelay {

/// Reads the held logs, and tells the BlockTracker each block's holders. An entry is resolved once
/// its block is durable, refused or pruned.
/// - Up to kRetainedEntryCount blocked entries use no credit, in equal shares per producer, and the
///   higher ones are skipped. Rationale: lost or delayed blocks must neither hide the blocks after
///   them nor be forgotten, and memory must stay bounded.
/// - Once a producer has used up half of its share, the header tree supplies its next pending
///   blocks as entries. Rationale: later blocks would otherwise take the producer's storage rate.
class HolderClient final : public LogClient {
 public:
  HolderClient(LocalChain& chain, PeerWorkQueue& work_queue, Transport& transport,
               CursorTable cursors)
      : LogClient(HeaderSource::kHeldLog, work_queue, transport, std::move(cursors)),
        chain_(chain) {}

  void add_peer(LinkId link_id, const PeerInfo& peer);
  void remove_peer(LinkId link_id);
  void handle_entries(TimePoint now, LinkId link_id, const LogEntriesMessage& message);
  void handle_headers(TimePoint now, LinkId link_id, const HeadersMessage& message);
  void handle_header_verdict(TimePoint now, LinkId link_id, const BlockId& block_id);
  /// The block is durable, or is not needed under the current policy.
  void resolve_block(const BlockId& block_id);
  /// Asks the peers in links whether they hold the block, regardless of the cursors.
  void query_block(const BlockReference& block, const LinkSet& links);
  /// Continues each log, and asks for the blocks in gaps at most once per kRequeryInterval. A peer
  /// without a header log is asked for missing_parents too.
  void send_requests(TimePoint now, const std::set<BlockReference>& gaps,
                     const std::set<BlockReference>& missing_parents);
  /// Queries damaged and unanswered blocks, and skips and refills entries.
  void run_maintenance(TimePoint now);

  /// Returns true if the peer's log was read to its end, and every needed header has arrived.
  bool is_synchronised(LinkId link_id) const {
    return !has_entry_below(peers_.at(link_id), Stage::kTracked);
  }
  /// Returns true while the node may lack a block that a peer held when its log was first read.
  bool has_initial_entries() const;
  bool has_skipped_delayed_blocks() const;
  /// Returns the height of the tip that the peer claims, or 0 if it has reported none.
  std::uint64_t get_tip_height(LinkId link_id) const {
    return holders_.at(link_id).tip.block.height;
  }
  /// Returns the lowest of those heights, or UINT64_MAX without a peer.
  std::uint64_t get_min_tip_height() const;
  /// Returns the claims of the peers that are not catching up.
  std::vector<PeerTip> get_peer_tips() const;
  /// Returns the median of the first tip heights that the peers in links reported while ready.
  /// The other peers count too if they are ahead of this node, or have not reported yet.
  std::optional<std::uint64_t> find_initial_tip_height(const LinkSet& links) const;
  /// Throws std::logic_error if a peer's state exceeds its limits.
  void check_invariants() const;

 private:
  struct Holder {
    bool has_header_log = false;
    /// Has the default block until the peer reports one.
    PeerTip tip;
    /// That of the first message in which the peer was not catching up.
    std::optional<std::uint64_t> initial_tip_height;
    /// The lowest skipped block of each producer.
    std::map<PublicKey, BlockReference> backlogs;
    bool is_refill_running = false;
    /// The retries of kUnanswered entries continue at this ID.
    BlockId next_retry_id{};
  };

  /// Also returns true before the log's end.
  static bool has_entry_below(const Peer& peer, Stage stage);
  Stage check_entry(TimePoint now, LinkId link_id, const BlockId& block_id, Entry& entry) override;
  /// Makes the peer no holder of the block until its log is read again.
  void drop_entry(TimePoint now, Peer& peer, const BlockId& block_id);
  void query_damaged_blocks();
  void skip_blocked_entries(TimePoint now, Peer& peer, Holder& holder);
  void refill_entries(TimePoint now, Peer& peer, Holder& holder);

  LocalChain& chain_;
  std::map<LinkId, Holder> holders_;
  /// The start of the batch of damaged blocks that is being queried.
  BlockReference next_damaged_block_;
  bool is_damaged_batch_queried_ = false;
};

}  // namespace blockrelay
