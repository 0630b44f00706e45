#include "testnet/network/cubic_flow.h"

#include <algorithm>
#include <cmath>

namespace blockrelay::testnet {
namespace {

// The constants of RFC 9438.
constexpr double kCubicC = 0.4;
constexpr double kCubicBeta = 0.7;
constexpr double kCubicAlpha = 3 * (1 - kCubicBeta) / (1 + kCubicBeta);

}  // namespace

std::optional<TimePoint> CubicFlow::poll_send_time(TimePoint end_time) {
  while (static_cast<double>(in_flight_packets_.size() + 1) > window_) {
    const Packet packet = in_flight_packets_.front();
    if (packet.outcome_time > end_time) return std::nullopt;
    in_flight_packets_.pop_front();
    time_ = std::max(time_, packet.outcome_time);
    if (reduction_time_ && packet.send_time <= *reduction_time_) continue;
    if (packet.is_lost) {
      reduce_window();
    } else {
      grow_window();
    }
  }
  return time_;
}

void CubicFlow::add_packet(std::optional<TimePoint> departure_time) {
  in_flight_packets_.push_back(
      {time_, departure_time.value_or(time_) + base_rtt_, !departure_time});
}

void CubicFlow::grow_window() {
  if (!reduction_time_) {
    window_ += 1;
    return;
  }
  const double offset_s = to_seconds(time_ - *reduction_time_ + base_rtt_) - recovery_s_;
  const double target = max_window_ + kCubicC * offset_s * offset_s * offset_s;
  reno_window_ += kCubicAlpha / window_;
  window_ = std::max(reno_window_, window_ + std::clamp(target / window_ - 1, 0.0, 0.5));
}

void CubicFlow::reduce_window() {
  max_window_ = window_ < max_window_ ? window_ * (1 + kCubicBeta) / 2 : window_;
  window_ = reno_window_ = std::max(window_ * kCubicBeta, 2.0);
  recovery_s_ = std::cbrt((max_window_ - window_) / kCubicC);
  reduction_time_ = time_;
}

}  // namespace blockrelay::testnet
