#include "tests/engine/test_network.h"

#include "propagation/message_type.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

class RecordingPropagation final : public Propagation {
 public:
  explicit RecordingPropagation(TestNode& node) : node_(node) {
    node.push_action = [this](Action action) { push_action(std::move(action)); };
  }

  void publish_block(TimePoint, BlockPtr block, const SigningKey&) override {
    node_.streamed_ids.push_back(block->block_id);
  }
  void give_notice(TimePoint, const TurnNotice& notice) override {
    node_.notices.push_back(notice);
  }
  void preannounce_block(TimePoint, const SignedHeader& header, const SigningKey&) override {
    node_.preannounced_headers.push_back(header);
  }
  void set_producer_context(ProducerContext context) override {
    node_.producer_context = std::move(context);
  }
  bool is_supplying_block(TimePoint, const BlockId&) const override { return node_.is_supplying; }

  void handle_message(TimePoint, LinkId, ByteSpan) override {}
  void handle_datagrams(TimePoint, LinkId, std::span<const ByteSpan>) override {}
  void handle_admission(TimePoint, const AdmitHeader&, const AdmissionResult& result) override {
    node_.deferred_admissions.push_back(result.admission);
  }
  void handle_datagram_loss(TimePoint, LinkId, std::uint64_t) override {}
  std::size_t poll_datagrams(TimePoint, DatagramClass, const LinkSet&,
                             std::span<OutgoingDatagram>) override {
    return 0;
  }
  void add_peer(TimePoint, LinkId, std::uint64_t) override {}
  void remove_peer(TimePoint, LinkId) override {}
  void handle_demand_change(TimePoint, const BlockId&) override {}
  void handle_verified_block(TimePoint, const BlockPtr&) override {}
  void handle_saved_block(TimePoint, const BlockPtr&) override {}
  void release_block(const BlockId&) override {}
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_deadline() const override { return kNoDeadline; }
  const PropagationCounters& get_counters() const override { return counters_; }

 private:
  TestNode& node_;
  PropagationCounters counters_;
};

bool is_sync_message(ByteSpan message) {
  return get_message_group(message[0]) == MessageGroup::kSync;
}

}  // namespace

