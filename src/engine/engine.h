// The sans-I/O node, which the daemon and the simulator both drive.
#pragma once

#include <variant>

#include "diagnostics/engine_observer.h"
#include "draft/composition.h"
#include "draft/draft_object.h"
#include "fetch/fetcher.h"
#include "index/block_index.h"
#include "index/decision_result.h"
#include "index/growth_limiter.h"
#include "index/index_lookups.h"
#include "index/producer_set.h"
#include "peers/peer_manager.h"
#include "propagation/propagation.h"

namespace blockrelay {

/// Four times a producer's budget of concurrent blocks, in about 50 kB.
constexpr std::size_t kDefaultWorkingSetSize = 256;

struct EngineConfig {
  Hash chain_id{};
  /// Used unless set_producers has ever succeeded on this store.
  std::vector<Producer> producers;
  std::optional<SigningKey> producer_key;
  /// Signs the symbols of the blocks whose headers the ledger signs.
  std::optional<SigningKey> stream_key;
  /// Saved, so that it still applies to a later startup without one.
  std::optional<BlockReference> checkpoint;
  /// If set, the blocks below finalized_height - retain_height_count are pruned.
  std::optional<std::uint64_t> retain_height_count;
  /// A producer's blocks beyond this limit are delayed.
  GrowthLimit growth_limit;
  /// The memory for drafts, of which each producer may use half. 0 disables them.
  std::uint64_t max_draft_bytes = kDefaultMaxDraftBytes;
  PeerManagerConfig peers;
  FetchConfig fetch;
  /// The number of index entries, and of held log entries, in memory. Any value from 1 is correct;
  /// a smaller one causes more lookups in the store.
  std::size_t working_set_size = kDefaultWorkingSetSize;
};

/// The references must outlive the engine, and store must outlive its jobs. The driver must not
/// run a job's completion after destroying the engine.
struct EngineDependencies {
  Transport& transport;
  Connector& connector;
  JobRunner& job_runner;
  BlockStore& store;
  EngineObserver& observer;
  PropagationFactory create_propagation;
  AssemblyFactory create_assembly;
  /// Optional. Called on the event loop thread.
  std::function<PoolSnapshot()> get_pool_snapshot;
  /// Optional. Frees the transactions of a held block if the pool is nearly full. Called in a job.
  std::function<void(std::span<const Hash> transaction_ids)> evict_transactions;
  /// Only for a simulation whose nodes share one copy of each block. If set, it supplies the block
  /// of each complete delta, and drafts are neither copied nor hashed.
  std::function<BlockPtr(const BlockId& block_id)> find_modelled_block;
};

struct EngineStatus {
  /// Empty if the node is ready.
  std::string not_ready_reason;
  bool is_catching_up = false;
  /// The node has caught up with its peers' headers, so it may deny that a block exists.
  bool has_all_headers = false;
  /// The first block delivered at the greatest height, among the head and its descendants if there
  /// is a head; initially the checkpoint, or the chain ID at height 0.
  BlockReference tip;
  std::optional<BlockReference> head;
  std::optional<BlockReference> finalized;
  /// False while the producer set is that of the configuration.
  bool has_ledger_producers = false;
  std::uint64_t prune_height = 0;
  std::size_t peer_count = 0;
  Reachability reachability = Reachability::kUnknown;
  std::size_t held_block_count = 0;
  /// Held blocks whose parent is not delivered.
  std::size_t undelivered_block_count = 0;
  std::size_t assembling_block_count = 0;
  /// Blocks with a checked header that a peer holds and this node needs.
  std::size_t missing_block_count = 0;
  std::size_t unsaved_block_count = 0;
  bool is_pool_log_active = false;
  std::size_t damaged_block_count = 0;
  /// Blocks that peers hold and that wait because their producer exceeds its GrowthLimit.
  std::size_t delayed_block_count = 0;
  /// The drafts that this node has spread or received, and the memory that they are charged.
  std::size_t draft_count = 0;
  std::uint64_t draft_bytes = 0;
  /// The conditions that need the operator now; at most one of each kind.
  std::vector<OperatorWarning> warnings;

  bool is_ready() const { return not_ready_reason.empty(); }
};

/// What the engine has in memory for blocks and drafts.
struct EngineResources {
  std::size_t record_count = 0;
  std::size_t cached_block_count = 0;
  std::size_t stream_count = 0;
  std::size_t early_write_count = 0;
  std::uint64_t draft_bytes = 0;
  /// The headers without a record. Omits the rejected ones, of which a few stay.
  std::size_t header_count = 0;

