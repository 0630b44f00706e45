// Decides whether a header connects to the chain's start or the checkpoint.
#pragma once

#include <set>

#include "index/block_index.h"
#include "index/growth_limiter.h"
#include "index/store_client.h"
#include "transport/link_id.h"

namespace blockrelay {

enum class Connection : std::uint8_t {
  kUnknown,      ///< A lookup in the store is due, or the header is not in memory.
  kUnconnected,  ///< The node lacks the header of an ancestor.
  kConnected,
  kRejected,  ///< The header connects through a block that the ledger has rejected.
};

/// The store has the tree's saved headers, and never deletes one. This class has the part that is
/// in memory: the unsaved headers, and those of the blocks in progress. All have passed their
/// checks. A header has the Connection of its store entry, or else that of its parent.
/// - An announced header is saved with its block. Rationale: a commit of its own could delay that
///   of the block, and an abandoned announcement should leave nothing behind.
/// - A header that a peer lists in a log is saved once it connects, within its producer's quota,
///   which also pays for its unsaved ancestors. Rationale: a producer that has used up its quota
///   must not disconnect another producer's blocks.
/// - Beyond kMaxUnsavedCountPerPeer, the peer's highest unsaved leaves are evicted.
/// Complexity for n headers: O(log n) per changed Connection, and O(n log n) for update_headers.
class HeaderTree {
 public:
  /// About 1 MB. A longer unconnected branch connects only from its lowest header upwards.
  static constexpr std::size_t kMaxUnsavedCountPerPeer = 2'048;
  /// The time in which a block in progress may still save its own header after a peer lists it.
  static constexpr Duration kStreamSaveDelay = 1s;

  struct Node {
    enum class Stage : std::uint8_t { kUnsaved, kDue, kSaved };

    SignedHeader header;
    Connection connection = Connection::kUnknown;
    Stage stage = Stage::kUnsaved;
    /// Only the store, and no parent in memory, can decide connection.
    bool requires_lookup = false;
    /// See exclude_branch.
    bool is_excluded = false;
    /// The peers that have listed the header.
    LinkSet sources;
    /// kNoDeadline while only its block or a descendant can cause its save.
    TimePoint save_time = kNoDeadline;
  };

  struct PeerUsage {
    /// The listed headers that wait for a connection or a quota, and those that wait for the store.
    std::size_t blocked_count = 0;
    std::size_t queued_count = 0;
    /// The latest update_headers has evicted one of the peer's headers.
    bool has_eviction = false;

    /// Ancestors are evicted only after their descendants, so their number needs its own limit.
    bool has_ancestor_quota() const { return blocked_count < 2 * kMaxUnsavedCountPerPeer; }
  };

  /// handle_change runs when a Connection has changed, other than that of a header being added.
  HeaderTree(const BlockIndex& index, GrowthLimiter& growth_limiter,
             std::function<void()> handle_change)
      : index_(index),
        growth_limiter_(growth_limiter),
        handle_change_(std::move(handle_change)),
        log_(index.get_totals().header_log_end, index.get_capacity()) {}

  /// Does nothing for a header that is in memory. is_rejected is whether the store has rejected the
  /// block or its parent, if the caller knows that.
  void add_header(const SignedHeader& header, std::optional<bool> is_rejected);
  /// Saves the header from save_time on. Returns false if it is not in memory.
  bool add_source(const BlockId& block_id, LinkId link_id, TimePoint save_time);
  void remove_peer(LinkId link_id);
  /// Call before the save of a connected block, whose commit then includes its unsaved ancestors.
  void save_ancestors(TimePoint now, const Header& header);
  /// Makes the headers due whose save_time is not after save_time, starts the due lookups, and
  /// releases the headers that neither a tracked block nor a peer needs.
  void update_headers(TimePoint now, TimePoint save_time, StoreClient& store,
                      const std::function<bool(const BlockReference&)>& is_tracked);

  /// Returns the headers for the next commit, parents first.
  std::vector<SignedHeader> list_due_headers() const;
  /// Their IDs. The keys increase with each new one, and never repeat.
  const std::map<std::uint64_t, BlockId>& get_due_ids() const { return due_ids_; }
  /// Call once the BlockIndex reflects the commit.
  void handle_commit(std::span<const SignedHeader> headers);
  /// Call after a rejection or an undo, either of which can change any Connection.
  void invalidate_connections(bool is_undo);
  /// The block and its descendants cannot become the tip. That lasts until an undo.
  void exclude_branch(const BlockId& block_id);

  const Node* find_node(const BlockId& block_id) const;
  Connection get_connection(const BlockId& block_id) const;
  /// Returns the first ancestor that is not in memory, or is not above min_height, or is held.
  BlockReference find_branch_parent(BlockReference block, std::uint64_t min_height = 0,
                                    BlockId* child_id = nullptr) const;
  /// Returns the parents that unconnected headers lack.
  std::set<BlockReference> list_missing_parents() const;
  const std::map<BlockId, Node>& get_nodes() const { return nodes_; }
  /// The tail of the header log.
  const HeldLog& get_log() const { return log_; }
  /// Returns true if an unsaved header has been listed since the latest update_headers.
  bool has_new_source() const { return has_new_source_; }
  // These are as of the latest update_headers.
  PeerUsage get_usage(LinkId link_id) const;
  /// Returns true if a listed header is due, so that it must not wait for the commit of a block.
  bool requires_commit() const { return requires_commit_; }
  /// Returns true if a header waits for a lookup.
  bool requires_lookup() const { return requires_lookup_; }

 private:
  Node* find_mutable_node(const BlockId& block_id);
  std::vector<Node*> list_children(const BlockId& parent_id);
  /// Returns what memory shows about the parent, or nothing.
  std::optional<Connection> find_parent_connection(const Header& header) const;
  /// Also sets the descendants that inherit it.
  void set_connection(Node& node, Connection connection);
  void mark_due(TimePoint now, Node* node, const PublicKey& charged_producer);
  void start_lookups(StoreClient& store);
  /// nodes are the untracked ones.
  void release_nodes(TimePoint now, std::vector<Node*> nodes);

  const BlockIndex& index_;
  GrowthLimiter& growth_limiter_;
  std::function<void()> handle_change_;
  std::map<BlockId, Node> nodes_;
  /// Pairs of a parent ID and a child ID.
  std::set<std::pair<BlockId, BlockId>> edges_;
  std::map<std::uint64_t, BlockId> due_ids_;
  std::uint64_t due_count_ = 0;
  /// By link index.
  std::map<std::size_t, PeerUsage> usages_;
  HeldLog log_;
  std::uint64_t generation_ = 0;
  bool is_lookup_running_ = false;
  bool has_new_source_ = false;
  bool requires_commit_ = false;
  bool requires_lookup_ = false;
};

}  // namespace blockrelay
