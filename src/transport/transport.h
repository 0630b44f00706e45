// The sans-I/O interface between the protocol and a node's encrypted links.
#pragma once

#include <optional>

#include "base/host_load.h"
#include "transport/packet_batch.h"
#include "transport/wire_version.h"

namespace blockrelay {

/// 1,280 B less the IPv6 (40), UDP (8) and DTLS record (37) overhead.
constexpr std::size_t kMaxPacketBytes = 1'195;
constexpr std::size_t kMaxDatagramBytes = 1'168;
/// Callers split larger payloads, which bounds the reassembly memory of a link.
constexpr std::size_t kMaxMessageBytes = 512 << 10;

/// Messages are reliable, and ordered within a channel. Within a link's share of the uplink,
/// kControl precedes other traffic, and kBulk yields to data datagrams but never starves.
enum class Channel : std::uint8_t { kControl, kBulk };

/// kUrgent datagrams are small, and do not wait for data datagrams or for a link's rate
/// limit. kData datagrams are requested only at the moment at which the pacer can send them.
/// kTrailing datagrams are short and not due yet. They are requested after a run of data for the
/// same link, whose message carries them through the kernel at no further cost.
/// kBlockData is the subset of kData that a published block needs, which omits unused drafts. It
/// replaces kData in most requests while a bulk message is waiting.
enum class DatagramClass : std::uint8_t { kUrgent, kData, kBlockData, kTrailing };

constexpr bool is_data_class(DatagramClass datagram_class) {
  return datagram_class == DatagramClass::kData || datagram_class == DatagramClass::kBlockData;
}

/// An unreliable datagram that consists of head followed by tail.
struct OutgoingDatagram {
  LinkId link_id = 0;
  /// Returned by handle_datagram_loss.
  std::uint64_t tag = 0;
  Bytes head;
  SharedBytes tail;
  /// Set in the first datagram of a data run whose receiver the node itself has chosen. The run is
  /// not charged to that link's fair share.
  bool is_share_exempt = false;
};

/// With kInboundTcp the peer has dialled, so it is usually the one that lacks UDP.
enum class LinkProtocol : std::uint8_t { kUdp, kOutboundTcp, kInboundTcp };

/// The RTTs are 150 ms until the first sample. Byte counts include the IP, UDP and DTLS overhead.
struct LinkStatistics {
  /// Measured with the local clock alone, so a peer's false timestamps cannot reduce it.
  Duration min_rtt{};
  Duration smoothed_rtt{};
  /// Recent share of sent packets that were lost.
  double loss_rate = 0;
  TimePoint last_receive_time;
  /// When a packet last arrived that datagrams or fragments had filled by more than half.
  TimePoint last_load_time = kDistantPast;
  /// The kernel's timestamp of that packet, which is much earlier after a pause of the process.
  TimePoint last_arrival_time;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t lost_packet_count = 0;
  /// The kBulk payload that has arrived but waits for the retransmission of an earlier fragment.
  std::size_t out_of_order_bulk_bytes = 0;
  /// Received packets that were discarded because the peer exceeded its share of the input budget.
  std::uint64_t throttled_packet_count = 0;
  /// The path delivers small packets but drops those of kMaxPacketBytes, in either direction. Both
  /// ends learn it. The owner should close the link.
  bool is_unusable = false;
  /// 0 until the first sample. A peer can reduce it, so nothing may depend on it that
  /// the peer could not also request.
  Duration claimed_rtt{};
  /// Decides which messages either end may send.
  WireVersion wire_version = kMaxWireVersion;
  LinkProtocol protocol = LinkProtocol::kUdp;
};

/// The protocol's side. Spans are not retained. A callback may call send_message and the getters,
/// but must not add or remove a link.
class TransportListener {
 public:
  virtual ~TransportListener() = default;
  virtual void handle_message(TimePoint now, LinkId link_id, ByteSpan message) = 0;
  virtual void handle_datagrams(TimePoint now, LinkId link_id,
                                std::span<const ByteSpan> datagrams) = 0;
  /// The datagram was probably lost. The transport does not retransmit it.
  virtual void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) = 0;
  /// Fills the first datagrams of run, which are empty, all for the same one of writable_links.
  /// Returns their number.
  virtual std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                                     const LinkSet& writable_links,
                                     std::span<OutgoingDatagram> run) = 0;
};

