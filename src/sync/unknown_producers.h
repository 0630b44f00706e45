// What the node has refused because of the producer set, and must revisit when that changes.
#pragma once

#include <map>
#include <set>

#include "index/producer_set.h"
#include "propagation/propagation.h"

namespace blockrelay {

/// Ledgers learn of a new key at different times, so a producer's first block may precede its key.
/// Nothing here is authenticated. A peer can only fill its own quota, or cause one more reading of
/// the held logs per change of the set.
class UnknownProducers {
 public:
  /// Covers the segments of the largest block, in about 100 kB.
  static constexpr std::size_t kMaxAnnouncementCountPerLink = 64;
  /// After that, a peer holds the block, and the fetch is as fast as the stream.
  static constexpr Duration kAnnouncementLifetime = 5s;
  static constexpr std::size_t kMaxSkippedKeyCount = 4'096;

  struct Announcement {
    TimePoint arrival_time;
    Propagation::AdmitHeader request;
  };

  /// Replaces the link's oldest announcement if its quota is full.
  void keep_announcement(TimePoint now, const Propagation::AdmitHeader& request);
  /// Removes and returns the unexpired announcements that producers admits, oldest first.
  std::vector<Announcement> take_announcements(TimePoint now, const ProducerSet& producers);

  /// A cursor may pass a block of key.
  void add_skipped_key(const PublicKey& key);
  /// Returns true if the logs must be read again, as after any change that is not described.
  [[nodiscard]] bool apply_change(const std::optional<ProducerChange>& change);

 private:
  std::map<LinkId, std::vector<Announcement>> announcements_;
  /// Absent if any key may have been skipped, as by the cursors of an earlier run.
  std::optional<std::set<PublicKey>> skipped_keys_;
};

}  // namespace blockrelay
