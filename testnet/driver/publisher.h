// Decides when pools are filled, and when and on which parent each block is published.
#pragma once

#include <set>

#include "testnet/driver/block_meter.h"
#include "testnet/driver/block_pruner.h"
#include "testnet/driver/draft_driver.h"
#include "testnet/driver/fault_injector.h"
#include "testnet/driver/pool_manager.h"

namespace blockrelay::testnet {

/// A round is due one interval after the previous round's first publish call, or later if its pools
/// are not filled by then. A due block is published as soon as its producer is running and has
/// delivered a block of the previous round. If that cannot happen any more, because nothing has
/// changed for observation_timeout, it is published on the producer's latest block instead.
/// With open_loop, a late call shifts neither its block's clock nor the later rounds.
/// Only the producer's host decides that. It reports the header and the time to the other hosts.
class Publisher {
 public:
  Publisher(RunContext& context, PoolManager& pools, FaultInjector& faults, NodeObserver& observer);

  /// The first round is due at earliest_time or later.
  void start_publishing(TimePoint earliest_time);
  /// Publishes the due blocks of a node that has delivered a block, started or resumed.
  void publish_due_blocks(NodeIndex node);
  /// Returns whether every block has been published and measured.
  bool is_finished() const;

 private:
  bool is_open_loop() const { return context_.plan.scenario.workload.open_loop; }
  bool has_time_to_fill(std::size_t round) const;
  void prepare_round(std::size_t round, TimePoint earliest_time);
  void fill_pools(std::size_t round, TimePoint earliest_time);
  /// The round is due when the last host is ready for it.
  Duration get_first_log_time() const;
  void agree_on_round_time(std::size_t round, TimePoint earliest_time);
  void schedule_round(std::size_t round, TimePoint time);
  /// Sets the scheduled_times_ of the round's blocks, and schedules their notices.
  void fix_block_times(std::size_t round, TimePoint time);
  void handle_due_block(BlockOrdinal block);
  /// Returns whether the block has been published, by this call or an earlier one.
  bool try_publish_block(BlockOrdinal block);
  std::optional<BlockOrdinal> find_delivered_block(const PlannedBlock& child,
                                                   std::size_t round) const;
  void publish_block(BlockOrdinal block, std::optional<BlockOrdinal> parent);
  /// Starts the block's clock. Its header must be complete. Returns its request.
  PublishRequest record_publication(BlockOrdinal block, std::optional<TimePoint> remote_call_time);
  void schedule_next_steps(BlockOrdinal block);
  /// Sends the whole list if the draft has expired or a handle is unknown. The clock keeps running.
  void send_publish_request(BlockOrdinal block, const PublishRequest& request);
  void handle_publish_reply(BlockOrdinal block, std::size_t kill_count, const PublishReply& reply);

  RunContext& context_;
  PoolManager& pools_;
  FaultInjector& faults_;
  NodeObserver& observer_;
  BlockMeter meter_;
  BlockPruner pruner_;
  DraftDriver drafts_;
  std::set<BlockOrdinal> due_blocks_;
  std::map<BlockOrdinal, TimePoint> scheduled_times_;
};

}  // namespace blockrelay::testnet
