// Builds the producers' drafts as their ledgers would.
#pragma once

#include <deque>

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// A draft grows at a constant rate, from when the pools are filled until draft_lead_s before the
/// publish call. An unused draft grows until that call, and is deleted when the next round starts.
class DraftDriver {
 public:
  explicit DraftDriver(RunContext& context) : context_(context) {}

  /// Returns the least time from filled pools to the round's publish call.
  Duration get_lead_time(std::size_t round) const;
  void start_drafts(std::size_t round, TimePoint publish_time);
  /// With producer_notice_s, creates an empty draft that long before the block's publish_time, or
  /// at once if that has passed.
  void schedule_notice(BlockOrdinal block, TimePoint publish_time);
  /// Records what the round's drafts have sent. Returns the ID of a complete draft that is a prefix
  /// of the block, or else an empty string: a publish call never waits for an append.
  std::string finish_draft(BlockOrdinal block);

 private:
  struct Draft {
    NodeIndex producer = 0;
    std::size_t kill_count = 0;
    WorkloadBlockPtr block;
    std::string draft_id;
    std::size_t transaction_count = 0;
    bool has_request = true;
    bool is_finished = false;
    std::deque<std::span<const std::uint32_t>> due_parts;
  };
  using DraftPtr = std::shared_ptr<Draft>;

  /// block is null if nothing will be appended.
  DraftPtr create_draft(std::size_t round, NodeIndex producer, WorkloadBlockPtr block);
  /// first_part makes the drafts of equal transactions differ in their order.
  DraftPtr start_draft(std::size_t round, NodeIndex producer, BlockOrdinal block,
                       TimePoint end_time, std::size_t first_part);
  void send_due_part(const DraftPtr& draft);
  bool is_producer_alive(const Draft& draft) const;
  void handle_reply(const DraftPtr& draft, const Reply& reply);

  RunContext& context_;
  std::map<BlockOrdinal, DraftPtr> drafts_;
  std::vector<DraftPtr> unused_drafts_;
  /// The network's sent bytes when each round's drafts started.
  std::map<std::size_t, std::uint64_t> initial_sent_bytes_;
};

}  // namespace blockrelay::testnet