  bool operator==(const EngineResources&) const = default;
};

struct PeerStatus {
  PeerInfo info;
  LinkId link_id = 0;
  TimePoint connect_time;
  LinkStatistics link;
  /// This node has the header of every block that the peer has announced.
  bool is_synchronised = false;
};

/// Selects one block by its ID, or all blocks at a height.
using BlockSelector = std::variant<BlockId, std::uint64_t>;

struct PublishResult {
  /// Empty if the block is held. Otherwise the block may still spread and become held.
  std::string storage_error;
  /// False if the block was held or being saved before the call.
  bool is_new = false;
  /// The block's state when it became held. A prune may have deleted it since.
  BlockState state = BlockState::kDelivered;
  /// With either of these the call has changed nothing, and storage_error only describes the cause.
  /// The peers are too far behind.
  bool is_overloaded = false;
  /// A decision has taken effect while the call was waiting. A repetition gets the exact result.
  bool requires_repetition = false;
};

/// A callback runs exactly once unless the call throws or the engine is destroyed, possibly before
/// the call returns. It may call only the engine's const functions.
using PublishCallback = std::function<void(TimePoint now, const PublishResult& result)>;
/// storage_error is empty if the change is durable and in effect.
using WriteCallback = std::function<void(TimePoint now, const std::string& storage_error)>;

/// Uses no socket, file, thread or clock: equal inputs produce equal outputs. It makes itself the
/// transport's listener, so the driver passes packets to Transport::handle_packets. After any
/// packet, job completion or non-const call, the driver polls the transport and sets a timer for
/// the earlier of the two deadlines. Thread safety: event loop thread only. now never decreases.
class Engine {
 public:
  virtual ~Engine() = default;

