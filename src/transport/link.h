// One link's packets: their assembly, their processing and their timers.
#pragma once

#include "transport/ack_tracker.h"
#include "transport/congestion_window.h"
#include "transport/downlink_monitor.h"
#include "transport/loss_detector.h"
#include "transport/message_channel.h"
#include "transport/mtu_validator.h"
#include "transport/uplink.h"

namespace blockrelay {

/// A ping is any packet with AckPolicy::kImmediate. Its acknowledgement reveals the loss of the
/// packets before it, so data is never retransmitted on a timeout alone.
class TransportLink final : private OutcomeListener {
 public:
  TransportLink(TimePoint now, LinkId link_id, Uplink& uplink, DownlinkMonitor& downlink,
                TransportListener& listener);
  TransportLink(const TransportLink&) = delete;

  void add_message(Channel channel, SharedBytes message);
  /// Returns the packet's cost for FairShares::charge_input.
  std::size_t handle_packet(TimePoint now, TimePoint arrival_time, ByteSpan packet);
  /// Only counts the packet. The peer sees a loss.
  void discard_packet(TimePoint now, ByteSpan packet);
  void handle_timeout(TimePoint now);
  void handle_keepalive_timer(TimePoint now);
  void request_ping() { requested_policy_ = AckPolicy::kImmediate; }

  // A packet is assembled by start_packet, any number of append calls, and finish_packet.
  /// Includes an acknowledgement if that leaves reserved_bytes for the first frame.
  void start_packet(TimePoint now, std::size_t reserved_bytes, OutgoingPacket& packet);
  /// Appends as many fragments as fit.
  void append_fragments(Channel channel, OutgoingPacket& packet);
  /// Consumes the datagram, or returns false if it does not fit.
  bool append_datagram(OutgoingDatagram& datagram, OutgoingPacket& packet);
  /// Makes the packet a part of a train. start_packet must have reserved kMaxPacketBytes.
  void append_train_padding(OutgoingPacket& packet);
  /// Replaces start_packet if is_packet_due() and there is nothing to append.
  void start_due_packet(TimePoint now, OutgoingPacket& packet);
  /// Returns the packet's wire bytes.
  std::size_t finish_packet(TimePoint now, OutgoingPacket& packet);

  /// Returns true if an acknowledgement, a ping, a keepalive, an MTU probe or a report is due.
  bool is_packet_due(TimePoint now) const {
    return requested_policy_ != AckPolicy::kNone || get_due_time() <= now ||
           unsent_downlink_rate_ || mtu_failure_state_ == MtuFailureState::kUnsent;
  }
  /// Returns false while several consecutive pings are unanswered.
  bool is_responsive() const { return timeout_count_ < kUnresponsiveTimeoutCount; }
  bool has_window_space(std::size_t extra_window_bytes = 0) const {
    return is_responsive() && !mtu_validator_.is_failing() &&
           loss_detector_.get_in_flight_bytes() < window_.get_window_bytes() + extra_window_bytes;
  }
  bool can_send_data(TimePoint now) const {
    return has_window_space() && window_.get_release_time() <= now;
  }
  /// Returns when handle_timeout must be called, or a predicate above becomes true after now.
  TimePoint get_next_deadline(TimePoint now) const;
  const MessageSender& get_sender(Channel channel) const {
    return senders_[static_cast<std::size_t>(channel)];
  }
  const LinkStatistics& get_statistics() const { return statistics_; }

 private:
  /// The fourth timeout comes 175 ms after the first, which is longer than a scheduling delay.
  static constexpr unsigned kUnresponsiveTimeoutCount = 4;

  enum class MtuFailureState : std::uint8_t { kNone, kUnsent, kSent };

  TimePoint get_due_time() const {
    return std::min(ack_tracker_.get_ack_deadline(), mtu_validator_.get_probe_time());
  }
  void count_received_packet(TimePoint now, ByteSpan packet);
  void validate_mtu(TimePoint now, const SentPacket& packet, bool is_lost);
  void handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack);
  void handle_frame(TimePoint now, const FrameHeader& header, ByteSpan payload);
  /// Also updates the statistics, which the listener may read.
  std::optional<Bytes> pop_message(MessageReceiver& receiver);
  void handle_packet_outcome(TimePoint now, const SentPacket& packet,
                             const PacketOutcome& outcome) override;
  void handle_frame_outcome(TimePoint now, const SentFrame& frame, bool is_lost) override;
  void request_keepalive(TimePoint now);
  void update_rtt_statistics();
  Duration get_ack_timeout() const;

  LinkId link_id_;
  Uplink& uplink_;
  DownlinkMonitor& downlink_;
  TransportListener& listener_;
  LinkStatistics statistics_;
  /// The least policy of the next packet.
  AckPolicy requested_policy_ = AckPolicy::kImmediate;
  /// These two describe the packet that is being assembled.
  PacketHeader header_;
  bool is_train_packet_ = false;
  MtuFailureState mtu_failure_state_ = MtuFailureState::kNone;
  std::optional<double> unsent_downlink_rate_;
  TimePoint last_reordering_time_ = kDistantPast;
  unsigned timeout_count_ = 0;
  std::uint64_t keepalive_count_ = 0;
  TimePoint ack_timeout_deadline_ = kNoDeadline;
  TimePoint tail_ping_deadline_ = kNoDeadline;
  TimePoint fast_keepalive_deadline_ = kNoDeadline;
  AckTracker ack_tracker_;
  CongestionWindow window_;
  JitterEstimator jitter_;
  MtuValidator mtu_validator_;
  LossDetector loss_detector_{*this};
  std::array<MessageSender, 2> senders_{MessageSender(Channel::kControl),
                                        MessageSender(Channel::kBulk)};
  std::array<MessageReceiver, 2> receivers_;
};

}  // namespace blockrelay
