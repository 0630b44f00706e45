// Measures the uplink's capacity with packet trains.
#pragma once

#include "base/host_load.h"
#include "transport/packet_train.h"

namespace blockrelay {

struct Capacity {
  double rate = 0;
  /// After an idle period, the traffic of this time passes at once.
  Duration bucket_time{};
  /// The uplink has accepted this many packets in succession.
  std::size_t accepted_count = 0;
};

/// A probe is a series of trains, one at a time. The first probe starts with the first link.
/// - kFitting: trains grow until the links' fits agree, so only a fast uplink, a noisy path or a
///   token bucket costs many bytes. The result is the median fit.
/// - kCounting: the queue has overflowed before that, as behind a policer or a short queue. Trains
///   get a tail, until two tails agree.
/// - kIdle: another probe starts if links are added or traffic contradicts the result, with
///   exponential back-off, but not on an overloaded host. Without a quorum of links, a probe that
///   has met contention is repeated until two agree.
class CapacityProbe {
 public:
  /// max_rate bounds the length of a train, and higher rates need no exact value.
  /// host_load must outlive this object.
  CapacityProbe(double max_rate, const HostLoad& host_load)
      : max_rate_(max_rate), host_load_(host_load) {}

  void set_links(const LinkSet& responsive_links);
  /// Until end_time, a train would measure the peers' downlinks. None starts, and one that has
  /// started is discarded.
  void mark_downlinks_full(TimePoint end_time) { full_downlink_end_time_ = end_time; }
  bool has_result() const { return has_result_; }
  /// Starts a train if one is due.
  void start_train(TimePoint now, bool is_result_contradicted);
  /// The train that is being sent, or that awaits its outcomes.
  std::optional<PacketTrain>& get_train() { return train_; }
  const std::optional<PacketTrain>& get_train() const { return train_; }
  /// Evaluates a complete train. During the first probe, provisional results precede the final one.
  std::optional<Capacity> poll_result(TimePoint now, double current_rate);

  /// The rate of a node that has only TCP links, and therefore no result. TCP finds the true one.
  double get_assumed_tcp_rate() const { return std::min(25e6, max_rate_); }

 private:
  enum class State : std::uint8_t { kIdle, kFitting, kCounting };

  /// The results of the trains that have the current head length.
  struct Samples {
    std::vector<TrainFit> fits;
    LinkSet links;
    std::size_t train_count = 0;
  };

  /// Selects the next state and shape.
  std::optional<Capacity> add_train(const TrainResult& train, double current_rate);
  void plan_repetition(TimePoint now, bool is_result_confirmed);
  /// Waits for a random time, so that nodes that have collided do not retry together.
  void postpone_train(TimePoint min_time);
  void plan_tail(double expected_rate);

  double max_rate_;
  const HostLoad& host_load_;
  LinkSet links_;
  std::size_t link_count_ = 0;
  State state_ = State::kFitting;
  bool has_result_ = false;
  PacketTrain::Shape shape_;
  std::optional<PacketTrain> train_;
  Samples samples_;
  std::size_t train_count_ = 0;
  std::size_t accepted_count_ = 0;
  /// link_count_ at the first train of samples_.
  std::size_t probed_link_count_ = 0;
  std::size_t previous_link_index_ = kMaxLinkCount - 1;
  TimePoint last_train_time_ = kDistantPast;
  TimePoint full_downlink_end_time_ = kDistantPast;
  TimePoint retry_time_ = kDistantPast;
  Duration retry_window_ = kFeedbackTimeout;
  /// These two describe the current probe. The first is accepted_count_ at its last overflow.
  std::size_t overflow_length_ = 0;
  bool has_met_contention_ = false;
  /// The consecutive probes whose results were doubtful.
  std::size_t repetition_count_ = 0;
  Duration back_off_{};
};

}  // namespace blockrelay