/// After any input to the transport or to its listener, the driver calls fill_batch until it
/// returns false, then sets a timer for get_next_deadline(). now never decreases.
class Transport {
 public:
  virtual ~Transport() = default;

  // Called by the protocol. set_listener precedes add_link; other functions require an added link.
  virtual void set_listener(TransportListener& listener) = 0;
  /// Each subnet has an equal share of the uplink and of the input budget, which its links divide.
  virtual void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id,
                        WireVersion wire_version) = 0;
  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id = 0) {
    add_link(now, link_id, subnet_id, kMaxWireVersion);
  }
  /// A link starts with kUdp. The delays on a TCP link say nothing about the node's uplink.
  virtual void set_link_protocol(LinkId, LinkProtocol) {}
  /// No capacity probe uses a link while it is provisional, because it will probably end first.
  virtual void set_link_provisional(LinkId, bool /*is_provisional*/) {}
  virtual void remove_link(LinkId link_id) = 0;
  virtual void send_message(LinkId link_id, Channel channel, SharedBytes message) = 0;
  /// Returns the unsent and unacknowledged bytes, from which callers derive backpressure.
  virtual std::size_t get_queued_bytes(LinkId link_id, Channel channel) const = 0;
  /// Returns the part of get_queued_bytes that has never been sent.
  virtual std::size_t get_unsent_bytes(LinkId link_id, Channel channel) const = 0;
  virtual const LinkStatistics& get_link_statistics(LinkId link_id) const = 0;
  /// Returns the estimated capacity of the node's uplink in bytes per second.
  virtual double get_uplink_rate() const = 0;
  /// Returns true while the node divides its full downlink, so that any packet displaces another.
  virtual bool is_downlink_saturated(TimePoint /*now*/) const { return false; }
  /// Returns the bytes per second at which the downlink has been full within the last minutes.
  virtual std::optional<double> find_downlink_capacity(TimePoint /*now*/) const {
    return std::nullopt;
  }
  /// Returns the total time for which bulk messages have occupied the uplink.
  virtual Duration get_bulk_duration() const { return {}; }
  /// A new block starts to spread. It gets the whole available rate, whatever the node's own
  /// earlier traffic has left.
  virtual void start_block() {}
  virtual const HostLoad& get_host_load() const = 0;

  // Called by the driver.
  /// See HostLoad::add_scheduling_delay.
  virtual void add_scheduling_delay(TimePoint now, Duration delay) = 0;
  /// arrival_time is the kernel's receive timestamp, at most now. An InputError, from the framing
  /// or from the listener, means that the peer is faulty; the driver reports it to the engine.
  virtual void handle_packets(TimePoint now, TimePoint arrival_time, LinkId link_id,
                              std::span<const ByteSpan> packets) = 0;
  /// Runs expired timers, then appends the due packets. Returns true if it needs another call, with
  /// the time after their sending: batch may lack room for all, or a probe measures that time.
  virtual bool fill_batch(TimePoint now, PacketBatch& batch) = 0;
  virtual TimePoint get_next_deadline() const = 0;
  /// Returns true if postponing that deadline to save wake-ups would cause packet loss.
  virtual bool is_deadline_exact() const { return false; }
  /// The socket's send buffer is full. The driver keeps the packets that it has polled, and neither
  /// calls fill_batch nor waits for get_next_deadline() until the socket has taken them.
  virtual void handle_backpressure() {}
  /// Counts bytes that the driver has sent itself against TransportConfig::max_upload_rate.
  virtual void charge_upload(TimePoint /*now*/, std::size_t /*wire_bytes*/) {}
};

struct TransportConfig {
  /// Upper limit of the pacing rate in bytes per second.
  std::optional<double> max_upload_rate;
};

std::unique_ptr<Transport> create_paced_transport(const TransportConfig& config);

}  // namespace blockrelay
