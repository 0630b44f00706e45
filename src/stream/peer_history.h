// What a node remembers of its peers' deliveries from one block to the next.
#pragma once

#include <functional>
#include <map>

#include "stream/stream_state.h"

namespace blockrelay {

/// A peer's failure score is the stripes that it has failed, less the stripes' worth of
/// authenticated symbols that it has delivered. It counts against the peer as a parent or root. The
/// peer is still served, and never banned.
/// - Deliveries lower the score only in proportion, and never in advance. Rationale: a peer must
///   not hide withheld stripes behind one that it delivers, or behind its earlier blocks.
/// - The median failure score is cancelled after each stream, so at most half of the peers have
///   any. Rationale: a fault further upstream makes correct peers fail too.
/// - A new link starts with the failure score that closed links of its network group have left.
///   Rationale: reconnections and node IDs cost nothing.
/// - A peer without UDP always scores kTcpFailureScore more. Rationale: each of its blocks begins
///   with TCP's slow start, for which its whole subtree would wait.
class PeerHistory {
 public:
  /// The share of a failure score that remains after a stream. Higher values expose fewer blocks to
  /// a faulty peer, and leave a repaired one unused for longer.
  static constexpr double kFailureScoreRetention = 15.0 / 16;
  /// One failed stripe is common without any fault.
  static constexpr double kSuspectFailureScore = 1.5;
  static constexpr double kTcpFailureScore = kMaxStripeCount;

  explicit PeerHistory(std::function<bool(LinkId)> lacks_udp = {})
      : lacks_udp_(std::move(lacks_udp)) {}

  void add_link(LinkId link_id, std::uint64_t network_group);
  /// unrecorded_states are the streams that record_stream will see only without the link.
  void remove_link(LinkId link_id, std::span<const StreamState* const> unrecorded_states = {});
  double get_failure_score(LinkId link_id) const {
    return accounts_.at(link_id).failure_score +
           (lacks_udp_ && lacks_udp_(link_id) ? kTcpFailureScore : 0);
  }
  /// A suspect peer starts a stream as if it had timed out.
  bool is_suspect(LinkId link_id) const {
    return get_failure_score(link_id) > kSuspectFailureScore;
  }

  /// Call once per stream, when its transfers have ended. Returns the peers that have delivered.
  std::vector<LinkId> record_stream(const StreamState& state);

 private:
  struct Account {
    std::uint64_t network_group = 0;
    double failure_score = 0;
  };

  std::function<bool(LinkId)> lacks_udp_;
  LinkMap<Account> accounts_;
  /// The highest remaining failure score of a closed link, by network group.
  std::map<std::uint64_t, double> group_failure_scores_;
};

}  // namespace blockrelay
