// One node's progress with one block, joined from its trace and the harness's samples.
#pragma once

#include <array>

#include "testnet/report/statistics.h"

namespace blockrelay::testnet {

enum Phase { kHeaderPhase, kManifestPhase, kMatchPhase, kSymbolPhase, kVerifyPhase, kSavePhase };
/// The stage of a BlockTrace with which each Phase ends.
constexpr std::array<const char*, 6> kPhaseNames = {"header",      "manifest", "matched",
                                                    "last_symbol", "verified", "held"};

/// Times are milliseconds from the block's publish_time.
struct ReceiverTimeline {
  NodeIndex node = 0;
  /// NaN if the node skipped the phase or has no trace. The last element is the harness's own
  /// measurement, and infinite if the node never held the block.
  std::array<double, kPhaseNames.size()> end_ms{};
  bool has_fetched = false;
  /// 3.5 B per transaction, and the bytes that the node's pool lacked.
  double needed_bytes = 0;
  /// These two end when the node has enough symbols, and are NaN if it never has. The share starts
  /// at the header, and is of the rate that the background traffic leaves.
  double received_bytes = NAN;
  double downlink_share = NAN;

  double get_held_ms() const { return end_ms[kSavePhase]; }
  /// Returns the time after the end of all earlier phases and before limit_ms that the phase takes.
  double get_duration_ms(std::size_t phase, double limit_ms = INFINITY) const;
};

/// Returns one element per eligible node.
std::vector<ReceiverTimeline> list_receiver_timelines(const Plan& plan, const RunRecord& record,
                                                      BlockOrdinal block,
                                                      const BlockCoverage& coverage);

}  // namespace blockrelay::testnet
