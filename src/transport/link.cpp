#include "transport/link.h"

#include <utility>

namespace blockrelay {
namespace {

/// Doubles with each timeout up to 200 ms, so traffic resumes that soon after an outage.
constexpr Duration kMinPingInterval = 25ms;
/// A peer whose keepalive is overdue gets keepalives more often. Rationale: if it restarts and does
/// not dial, the link returns only after its answer to one of them.
constexpr Duration kMaxRegularSilence = 1'250ms;
constexpr Duration kFastKeepaliveInterval = 200ms;
/// This many of a link's first keepalives become pings if that could confirm a lower RTT.
constexpr unsigned kMaxRttPingCount = 4;
constexpr std::array<std::uint8_t, kMaxDatagramBytes> kPaddingBytes{};

std::size_t get_free_bytes(const OutgoingPacket& packet) {
  return kMaxPacketBytes - packet.head.size() - packet.tail.bytes.size();
}

/// Only the last frame's tail is passed by reference; an earlier one is copied.
void append_frame(const FrameHeader& header, ByteSpan head, SharedBytes tail,
                  OutgoingPacket& packet) {
  WireWriter writer(packet.head);
  if (!packet.tail.bytes.empty()) writer.write_bytes(packet.tail.bytes);
  write_frame_header(writer, header);
  writer.write_bytes(head);
  packet.tail = std::move(tail);
}

/// The packet must have only its header. One frame cannot fill it.
void fill_with_padding(OutgoingPacket& packet) {
  const std::size_t extra_bytes =
      get_free_bytes(packet) - 2 * get_frame_bytes({}) - kPaddingBytes.size();
  append_frame({FrameType::kPadding, extra_bytes}, ByteSpan(kPaddingBytes).first(extra_bytes), {},
               packet);
  append_frame({FrameType::kPadding, kPaddingBytes.size()}, {}, {.bytes = kPaddingBytes}, packet);
}

/// Block data is free, because the downlink bounds its cost. Short frames and the lists in control
/// messages cause far more work per byte.
std::size_t get_input_cost(const FrameHeader& header) {
  constexpr std::size_t kShortFrameBytes = 512;
  if (header.type == FrameType::kControlFragment)
    return 1 + 2 * header.payload_bytes / kShortFrameBytes;
  return header.payload_bytes < kShortFrameBytes ? 1 : 0;
}

}  // namespace

TransportLink::TransportLink(TimePoint now, const PathLimiter& limiter, WireVersion wire_version)
    : limiter_(limiter), ack_tracker_(now) {
  statistics_.wire_version = wire_version;
  statistics_.last_receive_time = now;
  update_rtt_statistics();
}

void TransportLink::add_message(Channel channel, SharedBytes message) {
  senders_[static_cast<std::size_t>(channel)].add_message(std::move(message));
}

void TransportLink::count_received_packet(TimePoint now, ByteSpan packet) {
  statistics_.last_receive_time = now;
  statistics_.received_bytes += packet.size() + kPacketOverheadBytes;
}

void TransportLink::discard_packet(TimePoint now, ByteSpan packet) {
  count_received_packet(now, packet);
  ++statistics_.throttled_packet_count;
}

std::optional<ReceivedPacket> TransportLink::handle_packet(TimePoint now, TimePoint arrival_time,
                                                           ByteSpan packet,
                                                           std::vector<ByteSpan>& datagrams,
                                                           AckReport& report) {
  WireReader reader(packet);
  const PacketHeader header = read_packet_header(reader);
  count_received_packet(now, packet);
  statistics_.last_arrival_time = arrival_time;
  ReceivedPacket received{
      arrival_time, packet.size() + kPacketOverheadBytes,
      static_cast<std::int64_t>(header.packet_number - ack_tracker_.get_end_number()),
      2 * packet.size() > kMaxPacketBytes};
  if (!ack_tracker_.add_packet(arrival_time, header, statistics_.min_rtt)) return std::nullopt;
  start_report(report);
  if (header.has_ack) {
    const Acknowledgement ack = read_acknowledgement(reader);
    received.one_way_delay = arrival_time.time_since_epoch() - ack.timestamp;
    handle_ack(now, arrival_time, ack, report);
  }
  if (header.has_grant) {
    check_range("wire_version", statistics_.wire_version, kMinGrantWireVersion, kMaxWireVersion);
    received.grant = read_grant(reader);
  }
  received.input_cost = header.has_ack || reader.is_empty() ? 1 : 0;
  while (!reader.is_empty()) {
    const FrameHeader frame = read_frame_header(reader);
    const ByteSpan payload = reader.read_bytes("frame_payload", frame.payload_bytes);
    received.input_cost += get_input_cost(frame);
    if (frame.type == FrameType::kDatagram) {
      datagrams.push_back(payload);
    } else if (is_fragment_type(frame.type)) {
      receivers_[static_cast<std::size_t>(frame.type)].add_fragment(frame, payload);
      has_new_fragment_ = true;
    } else if (frame.type == FrameType::kDownlinkRate) {
      received.downlink_rate =
          1e3 * WireReader(payload).read_integer<std::uint32_t>("downlink_rate");
    } else if (frame.type == FrameType::kMtuFailure) {
      statistics_.is_unusable = true;
    } else {
      received.has_load = false;
    }
  }
  if (received.has_load) statistics_.last_load_time = now;
  return received;
}

void TransportLink::handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack,
                               AckReport& report) {
  const bool has_new_packet = loss_detector_.handle_ack(now, arrival_time, ack, report);
  apply_outcomes(now, report);
  if (!has_new_packet) return;
  update_rtt_statistics();
  // The late acknowledgement of a keepalive from before an outage does not end the outage, whose
  // losses would then count as congestion.
  if (!is_responsive() && loss_detector_.get_in_flight_bytes() == report.in_flight_bytes) return;
  if (!is_responsive()) outage_end_time_ = now;
  timeout_count_ = 0;
  if (loss_detector_.get_in_flight_bytes() == 0) {
    ack_timeout_deadline_ = tail_ping_deadline_ = kNoDeadline;
  } else {
    ack_timeout_deadline_ = now + get_ack_timeout();
  }
}