/// Lives for one run of one node.
class TestNetwork::Driver final : public StubTransport,
                                  public Connector,
                                  public JobRunner,
                                  public std::enable_shared_from_this<Driver> {
 public:
  Driver(TestNetwork& network, TestNode& node) : network_(network), node_(node) {}

  void submit_job(Job job) override {
    // Other tasks run between the two steps, so a result can be obsolete when it arrives.
    const Duration delay =
        job.kind == JobKind::kReadBlock ? node_.read_completion_delay : Duration();
    const Duration duration =
        kJobDuration + (job.kind == JobKind::kWriteBlock ? node_.write_duration : Duration());
    network_.schedule_task(duration, [job, driver = weak_from_this()] {
      if (!driver.expired()) job.run();
    });
    network_.schedule_task(duration + delay, [job, driver = weak_from_this()] {
      if (!driver.expired()) job.complete(driver.lock()->network_.now_);
    });
  }

  void dial_peer(const PeerAddress& address) override {
    network_.schedule_task(kLinkDelay, [address, driver = weak_from_this()] {
      if (!driver.expired()) driver.lock()->connect_to_node(address.node_id[0]);
    });
  }

  void close_link(LinkId link_id) override {
    const Link link = *links_.extract(link_id).mapped();
    if (const auto& engine = link.remote.node_.engine) {
      engine->handle_link_down(network_.now_, link.remote_link_id);
    }
    link.remote.links_.erase(link.remote_link_id);
  }

  void close_all_links() {
    while (!links_.empty()) close_link(links_.begin()->first);
  }

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    if (is_sync_message(message.bytes)) {
      ++node_.sent_sync_message_count;
      node_.sent_sync_bytes += message.bytes.size();
    }
    Duration delay = kLinkDelay;
    if (channel == Channel::kBulk) {
      upload_end_time_ = std::max(upload_end_time_, network_.now_) +
                         from_seconds(message.bytes.size() / node_.upload_rate);
      delay += upload_end_time_ - network_.now_;
    }
    network_.schedule_task(delay, [message, weak_link = std::weak_ptr(links_.at(link_id))] {
      if (const auto link = weak_link.lock()) {
        link->remote.receive_message(link->remote_link_id, message.bytes);
      }
    });
  }

  std::size_t get_queued_bytes(LinkId, Channel channel) const override {
    return channel == Channel::kControl ? node_.queued_control_bytes : 0;
  }

  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return links_.at(link_id)->statistics = {2 * kLinkDelay, 2 * kLinkDelay, 0,
                                             node_.last_receive_time.value_or(network_.now_)};
  }

  void set_listener(TransportListener& listener) override { listener_ = &listener; }
  double get_uplink_rate() const override { return node_.upload_rate; }

 private:
  struct Link {
    Driver& remote;
    LinkId remote_link_id;
    LinkStatistics statistics;
  };

  LinkId find_unused_link_id() const {
    LinkId link_id = 0;
    while (links_.contains(link_id)) ++link_id;
    return link_id;
  }

  void connect_to_node(std::size_t node_index) {
    auto* remote = static_cast<Driver*>(network_.nodes_.at(node_index)->transport.get());
    const auto has_remote = [&](const auto& entry) { return &entry.second->remote == remote; };
    if (remote == nullptr || std::any_of(links_.begin(), links_.end(), has_remote)) return;
    const LinkId link_id = find_unused_link_id(), remote_link_id = remote->find_unused_link_id();
    open_link(link_id, {*remote, remote_link_id}, /*is_outbound=*/true);
    remote->open_link(remote_link_id, {*this, link_id}, /*is_outbound=*/false);
  }

  void open_link(LinkId link_id, const Link& link, bool is_outbound) {
    links_[link_id] = std::make_shared<Link>(link);
    PeerInfo peer{link.remote.node_.get_node_id(), make_ipv4_address(0x7f000001), 1, is_outbound};
    for (const TestNode* node : {&node_, &link.remote.node_}) {
      peer.wire_version = std::min(peer.wire_version,
                                   node->wire_version.value_or(node->script ? 2 : kMaxWireVersion));
    }
    if (node_.engine) node_.engine->handle_link_up(network_.now_, link_id, peer);
  }

  void receive_message(LinkId link_id, ByteSpan message) {
    if (node_.script) {
      if (is_sync_message(message)) node_.script(link_id, parse_sync_message(message));
      return;
    }
    try {
      listener_->handle_message(network_.now_, link_id, message);
    } catch (const InputError& error) {
      node_.engine->handle_faulty_packet(network_.now_, link_id, error.what());
    }
  }

  TestNetwork& network_;
  TestNode& node_;
  TimePoint upload_end_time_;
  TransportListener* listener_ = nullptr;
  std::map<LinkId, std::shared_ptr<Link>> links_;
};

bool TestNode::has_state(const BlockPtr& block, BlockState state) const {
  const std::optional<StoredBlock> entry = store.inspect_entry(block->block_id);
  return entry && engine->get_block_index().get_view().get_state(*entry) == state;
}

void TestNode::send_sync_message(LinkId link_id, const SyncMessage& message) {
  transport->send_message(link_id, Channel::kControl, serialize_sync_message(message));
}

void TestNode::handle_events(TimePoint, std::span<const BlockEvent> events) {
  if (events.size() > store.events.size() ||
      !std::equal(events.rbegin(), events.rend(), store.events.rbegin())) {
    throw std::logic_error("the reported events are not the latest ones in the store");
  }
  reported_events.insert(reported_events.end(), events.begin(), events.end());
}

TestNetwork::~TestNetwork() {
  for (const auto& node : nodes_) stop_node(*node);
}

TestNode& TestNetwork::create_node(std::initializer_list<const TestNode*> peers) {
  const auto node_index = static_cast<std::uint8_t>(nodes_.size());
  TestNode& node = *nodes_.emplace_back(std::make_unique<TestNode>());
  node.config = {
      .chain_id = compute_chain_id(kTestChainName),
      .producers = {{make_test_key(0).get_public_key()}, {make_test_key(1).get_public_key()}},
      .producer_key = make_test_key(0),
      .peers = {.local_node_id = {node_index, 1}, .is_discovery_enabled = false},
      .fetch = {.seed = node_index},
      .working_set_size = working_set_size_};
  for (const TestNode* peer : peers) {
    node.config.peers.configured_peers.push_back({peer->get_node_id(), "127.0.0.1", 1});
  }
  return node;
}

TestNode& TestNetwork::start_new_node(std::initializer_list<const TestNode*> peers) {
  TestNode& node = create_node(peers);
  start_node(node);
  return node;
}

