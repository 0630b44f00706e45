// Turns the engine's reports into log lines, statistics and notifications.
#pragma once

#include <deque>

#include "base/duration_histogram.h"
#include "base/logger.h"
#include "diagnostics/block_stages.h"
#include "index/recent_ids.h"
#include "runtime/hints.h"

namespace blockrelay {

struct EngineHistory {
  static constexpr std::size_t kMaxBlockCount = 64;
  static constexpr std::size_t kMaxBanCount = 1024;

  /// Oldest first.
  std::deque<BlockSummary> recent_blocks;
  std::deque<NodeId> banned_node_ids;
  // The remaining fields cover the received blocks.
  std::map<std::string_view, DurationHistogram> stage_times;
  DurationHistogram block_ages;
  std::uint64_t transaction_count = 0;
  std::uint64_t missing_transaction_count = 0;
  std::uint64_t fetched_transaction_count = 0;
};

/// Thread safety: event loop thread only.
class EngineMonitor final : public EngineObserver {
 public:
  EngineMonitor(EventNotifier& notifier, Logger& logger) : notifier_(notifier), logger_(logger) {}

  const EngineHistory& get_history() const { return history_; }
  /// Thread safety: any thread.
  HintBroadcaster& get_hint_broadcaster() { return hints_; }

  void handle_events(TimePoint now, std::span<const BlockEvent> events) override;
  void handle_admitted_header(const SignedHeader& header) override;
  void handle_draft_progress(const DraftProgress& progress) override {
    hints_.broadcast_hint(progress);
  }
  void handle_block_summary(const BlockSummary& summary) override;
  void handle_refusal(TimePoint now, const SignedHeader& header, RefusalReason reason) override;
  void handle_invalid_delta(TimePoint now, const PublicKey& producer_key, const BlockId& block_id,
                            std::string_view reason) override;
  void handle_ban(TimePoint now, const PeerInfo& peer, std::string_view reason) override;
  void handle_disconnect(TimePoint now, const PeerInfo& peer, std::string_view reason) override;
  void handle_save_failure(TimePoint now, std::string_view message) override;
  void handle_warning(TimePoint now, const OperatorWarning& warning) override;
  void handle_damaged_block(TimePoint now, const BlockId& block_id) override;

 private:
  EventNotifier& notifier_;
  Logger& logger_;
  EngineHistory history_;
  HintBroadcaster hints_;
  RecentIds hinted_ids_;
};

}  // namespace blockrelay