std::optional<Bytes> TransportLink::pop_message() {
  if (!has_new_fragment_) return std::nullopt;
  auto& [control_receiver, bulk_receiver] = receivers_;
  std::optional<Bytes> message = control_receiver.pop_message();
  if (!message) message = bulk_receiver.pop_message();
  statistics_.out_of_order_bulk_bytes = bulk_receiver.get_out_of_order_bytes();
  has_new_fragment_ = message.has_value();
  return message;
}

void TransportLink::validate_mtu(TimePoint now, const SentPacket& packet, bool is_lost) {
  if (is_lost && !is_responsive()) return mtu_validator_.handle_outage();
  mtu_validator_.handle_outcome(now, packet, is_lost);
  if (!mtu_validator_.has_failed() || mtu_failure_state_ != MtuFailureState::kNone) return;
  mtu_failure_state_ = MtuFailureState::kUnsent;
}

void TransportLink::start_report(AckReport& report) const {
  report.packets.clear();
  report.lost_datagram_tags.clear();
  report.in_flight_bytes = loss_detector_.get_in_flight_bytes();
  report.loss_rate = statistics_.loss_rate;
  report.is_outage = !is_responsive();
}

void TransportLink::apply_outcomes(TimePoint now, AckReport& report) {
  // A paused peer ends the outage with the packets in its socket, before the later ones are lost.
  report.is_outage |= std::ranges::any_of(report.packets, [this](const auto& entry) {
    const auto& [packet, outcome] = entry;
    return outcome.is_lost && packet.send_time < outage_end_time_;
  });
  for (const auto& [packet, outcome] : report.packets) {
    validate_mtu(now, packet, outcome.is_lost);
    if (packet.kind == PacketKind::kTrain) continue;  // It may overflow a queue by design.
    statistics_.lost_packet_count += outcome.is_lost;
    if (outcome.is_lost && report.is_outage) continue;
    statistics_.loss_rate = update_loss_rate(statistics_.loss_rate, outcome.is_lost);
  }
  for (const auto& [type, identifier, is_lost] : loss_detector_.get_resolved_frames()) {
    if (is_fragment_type(type)) {
      senders_[static_cast<std::size_t>(type)].handle_fragment_outcome(identifier, is_lost);
    } else if (is_lost) {
      mtu_failure_state_ = MtuFailureState::kUnsent;
    } else {
      // The owner closes an unusable link, so the peer must know the reason first.
      statistics_.is_unusable = true;
    }
  }
  loss_detector_.get_resolved_frames().clear();
}

