// What the engine reports to its driver.
#pragma once

#include "compact/block_assembly.h"
#include "index/block_store.h"
#include "peers/connector.h"
#include "propagation/block_age.h"

namespace blockrelay {

enum class RefusalReason : std::uint8_t {
  kWrongChain,
  kInvalidHeight,  ///< Height 0, or height 1 with a parent other than the chain ID.
  kUnknownProducer,
  kInvalidSignature,
  kInvalidContents,  ///< The transactions match the root, but not the header's other fields.
  kProducerBudget,   ///< The block is only delayed.
  kFinalizedHeight,
  kRejected,       ///< The ledger has rejected the block or an ancestor.
  kStorageBudget,  ///< The block is only delayed.
};
constexpr std::size_t kRefusalReasonCount = 9;

/// Returns a metric label.
constexpr std::string_view get_refusal_name(RefusalReason reason) {
  constexpr std::array<std::string_view, kRefusalReasonCount> kNames = {
      "wrong_chain",       "invalid_height",   "unknown_producer",
      "invalid_signature", "invalid_contents", "producer_budget",
      "finalized_height",  "rejected",         "storage_budget"};
  return kNames[static_cast<std::size_t>(reason)];
}

/// A condition that lasts until the operator or the ledger acts.
enum class WarningKind : std::uint8_t {
  kNoPeers,
  kWrongCheckpoint,
  kExcessivePrune,
  kChainGap,
  kStorageFailure,
  kStorageBudget,
  kOutOfMemory,
  kRevokedProducer,
  kStalledWorker,
  kStalledRetention,
  kPoolEviction,
};
constexpr std::size_t kWarningKindCount = 11;

/// Returns a metric label.
constexpr std::string_view get_warning_name(WarningKind kind) {
  constexpr std::array<std::string_view, kWarningKindCount> kNames = {
      "no_peers",        "wrong_checkpoint",  "excessive_prune", "chain_gap",
      "storage_failure", "storage_budget",    "out_of_memory",   "revoked_producer",
      "stalled_worker",  "stalled_retention", "pool_eviction"};
  return kNames[static_cast<std::size_t>(kind)];
}

struct OperatorWarning {
  WarningKind kind{};
  /// Names the cause and the remedy.
  std::string message;
};

/// How the node learned of a block.
enum class BlockOrigin : std::uint8_t { kPublished, kPropagation, kSynchronisation };

struct BlockProvenance {
  /// Absent unless the block was published here, or announced along links that carry its age.
  std::optional<BlockAge> age;
  /// The peer that supplied the header.
  std::optional<NodeId> header_peer;
};

/// How one block became held.
struct BlockSummary {
  SignedHeader header;
  BlockOrigin origin = BlockOrigin::kPublished;
  /// The publish call, or the admission of the header.
  TimePoint start_time;
  /// Set if the engine fell back to the fetch protocol.
  std::optional<TimePoint> fetch_start_time;
  /// When the first fetched data had arrived, with a resolution of 20 ms.
  std::optional<TimePoint> first_fetched_time;
  TimePoint verified_time;
  TimePoint written_time;
  TimePoint held_time;
  /// Empty for a published block.
  AssemblyStatistics assembly;
  BlockProvenance provenance;

  /// Returns the time from the publish call until held_time. Without provenance.age, it is a lower
  /// bound that counts from start_time.
  Duration get_age() const {
    return held_time -
           std::min(start_time, provenance.age ? provenance.age->publish_time : start_time);
  }
};

/// The first transaction_count transactions of a received draft are readable.
struct DraftProgress {
  Hash draft_id{};
  std::uint64_t height = 0;
  PublicKey producer_key{};
  std::size_t transaction_count = 0;
};

/// Totals since the node started.
struct EngineCounters {
  /// Indexed by BlockState.
  std::array<std::uint64_t, 3> event_counts{};
  /// Indexed by RefusalReason.
  std::array<std::uint64_t, kRefusalReasonCount> refusal_counts{};
  std::uint64_t published_block_count = 0;
  /// Blocks that were composed from drafts and a delta.
  std::uint64_t composed_block_count = 0;
  std::uint64_t invalid_delta_count = 0;
  /// Blocks for which the fetch protocol was started.
  std::uint64_t fetch_fallback_count = 0;
  /// Reconstructions that were discarded for lack of progress.
  std::uint64_t released_block_count = 0;
  /// Failed writes of any kind, including retries.
  std::uint64_t save_failure_count = 0;
  std::uint64_t damaged_block_count = 0;
  std::uint64_t ban_count = 0;
  std::uint64_t handshake_count = 0;
};

/// Called on the event loop thread. A callback may call only the engine's const functions.
class EngineObserver {
 public:
  virtual ~EngineObserver() = default;
  /// The events are durable, and the engine's getters reflect them.
  virtual void handle_events(TimePoint /*now*/, std::span<const BlockEvent> /*events*/) {}
  /// A prune, a new head, a rejection or its undo is durable, and the engine's getters reflect it.
  virtual void handle_decision(TimePoint /*now*/) {}
  /// The node starts to obtain or to save a peer's block, perhaps not for the first time.
  virtual void handle_admitted_header(const SignedHeader& /*header*/) {}
  virtual void handle_draft_progress(const DraftProgress& /*progress*/) {}
  /// This node is about to stream a part or a delta of its own drafts.
  virtual void handle_draft_object(const BlockPtr& /*object*/) {}
  /// The producer has signed a delta that does not yield its block. The rate of deltas is limited.
  virtual void handle_invalid_delta(TimePoint /*now*/, const PublicKey& /*producer_key*/,
                                    const BlockId& /*block_id*/, std::string_view /*reason*/) {}
  /// Follows the block's kHeld event.
  virtual void handle_block_summary(const BlockSummary& /*summary*/) {}
  /// At most once per second for each reason; EngineCounters counts all refusals.
  virtual void handle_refusal(TimePoint /*now*/, const SignedHeader& /*header*/,
                              RefusalReason /*reason*/) {}
  virtual void handle_ban(TimePoint /*now*/, const PeerInfo& /*peer*/,
                          std::string_view /*reason*/) {}
  /// Precedes Connector::close_link.
  virtual void handle_disconnect(TimePoint /*now*/, const PeerInfo& /*peer*/,
                                 std::string_view /*reason*/) {}
  /// At most once per second.
  virtual void handle_save_failure(TimePoint /*now*/, std::string_view /*message*/) {}
  /// When the condition starts, and once per minute while it is in EngineStatus::warnings.
  virtual void handle_warning(TimePoint /*now*/, const OperatorWarning& /*warning*/) {}
  virtual void handle_damaged_block(TimePoint /*now*/, const BlockId& /*block_id*/) {}
};

}  // namespace blockrelay
