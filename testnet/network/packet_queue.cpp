#include "testnet/network/packet_queue.h"

#include <algorithm>

namespace blockrelay::testnet {

std::optional<TimePoint> PacketQueue::add_packet(TimePoint now, std::uint64_t flow_id,
                                                 std::size_t wire_bytes) {
  const double rate = rate_.load(std::memory_order_relaxed);
  if (now > update_time_) {
    const double drain_share = std::max(0.0, 1 - config_.background_rate / rate);
    const double drained_s = drain_share * to_seconds(now - update_time_);
    backlog_s_ = std::max(-config_.burst_bytes / rate, backlog_s_ - drained_s);
    update_time_ = now;
    if (config_.has_fair_queueing) drain_flows(drained_s);
  }
  const double serialization_s = static_cast<double>(wire_bytes) / rate;
  const double delay_s = std::max(0.0, backlog_s_ + serialization_s);
  const bool is_full = backlog_s_ > 0 && delay_s > to_seconds(config_.capacity);
  std::optional<TimePoint> departure_time;
  if (config_.has_fair_queueing) {
    departure_time = add_flow_packet(flow_id, std::min(serialization_s, delay_s), is_full);
  } else if (!is_full) {
    departure_time = update_time_ + from_seconds(delay_s);
  }
  if (!departure_time) return std::nullopt;
  backlog_s_ += serialization_s;
  last_wait_s_ = std::max(0.0, to_seconds(*departure_time - update_time_) - serialization_s);
  return departure_time;
}

void PacketQueue::drain_flows(double drained_s) {
  std::ranges::sort(flows_, {}, &Flow::backlog_s);
  auto remaining_count = static_cast<double>(flows_.size());
  for (Flow& flow : flows_) {
    const double share_s = std::min(flow.backlog_s, drained_s / remaining_count--);
    flow.backlog_s -= share_s;
    drained_s -= share_s;
  }
  std::erase_if(flows_, [&](const Flow& flow) {
    return flow.backlog_s <= 0 && flow.departure_time <= update_time_;
  });
}

std::optional<TimePoint> PacketQueue::add_flow_packet(std::uint64_t flow_id, double queued_s,
                                                      bool is_full) {
  auto flow = std::ranges::find(flows_, flow_id, &Flow::flow_id);
  if (flow == flows_.end()) flow = flows_.insert(flow, {.flow_id = flow_id});
  const double max_backlog_s = std::ranges::max(flows_, {}, &Flow::backlog_s).backlog_s;
  if (is_full && flow->backlog_s + queued_s > max_backlog_s) return std::nullopt;
  flow->backlog_s += queued_s;
  double delay_s = 0;
  for (const Flow& other : flows_) delay_s += std::min(other.backlog_s, flow->backlog_s);
  // What other flows have taken since the previous packet's arrival shows in this flow's backlog.
  flow->departure_time =
      std::max(flow->departure_time + from_seconds(queued_s), update_time_ + from_seconds(delay_s));
  return flow->departure_time;
}

}  // namespace blockrelay::testnet
