// The packets in flight between simulated nodes.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>

#include "base/bytes.h"
#include "peers/ip_address.h"
#include "testnet/simulator/event_loop.h"
#include "testnet/simulator/identity.h"
#include "transport/wire_version.h"

namespace blockrelay::testnet {

/// The six flights of a DTLS handshake are consecutive.
enum class RecordType : std::uint8_t {
  kData,
  kCloseNotify,
  kClientHello,
  kHelloVerifyRequest,
  kClientHelloWithCookie,
  kServerHello,
  kClientFinished,
  kServerFinished,
  /// These two are not records, but the bytes that a Connector sends.
  kHolePunch,
  kProbe,
  kPathChallenge,
  kPathResponse,
};

/// A DTLS record whose plaintext is head followed by tail.
struct Record {
  RecordType type = RecordType::kData;
  bool is_tcp = false;
  /// The network sets it by the wire version.
  std::uint8_t header_bytes = 0;
  /// See NodePort. The network sets the first.
  std::uint16_t source_port = 0, destination_port = 0;
  /// Stands for the session's keys: a record of another session is discarded.
  std::uint32_t session_id = 0;
  /// Symbols and acknowledgements fit without an allocation.
  boost::container::small_vector<std::uint8_t, 40> head;
  SharedBytes tail;

  std::size_t get_payload_bytes() const {
    return header_bytes + head.size() + tail.bytes.size() + kRecordTagBytes;
  }
};

struct Delivery {
  /// When the record's last byte has left the destination's downlink.
  TimePoint time = kNoDeadline;
  NodeIndex source = 0;
  Record record;
};

/// Carries records through a NetworkModel, and wakes their destinations.
class PacketNetwork {
 public:
  PacketNetwork(const NetworkConfig& config, EventLoop& event_loop);

  NetworkModel& get_model() { return model_; }
  /// The result is not 0, and recurs only after 65,535 further calls for node.
  std::uint32_t allocate_session_id(NodeIndex node) {
    return (1 + inboxes_[node].session_count++ % UINT16_MAX) << 16 | node;
  }

  NodeId get_node_id(NodeIndex node) const {
    return make_simulated_node_id(node, inboxes_[node].key_number);
  }
  void replace_node_key(NodeIndex node) { ++inboxes_[node].key_number; }
  /// Returns the address that a node's peers observe.
  AddressRecord get_address(NodePort node_port) const {
    return {get_node_id(node_port.node), get_ip_address(node_port.node),
            static_cast<std::uint16_t>(kSimulatedPort + node_port.port)};
  }

  void send_record(TimePoint now, NodeIndex source, NodeIndex destination, Record&& record,
                   unsigned ttl = NatModel::kDefaultTtl);
  /// Returns the time of the node's next delivery if it precedes end_time, the end of the current
  /// window. Otherwise, returns a lower bound that is at least end_time.
  TimePoint find_next_delivery_time(NodeIndex node, TimePoint end_time);
  /// Precondition: find_next_delivery_time has returned a time before its end_time.
  Delivery pop_delivery(NodeIndex node);

  std::function<IpAddress(NodeIndex node)> get_ip_address = make_private_ip_address;
  /// The highest version that a node offers in a handshake.
  std::function<WireVersion(NodeIndex node)> get_max_wire_version = [](NodeIndex) {
    return kMaxWireVersion;
  };

 private:
  struct Arrival {
    Arrival(TimePoint time, Record&& record) : time(time), record(std::move(record)) {}

    TimePoint time;
    Record record;
  };
  using ArrivalQueue =
      boost::container::deque<Arrival, void,
                              boost::container::deque_options_t<boost::container::block_size<16>>>;

  /// One queue per source, because arrivals from one source are already almost sorted.
  struct Inbox {
    std::vector<NodeIndex> sources;
    std::vector<TimePoint> first_arrival_times;
    std::vector<ArrivalQueue> queues;
    Delivery next_delivery;
    std::uint32_t session_count = 0;
    std::uint32_t key_number = 0;
  };

  struct SentRecord {
    TimePoint arrival_time;
    NodeIndex source = 0;
    NodeIndex destination = 0;
    Record record;
  };

  /// The records from one shard to another that have not reached their inboxes.
  struct alignas(64) Outbox {
    std::vector<SentRecord> records;
  };

  Outbox& get_outbox(std::size_t source_shard, std::size_t destination_shard) {
    return outboxes_[source_shard * event_loop_.get_shard_count() + destination_shard];
  }
  void transfer_records(std::size_t destination_shard);

  void add_arrival(TimePoint time, NodeIndex source, NodeIndex destination, Record&& record);

  NetworkModel model_;
  EventLoop& event_loop_;
  std::vector<Inbox> inboxes_;
  std::vector<Outbox> outboxes_;
};

}  // namespace blockrelay::testnet
