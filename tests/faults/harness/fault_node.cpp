#include "tests/faults/harness/fault_node.h"

#include "stream/stream_propagation.h"
#include "testnet/faulty/transport_decorator.h"
#include "tests/support/packets.h"

namespace blockrelay {
namespace {

constexpr Duration kLinkDelay = 20ms;
constexpr Duration kJobDuration = 2ms;
constexpr Duration kTimerResolution = 100us;
/// 50 Mbit/s.
constexpr double kUploadBytesPerSecond = 6.25e6;

}  // namespace

class FaultNode::FilteringTransport final : public testnet::TransportDecorator {
 public:
  explicit FilteringTransport(FaultNode& node)
      : TransportDecorator(create_paced_transport({})), node_(node) {}

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    if (node_.exchanges_messages) TransportDecorator::send_message(link_id, channel, message);
  }

  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    if (node_.exchanges_messages) TransportDecorator::handle_message(now, link_id, message);
  }

  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override {
    if (node_.exchanges_datagrams) TransportDecorator::handle_datagrams(now, link_id, datagrams);
  }

  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override {
    const auto filter = [&](OutgoingDatagram& datagram) {
      return !node_.datagram_filter || node_.datagram_filter(datagram);
    };
    const std::size_t count =
        node_.exchanges_datagrams
            ? poll_filtered_datagrams(now, datagram_class, writable_links, run, filter)
            : 0;
    if (count > 0 || !is_data_class(datagram_class)) return count;
    for (auto& [link_id, link] : node_.links_) {
      std::deque<Bytes>& queue = link->queued_datagrams;
      if (queue.empty() || !writable_links[link_id]) continue;
      run.front() = {.link_id = link_id, .head = std::move(queue.front())};
      queue.pop_front();
      return 1;
    }
    return 0;
  }

 private:
  FaultNode& node_;
};

FaultNode::FaultNode(TestEventQueue& events, std::uint8_t node_index, std::size_t working_set_size)
    : events_(events),
      node_index_(node_index),
      transport_(std::make_unique<FilteringTransport>(*this)) {
  static const std::array kKeys = {make_test_key(0), make_test_key(1)};
  const EngineConfig config{
      .chain_id = compute_chain_id(kTestChainName),
      .producers = {{kKeys[0].get_public_key()}, {kKeys[1].get_public_key()}},
      .producer_key = kKeys[0],
      .stream_key = kKeys[1],
      .peers = {.local_node_id = get_node_id(), .is_discovery_enabled = false},
      .fetch = {.seed = node_index},
      .working_set_size = working_set_size};
  const auto create_propagation = [this](Transport& transport, JobRunner& job_runner) {
    std::unique_ptr<Propagation> propagation = create_stream_factory({})(transport, job_runner);
    propagation_ = propagation.get();
    return propagation;
  };
  engine_ = create_engine(events_.get_time(), config,
                          {*transport_, *this, *this, store, *this, create_propagation,
                           create_block_assembly, [this] { return pool; }});
}

FaultNode::~FaultNode() { stop_engine(); }

void FaultNode::connect_to_node(FaultNode& peer) {
  open_link(peer);
  peer.open_link(*this);
}

void FaultNode::disconnect_from_node(const FaultNode& peer) {
  use_link(peer, [&](LinkId link_id) {
    engine_->handle_link_down(events_.get_time(), link_id);
    close_link(link_id);
  });
}

void FaultNode::stop_engine() {
  is_stopped_ = true;
  engine_.reset();
  transport_.reset();
}

void FaultNode::publish_block(const BlockPtr& block) {
  call_with_lookups(store, [&](const IndexLookups& lookups) {
    engine_->publish_block(events_.get_time(), block, lookups,
                           [](TimePoint, const PublishResult&) {});
  });
  schedule_poll(events_.get_time());
}

void FaultNode::stream_object(const BlockPtr& object, const SigningKey& stream_key) {
  propagation_->publish_block(events_.get_time(), object, stream_key);
  schedule_poll(events_.get_time());
}

bool FaultNode::has_delivered(const BlockPtr& block) const {
  const std::optional<StoredBlock> entry = store.inspect_entry(block->block_id);
  const IndexView view = engine_->get_block_index().get_view();
  if (!entry || view.get_state(*entry) != BlockState::kDelivered) return false;
  const ByteSpan saved_list = store.blocks.at(block->block_id)->body.get_list();
  if (!std::ranges::equal(saved_list, block->body.get_list())) {
    throw std::logic_error("block_id=" + to_hex(block->block_id) + " has wrong bytes");
  }
  return true;
}

