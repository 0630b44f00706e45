// The interface between the engine and the fast path that spreads new blocks. The stream implements
// it, and so do the testnet's baselines. Correctness never depends on it: the engine fetches every
// block that it fails to supply.
#pragma once

#include <functional>

#include "base/jobs.h"
#include "block/block.h"
#include "compact/symbol_sink.h"
#include "transport/transport.h"

namespace blockrelay {

enum class Admission {
  kAssembling,  ///< The block is being reconstructed, since this call or an earlier one.
  kComplete,    ///< The node has verified the block already, or never needs it.
  kRefused,     ///< The header failed a check, or is delayed by its producer's budget.
  kDeferred,    ///< The node may hold the block, which only its disk can tell; see defer_datagram.
};

/// The engine's side. No call re-enters the Propagation.
class PropagationHost {
 public:
  virtual ~PropagationHost() = default;
  /// Checks the chain, the producer, the signature and the producer's budget.
  virtual Admission admit_header(TimePoint now, LinkId link_id, const SignedHeader& header) = 0;
  /// Passes datagram to the Propagation again once a deferred header can be admitted or refused.
  virtual void defer_datagram(LinkId /*link_id*/, const BlockId& /*block_id*/,
                              ByteSpan /*datagram*/) {}
  /// Returns true if the engine will fetch an admitted block, so that this peer's offer of it
  /// should be declined.
  virtual bool prefers_fetch(TimePoint /*now*/, LinkId /*link_id*/,
                             const Header& /*header*/) const {
    return false;
  }
  /// The result is valid from kAssembling until handle_verified_block or release_block.
  virtual SymbolSink& get_symbol_sink(const BlockId& block_id) = 0;
  /// Completes an admitted block that the Propagation has reconstructed and verified itself.
  virtual void submit_verified_block(TimePoint now, BlockPtr block) = 0;
  /// Reports provable misbehaviour. The link is removed after the current call has returned.
  virtual void ban_peer(TimePoint now, LinkId link_id, std::string_view reason) = 0;
};

/// Totals since the node started.
struct PropagationCounters {
  /// New authenticated symbols. The driver samples the hop delay when a packet raises this count.
  std::uint64_t accepted_symbol_count = 0;
  std::uint64_t duplicate_symbol_count = 0;
  std::uint64_t rejected_symbol_count = 0;
  std::uint64_t sent_symbol_count = 0;
  /// Sum over the sent symbols of the time from being available for a subscriber to departure.
  Duration uplink_queue_time{};
};

/// Handlers throw InputError for malformed input. Thread safety: event loop thread only.
class Propagation : public TransportListener {
 public:
  /// Called once the peer has agreed on the chain and wire version. Input from other links is not
  /// passed on.
  virtual void add_peer(TimePoint now, LinkId link_id) = 0;
  virtual void remove_peer(TimePoint now, LinkId link_id) = 0;

  /// Starts to spread a local block, which may not be saved yet. stream_key matches its header.
  virtual void publish_block(TimePoint now, BlockPtr block, const SigningKey& stream_key) = 0;
  /// The block's SymbolDemand may have changed, because a job has completed.
  virtual void handle_demand_change(TimePoint now, const BlockId& block_id) = 0;
  /// A received block matches its header, by whichever path. It is not saved yet.
  virtual void handle_verified_block(TimePoint now, const BlockPtr& block) = 0;
  /// A received or local block is durable.
  virtual void handle_saved_block(TimePoint now, const BlockPtr& block) = 0;
  /// The engine has discarded the block's reconstruction.
  virtual void release_block(TimePoint now, const BlockId& block_id) = 0;
  /// Returns true while the block is expected to complete without a fetch. The engine polls this.
  virtual bool is_supplying_block(TimePoint now, const BlockId& block_id) const = 0;

  virtual void handle_timeout(TimePoint now) = 0;
  virtual TimePoint get_next_deadline() const = 0;
  virtual const PropagationCounters& get_counters() const = 0;
};

/// The arguments outlive the result.
using PropagationFactory =
    std::function<std::unique_ptr<Propagation>(PropagationHost&, Transport&, JobRunner&)>;

}  // namespace blockrelay
