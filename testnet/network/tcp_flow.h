// The delay that TCP adds to the records of one link, in one direction.
#pragma once

#include <optional>

#include "base/clock.h"

namespace blockrelay::testnet {

/// Models Linux's defaults: a round trip to connect, slow start from 10 segments and again after
/// each idle period, and a window that a loss reduces by 30%. Delivery is in order, so a lost
/// segment delays all later ones until its retransmission has arrived.
class TcpFlow {
 public:
  /// Corresponds to RecordStream::kMaxQueuedBytes and the kernel's unsent bytes.
  static constexpr double kMaxQueuedBytes = (256 + 32) << 10;

  /// Returns how much later than over UDP the record arrives, or std::nullopt if the sender's queue
  /// is full. is_lost concerns its first transmission. Precondition: now never decreases.
  std::optional<Duration> add_record(TimePoint now, Duration rtt, double byte_count, bool is_lost,
                                     bool is_client);

 private:
  static constexpr double kSegmentBytes = 1'448;
  static constexpr double kInitialWindowBytes = 10 * kSegmentBytes;

  double window_bytes_ = kInitialWindowBytes;
  double threshold_bytes_ = 1e12;
  /// The latest round trip in which records leave, which may lie in the future, and their size.
  TimePoint round_time_ = kDistantPast;
  double round_bytes_ = 0;
  bool has_round_loss_ = false;
  /// Until this time, a retransmission holds later records back.
  TimePoint release_time_ = kDistantPast;
};

}  // namespace blockrelay::testnet
