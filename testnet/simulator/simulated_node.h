// A running simulated node, as the scenario driver sees it.
#pragma once

#include "testnet/simulator/draft_model.h"
#include "testnet/simulator/environment.h"
#include "testnet/simulator/event_feed.h"
#include "testnet/simulator/simulated_process.h"

namespace blockrelay::testnet {

/// The state of a node that survives a kill.
struct NodeHost {
  std::unique_ptr<NodeDisk> disk;
  std::uint64_t kill_count = 0;
  std::atomic<std::uint64_t> faulty_action_count = 0;
};

/// Replaces the HTTP API. The methods implement those of Cluster.
class SimulatedNode final : private EngineObserver {
 public:
  SimulatedNode(Environment& environment, NodeIndex node, NodeHost& host);

  SimulatedProcess& get_process() { return process_; }
  TransactionPool* get_transaction_pool() { return pool_->get_transaction_pool(); }
  std::string get_pool_epoch() const { return std::to_string(seed_); }
  void set_behavior(NodeBehavior behavior) { behavior_ = behavior; }
  /// Interrupts the pending writes. Afterwards, only destruction is valid.
  void lose_power();

  void update_pool(PoolUpdate update, Responder<Reply> responder);
  void publish_block(PublishRequest request, Responder<PublishReply> responder);
  void create_draft(std::uint64_t height, Responder<DraftReply> responder);
  void append_to_draft(DraftAppend append, Responder<DraftReply> responder);
  void delete_draft(const std::string& draft_id, Responder<DraftReply> responder);
  void subscribe_to_events(EventSubscription subscription);
  void read_block(const BlockId& block_id, Responder<ReadReply> responder);
  void probe_readiness(Responder<Reply> responder);
  void count_peers(Responder<std::size_t> responder);
  void list_peers(Responder<std::vector<NodeIndex>> responder);
  void read_statistics(Responder<NodeStatistics> responder);
  /// Must run on the network thread. Throws InputError if the engine refuses the block.
  void publish_signed_block(TimePoint now, const BlockPtr& block,
                            const Responder<PublishReply>& responder);

 private:
  void handle_events(TimePoint now, std::span<const BlockEvent> events) override;
  void handle_draft_object(const BlockPtr& object) override;
  void handle_block_summary(const BlockSummary& summary) override;
  void handle_ban(TimePoint now, const PeerInfo& peer, std::string_view reason) override;

  EngineConfig make_engine_config() const;
  ProcessResources make_process_resources();
  void add_to_catalog(const BlockPtr& block, WorkloadBlockPtr workload_block);
  void post_draft_request(std::function<DraftReply(TimePoint, Engine&)> call_engine,
                          Responder<DraftReply> responder);
  /// Returns the size of a handle per transaction, and of the transactions that the pool lacks.
  struct Upload;
  /// Each segment of the list, or else the whole list, takes one job.
  void start_upload(const PublishRequest& request, const Responder<PublishReply>& responder);
  void continue_upload(const std::shared_ptr<Upload>& upload);
  std::size_t count_handle_request_bytes(const PublishRequest& request) const;
  /// Concatenates the request's draft and its uploaded list, and publishes the result.
  void compose_upload(TimePoint now, const std::shared_ptr<Upload>& upload);
  void finish_upload(TimePoint now, Upload& upload);
  void publish_uploaded_block(TimePoint now, const PublishRequest& request, BlockBody body,
                              const Responder<PublishReply>& responder);
  ReadReply read_held_block(TimePoint now, const BlockId& block_id);

  Environment& environment_;
  NodeIndex node_;
  NodeHost& host_;
  std::uint64_t seed_;
  std::unique_ptr<NodePool> pool_;
  BlockStore& store_;
  std::atomic<NodeBehavior> behavior_ = NodeBehavior::kCorrect;
  EventFeed event_feed_;
  NodeStatistics statistics_;
  DraftModel draft_model_;
  SimulatedProcess process_;
};

}  // namespace blockrelay::testnet
