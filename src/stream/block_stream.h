// One node's participation in the stream of one block.
#pragma once

#include "propagation/propagation.h"
#include "stream/batch_generator.h"
#include "stream/stream_planner.h"
#include "stream/symbol_forwarder.h"
#include "stream/symbol_regenerator.h"

namespace blockrelay {

/// Passes the stream's symbols to the SymbolForwarder and to the sink, and its other input to the
/// StreamPlanner. Handlers throw InputError for provable misbehaviour.
class BlockStream {
 public:
  /// The references must outlive the stream.
  struct Options {
    StreamHandle handle;
    const Announcement& announcement;
    const Transport& transport;
    BatchCache& batch_cache;
    PropagationCounters& counters;
    const PeerHistory& peer_history;
    /// The share of the body's rows that this node needed for earlier blocks.
    std::optional<double> previous_need_fraction;
    Duration announcement_latency;
    bool is_producer;
  };

  /// sink is nullptr if the node needs no symbols.
  BlockStream(TimePoint now, const Options& options, SymbolSink* sink);
  BlockStream(const BlockStream&) = delete;
  BlockStream& operator=(const BlockStream&) = delete;

  /// Call once, at the producer.
  void start_encoding(JobRunner& job_runner, const std::shared_ptr<const BlockEncoder>& encoder,
                      const SigningKey& stream_key);
  void add_link(TimePoint now, LinkId link_id, const PrecomputedLink& precomputed = {});
  void remove_link(TimePoint now, LinkId link_id);
  bool has_link(LinkId link_id) const { return links_by_id_.contains(link_id); }

  [[nodiscard]] DatagramResult handle_datagrams(TimePoint now, LinkId link_id, DatagramRun run);
  /// See StreamPlanner::inherit_status.
  void inherit_status(TimePoint now, LinkId link_id, const StreamStatus& status) {
    if (has_link(link_id)) planner_.inherit_status(now, *find_link(link_id), status);
  }
  void handle_loss(LinkId link_id, DatagramTag tag);
  void handle_demand_change(TimePoint now);
  /// The sink is no longer used. The stream keeps relaying.
  void handle_verified_block(TimePoint now);
  /// Makes a relay a source of the body symbols that it has not received.
  void enable_regeneration(TimePoint now, JobRunner& job_runner, const BlockPtr& block);
  /// Takes effect at the next tick.
  void set_precedence(const Precedence& precedence);
  void handle_timeout(TimePoint now);

  // For the SegmentSequence.
  StreamState& get_state() { return state_; }
  void update_limits(TimePoint now) { planner_.update_limits(now); }
  void schedule_status(StreamLink& link) { planner_.get_control_sender().schedule_status(link); }
  std::size_t count_queued_symbols() const { return send_queue_.count_queued_symbols(); }
  std::optional<Duration> find_next_rank(FlowClass flow_class, const LinkSet& writable_links) {
    return send_queue_.find_next_rank(flow_class, writable_links);
  }
  /// Returns when a relay last received a new symbol, or when the producer last sent one.
  TimePoint get_last_transfer_time() const {
    return state_.is_producer ? last_send_time_ : std::ranges::max(state_.last_symbol_times);
  }

  bool poll_control(TimePoint now, const LinkSet& writable_links, OutgoingDatagram& datagram) {
    return planner_.get_control_sender().poll_datagram(now, writable_links, datagram);
  }
  std::size_t poll_data(TimePoint now, FlowClass flow_class, const LinkSet& writable_links,
                        std::span<OutgoingDatagram> run);
  /// Call only directly after poll_data has returned a run for link_id.
  bool poll_trailing(TimePoint now, LinkId link_id, OutgoingDatagram& datagram);

  TimePoint get_next_deadline() const { return planner_.get_next_deadline(); }
  const StreamState& get_state() const { return state_; }
  const DemandTracker& get_demand() const { return planner_.get_demand(); }
  bool has_block() const { return sink_ == nullptr; }
  bool is_stale(TimePoint now) const { return planner_.is_stale(now); }
  /// Returns the new symbols that a relay has received, or the symbols that the producer has sent.
  std::uint64_t get_transferred_symbol_count() const { return transferred_symbol_count_; }
  TimePoint get_last_send_time() const { return last_send_time_; }
  /// Returns the memory that discarding the stream would release.
  std::size_t get_retained_bytes() const;

 private:
  StreamLink* find_link(LinkId link_id) const {
    return has_link(link_id) ? links_by_id_.at(link_id) : nullptr;
  }
  void handle_sample(TimePoint now, StreamLink& link, ByteSpan sample);
  DatagramResult handle_symbols(TimePoint now, StreamLink& link, DatagramRun run);
  void add_full_batch(TimePoint now, std::uint32_t batch_index, std::shared_ptr<Batch> batch);
  void add_generated_batches(TimePoint now, std::uint32_t batch_index,
                             std::span<const std::shared_ptr<Batch>> batches);
  void add_regenerated_batches(TimePoint now, std::uint32_t batch_index,
                               const SymbolRegenerator::Batches& batches);

  BatchCache& batch_cache_;
  PropagationCounters& counters_;
  const PeerHistory& peer_history_;
  SymbolSink* sink_;
  LinkMap<StreamLink*> links_by_id_;
  StreamState state_;
  SendQueue send_queue_{state_};
  SymbolForwarder forwarder_;
  StreamPlanner planner_;
  /// Only the producer has any.
  std::map<StreamObject, BatchGenerator> generators_;
  std::optional<SymbolRegenerator> regenerator_;
  std::uint64_t transferred_symbol_count_ = 0;
  TimePoint last_send_time_ = kDistantPast;
};

}  // namespace blockrelay
