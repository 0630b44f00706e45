// Measures the uplink's capacity with packet trains, before there is any data to send.
#pragma once

#include "transport/packet_train.h"
#include "transport/rate_controller.h"

namespace blockrelay {

/// A probe is a series of trains, one at a time, that ends when several links have given precise
/// results. It sets the controller's capacity to the second highest, which neither peers with slow
/// downlinks nor one lying peer can determine. The first probe starts with the first link.
class UplinkProber {
 public:
  struct TrainPacket {
    std::size_t link_index = 0;
    bool is_last = false;
  };

  explicit UplinkProber(RateController& controller) : controller_(controller) {}

  /// Returns true if the next packet continues a train, and so must not wait for the pacer.
  bool is_sending_train() const { return train_ && train_->sent_count < train_->packet_count; }
  /// The caller sends a full-size PacketKind::kTrain packet for each result.
  std::optional<TrainPacket> poll_train_packet(const LinkSet& responsive_links);
  void handle_outcome(const SentPacket& packet, const PacketOutcome& outcome);
  void remove_link(LinkId link_id);
  /// Starts another probe, with exponential back-off, if the last one was imprecise or later
  /// traffic has contradicted it. Call only while the uplink is idle.
  void repeat_probe_if_needed(TimePoint now, TimePoint last_overload_time);

 private:
  struct Train {
    std::size_t link_index = 0;
    std::size_t packet_count = 0;
    std::size_t sent_count = 0;
    std::vector<std::pair<SentPacket, PacketOutcome>> outcomes;
  };

  struct Probe {
    LinkSet measured_links;
    std::vector<double> precise_rates;
    /// The results of all trains that were not delayed, in ascending order like precise_rates.
    std::vector<double> all_rates;
    /// A delayed train gives only a lower bound.
    double max_delayed_rate = 0;
    std::size_t train_count = 0;
    /// Doubles after each train whose arrival times were too scattered.
    std::size_t length_factor = 1;
    bool has_unapplied_result = false;
    bool is_complete = false;
  };

  double get_provisional_rate() const;
  std::size_t choose_train_length() const;
  std::vector<TrainPoint> get_train_points() const;
  void record_train_result();
  void finish_train();
  void apply_result();

  RateController& controller_;
  Probe probe_;
  std::optional<Train> train_;
  std::size_t previous_link_index_ = kMaxLinkCount - 1;
  std::size_t previous_packet_count_ = 1;
  /// The last precise result.
  std::optional<double> probed_capacity_;
  TimePoint last_repeat_time_ = kDistantPast;
  Duration repeat_interval_{};
};

}  // namespace blockrelay
