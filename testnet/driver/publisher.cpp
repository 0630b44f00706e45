#include "testnet/driver/publisher.h"

#include <fmt/core.h>

#include "testnet/hosts/time_encoding.h"

namespace blockrelay::testnet {
namespace {

/// Rounds whose intervals leave no time to fill the pools are filled in advance, up to these
/// limits. They keep a pool below a node's default capacity.
constexpr std::size_t kMaxFilledRoundCount = 8;
constexpr std::size_t kMaxFilledBytes = 384 << 20;
/// Every host learns the time of a round within this time, so their faults start together.
constexpr Duration kHostAgreementTime = 100ms;

}  // namespace

Publisher::Publisher(RunContext& context, PoolManager& pools, FaultInjector& faults,
                     NodeObserver& observer)
    : context_(context),
      pools_(pools),
      faults_(faults),
      observer_(observer),
      meter_(context),
      pruner_(context, observer),
      drafts_(context) {}

void Publisher::start_publishing(TimePoint earliest_time) { fill_pools(0, earliest_time); }

void Publisher::publish_due_blocks(NodeIndex node) {
  for (const BlockOrdinal block : std::set(due_blocks_)) {
    if (context_.plan.blocks[block].producer == node) try_publish_block(block);
  }
}

bool Publisher::is_finished() const {
  return context_.record.ordinals.size() == context_.plan.blocks.size() && !meter_.is_measuring();
}

bool Publisher::has_time_to_fill(std::size_t round) const {
  const PlannedRound& previous = context_.plan.rounds[round - 1];
  const Duration publish_span = previous.competitor_offset * (std::ssize(previous.blocks) - 1);
  return publish_span + kMeasuredPeriod + faults_.get_lead_time(round) <
         context_.plan.rounds[round].interval;
}

void Publisher::prepare_round(std::size_t round, TimePoint earliest_time) {
  const auto may_fill = [=, this] {
    const BlockOrdinal last_block = context_.plan.rounds[round - 1].blocks.back();
    const bool is_scheduled = context_.record.blocks[last_block].publish_time == kNoDeadline &&
                              !due_blocks_.contains(last_block);
    if (!has_time_to_fill(round)) return true;
    const TimePoint halfway_time = earliest_time - context_.plan.rounds[round].interval / 2;
    if (is_open_loop() && context_.cluster.get_time() >= halfway_time) return true;
    const auto is_spreading = std::bind_front(&BlockMeter::is_in_measured_period, &meter_);
    if (is_scheduled || std::ranges::any_of(context_.plan.rounds[round - 1].blocks, is_spreading))
      return false;
    // Filling would take CPU time from a slow block. Waiting can delay the next round, which a
    // fault schedule does not permit.
    return !context_.plan.faults.empty() || meter_.is_held_by_all(last_block) ||
           context_.cluster.get_time() >= earliest_time;
  };
  context_.wait_until("a measured period to end", kNoTimeout, may_fill,
                      [=, this] { fill_pools(round, earliest_time); });
}

void Publisher::fill_pools(std::size_t round, TimePoint earliest_time) {
  const std::size_t block_bytes = context_.record.blocks.front().header.transaction_bytes;
  std::size_t count = 1;
  while (round + count < context_.plan.rounds.size() && !has_time_to_fill(round + count) &&
         count < kMaxFilledRoundCount && (count + 1) * block_bytes <= kMaxFilledBytes) {
    ++count;
  }
  pruner_.prepare_round(round);
  pools_.release_rounds(round + count);
  context_.wait_until(
      fmt::format("the pools of block {} to be filled", round), kBulkTransferTimeout,
      [this, round] { return pools_.has_filled_round(round) && !pruner_.is_pruning(); },
      [=, this] { agree_on_round_time(round, earliest_time); });
}

// A real pool fills during a block interval, in which the node can log it.
Duration Publisher::get_first_log_time() const {
  constexpr Duration kActivationTime = 1s;
  constexpr double kSustainedRateShare = 0.8;
  const Scenario& scenario = context_.plan.scenario;
  if (!scenario.machine.disk_mb_per_s) return {};
  const double pool_bytes = context_.record.blocks.front().header.get_list_bytes() +
                            context_.workload.count_unrelated_bytes();
  const auto [min_mb_per_s, max_mb_per_s] = *scenario.machine.disk_mb_per_s;
  return std::min(
      kActivationTime + from_seconds(pool_bytes / (kSustainedRateShare * min_mb_per_s * 1e6)),
      from_seconds(scenario.workload.block_interval_s));
}

void Publisher::agree_on_round_time(std::size_t round, TimePoint earliest_time) {
  TimePoint ready_time = context_.cluster.get_time() +
                         std::max(faults_.get_lead_time(round), drafts_.get_lead_time(round));
  if (round == 0)
    ready_time = std::max(ready_time, context_.cluster.get_time() + get_first_log_time());
  if (context_.has_other_hosts()) ready_time += kHostAgreementTime;
  if (is_open_loop() && round > 0) ready_time = earliest_time;
  context_.gather_results(fmt::format("filled/{}", round),
                          serialize_time(std::max(earliest_time, ready_time)),
                          [this, round](const std::vector<Bytes>& results) {
                            TimePoint time = kDistantPast;
                            for (const Bytes& result : results)
                              time = std::max(time, parse_time(result));
                            schedule_round(round, time);
                          });
}

void Publisher::schedule_round(std::size_t round, TimePoint time) {
  faults_.schedule_early_faults(round, time);
  drafts_.start_drafts(round, time);
  if (round == 0 || !is_open_loop()) fix_block_times(round, time);
  // An open loop's notices may precede the scheduling of their rounds.
  for (std::size_t later = 1; round == 0 && is_open_loop() && later < context_.plan.rounds.size();
       ++later) {
    fix_block_times(later, time += context_.plan.rounds[later].interval);
  }
  for (const BlockOrdinal block : context_.plan.rounds[round].blocks) {
    context_.cluster.schedule_task(scheduled_times_.at(block),
                                   [this, block] { handle_due_block(block); });
  }
}

void Publisher::fix_block_times(std::size_t round, TimePoint time) {
  for (const BlockOrdinal block : context_.plan.rounds[round].blocks) {
    scheduled_times_[block] = time;
    drafts_.schedule_notice(block, time);
    time += context_.plan.rounds[round].competitor_offset;
  }
}

void Publisher::handle_due_block(BlockOrdinal block) {
  due_blocks_.insert(block);
  const NodeIndex producer = context_.plan.blocks[block].producer;
  if (context_.is_local(producer)) {
    return context_.wait_until(
        "a parent block", kNoTimeout, [this, block] { return try_publish_block(block); }, [] {});
  }
  context_.cluster.get_result_channel()->receive_result(
      context_.find_host(producer), fmt::format("published/{}", block),
      [this, block](const Bytes& result) {
        WireReader reader(result);
        const TimePoint call_time = read_time(reader);
        context_.record.blocks[block].header =
            parse_signed_header(reader.get_remainder(), {}).header;
        due_blocks_.erase(block);
        record_publication(block, call_time);
        schedule_next_steps(block);
      });
}

bool Publisher::try_publish_block(BlockOrdinal block) {
  if (!due_blocks_.contains(block)) return true;
  const PlannedBlock& planned = context_.plan.blocks[block];
  const bool has_timed_out = context_.has_observation_timed_out();
  if (!context_.is_running(planned.producer) && !has_timed_out) return false;
  std::optional<BlockOrdinal> parent;
  for (std::size_t round = planned.index; round > 0 && !parent; --round) {
    parent = find_delivered_block(planned, round - 1);
    if (!parent && !has_timed_out) return false;
  }
  due_blocks_.erase(block);
  publish_block(block, parent);
  return true;
}

/// Prefers the child's own competitor_index, so that consecutive forks extend separate branches.
std::optional<BlockOrdinal> Publisher::find_delivered_block(const PlannedBlock& child,
                                                            std::size_t round) const {
  const std::vector<BlockOrdinal>& blocks = context_.plan.rounds[round].blocks;
  for (std::size_t step = 0; step < blocks.size(); ++step) {
    const BlockOrdinal block = blocks[(child.competitor_index + step) % blocks.size()];
    if (context_.record.nodes[child.producer].has_delivered(block)) return block;
  }
  return std::nullopt;
}

void Publisher::publish_block(BlockOrdinal block, std::optional<BlockOrdinal> parent) {
  const PlannedBlock& planned = context_.plan.blocks[block];
  BlockRecord& record = context_.record.blocks[block];
  Header& header = record.header;
  header.chain_id = compute_chain_id(kChainName);
  header.height = parent ? context_.record.blocks[*parent].header.height + 1 : 1;
  header.parent_id = parent ? context_.record.blocks[*parent].block_id : header.chain_id;
  header.producer_key = header.stream_key = context_.cluster.get_producer_key(planned.producer);
  // Keeps the IDs of empty blocks with one parent and producer distinct.
  WireWriter(header.extra).write_integer<std::uint32_t>(block);
  PublishRequest request = record_publication(block, std::nullopt);
  Bytes result = serialize_time(record.call_time);
  WireWriter(result).write_bytes(serialize_header(header));
  context_.broadcast_result(fmt::format("published/{}", block), result);
  context_.history.write_publish_request(block);
  if (context_.is_running(planned.producer)) {
    send_publish_request(block, request);
  } else {
    context_.history.write_publish_reply(block, {{.error = "the producer is not running"}});
  }
  schedule_next_steps(block);
}

PublishRequest Publisher::record_publication(BlockOrdinal block,
                                             std::optional<TimePoint> remote_call_time) {
  const PlannedBlock& planned = context_.plan.blocks[block];
  BlockRecord& record = context_.record.blocks[block];
  record.block_id = compute_sha256({serialize_header(record.header)});
  context_.record.ordinals[record.block_id] = block;
  context_.print_progress(fmt::format("publishing {} at node {} ({:.0f} Mbit/s)",
                                      format_block_name(planned), planned.producer,
                                      context_.plan.topology.uplink_mbps[planned.producer]));
  PublishRequest request{pools_.prepare_publication(block), record.header.parent_id,
                         record.header.extra, drafts_.finish_draft(block)};
  request.uses_handles =
      context_.plan.scenario.workload.publish_format == PublishFormat::kHandles &&
      pools_.has_block(planned.producer, block);
  meter_.start_measurement(block, remote_call_time);
  record.publish_time = is_open_loop() ? scheduled_times_.at(block) : record.call_time;
  context_.last_change_time = std::max(context_.last_change_time, record.call_time);
  return request;
}

void Publisher::schedule_next_steps(BlockOrdinal block) {
  const PlannedBlock& planned = context_.plan.blocks[block];
  const BlockRecord& record = context_.record.blocks[block];
  context_.cluster.schedule_task(record.call_time, [this] { observer_.check_deferred_events(); });
  if (planned.competitor_index > 0) return;
  faults_.schedule_late_faults(planned.index, record.publish_time);
  if (const std::size_t next_round = planned.index + 1; next_round < context_.plan.rounds.size()) {
    prepare_round(next_round, record.publish_time + context_.plan.rounds[next_round].interval);
  }
}

void Publisher::send_publish_request(BlockOrdinal block, const PublishRequest& request) {
  const NodeIndex producer = context_.plan.blocks[block].producer;
  const std::size_t kill_count = context_.processes[producer].kill_count;
  context_.record.blocks[block].has_pending_call = true;
  context_.record.blocks[block].uses_handles = request.uses_handles;
  context_.cluster.publish_block(producer, request, [=, this](const PublishReply& reply) {
    const bool has_draft_expired = reply.status == kStatusNotFound && !request.draft_id.empty();
    const bool are_handles_refused = reply.status == kStatusConflict && request.uses_handles;
    if (!has_draft_expired && !are_handles_refused)
      return handle_publish_reply(block, kill_count, reply);
    if (context_.processes[producer].kill_count != kill_count)
      return handle_publish_reply(block, kill_count, {});
    context_.print_progress("publishing the whole list after " + quote_text(reply.error));
    send_publish_request(block, {request.block, request.parent_id, request.extra});
  });
}

void Publisher::handle_publish_reply(BlockOrdinal block, std::size_t kill_count,
                                     const PublishReply& reply) {
  const PlannedBlock& planned = context_.plan.blocks[block];
  context_.record.blocks[block].has_pending_call = false;
  context_.history.write_publish_reply(block, reply);
  if (context_.is_cancelled(planned.producer, kill_count, reply)) return;
  if (!reply.is_success()) {
    throw std::runtime_error(fmt::format("node {} refused to publish {} with status {}: {}",
                                         planned.producer, format_block_name(planned), reply.status,
                                         quote_text(reply.error)));
  }
  context_.record.blocks[block].reply_time = context_.cluster.get_time();
  context_.checker.check_publish_reply(block, reply);
}

}  // namespace blockrelay::testnet
