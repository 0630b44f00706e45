// The thresholds that all of rate control shares. Rates are wire bytes per second.
#pragma once

#include "transport/sent_packet.h"

namespace blockrelay {

/// With this many links, one peer's false feedback changes no node-wide decision.
constexpr std::size_t kQuorumLinkCount = 3;
/// Exceeds any usable RTT plus its queues. A longer time would merge more bursts into one.
constexpr Duration kFeedbackTimeout = 1s;
/// How long the node remembers what only a burst can show. It spans several block intervals.
constexpr Duration kPathMemoryTime = 300s;
/// 0.25 Mbit/s. No measurement lowers a rate further.
constexpr double kMinRate = 31'250;
/// Timestamp errors and the drift of two clocks can cause a shorter queueing delay.
constexpr Duration kMinQueueDelay = 200us;
/// The traffic of at most this time leaves at once. An urgent packet can wait as long.
constexpr Duration kMaxQuantum = 4ms;
/// The pacer never pauses for longer while it has packets to send, even at kMinRate.
constexpr Duration kMaxPacketGap = 100ms;
/// Rates that differ by less are treated as equal.
constexpr double kRateTolerance = 0.1;
/// The largest share by which a sender departs from a known rate, to find a higher one or to drain
/// a queue. A larger step takes less time, and overshoots more.
constexpr double kMaxRateStep = 0.25;
/// The share of a line that the node keeps against flows that fill its queue. They get the rest,
/// less what their own back-off leaves unused.
constexpr double kFairShare = 0.47;
/// Feedback is evaluated in intervals of at least these bytes and this duration. Longer intervals
/// filter more jitter, and delay the reaction to a queue.
constexpr std::size_t kMinIntervalBytes = 20 * kMaxWireBytes;
constexpr Duration kMinIntervalDuration = 20ms;

}  // namespace blockrelay
