#include "testnet/driver/node_observer.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay::testnet {
namespace {

constexpr Duration kReadinessProbeInterval = 50ms;

}  // namespace

NodeObserver::NodeObserver(RunContext& context, std::function<void(NodeIndex)> handle_delivery)
    : context_(context),
      handle_delivery_(std::move(handle_delivery)),
      subscriptions_(context.plan.get_node_count()) {}

void NodeObserver::handle_node_start(NodeIndex node, std::optional<TimePoint> wipe_time) {
  context_.history.write_node_start(node, wipe_time.has_value());
  const std::vector<NodeEvent>& events = context_.checker.get_events(node);
  const std::string last_event_id = events.empty() ? "" : events.back().id;
  if (wipe_time) context_.checker.record_wipe(*wipe_time, node);
  subscriptions_[node].clear();
  if (!last_event_id.empty()) {
    subscribe_to_events(node, last_event_id, wipe_time ? kStatusGone : kStatusOk);
  }
  subscribe_to_events(node, "", kStatusOk);

  const std::size_t kill_count = context_.processes[node].kill_count;
  if (kill_count == 0) return;
  std::vector<BlockOrdinal> lost_blocks;
  for (BlockOrdinal block = 0; block < context_.plan.blocks.size(); ++block) {
    if (context_.checker.is_saved(node, block)) read_block(node, block, "restart");
    if (wipe_time && context_.record.blocks[block].is_published) lost_blocks.push_back(block);
  }
  probe_readiness(node, kill_count, lost_blocks);
}

bool NodeObserver::has_replayed_log(NodeIndex node) const {
  return std::all_of(subscriptions_[node].begin(), subscriptions_[node].end(), [&](auto& entry) {
    return context_.checker.skip_pruned_events(node, entry->next_index) >=
           entry->initial_event_count;
  });
}

void NodeObserver::read_final_state() {
  for (NodeIndex node = 0; node < subscriptions_.size(); ++node) {
    if (!context_.is_running(node)) continue;
    if (!has_replayed_log(node)) {
      context_.checker.add_violation(2, node, context_.checker.get_events(node).back().block_id,
                                     "the event log is shorter than before the restart");
    }
    ++pending_request_count_;
    context_.cluster.read_statistics(node, [this, node](const NodeStatistics& statistics) {
      context_.record.nodes[node].statistics = statistics;
      --pending_request_count_;
    });
  }
  for (BlockOrdinal block = 0; block < context_.plan.blocks.size(); ++block) {
    for (NodeIndex node = 0; node < subscriptions_.size(); ++node) {
      if (!context_.is_running(node)) continue;
      ++pending_request_count_;
      read_block(node, block, "final", [this] { --pending_request_count_; });
    }
  }
}

void NodeObserver::subscribe_to_events(NodeIndex node, const std::string& last_event_id,
                                       unsigned expected_status) {
  const std::size_t id = next_subscription_id_++;
  const std::size_t event_count = context_.checker.get_events(node).size();
  const std::weak_ptr weak_subscription =
      subscriptions_[node].emplace_back(std::make_shared<Subscription>(
          Subscription{id, last_event_id.empty() ? 0 : event_count, event_count}));
  const std::size_t kill_count = context_.processes[node].kill_count;
  const History::Request request{context_.cluster.get_time(), node};

  const auto handle_reply = [=, this](const Reply& reply) {
    if (weak_subscription.expired()) return;
    context_.history.write_subscription(request, id, last_event_id, reply);
    if (reply.status == expected_status || context_.is_cancelled(node, kill_count, reply)) return;
    context_.checker.add_violation(
        2, node, {},
        fmt::format("the event stream after id {} has status {}; expected {}",
                    quote_text(last_event_id), reply.status, expected_status));
  };
  const auto record_event = [=, this](TimePoint time, const NodeEvent& event) {
    const std::shared_ptr subscription = weak_subscription.lock();
    if (!subscription) return;
    context_.history.write_event(time, node, id, event);
    if (expected_status == kStatusOk) check_event(time, node, *subscription, event);
  };
  const auto handle_event = [=, this](TimePoint time, const NodeEvent& event) {
    if (!deferred_events_.contains(node) && !may_be_unreported(event.block_id))
      return record_event(time, event);
    deferred_events_[node].emplace_back(event.block_id, [=] { record_event(time, event); });
  };
  context_.cluster.subscribe_to_events(node, {last_event_id, handle_reply, handle_event});
}

bool NodeObserver::may_be_unreported(const BlockId& block_id) const {
  return context_.has_other_hosts() && block_id != BlockId{} &&
         !context_.record.find_block(block_id) &&
         context_.record.ordinals.size() < context_.plan.blocks.size();
}

void NodeObserver::check_deferred_events() {
  for (auto& [node, events] : deferred_events_) {
    for (; !events.empty() && !may_be_unreported(events.front().first); events.pop_front())
      events.front().second();
  }
  std::erase_if(deferred_events_, [](const auto& entry) { return entry.second.empty(); });
}

void NodeObserver::check_event(TimePoint time, NodeIndex node, Subscription& subscription,
                               const NodeEvent& event) {
  PromiseChecker& checker = context_.checker;
  if (event.type == "pruned" && event.height <= checker.get_prune_height(node)) return;
  subscription.next_index = checker.skip_pruned_events(node, subscription.next_index, event);
  checker.check_event(time, node, subscription.next_index++, event);
  if (event.type == "held") context_.last_held_time = time;
  if (event.type == "delivered") handle_delivery_(node);
}

void NodeObserver::read_block(NodeIndex node, BlockOrdinal block, std::string_view reason,
                              const Cluster::Task& handle_completion) {
  const TimePoint request_time = context_.cluster.get_time();
  const bool was_held = context_.checker.is_saved(node, block);
  const std::size_t kill_count = context_.processes[node].kill_count;
  const auto handle_reply = [=, this](const ReadReply& reply) {
    context_.history.write_read(request_time, node, block, reason, reply);
    if (context_.is_cancelled(node, kill_count, reply)) return;
    context_.checker.check_read_reply(node, block, was_held, reply);
    handle_completion();
  };
  context_.cluster.read_block(node, context_.record.blocks[block].block_id, handle_reply);
}

void NodeObserver::probe_readiness(NodeIndex node, std::size_t kill_count,
                                   const std::vector<BlockOrdinal>& blocks_to_read) {
  if (context_.processes[node].kill_count != kill_count) return;
  const TimePoint request_time = context_.cluster.get_time();
  context_.cluster.probe_readiness(node, [=, this](const Reply& reply) {
    if (context_.processes[node].kill_count != kill_count) return;
    context_.history.write_readiness(request_time, node, reply);
    if (reply.is_success()) {
      for (const BlockOrdinal block : blocks_to_read) read_block(node, block, "ready");
    } else {
      context_.cluster.schedule_task(request_time + kReadinessProbeInterval, [=, this] {
        probe_readiness(node, kill_count, blocks_to_read);
      });
    }
  });
}

}  // namespace blockrelay::testnet
