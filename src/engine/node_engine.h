// The Engine's implementation, which only connects the components that hold the policies.
// engine.cpp routes the driver's input, engine_requests.cpp serves the ledger and the operator, and
// engine_callbacks.cpp carries a block from its header to the disk.
#pragma once

#include "engine/admission_queue.h"
#include "engine/assembly_manager.h"
#include "engine/link_table.h"
#include "engine/publisher.h"
#include "engine/readiness.h"
#include "engine/sync_client.h"
#include "engine/sync_server.h"

namespace blockrelay {

class NodeEngine final : public Engine,
                         TransportListener,
                         PeerListener,
                         PropagationHost,
                         BlockLookup,
                         AssemblyHost,
                         SyncHost {
 public:
  NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
             const StoredState& state);

  void handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) override;
  void handle_link_down(TimePoint now, LinkId link_id) override;
  void handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  SignedHeader complete_header(Header header, const IndexLookups& lookups) const override;
  void publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                     PublishCallback callback) override;
  void prune_blocks(TimePoint now, std::uint64_t below_height, WriteCallback callback) override;
  void lower_prune_height(TimePoint now, std::uint64_t, DecisionCallback callback) override {
    callback(now, {DecisionResult::Status::kConflict, "not implemented"});
  }
  void set_head(TimePoint now, const BlockId&, const std::optional<BlockId>&,
                DecisionCallback callback) override {
    callback(now, {DecisionResult::Status::kConflict, "not implemented"});
  }
  void reject_block(TimePoint now, const BlockId&, DecisionCallback callback) override {
    callback(now, {DecisionResult::Status::kConflict, "not implemented"});
  }
  void undo_rejection(TimePoint now, const BlockId&, DecisionCallback callback) override {
    callback(now, {DecisionResult::Status::kConflict, "not implemented"});
  }
  void set_producers(TimePoint now, std::vector<Producer> producers,
                     WriteCallback callback) override;
  const std::vector<Producer>& get_producers() const override;
  void report_damaged_block(TimePoint now, const BlockReference& block) override;
  void add_peer(TimePoint now, const PeerAddress& address) override;
  bool remove_peer(TimePoint now, const NodeId& node_id) override;
  std::vector<PeerAddress> get_configured_peers() const override;
  std::vector<PeerStatus> get_connected_peers() const override;
  const BlockIndex& get_block_index() const override { return index_; }
  BlockPtr find_recent_block(const BlockId& block_id) const override;
  EngineStatus get_status(TimePoint now) const override;
  const EngineCounters& get_counters() const override { return reporter_.get_counters(); }
  const PropagationCounters& get_propagation_counters() const override;
  const FetchCounters& get_fetch_counters() const override { return fetcher_.get_counters(); }
  void check_invariants() const override;

 private:
  /// The earliest deadline of every component but the Propagation. Datagrams rarely change it, so
  /// it is recomputed only after other input.
  using CachedDeadline = std::optional<TimePoint>;

  /// Invalidates the cached deadline after each completion.
  class TrackingJobRunner final : public JobRunner {
   public:
    TrackingJobRunner(JobRunner& job_runner, NodeEngine& engine)
        : job_runner_(job_runner), engine_(engine) {}
    void submit_job(Job job) override;

   private:
    JobRunner& job_runner_;
    NodeEngine& engine_;
  };

  // TransportListener.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override;
  void handle_datagram(TimePoint now, LinkId link_id, ByteSpan datagram) override;
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override;
  bool poll_datagram(TimePoint now, DatagramClass datagram_class, const LinkSet& writable_links,
                     OutgoingDatagram& datagram) override;
  // PeerListener.
  void handle_peer_added(TimePoint now, LinkId link_id, const PeerInfo& peer) override;
  void handle_peer_removed(TimePoint now, LinkId link_id) override;
  // PropagationHost and BlockLookup.
  Admission admit_header(TimePoint now, LinkId link_id, const SignedHeader& header) override;
  void defer_datagram(LinkId link_id, const BlockId& block_id, ByteSpan datagram) override;
  bool prefers_fetch(TimePoint now, LinkId link_id, const Header& header) const override;
  SymbolSink& get_symbol_sink(const BlockId& block_id) override;
  void submit_verified_block(TimePoint now, BlockPtr block) override;
  void ban_peer(TimePoint now, LinkId link_id, std::string_view reason) override;
  BlockPtr find_cached_block(const BlockId& block_id) const override;
  bool may_have_block(const BlockId& block_id) const override;
  void handle_relayed_header(TimePoint now, LinkId link_id, const SignedHeader& header);
  void run_fetch_actions(TimePoint now);
  // AssemblyHost.
  PoolSnapshot get_known_transactions(const Header& header) override;
  void handle_verified_block(TimePoint now, const BlockPtr& block, BlockSummary summary) override;
  void handle_invalid_block(TimePoint now, const SignedHeader& header) override;
  void handle_stalled_block(TimePoint now, const BlockId& block_id) override;
  // SyncHost.
  const SignedHeader* find_checked_header(const BlockId& block_id) override;
  bool is_block_in_progress(const BlockId& block_id) const override;
  bool check_header(TimePoint now, LinkId link_id, const SignedHeader& header) override;
  void handle_holder(TimePoint now, LinkId link_id, const SignedHeader& header) override;
  void handle_absent_block(const BlockId& block_id) override;
  void handle_resolved_entries(TimePoint now) override { request_sync_update(now); }

  void run_propagation_actions(TimePoint now);
  void handle_sync_message(TimePoint now, LinkId link_id, const SyncMessage& message);
  void handle_deferred_datagram(TimePoint now, LinkId link_id, ByteSpan datagram);
  void handle_saved_block(TimePoint now, const BlockPtr& block, bool is_repair);
  /// Schedules update_synchronisation, which runs outside the components' callbacks.
  void request_sync_update(TimePoint now);
  void update_synchronisation(TimePoint now);
  void run_maintenance(TimePoint now);
  void release_unneeded_assemblies(TimePoint now);
  void save_record(std::string_view name, Bytes value, WriteCallback callback = {});
  void save_checkpoint();
  Hash compute_policy_digest() const;

  // The members of the datagram path are adjacent.
  mutable CachedDeadline cached_deadline_;
  TrackingJobRunner job_runner_;
  std::unique_ptr<Propagation> propagation_;
  std::unique_ptr<PeerManager> peer_manager_;
  Reporter reporter_;
  LinkTable links_;
  LinkSet stream_links_;

  Transport& transport_;
  std::function<PoolSnapshot()> get_pool_snapshot_;
  StoreClient store_;
  BlockIndex index_;
  HeaderValidator validator_;
  BlockCache cache_;
  SavePipeline saves_;
  BlockReader reader_;
  AdmissionQueue admission_queue_;
  Publisher publisher_;
  MissingBlocks missing_blocks_;
  Fetcher fetcher_;
  AssemblyManager assemblies_;
  SyncServer sync_server_;
  SyncClient sync_client_;
  ReadinessTracker readiness_;

  TimePoint sync_update_time_ = kNoDeadline;
  TimePoint last_maintenance_time_;
  TimePoint last_cursor_save_time_;
  bool is_checkpoint_unsaved_;
};

}  // namespace blockrelay
