// One link's packets: their assembly, their processing and their timers.
#pragma once

#include "transport/ack_tracker.h"
#include "transport/loss_detector.h"
#include "transport/message_channel.h"
#include "transport/mtu_validator.h"
#include "transport/path_limiter.h"

namespace blockrelay {

/// A ping is any packet with AckPolicy::kImmediate. Its acknowledgement reveals the loss of the
/// packets before it, so data is never retransmitted on a timeout alone.
/// The link calls nothing back: each function with an AckReport parameter overwrites it.
class TransportLink {
 public:
  /// limiter must outlive this object.
  TransportLink(TimePoint now, const PathLimiter& limiter, WireVersion wire_version);

  void add_message(Channel channel, SharedBytes message);
  /// Appends the packet's datagrams, which reference it. Call pop_message until it returns
  /// std::nullopt after each packet. Returns std::nullopt, and does nothing, for a duplicate.
  std::optional<ReceivedPacket> handle_packet(TimePoint now, TimePoint arrival_time,
                                              ByteSpan packet, std::vector<ByteSpan>& datagrams,
                                              AckReport& report);
  std::optional<Bytes> pop_message();
  /// Only counts the packet. The peer sees a loss.
  void discard_packet(TimePoint now, ByteSpan packet);
  void handle_timeout(TimePoint now, AckReport& report);
  /// downlink_rate, if present, is sent to the peer.
  void handle_keepalive_timer(TimePoint now, std::optional<double> downlink_rate,
                              AckReport& report);
  /// Later acknowledgements carry grant, if it is present and the link's version allows that.
  void set_grant(std::optional<double> grant) { grant_ = grant; }
  void request_ping() { requested_policy_ = AckPolicy::kImmediate; }

  // A packet is assembled by start_packet, any number of append calls, and finish_packet.
  /// Includes an acknowledgement only if the first frame is short. Rationale: the packets of a run
  /// must have one size.
  void start_packet(TimePoint now, std::size_t first_frame_bytes, OutgoingPacket& packet);
  /// Appends as many fragments as fit.
  void append_fragments(Channel channel, OutgoingPacket& packet);
  /// Consumes the datagram, or returns false if it does not fit.
  bool append_datagram(OutgoingDatagram& datagram, OutgoingPacket& packet);
  /// Makes the packet a part of a train. first_frame_bytes must have been kMaxPacketBytes.
  void append_train_padding(bool is_ping, OutgoingPacket& packet);
  /// Replaces start_packet if is_packet_due() and there is nothing to append.
  void start_due_packet(TimePoint now, OutgoingPacket& packet);
  /// The result is valid until the next non-const call. See
  /// CongestionControl::get_min_tail_ping_delay.
  SentPacket& finish_packet(TimePoint now, std::optional<Duration> min_tail_ping_delay,
                            OutgoingPacket& packet);

  /// Returns true if an acknowledgement, a ping, a keepalive, an MTU probe or a report is due.
  bool is_packet_due(TimePoint now) const {
    return requested_policy_ != AckPolicy::kNone || get_due_time() <= now ||
           unsent_downlink_rate_ || mtu_failure_state_ == MtuFailureState::kUnsent;
  }
  /// Returns false while several consecutive pings are unanswered.
  bool is_responsive() const { return timeout_count_ < kUnresponsiveTimeoutCount; }
  bool has_window_space(std::size_t extra_window_bytes = 0) const {
    // A node without UDP has no measured rate, so this window keeps its TCP queue from overflowing.
    constexpr std::size_t kTcpWindowBytes = 240 << 10;
    const std::size_t window_bytes = statistics_.protocol == LinkProtocol::kOutboundTcp
                                         ? kTcpWindowBytes
                                         : PathLimiter::kMaxInFlightBytes;
    return is_responsive() && !mtu_validator_.is_failing() &&
           loss_detector_.get_in_flight_bytes() < window_bytes + extra_window_bytes;
  }
  bool can_send_data(TimePoint now) const {
    return has_window_space() && limiter_.get_release_time() <= now;
  }
  /// Returns when handle_timeout must be called, or a predicate above becomes true after now.
  TimePoint get_next_deadline(TimePoint now) const;
  const MessageSender& get_sender(Channel channel) const {
    return senders_[static_cast<std::size_t>(channel)];
  }
  const LinkStatistics& get_statistics() const { return statistics_; }
  void set_protocol(LinkProtocol protocol) { statistics_.protocol = protocol; }

 private:
  /// The fourth timeout comes 175 ms after the first, which is longer than a scheduling delay.
  static constexpr unsigned kUnresponsiveTimeoutCount = 4;

  enum class MtuFailureState : std::uint8_t { kNone, kUnsent, kSent };

  TimePoint get_due_time() const {
    return std::min(ack_tracker_.get_ack_deadline(), mtu_validator_.get_probe_time());
  }
  void count_received_packet(TimePoint now, ByteSpan packet);
  void validate_mtu(TimePoint now, const SentPacket& packet, bool is_lost);
  void handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack,
                  AckReport& report);
  void start_report(AckReport& report) const;
  void apply_outcomes(TimePoint now, AckReport& report);
  void request_keepalive(TimePoint now);
  void update_rtt_statistics();
  Duration get_ack_timeout() const;

  const PathLimiter& limiter_;
  LinkStatistics statistics_;
  /// The least policy of the next packet.
  AckPolicy requested_policy_ = AckPolicy::kImmediate;
  /// That of the packet that is being assembled.
  PacketHeader header_;
  /// False only if pop_message has nothing to do.
  bool has_new_fragment_ = false;
  MtuFailureState mtu_failure_state_ = MtuFailureState::kNone;
  std::optional<double> unsent_downlink_rate_;
  std::optional<double> grant_;
  unsigned timeout_count_ = 0;
  TimePoint outage_end_time_ = kDistantPast;
  std::uint64_t keepalive_count_ = 0;
  TimePoint ack_timeout_deadline_ = kNoDeadline;
  /// The open packet has a datagram.
  bool has_datagram_ = false;
  /// The link counts as idle from kFeedbackTimeout after its last datagram or long packet.
  TimePoint transfer_end_time_ = kDistantPast;
  TimePoint tail_ping_deadline_ = kNoDeadline;
  TimePoint fast_keepalive_deadline_ = kNoDeadline;
  AckTracker ack_tracker_;
  MtuValidator mtu_validator_;
  LossDetector loss_detector_;
  std::array<MessageSender, 2> senders_{MessageSender(Channel::kControl),
                                        MessageSender(Channel::kBulk)};
  std::array<MessageReceiver, 2> receivers_;
};

}  // namespace blockrelay