void TransportLink::handle_timeout(TimePoint now, AckReport& report) {
  start_report(report);
  if (loss_detector_.get_loss_deadline() <= now) loss_detector_.detect_losses(now, report);
  apply_outcomes(now, report);
  if (fast_keepalive_deadline_ <= now) request_keepalive(now);
  if (tail_ping_deadline_ <= now) {
    tail_ping_deadline_ = kNoDeadline;
    request_ping();
  }
  if (ack_timeout_deadline_ <= now) {
    timeout_count_ = std::min(timeout_count_ + 1, kUnresponsiveTimeoutCount);
    ack_timeout_deadline_ = now + kMinPingInterval * (1 << (timeout_count_ - 1));
    request_ping();
  }
}

void TransportLink::request_keepalive(TimePoint now) {
  requested_policy_ = std::max(requested_policy_, AckPolicy::kWithNextAck);
  const bool is_silent = now - statistics_.last_receive_time > kMaxRegularSilence;
  fast_keepalive_deadline_ = is_silent ? now + kFastKeepaliveInterval : kNoDeadline;
}

void TransportLink::handle_keepalive_timer(TimePoint now, std::optional<double> downlink_rate,
                                           AckReport& report) {
  request_keepalive(now);
  if (++keepalive_count_ <= kMaxRttPingCount &&
      loss_detector_.get_rtt_estimator().has_unconfirmed_claim()) {
    request_ping();
  }
  unsent_downlink_rate_ = downlink_rate;
  start_report(report);
  loss_detector_.expire_packets(now, report);
  apply_outcomes(now, report);
}

TimePoint TransportLink::get_next_deadline(TimePoint now) const {
  return std::min({loss_detector_.get_loss_deadline(), tail_ping_deadline_, ack_timeout_deadline_,
                   fast_keepalive_deadline_,
                   limiter_.get_release_time() <= now ? kNoDeadline : limiter_.get_release_time(),
                   is_packet_due(now) ? kNoDeadline : get_due_time()});
}

void TransportLink::start_packet(TimePoint now, std::size_t first_frame_bytes,
                                 OutgoingPacket& packet) {
  has_datagram_ = false;
  header_ = {.packet_number = loss_detector_.get_next_packet_number(),
             .ack_policy = std::exchange(requested_policy_, AckPolicy::kNone)};
  WireWriter writer(packet.head);
  write_packet_header(writer, header_);
  // A peer that has been idle needs the grant together with the request that ends its pause.
  const bool has_grant = grant_ && statistics_.wire_version >= kMinGrantWireVersion;
  if (2 * first_frame_bytes < kMaxPacketBytes &&
      (has_grant || header_.ack_policy != AckPolicy::kNone ||
       ack_tracker_.get_ack_deadline() != kNoDeadline)) {
    header_.has_ack = ack_tracker_.write_ack(
        now, get_free_bytes(packet) - first_frame_bytes - kMaxGrantBytes, packet.head);
    header_.has_grant = header_.has_ack && has_grant;
    if (header_.has_grant) write_grant(writer, *grant_);
  }
}

void TransportLink::append_fragments(Channel channel, OutgoingPacket& packet) {
  MessageSender& sender = senders_[static_cast<std::size_t>(channel)];
  while (sender.has_sendable_fragment()) {
    const FrameHeader header = sender.peek_fragment();
    if (get_frame_bytes(header) > get_free_bytes(packet)) return;
    append_frame(header, {}, sender.pop_fragment(), packet);
    loss_detector_.add_frame({header.type, header.sequence_number});
    header_.ack_policy = std::max(header_.ack_policy, AckPolicy::kDelayed);
  }
}

bool TransportLink::append_datagram(OutgoingDatagram& datagram, OutgoingPacket& packet) {
  const FrameHeader header = make_datagram_header(datagram);
  if (get_frame_bytes(header) > get_free_bytes(packet)) return false;
  append_frame(header, datagram.head, std::exchange(datagram.tail, {}), packet);
  datagram.head.clear();
  has_datagram_ = true;
  loss_detector_.add_frame({header.type, std::exchange(datagram.tag, 0)});
  header_.ack_policy = std::max(header_.ack_policy, AckPolicy::kDelayed);
  return true;
}

