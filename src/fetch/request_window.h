// The limit of outstanding reply bytes, for one peer or for the whole node.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace blockrelay {

/// A multiple of the bandwidth-delay product, from the rate at which replies arrive. Congestion
/// control belongs to the transport; the window keeps the path busy while committing so little to
/// one peer that others can take the rest.
class RequestWindow {
 public:
  /// The state at the moment at which a request is sent.
  struct Mark {
    TimePoint time;
    std::uint64_t received_bytes = 0;
  };

  /// In bytes per second.
  double get_rate() const { return rate_; }
  void set_rate(double rate) { rate_ = rate; }
  std::size_t get_limit_bytes(Duration min_rtt) const;

  Mark get_mark(TimePoint now) const { return {now, received_bytes_}; }
  void add_received_bytes(std::size_t byte_count) { received_bytes_ += byte_count; }
  /// Samples the rate since request_mark, on completion of that request's reply.
  void update_rate(TimePoint now, const Mark& request_mark, std::size_t reply_bytes,
                   Duration min_rtt);

 private:
  double rate_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace blockrelay