  /// The peer has agreed on the chain and wire version. The engine adds and removes the transport's
  /// links.
  virtual void handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) = 0;
  /// Not called for a link that the engine closed through the Connector.
  virtual void handle_link_down(TimePoint now, LinkId link_id) = 0;
  virtual void handle_address_change(LinkId link_id, const IpAddress& ip_address,
                                     std::uint16_t port) = 0;
  virtual void handle_probe(const IpAddress& ip_address, std::uint16_t port) = 0;
  /// Transport::handle_packets has thrown an InputError. Bans the peer and closes the link.
  virtual void handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) = 0;
  virtual void handle_timeout(TimePoint now) = 0;
  /// O(1). May have expired already. Excludes the transport's deadline.
  virtual TimePoint get_next_deadline() const = 0;

  // The next two functions throw LookupRequired for a block or parent outside the working set.
  /// Sets chain_id, height, producer_key and stream_key, and signs the header. Throws ConflictError
  /// if the node has no producer key or parent_id is not delivered.
  virtual SignedHeader complete_header(Header header, const IndexLookups& lookups) const = 0;
  /// Starts to spread the block, saves it, and then calls callback. The header comes from
  /// complete_header or from the ledger; the caller has checked that the body matches it. Throws
  /// ConflictError if the parent is not delivered, the block or its parent is rejected, or the
  /// height is pruned or finalized, and InputError if the header fails a check. A block with
  /// another node's stream_key spreads by synchronisation and fetch. growth_limit does not apply.
  virtual void publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                             PublishCallback callback) = 0;
  /// Returns true if an unfinished decision may exclude a block at height. A publish_block call at
  /// that height would then neither precede nor follow the decision.
  virtual bool has_pending_decision(std::uint64_t height) const = 0;
  /// Calls callback once the preceding decisions have taken effect.
  virtual void await_decisions(TimePoint now, WriteCallback callback) = 0;
  /// Calls callback once no stored block with a delivered parent is undelivered, as after the
  /// recovery at startup, or when a save fails.
  virtual void await_due_deliveries(TimePoint now, WriteCallback callback) = 0;
  virtual bool has_stream_key(const PublicKey& stream_key) const = 0;
  /// Throws ConflictError if below_height exceeds the tip's height plus 1, which would stop
  /// deliveries, or the finalized height, or else the head's height plus 1. Lower blocks that are
  /// being published become held first. callback runs once the blocks are deleted, or with
  /// kConflict if an earlier decision has lowered the limit.
  virtual void prune_blocks(TimePoint now, std::uint64_t below_height,
                            DecisionCallback callback) = 0;
  /// Undoes an excessive prune: the blocks from below_height on are fetched and accepted again.
  /// The result is kConflict for a height that the checkpoint or the retention excludes.
  virtual void lower_prune_height(TimePoint now, std::uint64_t below_height,
                                  DecisionCallback callback) = 0;
  // These three are as in BlockStore. A tip that falls below the pruned heights lowers the prune
  // height to that of its children.
  virtual void set_head(TimePoint now, const BlockId& head_id,
                        const std::optional<BlockId>& finalized_id, DecisionCallback callback) = 0;
  /// callback runs once the blocks are deleted.
  virtual void reject_block(TimePoint now, const BlockId& block_id, DecisionCallback callback) = 0;
  virtual void undo_rejection(TimePoint now, const BlockId& block_id,
                              DecisionCallback callback) = 0;
  /// Throws InputError.
  void set_producers(TimePoint now, std::vector<Producer> producers, WriteCallback callback) {
    replace_producer_set(now, ProducerSet(std::move(producers)), {}, std::move(callback));
  }
  /// change, if given, leads from the preceding set to producers. It may spare a reading of the
  /// peers' held logs.
  virtual void replace_producer_set(TimePoint now, const ProducerSet& producers,
                                    std::optional<ProducerChange> change,
                                    WriteCallback callback) = 0;
  virtual const ProducerSet& get_producer_set() const = 0;
  const std::vector<Producer>& get_producers() const { return get_producer_set().get_producers(); }
  /// A read of a held block has thrown DamagedBlockError. The engine fetches the block again.
  virtual void report_damaged_block(TimePoint now, const BlockReference& block) = 0;

  // Drafts are kept in memory. publish_block uses them for whichever transactions they contain.
  // These functions throw UnknownDraftError, ConflictError at a limit of this node, and InputError.
  /// Without authorization, the node's producer key signs. height must be from the tip's to 16
  /// more.
  virtual DraftId create_draft(TimePoint now, std::uint64_t height,
                               const std::optional<DraftAuthorization>& authorization) = 0;
  /// Returns the draft's transaction count. Throws ConflictError unless first_index is the previous
  /// count, or the draft has these transactions there already.
  virtual std::size_t append_to_draft(TimePoint now, const DraftId& draft_id,
                                      std::size_t first_index, BodyPtr body) = 0;
  virtual void delete_draft(TimePoint now, const DraftId& draft_id) = 0;
  /// Returns a snapshot for concatenate_body, which any thread may use.
  virtual TransactionSequence get_draft(const DraftId& draft_id) const = 0;
  /// Like get_draft, but also returns the parts of a received draft, up to the first gap.
  virtual TransactionSequence read_draft(const DraftId& draft_id) const = 0;

  /// Lets the network choose the routes of a block that this node will sign, while its list is
  /// being read. Does nothing if the block would gain nothing.
  virtual void preannounce_block(TimePoint now, const BlockId& parent_id,
                                 std::size_t list_bytes) = 0;
  /// Returns the ID under which send_segment streams the request's list, or nothing if the block
  /// should be complete first. publish_block ends the sequence.
  virtual std::optional<DraftId> start_sequence(TimePoint now, const SequenceRequest& request,
                                                const ListSegment& first_segment) = 0;
  virtual void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) = 0;
  /// Does nothing if the sequence has ended.
  virtual void abandon_sequence(TimePoint now, const DraftId& draft_id) = 0;

  /// As in PeerManager.
  virtual void add_peer(TimePoint now, const PeerAddress& address) = 0;
  virtual bool remove_peer(TimePoint now, const NodeId& node_id) = 0;
  virtual std::vector<PeerAddress> get_configured_peers() const = 0;
  virtual std::vector<PeerStatus> get_connected_peers() const = 0;

  /// Knows only the recent blocks. Read any block from the store, and its state from the IndexView.
  virtual const BlockIndex& get_block_index() const = 0;
  /// Returns the sorted IDs of the selected blocks whose headers are in memory, and that are
  /// neither held nor refused. That includes a held block that is being repaired.
  virtual std::vector<BlockId> list_pending_ids(const BlockSelector& selector) const = 0;
  /// Returns true unless the node refuses the block of a header from its store.
  virtual bool is_block_expected(const SignedHeader& header) const = 0;
  /// Returns a held block that is still in memory, or null.
  virtual BlockPtr find_recent_block(const BlockId& block_id) const = 0;
  /// Evicts the large block that the publication of a child of parent_id would, and returns it or
  /// null. The caller releases it on another thread.
  virtual BlockPtr take_cached_ancestor(const BlockId& parent_id) = 0;
  virtual EngineStatus get_status(TimePoint now) const = 0;
  virtual EngineResources count_resources() const = 0;
  virtual const EngineCounters& get_counters() const = 0;
  virtual const PropagationCounters& get_propagation_counters() const = 0;
  virtual const FetchCounters& get_fetch_counters() const = 0;
  /// Throws std::logic_error if cached state contradicts its source. O(n); for tests.
  virtual void check_invariants() const = 0;
};

/// Reads the store on the calling thread, and may throw StorageError. Throws InputError if config
/// or a saved record is invalid.
std::unique_ptr<Engine> create_engine(TimePoint now, EngineConfig config,
                                      EngineDependencies dependencies);

}  // namespace blockrelay