void FaultNode::send_datagrams(const FaultNode& peer, std::span<const Bytes> datagrams) {
  use_link(peer, [&](LinkId link_id) {
    for (const Bytes& datagram : datagrams)
      links_.at(link_id)->queued_datagrams.push_back(datagram);
  });
}

void FaultNode::receive_datagram(const FaultNode& sender, ByteSpan datagram) {
  use_link(sender, [&](LinkId link_id) {
    transport_->handle_datagrams(events_.get_time(), link_id, make_run(datagram));
  });
}

void FaultNode::receive_message(const FaultNode& sender, ByteSpan message) {
  use_link(sender, [&](LinkId link_id) {
    transport_->handle_message(events_.get_time(), link_id, message);
  });
}

void FaultNode::submit_job(Job job) {
  if (is_stopped_) return;
  const Duration duration = kJobDuration + job_delays[job.kind];
  events_.schedule_event(events_.get_time() + duration, [this, job = std::move(job)] {
    if (is_stopped_) return;
    job.run();
    job.complete(events_.get_time());
    poll_engine();
  });
}

void FaultNode::close_link(LinkId link_id) {
  links_.extract(link_id).mapped()->peer.disconnect_from_node(*this);
}

void FaultNode::handle_ban(TimePoint, const PeerInfo& peer, std::string_view reason) {
  bans.emplace(peer.node_id[0], reason);
}

NodeId FaultNode::get_node_id() const {
  return {node_index_, 1, static_cast<std::uint8_t>(identity_count_),
          static_cast<std::uint8_t>(identity_count_ >> 8)};
}

std::optional<LinkId> FaultNode::find_link_id(const FaultNode& peer) const {
  for (const auto& [link_id, link] : links_) {
    if (&link->peer == &peer) return link_id;
  }
  return std::nullopt;
}

void FaultNode::open_link(FaultNode& peer) {
  LinkId link_id = 0;
  while (links_.contains(link_id)) ++link_id;
  links_[link_id] = std::make_shared<Link>(Link{peer});
  PeerInfo info{peer.get_node_id(), make_ipv4_address(0x7f000001), 1};
  info.wire_version = std::min(wire_version, peer.wire_version);
  engine_->handle_link_up(events_.get_time(), link_id, info);
  schedule_poll(events_.get_time());
}

void FaultNode::use_link(const FaultNode& peer, const std::function<void(LinkId)>& operation) {
  const auto link_id = find_link_id(peer);
  if (is_stopped_ || !link_id) return;
  try {
    operation(*link_id);
  } catch (const InputError& error) {
    engine_->handle_faulty_packet(events_.get_time(), *link_id, error.what());
  }
  schedule_poll(events_.get_time());
}

void FaultNode::schedule_poll(TimePoint time) {
  if (time >= poll_time_) return;
  poll_time_ = time;
  events_.schedule_event(time, [this, time] {
    if (is_stopped_ || time != poll_time_) return;
    poll_time_ = kNoDeadline;
    poll_engine();
  });
}

void FaultNode::poll_engine() {
  const TimePoint now = events_.get_time();
  if (now >= engine_->get_next_deadline()) engine_->handle_timeout(now);
  for (OutgoingPacket& packet : poll_packets(now, *transport_)) transmit_packet(packet);
  const TimePoint deadline =
      std::min(engine_->get_next_deadline(), transport_->get_next_deadline());
  schedule_poll(std::max(deadline, now + kTimerResolution));
}

void FaultNode::transmit_packet(OutgoingPacket packet) {
  upload_end_time_ = std::max(upload_end_time_, events_.get_time()) +
                     from_seconds(packet.head.size() / kUploadBytesPerSecond);
  auto deliver_packet = [this, bytes = std::move(packet.head),
                         weak_link = std::weak_ptr(links_.at(packet.link_id))] {
    if (weak_link.expired()) return;
    FaultNode& peer = weak_link.lock()->peer;
    peer.use_link(*this, [&](LinkId link_id) {
      peer.transport_->handle_packets(events_.get_time(), events_.get_time(), link_id,
                                      make_run(bytes));
    });
  };
  events_.schedule_event(upload_end_time_ + kLinkDelay, std::move(deliver_packet));
}

}  // namespace blockrelay