TestNode& TestNetwork::start_withholding_peer(const std::vector<SignedHeader>& headers,
                                              std::vector<BlockReference> false_entries) {
  std::vector<BlockReference> entries = std::move(false_entries);
  for (const SignedHeader& header : headers) entries.push_back(get_block_reference(header));
  TestNode& peer = create_node();
  peer.script = [&peer, headers, entries](LinkId link_id, const SyncMessage& message) {
    if (const auto* subscription = std::get_if<SubscribeLogMessage>(&message)) {
      peer.send_sync_message(
          link_id, LogEntriesMessage{subscription->subscription_id, {1, 1}, true, entries});
    } else if (const auto* request = std::get_if<GetHeadersMessage>(&message)) {
      const std::set<BlockId> block_ids(request->block_ids.begin(), request->block_ids.end());
      HeadersMessage reply;
      for (const SignedHeader& header : headers) {
        if (block_ids.contains(header.block_id)) reply.headers.push_back(header);
      }
      peer.send_sync_message(link_id, reply);
    }
  };
  start_node(peer);
  return peer;
}

TestNode& TestNetwork::start_header_peer(const std::vector<SignedHeader>& headers,
                                         std::size_t sync_depth) {
  TestNode& peer = start_withholding_peer({});
  peer.wire_version = kMaxWireVersion;
  peer.script = [&peer, headers, sync_depth, held_script = peer.script,
                 page = HeaderLogEntriesMessage()](LinkId link_id,
                                                   const SyncMessage& message) mutable {
    held_script(link_id, message);
    if (const auto* request = std::get_if<GetTreeHeadersMessage>(&message)) {
      const std::set<BlockId> block_ids(request->block_ids.begin(), request->block_ids.end());
      TreeHeadersMessage reply;
      for (const SignedHeader& header : headers) {
        if (block_ids.contains(header.block_id)) reply.headers.push_back(header);
      }
      return peer.send_sync_message(link_id, reply);
    }
    std::size_t credit = kMaxLogCredit;
    if (const auto* subscription = std::get_if<SubscribeHeaderLogMessage>(&message)) {
      page = {{.subscription_id = subscription->subscription_id, .sync_depth = sync_depth}};
    } else if (const auto* grant = std::get_if<HeaderLogCreditMessage>(&message)) {
      credit = grant->entry_count;
    } else {
      return;
    }
    page.entries.clear();
    while (page.entries.size() < credit && page.cursor.entry_count < headers.size())
      page.entries.push_back(get_block_reference(headers[page.cursor.entry_count++]));
    page.is_log_end = page.cursor.entry_count == headers.size();
    peer.send_sync_message(link_id, page);
  };
  return peer;
}

void TestNetwork::receive_headers(TestNode& node, std::span<const BlockPtr> blocks) {
  std::vector<SignedHeader> headers;
  for (const BlockPtr& block : blocks) headers.push_back(*block);
  TestNode& peer = start_header_peer(headers);
  node.engine->add_peer(now_, {peer.get_node_id(), "127.0.0.1", 1});
  advance_time(1s);
  node.engine->remove_peer(now_, peer.get_node_id());
  stop_node(peer);
}

void TestNetwork::hold_orphans(TestNode& node, std::span<const BlockPtr> blocks) {
  for (const BlockPtr& block : blocks) {
    const BlockEvent event{BlockState::kHeld, block->block_id, block->header.parent_id,
                           block->header.height};
    node.store.write_block(block);
    node.store.append_events({&event, 1}, std::vector<SignedHeader>{*block});
  }
  start_node(node);
}

void TestNetwork::start_node(TestNode& node) {
  stop_node(node);
  const auto driver = std::make_shared<Driver>(*this, node);
  node.transport = driver;
  if (node.script) return;
  const auto create_propagation = [&node](Transport&, JobRunner&) {
    return std::make_unique<RecordingPropagation>(node);
  };
  node.engine = create_engine(now_, node.config,
                              {*driver, *driver, *driver, node.store, node, create_propagation,
                               node.create_assembly, [&node] { return node.pool; }});
}

void TestNetwork::stop_node(TestNode& node) {
  if (node.transport) static_cast<Driver&>(*node.transport).close_all_links();
  node.engine.reset();
  node.transport.reset();
}

PublishResult TestNetwork::publish_block(TestNode& node, const BlockPtr& block) {
  std::optional<PublishResult> result;
  call_with_lookups(node.store, [&](const IndexLookups& lookups) {
    node.engine->publish_block(now_, block, lookups,
                               [&](TimePoint, const PublishResult& value) { result = value; });
  });
  if (!run_until([&] { return result.has_value(); })) {
    throw std::logic_error("publish_block did not call its callback");
  }
  return *result;
}

