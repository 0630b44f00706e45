// The C++ interface of a running node.
#pragma once

#include "engine/engine.h"
#include "net/socket_address.h"
#include "pool/transaction_pool.h"
#include "runtime/event_reader.h"
#include "runtime/hints.h"
#include "runtime/publication.h"
#include "runtime/relay_config.h"

namespace blockrelay {

struct NodeExtensions;
struct NodeReport;

struct HeldBlock {
  SignedHeader signed_header;
  BlockState state{};
  /// Null unless the block is still in memory.
  BlockPtr recent_block;
};

struct BlockList {
  /// In the order in which they became held.
  std::vector<HeldBlock> blocks;
  /// The blocks that the node knows and has not refused, but does not hold yet.
  std::vector<BlockId> pending_ids;
};

struct SideBlockPage {
  std::vector<HeldBlock> blocks;
  /// Absent on the last page.
  std::optional<std::uint64_t> next_cursor;
};

/// A publish call has changed nothing, because the peers lag behind this node's earlier blocks.
class OverloadError : public StorageError {
 public:
  using StorageError::StorageError;
};

class BlockUnavailableError : public std::runtime_error {
 public:
  enum class Reason {
    kUnknown,     ///< The node has caught up, and knows no such header or has refused it.
    kPending,     ///< The node knows the header, and is obtaining the block.
    kCatchingUp,  ///< The node may not have learned of the block yet.
    kPruned,
    kRejected,
    kDamaged,  ///< The node fetches the block again.
  };

  BlockUnavailableError(Reason reason, const std::string& message)
      : std::runtime_error(message), reason(reason) {}

  Reason reason;
};

/// Invalid arguments throw InputError, a request that contradicts the node's state throws
/// ConflictError, and a disk failure throws StorageError. Several relays may run in one process.
/// Thread safety: any thread may call any function.
class Relay {
 public:
  /// Opens the store, binds the socket, starts the threads and delivers the recovered blocks.
  explicit Relay(const RelayConfig& config);
  Relay(const RelayConfig& config, const NodeExtensions& extensions);
  /// Notifies the peers, and waits for the running jobs. No call may be in progress, and no
  /// EventReader or HintReader may remain.
  ~Relay();

  TransactionPool& get_pool();
  /// Differs at every start, because a restart loses the handles, and may lose the transactions.
  const std::string& get_pool_epoch() const;

  /// Optional, before building a child of parent_id. Keep the result until publish_block returns.
  std::unique_ptr<Publication> prepare_publication(const BlockId& parent_id);
  /// Sets chain_id, height, producer_key and stream_key, and signs with the node's producer key.
  SignedHeader complete_header(const Header& header);
  /// Returns true if the node can stream a block whose header names stream_key.
  bool has_stream_key(const PublicKey& stream_key);
  // Each change is durable when its function returns, and is safe to repeat. A decision stores
  // the resulting ChainState in state, unless that is null.
  /// Also imports a block that another node has published.
  PublishResult publish_block(const BlockPtr& block);
  /// The tip is then chosen among head_id and its descendants. Without finalized_id, the finalized
  /// block stays.
  void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id = {},
                ChainState* state = nullptr);
  /// Deletes a block and its descendants, and refuses them from now on. This and undo_rejection
  /// throw BlockUnavailableError for a block that was never held.
  void reject_block(const BlockId& block_id, ChainState* state = nullptr);
  void undo_rejection(const BlockId& block_id, ChainState* state = nullptr);
  void prune_blocks(std::uint64_t below_height, ChainState* state = nullptr);
  /// Fetches and accepts the pruned blocks from from_height on again.
  void undo_prune(std::uint64_t from_height, ChainState* state = nullptr);
  void set_producers(const std::vector<Producer>& producers);
  /// Changes the ledger's set, or else the configured one. Returns the result.
  ProducerSet change_producers(const ProducerChange& change);
  std::vector<Producer> get_producers() { return get_producer_set().get_producers(); }
  ProducerSet get_producer_set();

