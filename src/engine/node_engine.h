// The Engine's implementation, which only connects the components that hold the policies.
// engine.cpp runs the timers, engine_peers.cpp routes the peers' input, engine_actions.cpp executes
// the components' actions, engine_requests.cpp and engine_drafts.cpp serve the ledger, and
// engine_status.cpp informs the operator.
#pragma once

#include "diagnostics/provenance_table.h"
#include "diagnostics/reporter.h"
#include "draft/draft_receiver.h"
#include "draft/segment_sender.h"
#include "engine/job_monitor.h"
#include "engine/publish_window.h"
#include "engine/publisher.h"
#include "engine/target_finder.h"
#include "index/block_cache.h"
#include "index/decision_queue.h"
#include "peers/link_table.h"
#include "sync/chain_monitor.h"
#include "sync/header_checker.h"
#include "sync/header_client.h"
#include "sync/readiness.h"
#include "sync/sync_server.h"
#include "sync/unknown_producers.h"

namespace blockrelay {

class NodeEngine final : public Engine, TransportListener {
 public:
  NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
             const StoredState& state);

  void handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) override;
  void handle_link_down(TimePoint now, LinkId link_id) override;
  void handle_address_change(LinkId link_id, const IpAddress& ip_address,
                             std::uint16_t port) override {
    links_.change_address(link_id, ip_address, port);
  }
  void handle_probe(const IpAddress& ip_address, std::uint16_t port) override {
    peer_manager_->handle_probe(ip_address, port);
  }
  void handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  SignedHeader complete_header(Header header, const IndexLookups& lookups) const override;
  void publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                     PublishCallback callback) override;
  bool has_pending_decision(std::uint64_t height) const override;
  void await_decisions(TimePoint now, WriteCallback callback) override;
  void await_due_deliveries(TimePoint now, WriteCallback callback) override;
  bool has_stream_key(const PublicKey& stream_key) const override {
    return publisher_.find_stream_key(stream_key) != nullptr;
  }
  void prune_blocks(TimePoint now, std::uint64_t below_height, DecisionCallback callback) override;
  void lower_prune_height(TimePoint now, std::uint64_t below_height,
                          DecisionCallback callback) override;
  void set_head(TimePoint now, const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                DecisionCallback callback) override;
  void reject_block(TimePoint now, const BlockId& block_id, DecisionCallback callback) override;
  void undo_rejection(TimePoint now, const BlockId& block_id, DecisionCallback callback) override;
  void replace_producer_set(TimePoint now, const ProducerSet& producers,
                            std::optional<ProducerChange> change, WriteCallback callback) override;
  const ProducerSet& get_producer_set() const override { return validator_.get_producers(); }
  void report_damaged_block(TimePoint now, const BlockReference& block) override;
  DraftId create_draft(TimePoint now, std::uint64_t height,
                       const std::optional<DraftAuthorization>& authorization) override;
  std::size_t append_to_draft(TimePoint now, const DraftId& draft_id, std::size_t first_index,
                              BodyPtr body) override;
  void delete_draft(TimePoint now, const DraftId& draft_id) override;
  std::optional<DraftId> start_sequence(TimePoint now, const BlockId& parent_id,
                                        const std::optional<SignedHeader>& header) override;
  void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) override;
  void abandon_sequence(TimePoint now, const DraftId& draft_id) override;
  TransactionSequence get_draft(const DraftId& draft_id) const override {
    return draft_sender_.get_draft(draft_id);
  }
  TransactionSequence read_draft(const DraftId& draft_id) const override;
  void add_peer(TimePoint now, const PeerAddress& address) override;
  bool remove_peer(TimePoint now, const NodeId& node_id) override;
  std::vector<PeerAddress> get_configured_peers() const override;
  std::vector<PeerStatus> get_connected_peers() const override;
  const BlockIndex& get_block_index() const override { return index_; }
  std::vector<BlockId> list_pending_ids(const BlockSelector& selector) const override;
  bool is_block_expected(const SignedHeader& header) const override {
    return tracker_.is_expected(header);
  }
  BlockPtr find_recent_block(const BlockId& block_id) const override;
  BlockPtr take_cached_ancestor(const BlockId& parent_id) override {
    return cache_.take_ancestor(parent_id);
  }
  EngineStatus get_status(TimePoint now) const override;
  EngineResources count_resources() const override;
  const EngineCounters& get_counters() const override { return reporter_.get_counters(); }
  const PropagationCounters& get_propagation_counters() const override {
    return propagation_->get_counters();
  }
  const FetchCounters& get_fetch_counters() const override { return fetcher_.get_counters(); }
  void check_invariants() const override;

 private:
  /// The read-only view that the Fetcher serves from.
  class ServedBlocks final : public BlockLookup {
   public:
    explicit ServedBlocks(const NodeEngine& engine) : engine_(engine) {}
    BlockPtr find_cached_block(const BlockId& block_id) const override;
    bool may_have_block(const BlockId& block_id) const override;

   private:
    const NodeEngine& engine_;
  };

  struct PendingPublish {
    PublishCallback callback;
    bool is_new = false;
  };
  /// A publish call for which the PublishWindow has no capacity.
  struct WaitingPublish {
    BlockPtr block;
    IndexLookups lookups;
    std::uint64_t lookup_generation = 0;
    PublishCallback callback;
    TimePoint start_time;
  };

  // TransportListener.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override;
  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override;
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override;
  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override;

  void handle_sync_message(TimePoint now, LinkId link_id, const SyncMessage& message);
  /// Returns the links of the configured and outbound peers, or all active links if there is none.
  LinkSet get_voter_links() const;
  /// Returns the heights of the tips that those peers claim.
  std::vector<std::uint64_t> list_voter_heights() const;
  /// Must not run inside a callback of the transport.
  void close_link(TimePoint now, const DisconnectRequest& request);
  /// Closes the links that the PeerManager names, starts downloads and updates the readiness.
  void run_update(TimePoint now);
  /// Saves the due headers, and requests the missing ones.
  void update_tree(TimePoint now);
  void update_readiness(TimePoint now);
  /// Makes run_update due from the end of run_actions.
  void request_update() { is_update_requested_ = true; }
  /// Returns true if the node has the chain that its peers had when they connected.
  bool has_initial_chain() const;
  void run_maintenance(TimePoint now);
  void save_record(std::string_view name, Bytes value, WriteCallback callback = {});
  void read_available_bytes();
  Hash compute_policy_digest() const;
  /// Returns why the disk is failing or stalled, or an empty string.
  std::string describe_disk_failure() const;
  std::optional<OperatorWarning> find_stalled_worker() const;
  std::vector<OperatorWarning> list_warnings(TimePoint now) const;

  /// Executes actions until no component has one. Ends every input except a plain datagram.
  void run_actions(TimePoint now);
  /// Returns false if component has no action.
  template <typename Component>
  bool run_next_action(TimePoint now, Component& component);
  void execute_action(TimePoint now, const HeaderOffer& offer);
  void execute_action(TimePoint now, const StartAssembly& action);
  void execute_action(TimePoint now, const AddHolder& action);
  void execute_action(TimePoint now, const StartFetch& action);
  void execute_action(TimePoint now, const ResumeMatch& action);
  void execute_action(TimePoint now, const ReleaseAssembly& action);
  void execute_action(TimePoint now, const ReleaseBlock& action);
  void execute_action(TimePoint now, const ReportStall& action);
  void execute_action(TimePoint now, const SaveBlock& action);
  void execute_action(TimePoint now, const ReportDelay& action);
  void execute_action(TimePoint now, const ResolveBlock& action);
  void execute_action(TimePoint now, const Propagation::AdmitHeader& action);
  void execute_action(TimePoint now, const Propagation::SubmitBlock& action);
  void execute_action(TimePoint now, const Propagation::BanPeer& action);
  void execute_action(TimePoint now, const Propagation::CreditPeer& action);
  void execute_action(TimePoint now, const Fetcher::ReadChunkRoots& action);
  void execute_action(TimePoint now, const Fetcher::ReadChunk& action);
  void execute_action(TimePoint now, const Fetcher::RelayedHeader& action);
  void execute_action(TimePoint now, const Fetcher::BanPeer& action);
  void execute_action(TimePoint now, const Fetcher::CreditPeer& action);
  void execute_action(TimePoint now, const ReceivedHeader& action);
  void execute_action(TimePoint now, const FoundHolder& action);
  void execute_action(TimePoint now, const LostHolder& action);
  void execute_action(TimePoint now, const FinishedLookup& action);
  void execute_action(TimePoint now, const CommittedEvents& action);
  void execute_action(TimePoint now, const FinishedSave& action);
  void execute_action(TimePoint now, const FailedSave& action);
  void execute_action(TimePoint now, const DetectedDamage& action);
  void execute_action(TimePoint now, const AppliedDecision& action);
  void execute_action(TimePoint now, const FinishedDecision& action);
  void execute_action(TimePoint now, const StartStream& action);
  void execute_action(TimePoint now, const ComposedBlock& action);
  void execute_action(TimePoint now, const FalseDelta& action);
  void execute_action(TimePoint now, const UnadmittedDelta& action);
  void execute_action(TimePoint now, const OverdueDelta& action);
  void execute_action(TimePoint now, const DraftProgress& action);

  /// Stops the deltas of a block that must no longer spread, whether sent or received. Peers need
  /// a delta for some seconds after this node has saved its block.
  DraftOrigin add_nonce(TimePoint now, DraftOrigin origin);
  bool is_stream_premature(const Header& header) const;
  bool is_stream_starting(const BlockId& block_id) const;
  void release_drafted_block(const BlockId& block_id);
  /// Includes the streams of the block's deltas.
  bool has_stream(const BlockId& block_id) const;
  void admit_draft_object(TimePoint now, const Propagation::AdmitHeader& request);
  /// Takes a block that was verified outside its assembly, if it has one.
  void submit_block(TimePoint now, const ComposedBlock& submission, const IndexLookups& lookups);
  /// Admits a header from a delta like that of a stream, unless its block has a record.
  void admit_drafted_header(TimePoint now, const SignedHeader& header, const IndexLookups& lookups);
  /// Reads the index entries that the admission of header needs. A failed read omits callback.
  void look_up_block_and_parent(const SignedHeader& header,
                                std::function<void(TimePoint, const IndexLookups&)> callback);
  /// Returns the ID of a block's own header or of its delta, and nothing for a part.
  static std::optional<BlockId> find_supplied_block_id(const SignedHeader& header);
  /// header is admitted, and its link is active.
  void record_provenance(LinkId link_id, const SignedHeader& header,
                         const std::optional<BlockAge>& age);
  void answer_announcement(TimePoint now, const HeaderOffer& offer,
                           BlockTracker::Verdict::Outcome outcome);
  void handle_assembly_update(TimePoint now, BlockId block_id, const AssemblyUpdate& update);
  void finish_assembly(TimePoint now, const AssemblyUpdate& update,
                       const AssemblyStatistics& statistics);
  /// block is held, but not delivered.
  void evict_block_transactions(const BlockPtr& block);
  void poll_supplies(TimePoint now);
  void postpone_publish_call(WaitingPublish call);
  void update_publish_window(TimePoint now);
  /// Repeats the waiting calls that fit the PublishWindow.
  void resume_publish_calls(TimePoint now);
  void finish_publish_calls(TimePoint now, const BlockId& block_id, PublishResult result);
  void finish_delivery_waits(TimePoint now);
  /// Call after a rejection or an undo.
  void invalidate_connections(bool is_undo);
  void clear_rejected_damage();
  void ban_peer(TimePoint now, LinkId link_id, std::string_view reason);
  void credit_peer(TimePoint now, LinkId link_id);

  // The members of the datagram path are adjacent.
  /// The earliest deadline of every component but the Propagation. run_actions resets it.
  mutable std::optional<TimePoint> cached_deadline_;
  JobMonitor job_runner_;
  std::unique_ptr<Propagation> propagation_;
  std::unique_ptr<PeerManager> peer_manager_;
  LinkTable links_;

  Transport& transport_;
  Connector& connector_;
  AssemblyFactory create_assembly_;
  std::function<PoolSnapshot()> get_pool_snapshot_;
  std::function<void(std::span<const Hash>)> evict_transactions_;
  Reporter reporter_;
  ProvenanceTable provenances_;
  StoreClient store_;
  BlockIndex index_;
  GrowthLimiter growth_limiter_;
  HeaderTree tree_;
  BlockWriter writer_;
  BlockReader reader_;
  DecisionQueue decisions_;
  HeaderValidator validator_;
  BlockTracker tracker_;
  BlockCache cache_;
  Publisher publisher_;
  ServedBlocks served_blocks_{*this};
  Fetcher fetcher_;
  std::multimap<BlockId, PendingPublish> pending_publishes_;
  PublishWindow publish_window_{index_.get_tip().height};
  /// Oldest first.
  std::deque<WaitingPublish> waiting_publishes_;
  /// The callbacks of await_due_deliveries.
  std::vector<WriteCallback> delivery_callbacks_;
  DraftTable draft_table_;
  DraftSender draft_sender_;
  SegmentSender segment_sender_{draft_table_};
  DraftReceiver draft_receiver_;
  PeerWorkQueue work_queue_;
  HeaderChecker header_checker_;
  SyncServer sync_server_;
  SyncClient sync_client_;
  HeaderClient header_client_;
  ReadinessTracker readiness_;
  ChainMonitor chain_monitor_;
  TargetFinder target_finder_;

  UnknownProducers unknown_producers_;
  std::vector<Producer> configured_producers_;
  bool has_ledger_producers_;
  bool is_reading_available_bytes_ = false;
  bool is_update_requested_ = false;
  bool has_tree_changed_ = false;
  bool has_rejection_lookup_failed_ = false;
  /// The transactions of the held blocks, with an exponential decay.
  double recent_transaction_count_ = 0;
  std::uint64_t random_seed_;
  std::uint64_t created_draft_count_ = 0;
  /// The latest block whose assembly has failed to allocate memory, and when.
  std::optional<std::pair<SignedHeader, TimePoint>> allocation_failure_;
  SignedHeader last_delayed_header_;
  TimePoint update_time_ = kNoDeadline;
  TimePoint supply_poll_time_ = kNoDeadline;
  TimePoint last_maintenance_time_;
  TimePoint last_cursor_save_time_;
  TimePoint last_connected_time_;
  /// When the node last had no damaged block, or was fetching one.
  TimePoint last_repair_time_ = last_maintenance_time_;
};

}  // namespace blockrelay