void TestNetwork::publish_blocks(TestNode& node, std::span<const BlockPtr> blocks) {
  for (const BlockPtr& block : blocks) publish_block(node, block);
}

void TestNetwork::receive_block(TestNode& node, const BlockPtr& block) {
  if (get_status(node).peer_count > 0 && !announce_header(node, *block)) {
    advance_time(kJobDuration + node.read_completion_delay);
  }
  node.push_action(Propagation::SubmitBlock{block});
  node.engine->handle_timeout(now_);
  advance_time(5 * kJobDuration);
}

std::optional<Admission> TestNetwork::announce_header(TestNode& node, const SignedHeader& header) {
  if (get_status(node).peer_count == 0) {
    node.engine->add_peer(now_, {start_withholding_peer({}).get_node_id(), "127.0.0.1", 1});
    advance_time(1s);
  }
  const std::size_t previous_count = node.deferred_admissions.size();
  node.push_action(Propagation::AdmitHeader{0, header});
  node.engine->handle_timeout(now_);
  if (node.deferred_admissions.size() == previous_count) return std::nullopt;
  const Admission admission = node.deferred_admissions.back();
  node.deferred_admissions.pop_back();
  return admission;
}

DecisionResult TestNetwork::wait_for_decision(const std::function<void(DecisionCallback)>& call) {
  std::optional<DecisionResult> result;
  call([&](TimePoint, const DecisionResult& value) { result = value; });
  if (!run_until([&] { return result.has_value(); })) {
    throw std::logic_error("a decision did not call its callback");
  }
  return *result;
}

DecisionResult::Status TestNetwork::set_head(TestNode& node, const BlockPtr& head,
                                             const BlockPtr& finalized) {
  const auto finalized_id = finalized ? std::optional(finalized->block_id) : std::nullopt;
  const auto call =
      std::bind_front(&Engine::set_head, node.engine.get(), now_, head->block_id, finalized_id);
  return wait_for_decision(call).status;
}

DecisionResult::Status TestNetwork::set_rejected(TestNode& node, const BlockPtr& block,
                                                 bool is_rejected) {
  const auto function = is_rejected ? &Engine::reject_block : &Engine::undo_rejection;
  return wait_for_decision(std::bind_front(function, node.engine.get(), now_, block->block_id))
      .status;
}

void TestNetwork::prune_blocks(TestNode& node, std::uint64_t below_height) {
  const DecisionResult result = wait_for_decision([&](const DecisionCallback& callback) {
    node.engine->prune_blocks(now_, below_height, callback);
  });
  if (!result.message.empty()) throw StorageError(result.message);
}

std::vector<BlockPtr> TestNetwork::make_chain(std::size_t block_count, TestBlockOptions options,
                                              std::size_t transaction_count) {
  std::vector<BlockPtr> chain;
  while (chain.size() < block_count) {
    options.parent =
        chain.emplace_back(make_random_block(random_, transaction_count, options)).get();
  }
  return chain;
}

bool TestNetwork::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  bool is_satisfied = condition();
  while (!is_satisfied && run_next_task(deadline)) is_satisfied = condition();
  if (!is_satisfied) now_ = deadline;
  for (const auto& node : nodes_) {
    if (node->engine) node->engine->check_invariants();
  }
  return is_satisfied;
}

bool TestNetwork::run_until_delivered(const TestNode& node, const BlockPtr& block,
                                      Duration timeout) {
  return run_until([&] { return node.has_delivered(block); }, timeout);
}

bool TestNetwork::run_until_ready(const TestNode& node, Duration timeout) {
  return run_until([&] { return get_status(node).is_ready(); }, timeout);
}

void TestNetwork::advance_time(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

void TestNetwork::schedule_task(Duration delay, std::function<void()> task) {
  tasks_.emplace(now_ + delay, std::move(task));
}

bool TestNetwork::run_next_task(TimePoint deadline) {
  TimePoint next_time = tasks_.empty() ? kNoDeadline : tasks_.begin()->first;
  Engine* due_engine = nullptr;
  for (const auto& node : nodes_) {
    if (!node->engine || node->engine->get_next_deadline() >= next_time) continue;
    due_engine = node->engine.get();
    next_time = due_engine->get_next_deadline();
  }
  if (next_time > deadline) return false;
  now_ = std::max(now_, next_time);
  if (due_engine != nullptr) {
    due_engine->handle_timeout(now_);
  } else {
    tasks_.extract(tasks_.begin()).mapped()();
  }
  return true;
}

}  // namespace blockrelay