  // Drafts are kept only in memory. An unknown or expired draft_id throws UnknownDraftError.
  /// Without authorization, the node's producer key signs.
  DraftId create_draft(std::uint64_t height,
                       const std::optional<DraftAuthorization>& authorization = {});
  /// first_index is the draft's transaction count before the call. Returns the count after it.
  std::size_t append_to_draft(const DraftId& draft_id, std::size_t first_index, BlockBody body);
  void delete_draft(const DraftId& draft_id);
  /// Returns the draft's transactions, for concatenate_body.
  TransactionSequence get_draft(const DraftId& draft_id);
  /// Like get_draft, but also for a received draft. BlockListReader reads one as handles.
  TransactionSequence read_draft(const DraftId& draft_id);

  /// Throws BlockUnavailableError. A block that is reported as delivered can always be a parent.
  HeldBlock get_block(const BlockId& block_id);
  /// Like get_block, but waits up to timeout for a block that is neither held, pruned nor rejected.
  /// is_cancelled, if set, is polled every 100 ms and ends the wait.
  HeldBlock wait_for_block(const BlockId& block_id, Duration timeout,
                           const std::function<bool()>& is_cancelled = {});
  /// Throws BlockUnavailableError if the node is catching up and holds no block at height.
  BlockList list_blocks(std::uint64_t height);
  /// Returns the saved headers of height's pending blocks, with which a ledger can import them.
  std::vector<SignedHeader> list_pending_headers(std::uint64_t height);
  /// Lists the held blocks other than the tip and its ancestors, oldest first. The first cursor is
  /// 0.
  SideBlockPage list_side_blocks(std::uint64_t cursor, std::size_t max_count);
  /// The same for the held blocks with this extra. Throws BlockUnavailableError instead of an empty
  /// first page while the node is catching up.
  SideBlockPage list_blocks_by_extra(ByteSpan extra, std::uint64_t cursor, std::size_t max_count);
  // These two read the disk, and throw BlockUnavailableError. BlockListReader also uses the blocks
  // in memory, and reads by index or as handles.
  /// Reads up to max_bytes from offset.
  SharedBytes read_transaction_list(const BlockId& block_id, std::size_t offset = 0,
                                    std::size_t max_bytes = kMaxListBytes);
  /// Returns the offset of each chunk in the list, followed by the size of the list.
  std::vector<std::uint32_t> read_chunk_offsets(const BlockId& block_id);

  /// Starts after last_event_id, or at the start of the log if that is empty. Returns null if this
  /// node's log did not issue last_event_id.
  std::unique_ptr<EventReader> open_event_reader(std::string_view last_event_id = {},
                                                 std::uint64_t from_height = 0);
  std::unique_ptr<HintReader> open_hint_reader();

  void add_peer(const PeerAddress& address);
  /// Returns false if node_id is neither configured nor connected.
  bool remove_peer(const NodeId& node_id);
  std::vector<PeerStatus> get_connected_peers();
  std::vector<PeerAddress> get_configured_peers();

  EngineStatus get_status();
  /// runtime/node_report.h defines the result.
  NodeReport collect_report();
  std::uint64_t get_stored_bytes();
  const RelayConfig& get_config() const;
  Logger& get_logger();
  const NodeId& get_node_id() const;
  const PublicKey& get_stream_key() const;
  /// The key with which complete_header signs, if one is configured.
  std::optional<PublicKey> find_producer_key() const;
  SocketAddress get_listen_address() const;
  /// Also accepts peers at that address over TCP. A failure is only logged. Call this after binding
  /// the process's other ports, since one of them may have the same number.
  void listen_on_tcp();

 private:
  /// Starts the repair, and throws BlockUnavailableError.
  [[noreturn]] void report_damage(const BlockId& block_id, const DamagedBlockError& error);

  std::unique_ptr<NodeRuntime> runtime_;
};

}  // namespace blockrelay
