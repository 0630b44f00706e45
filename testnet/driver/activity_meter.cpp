#include "testnet/driver/activity_meter.h"

#include "base/arithmetic.h"

namespace blockrelay::testnet {
namespace {

/// Reading a process's usage opens a file for each of its threads, which must not load the host.
constexpr std::size_t kMaxUsageNodeCount = 64;

class ActivityMeter {
 public:
  ActivityMeter(RunContext& context, BlockOrdinal block)
      : context_(context), block_(block), producer_(context.plan.blocks[block].producer) {
    start_usage(producer_);
  }

  /// Returns true after the last sample.
  bool take_samples() {
    if (!std::exchange(has_started_, true)) start_receivers();
    const TimePoint now = context_.cluster.get_time();
    BlockRecord& record = context_.record.blocks[block_];
    std::size_t pending_count = 0;
    std::erase_if(pending_nodes_, [&](NodeIndex node) {
      record.activities[node].received_bytes.emplace_back(
          now, context_.cluster.get_received_bytes(node));
      pending_count += !has_held(node) && !context_.has_failed(node);
      return has_held(node);
    });
    const bool is_last = record.final_usage.has_value();
    const bool has_passed_t90 = is_last || 10 * pending_count <= receiver_count_;
    std::erase_if(initial_usages_, [&](const auto& entry) {
      if (!has_passed_t90 && (entry.first == producer_ || !has_held(entry.first))) return false;
      finish_usage(entry.first, entry.second);
      return true;
    });
    return is_last;
  }

 private:
  struct InitialUsage {
    std::size_t kill_count = 0;
    NodeUsage usage;
  };

  bool has_held(NodeIndex node) const { return context_.record.nodes[node].has_held(block_); }

  void start_receivers() {
    pending_nodes_ = context_.local_nodes;
    std::erase(pending_nodes_, producer_);
    receiver_count_ = pending_nodes_.size();
    const std::size_t stride = divide_rounding_up(receiver_count_, kMaxUsageNodeCount);
    for (std::size_t index = 0; index < receiver_count_; index += stride) {
      start_usage(pending_nodes_[index]);
    }
  }

  NodeUsage read_usage(NodeIndex node) const {
    NodeUsage usage = context_.cluster.get_node_usage(node);
    usage.elapsed_s = to_seconds(context_.cluster.get_time() - context_.record.start_time);
    usage.sent_bytes = context_.cluster.get_network().get_node_counters(node).sent_bytes;
    usage.received_bytes = context_.cluster.get_received_bytes(node);
    return usage;
  }

  void start_usage(NodeIndex node) {
    if (!context_.is_running(node)) return;
    initial_usages_[node] = {context_.processes[node].kill_count, read_usage(node)};
  }

  void finish_usage(NodeIndex node, const InitialUsage& initial) {
    if (context_.processes[node].kill_count != initial.kill_count) return;
    NodeUsage& usage = context_.record.blocks[block_].activities[node].usage = read_usage(node);
    for (double NodeUsage::*const field : kNodeUsageFields) usage.*field -= initial.usage.*field;
  }

  RunContext& context_;
  BlockOrdinal block_;
  NodeIndex producer_;
  bool has_started_ = false;
  std::size_t receiver_count_ = 0;
  /// The receivers that did not hold the block at the last sample.
  std::vector<NodeIndex> pending_nodes_;
  std::map<NodeIndex, InitialUsage> initial_usages_;
};

}  // namespace

// The receivers' first samples follow the publish call, so that they do not delay it.
void start_activity_measurement(RunContext& context, BlockOrdinal block) {
  const auto meter = std::make_shared<ActivityMeter>(context, block);
  context.wait_until(
      "a block's last sample", kNoTimeout, [meter] { return meter->take_samples(); }, [] {});
}

}  // namespace blockrelay::testnet
