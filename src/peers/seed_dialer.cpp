#include "peers/seed_dialer.h"

#include <algorithm>
#include <cmath>

namespace blockrelay {
namespace {

/// The interval after an unanswered dial. It grows by a quarter each time, up to a limit that
/// trades the time to join against the traffic to a stopped seed.
constexpr Duration kMinSeedDialInterval = 1s;
constexpr Duration kMaxUrgentSeedDialInterval = 4s;
constexpr Duration kMaxRoutineSeedDialInterval = 5min;
/// The interval after an answer that leaves the node short of peers doubles from 2 s to 64 s.
constexpr Duration kMinSeedQueryInterval = 2s;
constexpr int kMaxSeedQueryExponent = 5;
/// 8,000 nodes cost their seeds 4 handshakes per second.
constexpr Duration kRoutineSeedQueryInterval = 30min;

}  // namespace

SeedDialer::SeedDialer(std::vector<PeerAddress> seeds, const NodeId& local_node_id,
                       std::uint64_t random_seed)
    : seeds_(std::move(seeds)), random_(random_seed) {
  std::erase_if(seeds_, [&](const PeerAddress& seed) { return seed.node_id == local_node_id; });
  std::ranges::shuffle(seeds_, random_);
}

bool SeedDialer::is_seed_link(const PeerInfo& peer) const {
  return peer.was_any_id_accepted ||
         (peer.is_outbound && std::ranges::count(seeds_, peer.node_id, &PeerAddress::node_id) > 0);
}

void SeedDialer::record_answer(TimePoint now) {
  unanswered_count_ = 0;
  const int exponent = std::min(urgent_answer_count_++, kMaxSeedQueryExponent);
  urgent_dial_time_ = now + randomize_interval(kMinSeedQueryInterval * (1 << exponent));
  routine_dial_time_ = now + randomize_interval(kRoutineSeedQueryInterval);
}

void SeedDialer::dial_due_seed(TimePoint now, Connector& connector) {
  if (now < get_next_deadline()) return;
  if (!is_urgent_) urgent_answer_count_ = 0;
  const Duration interval =
      from_seconds(std::min(to_seconds(kMinSeedDialInterval) * std::pow(1.25, unanswered_count_++),
                            to_seconds(kMaxRoutineSeedDialInterval)));
  urgent_dial_time_ = now + randomize_interval(std::min(interval, kMaxUrgentSeedDialInterval));
  routine_dial_time_ = now + randomize_interval(interval);
  connector.dial_peer(seeds_[dial_count_++ % seeds_.size()]);
}

TimePoint SeedDialer::get_next_deadline() const {
  if (seeds_.empty()) return kNoDeadline;
  return is_urgent_ ? urgent_dial_time_ : routine_dial_time_;
}

Duration SeedDialer::randomize_interval(Duration mean_interval) {
  return mean_interval * 3 / 4 + Duration(random_() % (mean_interval.count() / 2));
}

}  // namespace blockrelay
