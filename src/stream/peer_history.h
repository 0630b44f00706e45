// What a node remembers of its peers' deliveries from one block to the next.
#pragma once

#include <functional>
#include <map>

#include "stream/stream_state.h"

namespace blockrelay {

/// A peer's debt is the stripes that it has failed, less the stripes' worth of authenticated
/// symbols that it has delivered. It counts against the peer as a parent or root. The peer is still
/// served, and never banned.
/// - Deliveries repay debt only in proportion, and never in advance. Rationale: a peer must not
///   hide withheld stripes behind one that it delivers, or behind its earlier blocks.
/// - The median debt is cancelled after each stream, so at most half of the peers have any.
///   Rationale: a fault further upstream makes correct peers fail too.
/// - A new link starts with the debt that closed links of its network group have left. Rationale:
///   reconnections and node IDs cost nothing.
/// - A peer without UDP always has kTcpDebt more. Rationale: each of its blocks begins with TCP's
/// slow
///   start, for which its whole subtree would wait.
class PeerHistory {
 public:
  /// The share of a debt that remains after a stream. Higher values expose fewer blocks to a faulty
  /// peer, and leave a repaired one unused for longer.
  static constexpr double kDebtRetention = 15.0 / 16;
  /// One failed stripe is common without any fault.
  static constexpr double kSuspectDebt = 1.5;
  static constexpr double kTcpDebt = kMaxStripeCount;

  explicit PeerHistory(std::function<bool(LinkId)> lacks_udp = {})
      : lacks_udp_(std::move(lacks_udp)) {}

  void add_link(LinkId link_id, std::uint64_t network_group);
  /// unrecorded_states are the streams that record_stream will see only without the link.
  void remove_link(LinkId link_id, std::span<const StreamState* const> unrecorded_states = {});
  double get_debt(LinkId link_id) const {
    return accounts_.at(link_id).debt + (lacks_udp_ && lacks_udp_(link_id) ? kTcpDebt : 0);
  }
  /// A suspect peer starts a stream as if it had timed out.
  bool is_suspect(LinkId link_id) const { return get_debt(link_id) > kSuspectDebt; }

  /// Call once per stream, when its transfers have ended. Returns the peers that have delivered.
  std::vector<LinkId> record_stream(const StreamState& state);

 private:
  struct Account {
    std::uint64_t network_group = 0;
    double debt = 0;
  };

  std::function<bool(LinkId)> lacks_udp_;
  LinkMap<Account> accounts_;
  /// The highest remaining debt of a closed link, by network group.
  std::map<std::uint64_t, double> group_debts_;
};

}  // namespace blockrelay
