#include "transport/link.h"

#include <utility>

namespace blockrelay {
namespace {

/// Doubles with each timeout up to 200 ms, so traffic resumes that soon after an outage.
constexpr Duration kMinPingInterval = 25ms;
constexpr Duration kMinTailPingDelay = 10ms;
/// A peer whose keepalive is overdue gets keepalives more often. Rationale: if it restarts and does
/// not dial, the link returns only after its answer to one of them.
constexpr Duration kMaxRegularSilence = 1'250ms;
constexpr Duration kFastKeepaliveInterval = 200ms;
/// This many of a link's first keepalives become pings if that could confirm a lower RTT.
constexpr unsigned kMaxRttPingCount = 4;
/// Only a burst shows reordering, so this spans several block intervals.
constexpr Duration kReorderingLifetime = 300s;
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

TransportLink::TransportLink(TimePoint now, LinkId link_id, Uplink& uplink,
                             DownlinkMonitor& downlink, TransportListener& listener)
    : link_id_(link_id),
      uplink_(uplink),
      downlink_(downlink),
      listener_(listener),
      ack_tracker_(now) {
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

std::size_t TransportLink::handle_packet(TimePoint now, TimePoint arrival_time, ByteSpan packet) {
  WireReader reader(packet);
  const PacketHeader header = read_packet_header(reader);
  count_received_packet(now, packet);
  const std::uint64_t expected_number = ack_tracker_.get_end_number();
  if (!ack_tracker_.add_packet(arrival_time, header, statistics_.min_rtt)) return 1;
  if (header.has_ack) handle_ack(now, arrival_time, read_acknowledgement(reader));
  std::size_t cost = header.has_ack || reader.is_empty() ? 1 : 0;
  bool has_padding = false;
  while (!reader.is_empty()) {
    const FrameHeader frame_header = read_frame_header(reader);
    handle_frame(now, frame_header, reader.read_bytes("frame_payload", frame_header.payload_bytes));
    cost += get_input_cost(frame_header);
    has_padding |= frame_header.type == FrameType::kPadding;
  }
  // Gaps say nothing about the downlink if they come from reordering, or from a train, which may
  // overflow its sender's queue. The packet after a train's last loss is a small one.
  if (header.packet_number < expected_number) last_reordering_time_ = now;
  const bool is_gap_loss = !has_padding && 2 * packet.size() > kMaxPacketBytes &&
                           now - last_reordering_time_ > kReorderingLifetime;
  downlink_.add_packet(arrival_time, link_id_, packet.size() + kPacketOverheadBytes,
                       is_gap_loss ? header.packet_number - expected_number : 0);
  return cost;
}

void TransportLink::handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack) {
  const std::size_t previous_in_flight_bytes = loss_detector_.get_in_flight_bytes();
  if (!loss_detector_.handle_ack(now, arrival_time, ack)) return;
  update_rtt_statistics();
  // The late acknowledgement of a keepalive from before an outage does not end the outage, whose
  // losses would then count as congestion.
  if (!is_responsive() && loss_detector_.get_in_flight_bytes() == previous_in_flight_bytes) return;
  timeout_count_ = 0;
  if (loss_detector_.get_in_flight_bytes() == 0) {
    ack_timeout_deadline_ = tail_ping_deadline_ = kNoDeadline;
  } else {
    ack_timeout_deadline_ = now + get_ack_timeout();
  }
  uplink_.monitor.report_intervals(now);
}

void TransportLink::handle_frame(TimePoint now, const FrameHeader& header, ByteSpan payload) {
  if (header.type == FrameType::kDatagram) {
    listener_.handle_datagram(now, link_id_, payload);
  } else if (header.type == FrameType::kDownlinkRate) {
    window_.set_downlink_rate(
        now, 1e3 * WireReader(payload).read_integer<std::uint32_t>("downlink_rate"));
  } else if (header.type == FrameType::kMtuFailure) {
    statistics_.is_unusable = true;
  } else if (is_fragment_type(header.type)) {
    MessageReceiver& receiver = receivers_[static_cast<std::size_t>(header.type)];
    receiver.add_fragment(header, payload);
    while (const auto message = pop_message(receiver)) {
      listener_.handle_message(now, link_id_, *message);
    }
  }
}

std::optional<Bytes> TransportLink::pop_message(MessageReceiver& receiver) {
  auto message = receiver.pop_message();
  statistics_.out_of_order_bulk_bytes =
      receivers_[static_cast<std::size_t>(Channel::kBulk)].get_out_of_order_bytes();
  return message;
}

void TransportLink::validate_mtu(TimePoint now, const SentPacket& packet, bool is_lost) {
  if (is_lost && !is_responsive()) return mtu_validator_.handle_outage();
  mtu_validator_.handle_outcome(now, packet, is_lost);
  if (!mtu_validator_.has_failed() || mtu_failure_state_ != MtuFailureState::kNone) return;
  mtu_failure_state_ = MtuFailureState::kUnsent;
}

void TransportLink::handle_packet_outcome(TimePoint now, const SentPacket& packet,
                                          const PacketOutcome& outcome) {
  validate_mtu(now, packet, outcome.is_lost);
  // A train may overflow a queue by design.
  if (packet.kind == PacketKind::kTrain) return uplink_.prober.handle_outcome(packet, outcome);
  statistics_.lost_packet_count += outcome.is_lost;
  if (outcome.is_lost && !is_responsive()) return;  // An outage is not congestion.
  uplink_.handle_outcome(link_id_, packet, outcome);
  if (outcome.delay && !uplink_.monitor.get_burst_start_time()) {
    jitter_.add_sample(outcome.delay->one_way_delay);
  }
  if (packet.kind == PacketKind::kRegular) {
    CongestionWindow::Feedback feedback{
        .send_time = packet.send_time,
        .is_lost = outcome.is_lost,
        .in_flight_bytes = loss_detector_.get_in_flight_bytes() + packet.wire_bytes,
        .loss_rate = statistics_.loss_rate};
    if (outcome.delay) {
      feedback.path_queue_delay =
          outcome.delay->queue_delay -
          std::max(uplink_.monitor.get_common_delay(packet), jitter_.get_range());
    }
    window_.handle_feedback(now, feedback);
  }
  statistics_.loss_rate = update_loss_rate(statistics_.loss_rate, outcome.is_lost);
}

void TransportLink::handle_frame_outcome(TimePoint now, const SentFrame& frame, bool is_lost) {
  if (is_fragment_type(frame.type)) {
    senders_[static_cast<std::size_t>(frame.type)].handle_fragment_outcome(frame.identifier,
                                                                           is_lost);
  } else if (frame.type == FrameType::kMtuFailure) {
    // The owner closes an unusable link, so the peer must know the reason first.
    if (is_lost) mtu_failure_state_ = MtuFailureState::kUnsent;
    statistics_.is_unusable |= !is_lost;
  } else if (is_lost) {
    listener_.handle_datagram_loss(now, link_id_, frame.identifier);
  }
}

void TransportLink::handle_timeout(TimePoint now) {
  if (loss_detector_.get_loss_deadline() <= now) loss_detector_.detect_losses(now);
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

void TransportLink::handle_keepalive_timer(TimePoint now) {
  request_keepalive(now);
  if (++keepalive_count_ <= kMaxRttPingCount &&
      loss_detector_.get_rtt_estimator().has_unconfirmed_claim()) {
    request_ping();
  }
  unsent_downlink_rate_ = downlink_.get_reported_rate(now, link_id_);
  loss_detector_.expire_packets(now);
  window_.expire_reduction(now);
}

TimePoint TransportLink::get_next_deadline(TimePoint now) const {
  return std::min({loss_detector_.get_loss_deadline(), tail_ping_deadline_, ack_timeout_deadline_,
                   fast_keepalive_deadline_,
                   window_.get_release_time() <= now ? kNoDeadline : window_.get_release_time(),
                   is_packet_due(now) ? kNoDeadline : get_due_time()});
}

void TransportLink::start_packet(TimePoint now, std::size_t reserved_bytes,
                                 OutgoingPacket& packet) {
  header_ = {.packet_number = loss_detector_.get_next_packet_number(),
             .ack_policy = std::exchange(requested_policy_, AckPolicy::kNone)};
  is_train_packet_ = false;
  packet.link_id = link_id_;
  packet.head.clear();
  packet.tail = {};
  WireWriter writer(packet.head);
  write_packet_header(writer, header_);
  const std::size_t free_bytes = get_free_bytes(packet);
  if (reserved_bytes < free_bytes &&
      (header_.ack_policy != AckPolicy::kNone || ack_tracker_.get_ack_deadline() != kNoDeadline)) {
    header_.has_ack = ack_tracker_.write_ack(now, free_bytes - reserved_bytes, packet.head);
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
  loss_detector_.add_frame({header.type, datagram.tag});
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

void TransportLink::append_train_padding(OutgoingPacket& packet) {
  BLOCKRELAY_DEBUG_CHECK(!header_.has_ack);
  fill_with_padding(packet);
  is_train_packet_ = true;
  header_.ack_policy = std::max(header_.ack_policy, AckPolicy::kDelayed);
}

std::size_t TransportLink::finish_packet(TimePoint now, OutgoingPacket& packet) {
  SentPacket sent_packet{
      .send_time = now,
      .wire_bytes = static_cast<std::uint16_t>(kMaxWireBytes - get_free_bytes(packet))};
  if (header_.ack_policy >= AckPolicy::kDelayed) {
    sent_packet.kind = is_train_packet_ ? PacketKind::kTrain : PacketKind::kRegular;
  } else if (header_.ack_policy == AckPolicy::kWithNextAck) {
    sent_packet.kind = PacketKind::kKeepalive;
  }
  sent_packet.has_load =
      loss_detector_.has_pending_frames() && sent_packet.wire_bytes > kMaxWireBytes / 2;
  uplink_.add_packet(link_id_, sent_packet);
  loss_detector_.add_packet(sent_packet);
  statistics_.sent_bytes += sent_packet.wire_bytes;

  if (sent_packet.is_in_flight()) {
    window_.add_packet(sent_packet, statistics_.min_rtt);
    if (!has_window_space()) header_.ack_policy = AckPolicy::kImmediate;
    if (ack_timeout_deadline_ == kNoDeadline) ack_timeout_deadline_ = now + get_ack_timeout();
    // A ping behind the last packet of a burst reveals that packet's loss one RTT earlier than the
    // timeout would. It is not worth its bytes on a network that loses nothing.
    tail_ping_deadline_ = header_.ack_policy == AckPolicy::kDelayed && uplink_.has_recent_loss()
                              ? now + std::max(statistics_.min_rtt / 4, kMinTailPingDelay)
                              : kNoDeadline;
  }
  packet.head.front() = encode_packet_flags(header_);
  return sent_packet.wire_bytes;
}

void TransportLink::update_rtt_statistics() {
  statistics_.min_rtt = loss_detector_.get_rtt_estimator().get_min_rtt();
  statistics_.smoothed_rtt = loss_detector_.get_rtt_estimator().get_smoothed_rtt();
}

Duration TransportLink::get_ack_timeout() const {
  return loss_detector_.get_rtt_estimator().get_rtt_bound() +
         get_max_ack_delay(statistics_.min_rtt);
}

}  // namespace blockrelay
