// Engines and scripted peers on lossless links, in virtual time. Their Propagation spreads nothing,
// so every block travels by synchronisation and fetch, on which the guarantees rest.
#pragma once

#include "engine/engine.h"
#include "sync/sync_messages.h"
#include "tests/engine/memory_store.h"
#include "tests/support/blocks.h"

namespace blockrelay {

/// A scripted peer is a TestNode with a script instead of an engine.
struct TestNode final : EngineObserver {
  /// Receives every kSync message. A scripted peer ignores other messages, so it withholds data.
  using Script = std::function<void(LinkId link_id, const SyncMessage& message)>;

  const NodeId& get_node_id() const { return config.peers.local_node_id; }
  bool has_state(const BlockPtr& block, BlockState state) const;
  bool has_delivered(const BlockPtr& block) const {
    return has_state(block, BlockState::kDelivered);
  }
  void send_sync_message(LinkId link_id, const SyncMessage& message);
  /// Throws std::logic_error if an event is not durable.
  void handle_events(TimePoint now, std::span<const BlockEvent> events) override;
  void handle_block_summary(const BlockSummary& summary) override { summaries.push_back(summary); }
  void handle_refusal(TimePoint, const SignedHeader&, RefusalReason) override {
    ++reported_refusal_count;
  }
  void handle_warning(TimePoint, const OperatorWarning& warning) override {
    warnings.push_back(warning);
  }

  /// Initially admits the test keys 0 and 1, and signs with key 0.
  EngineConfig config;
  MemoryStore store;
  Script script;
  /// By default, a scripted peer has only the held log of version 2.
  std::optional<WireVersion> wire_version;
  PoolSnapshot pool;
  AssemblyFactory create_assembly = create_block_assembly;
  /// The result of Propagation::is_supplying_block.
  bool is_supplying = false;
  /// Bytes per second, shared by the bulk channels of all links.
  double upload_rate = 1e9;
  /// Between the execution of a read job and its completion.
  Duration read_completion_delay{};
  /// Added to the duration of each write of a block.
  Duration write_duration{};

  ProducerContext producer_context;
  std::vector<BlockId> streamed_ids;
  std::vector<TurnNotice> notices;
  std::vector<SignedHeader> preannounced_headers;
  std::vector<Admission> deferred_admissions;
  std::vector<BlockEvent> reported_events;
  std::vector<BlockSummary> summaries;
  std::vector<OperatorWarning> warnings;
  std::size_t reported_refusal_count = 0;
  std::size_t sent_sync_message_count = 0;
  std::size_t sent_sync_bytes = 0;
  /// The result of Transport::get_queued_bytes for the control channel.
  std::size_t queued_control_bytes = 0;
  /// Set to stop the keepalives that this node receives.
  std::optional<TimePoint> last_receive_time;

  std::shared_ptr<Transport> transport;
  std::unique_ptr<Engine> engine;
  /// Queues an action of the node's Propagation.
  std::function<void(Propagation::Action)> push_action;
};

class TestNetwork {
 public:
  static constexpr Duration kLinkDelay = 20ms;
  static constexpr Duration kJobDuration = 2ms;

  explicit TestNetwork(std::size_t working_set_size = kDefaultWorkingSetSize)
      : working_set_size_(working_set_size) {}
  ~TestNetwork();

  /// The node is stopped, and will dial peers.
  TestNode& create_node(std::initializer_list<const TestNode*> peers = {});
  TestNode& start_new_node(std::initializer_list<const TestNode*> peers = {});
  /// Answers like a node that holds headers, but withholds their blocks. It never answers for
  /// false_entries, which precede the headers in its log.
  TestNode& start_withholding_peer(const std::vector<SignedHeader>& headers,
                                   std::vector<BlockReference> false_entries = {});
  /// Answers like a ready node that has headers, but holds no block.
  TestNode& start_header_peer(const std::vector<SignedHeader>& headers,
                              std::size_t sync_depth = kMaxHeaderDepth);
  /// Restarts the node if it is running.
  void start_node(TestNode& node);
  /// Discards the node's jobs without running them, as a crash does.
  void stop_node(TestNode& node);

  /// Returns when the publish callback has run.
  PublishResult publish_block(TestNode& node, const BlockPtr& block);
  void publish_blocks(TestNode& node, std::span<const BlockPtr> blocks);
  /// Adds the blocks' headers to the node's tree, through a peer that then disconnects.
  void receive_headers(TestNode& node, std::span<const BlockPtr> blocks);
  /// Restarts the node with blocks that an earlier release has held without their ancestors.
  void hold_orphans(TestNode& node, std::span<const BlockPtr> blocks);
  /// Passes the block in as a Propagation does, and waits for its save.
  void receive_block(TestNode& node, const BlockPtr& block);
  /// Acts as the stream on link 0. Connects a silent peer if there is none. Returns nothing if the
  /// answer is deferred; it is then added to deferred_admissions.
  std::optional<Admission> announce_header(TestNode& node, const SignedHeader& header);
  // These return when the callback has run.
  DecisionResult wait_for_decision(const std::function<void(DecisionCallback)>& call);
  DecisionResult::Status set_head(TestNode& node, const BlockPtr& head,
                                  const BlockPtr& finalized = nullptr);
  DecisionResult::Status set_rejected(TestNode& node, const BlockPtr& block,
                                      bool is_rejected = true);
  void prune_blocks(TestNode& node, std::uint64_t below_height);
  /// The first block is a child of options.parent.
  std::vector<BlockPtr> make_chain(std::size_t block_count, TestBlockOptions options = {},
                                   std::size_t transaction_count = 3);

  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 5s);
  [[nodiscard]] bool run_until_delivered(const TestNode& node, const BlockPtr& block,
                                         Duration timeout = 5s);
  [[nodiscard]] bool run_until_ready(const TestNode& node, Duration timeout = 5s);
  void advance_time(Duration duration);
  TimePoint get_time() const { return now_; }
  EngineStatus get_status(const TestNode& node) const { return node.engine->get_status(now_); }

 private:
  class Driver;

  void schedule_task(Duration delay, std::function<void()> task);
  /// Returns false if nothing is due until deadline.
  bool run_next_task(TimePoint deadline);

  std::size_t working_set_size_;
  TimePoint now_{1h};
  TestRandom random_{1};
  std::multimap<TimePoint, std::function<void()>> tasks_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
};

}  // namespace blockrelay
