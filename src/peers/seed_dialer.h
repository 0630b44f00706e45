// Asks the seeds for the first addresses.
#pragma once

#include <random>

#include "peers/connector.h"

namespace blockrelay {

/// Dials one seed after another, in a random order, until one has supplied addresses. A node with
/// enough peers repeats that about every 30 minutes, which rejoins a split network. Every interval
/// is random and grows with repetition. Rationale: all nodes of a network may start at once.
class SeedDialer {
 public:
  /// Skips the seed with local_node_id.
  SeedDialer(std::vector<PeerAddress> seeds, const NodeId& local_node_id,
             std::uint64_t random_seed);

  bool is_empty() const { return seeds_.empty(); }
  /// Returns true if the link is the result of a dial of a seed.
  bool is_seed_link(const PeerInfo& peer) const;
  /// Call when a seed has answered with addresses.
  void record_answer(TimePoint now);
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  void dial_due_seed(TimePoint now, Connector& connector);
  TimePoint get_next_deadline() const;

 private:
  Duration randomize_interval(Duration mean_interval);

  std::vector<PeerAddress> seeds_;
  std::mt19937_64 random_;
  std::size_t dial_count_ = 0;
  bool is_urgent_ = true;
  /// The next dial while is_urgent_, and otherwise.
  TimePoint urgent_dial_time_ = kDistantPast, routine_dial_time_ = kDistantPast;
  /// These two count since the last answer, and since the last routine dial.
  int unanswered_count_ = 0, urgent_answer_count_ = 0;
};

}  // namespace blockrelay
