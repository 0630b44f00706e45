// A node with the real engine, stream, assembly and transport, in virtual time.
#pragma once

#include <deque>

#include "engine/engine.h"
#include "tests/engine/memory_store.h"
#include "tests/support/blocks.h"
#include "tests/transport_support/event_queue.h"

namespace blockrelay {

/// Admits the test keys 0 and 1, and publishes blocks of either. It never dials. Links are
/// lossless. The node is correct unless a test alters or adds to its output.
class FaultNode final : Connector, JobRunner, EngineObserver {
 public:
  /// events must not run after the node's destruction.
  FaultNode(TestEventQueue& events, std::uint8_t node_index,
            std::size_t working_set_size = kDefaultWorkingSetSize);
  ~FaultNode() override;

  void connect_to_node(FaultNode& peer);
  /// Does nothing without a link to peer, like the send and receive functions.
  void disconnect_from_node(const FaultNode& peer);
  /// Later links identify the node by an ID that no peer has seen.
  void change_node_id() { ++identity_count_; }
  /// Destroys the engine and the transport without notifying the peers.
  void stop_engine();
  bool is_stopped() const { return is_stopped_; }

  /// Does not check that the block's body matches its header.
  void publish_block(const BlockPtr& block);
  /// Passes any object to the stream, bypassing the engine.
  void stream_object(const BlockPtr& object, const SigningKey& stream_key);
  /// Throws std::logic_error if the node has saved other bytes than those of block.
  bool has_delivered(const BlockPtr& block) const;
  Engine& get_engine() const { return *engine_; }
  EngineStatus get_status() const { return engine_->get_status(events_.get_time()); }

  /// Queues datagrams behind the pacer, bypassing datagram_filter.
  void send_datagrams(const FaultNode& peer, std::span<const Bytes> datagrams);
  /// The receive functions pass input to the engine at once, as if sender had sent it.
  void receive_datagram(const FaultNode& sender, ByteSpan datagram);
  void receive_message(const FaultNode& sender, ByteSpan message);

  /// Optional. Alters each datagram of the node's stream, or returns false to discard it.
  std::function<bool(OutgoingDatagram&)> datagram_filter;
  /// If false, the engine neither sends nor receives datagrams or messages, respectively.
  bool exchanges_datagrams = true;
  bool exchanges_messages = true;
  /// Added to the duration of each job of a kind.
  std::map<JobKind, Duration> job_delays;
  /// The highest version that the node offers on later links.
  WireVersion wire_version = kMaxWireVersion;
  PoolSnapshot pool;
  MemoryStore store;
  /// The node_index of each banned peer, and the reason.
  std::multimap<std::size_t, std::string> bans;
  std::size_t reported_refusal_count = 0;
  std::size_t false_match_count = 0;
  std::size_t missing_transaction_count = 0;

 private:
  class FilteringTransport;
  struct Link {
    FaultNode& peer;
    std::deque<Bytes> queued_datagrams;
  };

  void submit_job(Job job) override;
  void dial_peer(const PeerAddress&) override {}
  void close_link(LinkId link_id) override;
  void handle_ban(TimePoint now, const PeerInfo& peer, std::string_view reason) override;
  void handle_block_summary(const BlockSummary& summary) override {
    missing_transaction_count += summary.assembly.missing_transaction_count;
    false_match_count += summary.assembly.false_match_count;
  }
  void handle_refusal(TimePoint, const SignedHeader&, RefusalReason) override {
    ++reported_refusal_count;
  }

  NodeId get_node_id() const;
  std::optional<LinkId> find_link_id(const FaultNode& peer) const;
  void open_link(FaultNode& peer);
  /// Calls operation if there is a link to peer, and reports its InputError to the engine.
  void use_link(const FaultNode& peer, const std::function<void(LinkId)>& operation);
  void schedule_poll(TimePoint time);
  void poll_engine();
  void transmit_packet(OutgoingPacket packet);

  TestEventQueue& events_;
  const std::uint8_t node_index_;
  std::uint16_t identity_count_ = 0;
  std::map<LinkId, std::shared_ptr<Link>> links_;
  bool is_stopped_ = false;
  TimePoint poll_time_ = kNoDeadline;
  TimePoint upload_end_time_;
  std::unique_ptr<FilteringTransport> transport_;
  Propagation* propagation_ = nullptr;
  std::unique_ptr<Engine> engine_;
};

}  // namespace blockrelay