void TransportLink::start_due_packet(TimePoint now, OutgoingPacket& packet) {
  if (mtu_failure_state_ == MtuFailureState::kUnsent) {
    mtu_failure_state_ = MtuFailureState::kSent;
    request_ping();
    start_packet(now, kMaxPacketBytes, packet);
    append_frame({FrameType::kMtuFailure}, {}, {}, packet);
    loss_detector_.add_frame({FrameType::kMtuFailure});
  } else if (mtu_validator_.get_probe_time() <= now) {
    mtu_validator_.record_probe(now);
    request_ping();
    start_packet(now, kMaxPacketBytes, packet);
    fill_with_padding(packet);
    request_ping();  // Its acknowledgement reveals the loss of the probe.
  } else if (const auto rate = std::exchange(unsent_downlink_rate_, {})) {
    const auto kilobytes_per_second = static_cast<std::uint32_t>(*rate / 1e3);
    const FrameHeader header{FrameType::kDownlinkRate, sizeof kilobytes_per_second};
    start_packet(now, get_frame_bytes(header), packet);
    append_frame(header, std::bit_cast<std::array<std::uint8_t, 4>>(kilobytes_per_second), {},
                 packet);
  } else {
    start_packet(now, 0, packet);
  }
}

void TransportLink::append_train_padding(bool is_ping, OutgoingPacket& packet) {
  BLOCKRELAY_DEBUG_CHECK(!header_.has_ack);
  fill_with_padding(packet);
  packet.is_probe = true;
  header_.ack_policy =
      std::max(header_.ack_policy, is_ping ? AckPolicy::kImmediate : AckPolicy::kDelayed);
}

SentPacket& TransportLink::finish_packet(TimePoint now, std::optional<Duration> min_tail_ping_delay,
                                         OutgoingPacket& packet) {
  SentPacket sent_packet{
      .send_time = now,
      .wire_bytes = static_cast<std::uint16_t>(kMaxWireBytes - get_free_bytes(packet))};
  if (header_.ack_policy >= AckPolicy::kDelayed) {
    sent_packet.kind = packet.is_probe ? PacketKind::kTrain : PacketKind::kRegular;
  } else if (header_.ack_policy == AckPolicy::kWithNextAck) {
    sent_packet.kind = PacketKind::kKeepalive;
  }
  sent_packet.has_load =
      loss_detector_.has_pending_frames() && sent_packet.wire_bytes > kMaxWireBytes / 2;
  SentPacket& recorded_packet = loss_detector_.add_packet(sent_packet);
  statistics_.sent_bytes += sent_packet.wire_bytes;

  if (has_datagram_ || 2 * sent_packet.wire_bytes > kMaxWireBytes)
    transfer_end_time_ = now + kFeedbackTimeout;
  if (sent_packet.is_in_flight()) {
    if (!has_window_space()) header_.ack_policy = AckPolicy::kImmediate;
    if (ack_timeout_deadline_ == kNoDeadline) ack_timeout_deadline_ = now + get_ack_timeout();
    // A ping behind the last packet of a burst reveals that packet's loss one RTT earlier than the
    // timeout would. For the short messages of an idle link, it would double the packets.
    tail_ping_deadline_ =
        header_.ack_policy == AckPolicy::kDelayed && min_tail_ping_delay && now < transfer_end_time_
            ? now + std::max(statistics_.min_rtt / 4, *min_tail_ping_delay)
            : kNoDeadline;
  }
  packet.head.front() = encode_packet_flags(header_);
  return recorded_packet;
}

void TransportLink::update_rtt_statistics() {
  statistics_.claimed_rtt = loss_detector_.get_rtt_estimator().get_claimed_rtt();
  statistics_.min_rtt = loss_detector_.get_rtt_estimator().get_min_rtt();
  statistics_.smoothed_rtt = loss_detector_.get_rtt_estimator().get_smoothed_rtt();
}

Duration TransportLink::get_ack_timeout() const {
  return loss_detector_.get_rtt_estimator().get_rtt_bound() +
         get_max_ack_delay(statistics_.min_rtt);
}

}  // namespace blockrelay
