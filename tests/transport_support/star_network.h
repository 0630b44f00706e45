// One sender and its peers, connected through the testnet's link model in virtual time.
#pragma once

#include <deque>

#include "testnet/network/network_model.h"
#include "testnet/network/packet_queue.h"
#include "tests/transport_support/event_queue.h"
#include "tests/transport_support/test_endpoint.h"
#include "transport/packet_format.h"

namespace blockrelay {

struct StarOptions {
  std::uint64_t seed = 1;
  double uplink_mbps = 100;
  /// One entry per peer. The peer's index is the sender's link ID; each peer uses link 0.
  std::vector<Duration> rtts{120ms, 30ms, 250ms, 70ms, 180ms, 45ms, 210ms, 95ms, 150ms, 230ms};
  /// The downlinks of the first peers. The others have four times the sender's uplink rate.
  std::vector<double> downlink_mbps;
  /// The first peers' clocks run at these speeds, which falsifies their timestamps.
  std::vector<double> clock_speeds;
  Duration queue_capacity = 100ms;
  double loss_rate = 0;
  double loss_burst_length = 1;
  double duplication_rate = 0;
  Duration jitter{};
  /// The network delivers packets at multiples of this interval.
  Duration batch_interval = 1ns;
  /// At a random time in every 250 ms, the network delivers nothing for this long.
  Duration stall_duration{};
  /// Upper limit of the uniform delay of each timer.
  Duration timer_lateness{};
  TransportConfig sender_config;
  bool jitter_reorders = true;
  /// These three describe the sender's uplink, as in testnet::AccessLink.
  double burst_bytes = 0;
  unsigned tcp_flow_count = 0;
  bool has_fair_queueing = false;
  /// The sender's uplink drops what exceeds its token bucket.
  bool has_policer = false;
  Duration tcp_rtt = 40ms;
  Duration peer_wakeup_delay{};
  /// The MTU of the path from the sender to the first peer.
  std::size_t mtu_bytes = SIZE_MAX;
  /// A policer drops the packets to the first peer beyond this many per second.
  double max_packet_rate = 0;
  /// The sender chooses to wake only at multiples of this interval, as WakeupLimiter does.
  Duration sender_wakeup_interval = 1ns;
  /// The subnets of the first peers. The others are in subnet 0.
  std::vector<std::uint64_t> subnet_ids;
  WireVersion wire_version = kMaxWireVersion;
  /// Alters each acknowledgement that a peer sends.
  std::function<void(std::size_t peer_index, Acknowledgement& ack)> falsify_ack;
};

/// Other traffic through the sender's uplink.
struct CompetingFlow {
  double mbps = 0;
  /// The rate follows additive increase and multiplicative decrease, with an RTT of 50 ms.
  bool is_adaptive = false;
};

/// Rates include all overhead, so they are comparable with link rates.
struct TransferResult {
  double delivered_mbps = 0;
  double competitor_mbps = 0;
  double lost_share = 0;
  /// The mean time of a datagram in the network, less the path's propagation delay.
  double queue_delay_ms = 0;
  std::vector<double> peer_mbps;
};

class StarNetwork : public TestEventQueue {
 public:
  /// Each link comes up after three round trips.
  explicit StarNetwork(StarOptions options);

  TestEndpoint& get_sender() { return nodes_.front().endpoint; }
  TestEndpoint& get_peer(LinkId link_id) { return nodes_[link_id + 1].endpoint; }
  /// Node 0 is the sender, and node i + 1 is peer i.
  testnet::NetworkModel& get_model() { return model_; }
  const StarOptions& get_options() const { return options_; }
  double get_estimated_mbps() const;
  LinkSet get_all_links() const;
  /// Call after giving an endpoint something to send.
  void poll_endpoints();
  /// Sets the upper limit of the uniform time for which the sender is descheduled, in two of three
  /// polls,
  /// between assembling its packets and sending them.
  void set_sender_stall(Duration duration) { sender_stall_ = duration; }
  void set_network_stall(Duration duration) { options_.stall_duration = duration; }
  void start_competing_flow(const CompetingFlow& flow);

  /// Sends what the uplink can carry in duration, and waits for it. The rates cover the time until
  /// the last datagram has left the uplink.
  TransferResult send_burst(const LinkSet& links, Duration duration);
  /// Sends without limit, and measures for duration. The transfer continues afterwards.
  TransferResult send_continuously(const LinkSet& links, Duration duration);

 private:
  struct Node {
    explicit Node(const TransportConfig& config) : endpoint(config) {}

    TestEndpoint endpoint;
    TimePoint timer_deadline = kNoDeadline;
    TimePoint resume_time = kDistantPast;
    double clock_speed = 1;
  };

  void poll_node(testnet::NodeIndex index);
  void wake_node(testnet::NodeIndex index, Duration delay);
  void send_due_packets(testnet::NodeIndex index);
  void send_packet(testnet::NodeIndex source, OutgoingPacket& packet);
  TimePoint delay_delivery(TimePoint time) const;
  void send_competing_packet();
  void start_transfer(const LinkSet& links, std::size_t datagram_count);
  TransferResult summarize_transfer(Duration duration);

  StarOptions options_;
  testnet::NetworkModel model_;
  testnet::Random random_;
  std::deque<Node> nodes_;
  /// Counts each packet as one byte.
  testnet::PacketQueue packet_policer_;
  Duration sender_stall_{};
  CompetingFlow competitor_;
  double competitor_window_bytes_ = 0;
  double competitor_delivered_bytes_ = 0;
  std::uint64_t initial_tcp_bytes_ = 0;
  TimePoint competitor_recovery_end_ = kDistantPast;
};

}  // namespace blockrelay
