#include "testnet/report/promise_checker.h"

#include <fmt/core.h>

namespace blockrelay::testnet {
namespace {

/// A node that has stopped misbehaving may remain banned for 8 s, and must then reconnect and catch
/// up. This is below the default observation timeout, so by default every such node is checked.
constexpr Duration kBanRecoveryTime = 12s;

}  // namespace

PromiseChecker::PromiseChecker(const Plan& plan, RunRecord& record)
    : plan_(plan),
      record_(record),
      events_(plan.get_node_count()),
      prune_heights_(plan.get_node_count()),
      is_confirmed_(plan.blocks.size()) {}

void PromiseChecker::check_event(TimePoint time, NodeIndex node, std::size_t log_index,
                                 const NodeEvent& event) {
  if (log_index == events_[node].size()) {
    events_[node].push_back(event);
    check_new_event(time, node, event);
  } else if (const NodeEvent& expected = events_[node].at(log_index); expected != event) {
    add_violation(
        2, node, expected.block_id,
        fmt::format("event {} of the log was {} with id {} before a restart, and is now "
                    "{} of block {} with id {}",
                    log_index, quote_text(expected.type), quote_text(expected.id),
                    quote_text(event.type), to_hex(event.block_id), quote_text(event.id)));
  }
}

void PromiseChecker::check_new_event(TimePoint time, NodeIndex node, const NodeEvent& event) {
  const auto require = [&](bool condition, int promise, std::string_view problem) {
    if (condition) return;
    add_violation(promise, node, event.block_id,
                  fmt::format("the {} event {}", quote_text(event.type), problem));
  };
  const std::optional<BlockOrdinal> ordinal = record_.find_block(event.block_id);
  require(ordinal.has_value(), 1, "names a block that was never published");
  if (!ordinal) return;
  BlockRecord& block = record_.blocks[*ordinal];
  require(event.parent_id == block.header.parent_id && event.height == block.header.height, 1,
          "contradicts the header's parent_id or height");
  require(event.type != "invalid", 3, "rejects a valid block");

  const bool was_held = record_.nodes[node].has_held(*ordinal);
  EventLogRecord& log = record_.nodes[node].logs.back();
  if (event.type == "held") {
    require(!was_held, 2, "occurs twice in one log");
    if (!was_held) log.held_times[*ordinal] = time;
    block.is_published = true;
  } else if (event.type == "delivered") {
    require(was_held, 2, "precedes the held event");
    require(has_delivered_parent(node, *ordinal), 3, "precedes the delivery of the parent");
    TimePoint& delivered_time = log.delivered_times[*ordinal];
    require(delivered_time == kNoDeadline, 2, "occurs twice in one log");
    delivered_time = std::min(delivered_time, time);
  }
}

std::size_t PromiseChecker::skip_pruned_events(NodeIndex node, std::size_t log_index,
                                               const NodeEvent& next_event) const {
  const std::vector<NodeEvent>& events = events_[node];
  while (log_index < events.size() && events[log_index].height < prune_heights_[node] &&
         events[log_index] != next_event)
    ++log_index;
  return log_index;
}

void PromiseChecker::record_wipe(TimePoint time, NodeIndex node) {
  events_[node].clear();
  prune_heights_[node] = 0;
  record_.nodes[node].logs.back().wipe_time = time;
  record_.start_event_log(node);
  for (BlockOrdinal block = 0; block < plan_.blocks.size(); ++block) {
    if (plan_.blocks[block].producer == node) is_confirmed_[block] = false;
  }
}

void PromiseChecker::check_publish_reply(BlockOrdinal block, const PublishReply& reply) {
  if (!reply.is_success()) return;
  BlockRecord& expected = record_.blocks[block];
  expected.is_published = true;
  is_confirmed_[block] = true;
  if (reply.header.value().header != expected.header) {
    add_violation(1, plan_.blocks[block].producer, expected.block_id,
                  fmt::format("the publish reply has the header {}, which contradicts the request",
                              to_hex(serialize_header(reply.header->header))));
  }
}

void PromiseChecker::check_read_reply(NodeIndex node, BlockOrdinal block, bool was_held,
                                      const ReadReply& reply) {
  const BlockRecord& expected = record_.blocks[block];
  if (!reply.is_success()) {
    const bool is_pruned =
        reply.status == kStatusGone && expected.header.height < prune_heights_[node];
    if (!was_held || is_pruned) return;
    add_violation(2, node, expected.block_id,
                  fmt::format("reading the saved block failed with status {}: {}", reply.status,
                              quote_text(reply.error)));
  } else if (reply.list_sha256 != expected.list_sha256) {
    add_violation(1, node, expected.block_id,
                  fmt::format("the transaction list has {} B and SHA-256 {}; expected {} B and {}",
                              reply.list_bytes, to_hex(reply.list_sha256),
                              expected.header.get_list_bytes(), to_hex(expected.list_sha256)));
  } else if (reply.header.value().header != expected.header) {
    add_violation(1, node, expected.block_id, "the returned header differs from the published one");
  }
}

bool PromiseChecker::is_saved(NodeIndex node, BlockOrdinal block) const {
  return record_.nodes[node].has_held(block) ||
         (is_confirmed_[block] && plan_.blocks[block].producer == node);
}

Bytes PromiseChecker::list_saved_flags(std::span<const NodeIndex> nodes) const {
  Bytes flags;
  for (const NodeIndex node : nodes) {
    for (BlockOrdinal block = 0; block < plan_.blocks.size(); ++block)
      flags.push_back(is_saved(node, block));
  }
  return flags;
}

void PromiseChecker::check_completeness(TimePoint now, std::span<const NodeIndex> nodes,
                                        ByteSpan saved_flags) {
  const std::size_t flag_count = plan_.get_node_count() * plan_.blocks.size();
  check_range("saved_flag_count", saved_flags.size(), flag_count, flag_count);
  std::vector<TimeInterval> intervals = record_.fault_intervals;
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    TimePoint& end = intervals[index].end;
    if (can_cause_ban(plan_.faults[index].kind) && end != kNoDeadline) {
      end += kBanRecoveryTime;
    }
  }
  const std::vector<NodeIndex> labels = label_components(
      plan_, intervals, {now, now},
      plan_.scenario.network.discovery ? record_.discovery.final_graph : plan_.topology.peers);
  for (const auto& [block_id, block] : record_.ordinals) {
    std::map<NodeIndex, NodeIndex> holder_by_label;
    for (NodeIndex node = 0; node < labels.size(); ++node) {
      if (saved_flags[node * plan_.blocks.size() + block])
        holder_by_label.emplace(labels[node], node);
    }
    for (const NodeIndex node : nodes) {
      if (labels[node] == kNoComponent || !holder_by_label.contains(labels[node])) continue;
      if (!record_.nodes[node].has_held(block)) {
        add_violation(4, node, block_id,
                      fmt::format("the block is not held, although connected node {} has saved it",
                                  holder_by_label[labels[node]]));
      } else if (!record_.nodes[node].has_delivered(block) && has_delivered_parent(node, block)) {
        add_violation(3, node, block_id, "the block is not delivered, although its parent is");
      }
    }
  }
}

void PromiseChecker::add_violation(int promise, NodeIndex node, const BlockId& block_id,
                                   std::string message) {
  record_.violations.push_back({promise, node, block_id, std::move(message)});
}

bool PromiseChecker::has_delivered_parent(NodeIndex node, BlockOrdinal block) const {
  const Header& header = record_.blocks[block].header;
  return header.height == 1 ||
         record_.nodes[node].has_delivered(record_.ordinals.at(header.parent_id));
}

}  // namespace blockrelay::testnet
