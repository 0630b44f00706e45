#include "testnet/network/tcp_flow.h"

#include <algorithm>

namespace blockrelay::testnet {
namespace {

constexpr Duration kMinRetransmissionTimeout = 200ms;
/// Corresponds to TcpConnections::kUnauthenticatedTimeout.
constexpr Duration kConnectionIdleTimeout = 5s;

}  // namespace

std::optional<Duration> TcpFlow::add_record(TimePoint now, Duration rtt, double byte_count,
                                            bool is_lost, bool is_client) {
  if (round_time_ > now &&
      (round_time_ - now) / rtt * window_bytes_ / 2 + round_bytes_ > kMaxQueuedBytes)
    return std::nullopt;
  const Duration timeout = rtt + kMinRetransmissionTimeout;
  const bool is_new = now > round_time_ + kConnectionIdleTimeout;
  if (is_new) *this = {};
  if (now >= round_time_ + rtt || round_bytes_ + byte_count > window_bytes_) {
    if (has_round_loss_) {
      threshold_bytes_ = window_bytes_ = std::max(0.7 * window_bytes_, 2 * kSegmentBytes);
    } else if (window_bytes_ < threshold_bytes_) {
      window_bytes_ = std::max(window_bytes_, 2 * round_bytes_);
    } else if (round_bytes_ + byte_count > window_bytes_) {
      window_bytes_ += kSegmentBytes;
    }
    // A flow that has only sent keepalives since its last burst counts as idle.
    if (now > round_time_ + timeout) {
      threshold_bytes_ = std::max(threshold_bytes_, 0.75 * window_bytes_);
      window_bytes_ = kInitialWindowBytes;
    }
    round_time_ = is_new && is_client ? now + rtt : std::max(now, round_time_ + rtt);
    round_bytes_ = 0;
    has_round_loss_ = false;
  }
  const TimePoint send_time = std::max(now, round_time_);
  if (is_lost) {
    // Only the acknowledgements of a burst reveal a loss before the timeout.
    const bool is_in_burst = round_bytes_ >= 3 * kSegmentBytes;
    release_time_ = std::max(release_time_, send_time + (is_in_burst ? rtt * 5 / 4 : timeout));
    has_round_loss_ = true;
  }
  round_bytes_ += byte_count;
  return std::max(send_time, release_time_) - now;
}

}  // namespace blockrelay::testnet
