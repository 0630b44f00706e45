// The interface between the engine and the fast path that spreads new blocks. The stream implements
// it, and so do the testnet's baselines. Correctness never depends on it: the engine fetches every
// block that it fails to supply.
#pragma once

#include <deque>
#include <functional>
#include <variant>

#include "base/duration_histogram.h"
#include "base/jobs.h"
#include "base/release_guard.h"
#include "block/block.h"
#include "block/list_segment.h"
#include "compact/symbol_sink.h"
#include "propagation/block_age.h"
#include "transport/transport.h"

namespace blockrelay {

/// Marks the header of a draft's part. It is the hash of no known chain name.
constexpr Hash kDraftPartChainId{1};
constexpr Hash kDraftDeltaChainId{2};
/// Marks the header that a node signs to preannounce a block.
constexpr Hash kPreannouncementChainId{4};

/// Such a stream must not delay any other.
inline bool is_background_stream(const Header& header) {
  return header.chain_id == kDraftPartChainId;
}

/// Returns false if a peer of wire_version would ban the sender of header.
inline bool is_header_supported(const Header& header, WireVersion wire_version) {
  if (wire_version >= kMinSegmentWireVersion) return true;
  const bool has_header_authorization =
      (header.chain_id == kDraftPartChainId || header.chain_id == kDraftDeltaChainId) &&
      header.extra.size() > sizeof(Signature) + sizeof(BlockId);
  return !has_header_authorization && !is_segment(header) &&
         header.transaction_count <= kMaxVersion2TransactionCount &&
         header.transaction_bytes <= kMaxVersion2BlockBytes;
}

enum class Admission {
  kAssembling,  ///< The block is being reconstructed, since this call or an earlier one.
  kComplete,    ///< The node has verified the block already, or never needs it.
  kRefused,     ///< The header failed a check, or is delayed by its producer's budget.
};

struct AdmissionResult {
  Admission admission = Admission::kRefused;
  /// Set for kAssembling, and valid until handle_verified_block or release_block.
  SymbolSink* sink = nullptr;
  /// The engine will fetch the block, so this peer's offer of a retained stream should be declined.
  bool prefers_fetch = false;
};

/// A draft's authorization, which tells the network that the producer's turn is near.
struct TurnNotice {
  std::uint64_t height = 0;
  PublicKey producer_key{};
  PublicKey stream_key{};
  Signature signature{};
};

/// What a Propagation needs to publish, and to prepare routes for the likely producers. The
/// functions only read.
struct ProducerContext {
  /// Differs among nodes.
  Hash seed{};
  std::optional<SigningKey> producer_key;
  std::function<std::uint64_t()> get_tip_height;
  std::function<bool(const PublicKey& key, std::uint64_t height)> is_producer;
  std::function<std::size_t()> get_pool_transaction_count;
  /// Optional. Returns the age of the block that the stream with this header supplies.
  std::function<std::optional<BlockAge>(const SignedHeader& header)> find_block_age;
  std::function<bool(const TurnNotice& notice)> verify_notice;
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
  /// One sample for each accepted symbol that had waited for its announcement or descriptor.
  DurationHistogram deferral_delay;
};

/// The engine drains poll_action after each call and after each completion of a job that the
/// Propagation has submitted. Handlers throw InputError for malformed input, which bans the peer.
/// Thread safety: event loop thread only.
class Propagation : public TransportListener {
 public:
  /// Requests the checks of a header and the reconstruction of its block. handle_admission answers
  /// before any other input, unless the answer requires an index lookup or a signature check on a
  /// worker. There is no answer if the link is removed first.
  struct AdmitHeader {
    LinkId link_id = 0;
    SignedHeader header;
    /// Opaque to the engine.
    Bytes context;
    std::optional<BlockAge> age;
  };
  /// Completes an admitted block that the Propagation has reconstructed and verified itself.
  struct SubmitBlock {
    BlockPtr block;
  };
  /// Reports provable misbehaviour.
  struct BanPeer {
    LinkId link_id = 0;
    std::string reason;
  };
  /// The peer has supplied authenticated data of a block that is now verified.
  struct CreditPeer {
    LinkId link_id = 0;
  };
  using Action = std::variant<AdmitHeader, SubmitBlock, BanPeer, CreditPeer>;

