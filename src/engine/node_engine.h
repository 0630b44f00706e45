// The Engine's implementation, which only passes each input and timeout to one of its three parts.
#pragma once

#include "engine/block_transfer.h"

namespace blockrelay {

class NodeEngine final : public Engine, TransportListener {
 public:
  NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
             const StoredState& state);

  void handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) override;
  void handle_link_down(TimePoint now, LinkId link_id) override;
  void handle_address_change(LinkId link_id, const IpAddress& ip_address,
                             std::uint16_t port) override {
    peers_.links.change_address(link_id, ip_address, port);
  }
  void handle_probe(const IpAddress& ip_address, std::uint16_t port) override {
    peers_.manager->handle_probe(ip_address, port);
  }
  void handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  SignedHeader complete_header(Header header, const IndexLookups& lookups) const override {
    return transfer_.complete_header(std::move(header), lookups);
  }
  void publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                     PublishCallback callback) override {
    transfer_.publish_block(now, std::move(block), lookups, std::move(callback));
  }
  bool has_pending_decision(std::uint64_t height) const override {
    return chain_.decisions.may_exclude_height(height);
  }
  void await_decisions(TimePoint now, WriteCallback callback) override;
  void await_due_deliveries(TimePoint now, WriteCallback callback) override {
    chain_.await_due_deliveries(now, std::move(callback));
  }
  bool has_stream_key(const PublicKey& stream_key) const override {
    return transfer_.publisher.find_stream_key(stream_key) != nullptr;
  }
  void prune_blocks(TimePoint, std::uint64_t below_height, DecisionCallback callback) override {
    chain_.decisions.prune_blocks(below_height, std::move(callback));
  }
  void lower_prune_height(TimePoint now, std::uint64_t below_height,
                          DecisionCallback callback) override {
    chain_.lower_prune_height(now, below_height, std::move(callback));
    transfer_.run_actions(now);
  }
  void set_head(TimePoint, const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                DecisionCallback callback) override {
    chain_.decisions.set_head(head_id, finalized_id, std::move(callback));
  }
  void reject_block(TimePoint, const BlockId& block_id, DecisionCallback callback) override {
    chain_.decisions.reject_block(block_id, std::move(callback));
  }
  void undo_rejection(TimePoint, const BlockId& block_id, DecisionCallback callback) override {
    chain_.decisions.undo_rejection(block_id, std::move(callback));
  }
  void replace_producer_set(TimePoint now, const ProducerSet& producers,
                            std::optional<ProducerChange> change, WriteCallback callback) override;
  const ProducerSet& get_producer_set() const override { return chain_.validator.get_producers(); }
  void report_damaged_block(TimePoint now, const BlockReference& block) override;
  DraftId create_draft(TimePoint now, std::uint64_t height,
                       const std::optional<DraftAuthorization>& authorization) override {
    return transfer_.create_draft(now, height, authorization);
  }
  std::size_t append_to_draft(TimePoint now, const DraftId& draft_id, std::size_t first_index,
                              BodyPtr body) override {
    return transfer_.append_to_draft(now, draft_id, first_index, std::move(body));
  }
  void delete_draft(TimePoint now, const DraftId& draft_id) override {
    transfer_.delete_draft(now, draft_id);
  }
  void preannounce_block(TimePoint now, const BlockId& parent_id, std::size_t list_bytes) override {
    transfer_.preannounce_block(now, parent_id, list_bytes);
  }
  std::optional<DraftId> start_sequence(TimePoint now, const SequenceRequest& request,
                                        const ListSegment& first_segment) override {
    return transfer_.start_sequence(now, request, first_segment);
  }
  void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) override {
    transfer_.send_segment(now, draft_id, std::move(segment));
  }
  void abandon_sequence(TimePoint now, const DraftId& draft_id) override {
    transfer_.abandon_sequence(now, draft_id);
  }
  TransactionSequence get_draft(const DraftId& draft_id) const override {
    return transfer_.draft_sender.get_draft(draft_id);
  }
  TransactionSequence read_draft(const DraftId& draft_id) const override {
    return transfer_.read_draft(draft_id);
  }
  void add_peer(TimePoint now, const PeerAddress& address) override;
  bool remove_peer(TimePoint now, const NodeId& node_id) override;
  std::vector<PeerAddress> get_configured_peers() const override {
    return peers_.manager->get_configured_peers();
  }
  std::vector<PeerStatus> get_connected_peers() const override {
    return peers_.get_connected_peers();
  }
  const BlockIndex& get_block_index() const override { return chain_.index; }
  std::vector<BlockId> list_pending_ids(const BlockSelector& selector) const override {
    return transfer_.list_pending_ids(selector);
  }
  bool is_block_expected(const SignedHeader& header) const override {
    return chain_.tracker.is_expected(header);
  }
  BlockPtr find_recent_block(const BlockId& block_id) const override {
    return transfer_.find_recent_block(block_id);
  }
  BlockPtr take_cached_ancestor(const BlockId& parent_id) override {
    return transfer_.cache.take_ancestor(parent_id);
  }
  EngineStatus get_status(TimePoint now) const override;
  EngineResources count_resources() const override { return transfer_.count_resources(); }
  const EngineCounters& get_counters() const override { return context_.reporter.get_counters(); }
  const PropagationCounters& get_propagation_counters() const override {
    return transfer_.propagation->get_counters();
  }
  const FetchCounters& get_fetch_counters() const override {
    return transfer_.fetcher.get_counters();
  }
  void check_invariants() const override;

 private:
  // TransportListener.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override;
  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override;
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override;
  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override;

  /// Must not run inside a callback of the transport.
  void close_link(TimePoint now, const DisconnectRequest& request);
  /// Closes the links that the PeerManager names, and updates each part.
  void run_update(TimePoint now);
  void run_maintenance(TimePoint now);
  std::optional<OperatorWarning> find_stalled_worker() const;
  std::vector<OperatorWarning> list_warnings(TimePoint now) const;

  // Each part uses only those above it.
  EngineContext context_;
  LocalChain chain_;
  PeerSet peers_;
  BlockTransfer transfer_;
  Connector& connector_;
  std::vector<Producer> configured_producers_;
  TimePoint last_maintenance_time_;
};

}  // namespace blockrelay
