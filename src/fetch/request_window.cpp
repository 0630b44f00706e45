#include "fetch/request_window.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Replies are ordered, so under loss they take up to three round trips. One more lets the rate
/// grow.
constexpr double kWindowRoundTripCount = 4;
/// Covers the server's disk and both event loops.
constexpr Duration kServiceDelay = 10ms;
/// Bounds memory, and allows 2 Gbit/s at a round trip of 250 ms.
constexpr double kMaxWindowBytes = 64 << 20;

}  // namespace

std::size_t RequestWindow::get_limit_bytes(Duration min_rtt) const {
  const double bytes = kWindowRoundTripCount * rate_ * to_seconds(min_rtt + kServiceDelay);
  return static_cast<std::size_t>(std::clamp(bytes, 1.0, kMaxWindowBytes));
}

void RequestWindow::update_rate(TimePoint now, const Mark& request_mark, std::size_t reply_bytes,
                                Duration min_rtt) {
  const Duration latency = std::max<Duration>(now - request_mark.time, 1ms);
  const double sample = (received_bytes_ - request_mark.received_bytes) / to_seconds(latency);
  if (sample > rate_) {
    rate_ = sample;
  } else if (latency > 2 * (min_rtt + kServiceDelay)) {
    // The request waited behind others, so the path limited the sample and the demand did not.
    const double weight = static_cast<double>(reply_bytes) / get_limit_bytes(min_rtt);
    rate_ += (sample - rate_) * std::min(1.0, kWindowRoundTripCount * weight);
  }
}

}  // namespace blockrelay