  bool has_actions() const { return !actions_.empty(); }
  std::optional<Action> poll_action() {
    if (actions_.empty()) return std::nullopt;
    Action action = std::move(actions_.front());
    actions_.pop_front();
    return action;
  }
  virtual void handle_admission(TimePoint now, const AdmitHeader& request,
                                const AdmissionResult& result) = 0;

  /// Called once, before add_peer.
  virtual void set_producer_context(ProducerContext /*context*/) {}
  /// Called for each accepted peer. Input from other links is not passed on. network_group is the
  /// result of get_network_group.
  virtual void add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group) = 0;
  virtual void remove_peer(TimePoint now, LinkId link_id) = 0;

  /// This node expects to publish the block of a verified notice.
  virtual void give_notice(TimePoint /*now*/, const TurnNotice& /*notice*/) {}
  /// This node is reading the list of a block of about header's size. The producer has signed
  /// header, which stream_key matches.
  virtual void preannounce_block(TimePoint /*now*/, const SignedHeader& /*header*/,
                                 const SigningKey& /*stream_key*/) {}
  /// Starts to spread a local block, which may not be saved yet. stream_key matches its header.
  virtual void publish_block(TimePoint now, BlockPtr block, const SigningKey& stream_key) = 0;
  /// Returns true if publish_block would spread the segments of a list to nearly all peers.
  virtual bool should_stream_segments() const { return false; }
  /// The block's SymbolDemand may have changed, because a job has completed.
  virtual void handle_demand_change(TimePoint now, const BlockId& block_id) = 0;
  /// A received block matches its header, by whichever path. It is not saved yet.
  virtual void handle_verified_block(TimePoint now, const BlockPtr& block) = 0;
  /// A received or local block is durable.
  virtual void handle_saved_block(TimePoint now, const BlockPtr& block) = 0;
  /// Stops spreading the block, and frees its stream. Cancels a pending publish_block.
  virtual void release_block(const BlockId& block_id) = 0;
  /// A published block needs this background stream, so it gets a block's priority. Does nothing
  /// if there is no such stream.
  virtual void promote_stream(const BlockId& /*block_id*/) {}
  /// Returns when the stream last made progress, or kDistantPast if there is no such stream.
  virtual TimePoint get_progress_time(const BlockId& /*block_id*/) const { return kDistantPast; }
  /// Returns true from publish_block until the block's stream is announced or released.
  virtual bool is_stream_starting(const BlockId& /*block_id*/) const { return false; }
  /// These two include a published block whose stream has not started yet.
  virtual std::size_t get_stream_count() const { return 0; }
  virtual bool has_stream(const BlockId& /*block_id*/) const { return false; }
  /// The result calls release_block. It must be destroyed before the block's SymbolSink.
  ReleaseGuard create_stream_guard(const BlockId& block_id) {
    return ReleaseGuard([this, block_id] { release_block(block_id); });
  }
  /// Returns true while the block is expected to complete without a fetch. The engine polls this.
  virtual bool is_supplying_block(TimePoint now, const BlockId& block_id) const = 0;
  /// Returns true if the block's stream cannot complete it, however long the node waits.
  virtual bool requires_fetch(const BlockId& /*block_id*/) const { return false; }
  /// Returns no link unless this node needs far more of the block than its peers, and otherwise
  /// those from which it should fetch the difference now.
  virtual LinkSet poll_pool_sources(const BlockId& /*block_id*/) { return {}; }

  virtual void handle_timeout(TimePoint now) = 0;
  virtual TimePoint get_next_deadline() const = 0;
  virtual const PropagationCounters& get_counters() const = 0;

 protected:
  void push_action(Action action) { actions_.push_back(std::move(action)); }

 private:
  std::deque<Action> actions_;
};

/// The arguments outlive the result.
using PropagationFactory = std::function<std::unique_ptr<Propagation>(Transport&, JobRunner&)>;

}  // namespace blockrelay
