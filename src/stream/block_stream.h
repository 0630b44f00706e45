// One node's participation in the stream of one block.
#pragma once

#include "propagation/propagation.h"
#include "stream/batch_generator.h"
#include "stream/control_sender.h"
#include "stream/standing_trees.h"
#include "stream/symbol_forwarder.h"
#include "stream/symbol_regenerator.h"

namespace blockrelay {

/// Passes the stream's symbols to the SymbolForwarder and to the sink, and runs the policies.
/// Handlers throw InputError for provable misbehaviour.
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
  };

  /// Creates a relay. sink is nullptr if the node needs no symbols.
  BlockStream(TimePoint now, const Options& options, SymbolSink* sink);
  /// Creates the producer.
  BlockStream(TimePoint now, const Options& options, JobRunner& job_runner,
              std::shared_ptr<const BlockEncoder> encoder, const SigningKey& stream_key);
  BlockStream(const BlockStream&) = delete;
  BlockStream& operator=(const BlockStream&) = delete;

  void add_link(TimePoint now, LinkId link_id, const StandingLink& standing = {});
  void remove_link(TimePoint now, LinkId link_id);

  [[nodiscard]] DatagramResult handle_datagrams(TimePoint now, LinkId link_id, DatagramRun run);
  void handle_loss(TimePoint now, LinkId link_id, DatagramTag tag);
  void handle_demand_change(TimePoint now);
  /// The sink is no longer used. The stream keeps relaying, and can regenerate symbols from block.
  void handle_verified_block(TimePoint now, const BlockPtr& block, JobRunner& job_runner);
  void handle_timeout(TimePoint now);

  bool poll_control(TimePoint now, const LinkSet& writable_links, OutgoingDatagram& datagram) {
    return control_.poll_datagram(now, writable_links, datagram);
  }
  std::size_t poll_data(TimePoint now, const LinkSet& writable_links,
                        std::span<OutgoingDatagram> run);
  /// Call only directly after poll_data has returned a run for link_id.
  bool poll_trailing(TimePoint now, LinkId link_id, OutgoingDatagram& datagram);

  TimePoint get_next_deadline() const {
    return std::min({plan_deadline_, tick_deadline_, state_.status_deadline});
  }
  const StreamState& get_state() const { return state_; }
  const DemandTracker& get_demand() const { return demand_; }
  /// Returns true once this node and most of its peers have been complete for kStaleDelay.
  bool is_stale(TimePoint now) const { return now >= stale_time_; }
  /// Returns the memory that discarding the stream would release.
  std::size_t get_retained_bytes() const;

 private:
  using DistributorFactory = std::unique_ptr<Distributor> (*)(StreamState&);

  BlockStream(TimePoint now, const Options& options, SymbolSink* sink,
              DistributorFactory create_distributor);

  StreamLink* find_link(LinkId link_id) const {
    return links_by_id_.contains(link_id) ? links_by_id_.at(link_id) : nullptr;
  }
  void handle_sample(TimePoint now, StreamLink& link, ByteSpan sample);
  void handle_status(TimePoint now, StreamLink& link, const StreamStatus& status);
  DatagramResult handle_symbols(TimePoint now, StreamLink& link, DatagramRun run);
  void add_generated_batches(TimePoint now, std::uint32_t batch_index,
                             std::span<const std::shared_ptr<Batch>> batches);
  void handle_phase_change(TimePoint now);
  void schedule_tick(TimePoint now);
  void run_tick(TimePoint now);
  void update_flows(TimePoint now);

  const Transport& transport_;
  BatchCache& batch_cache_;
  PropagationCounters& counters_;
  const PeerHistory& peer_history_;
  SymbolSink* sink_;
  SymbolDemand::Phase phase_ = SymbolDemand::Phase::kAwaitingManifest;
  TimePoint stale_time_ = kNoDeadline;
  TimePoint tick_deadline_;
  /// Input sets it to the current time, so the flows are planned once per event loop iteration.
  TimePoint plan_deadline_ = kNoDeadline;
  LinkMap<StreamLink*> links_by_id_;
  StreamState state_;
  SendQueue send_queue_{state_};
  SymbolForwarder forwarder_{state_, send_queue_, batch_cache_, counters_};
  DemandTracker demand_;
  ParentSelector parents_{state_, demand_};
  std::unique_ptr<Distributor> distributor_;
  ControlSender control_{state_, demand_, parents_, *distributor_};
  /// Only the producer has any.
  std::map<StreamObject, BatchGenerator> generators_;
  std::optional<SymbolRegenerator> regenerator_;
};

}  // namespace blockrelay
