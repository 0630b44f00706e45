// Writes history.jsonl, which docs/history.md specifies.
#pragma once

#include <fstream>
#include <nlohmann/json_fwd.hpp>

#include "index/block_index.h"
#include "index/producer_set.h"
#include "pool/transaction_pool.h"
#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// Returns the path of a block's transaction list, relative to the output directory.
std::string get_transactions_path(BlockOrdinal block);

struct NodeStartOptions {
  std::optional<BlockReference> checkpoint;
  std::optional<std::uint64_t> retain_height_count;
};

/// The recorded part of GET /v1/status.
struct RecordedStatus {
  BlockReference tip;
  std::optional<BlockReference> head;
  std::optional<BlockReference> finalized;
  std::uint64_t prune_height = 0;
  std::string pool_epoch;
};

/// Each method appends one line, and throws if the write fails.
class History {
 public:
  struct Request {
    TimePoint time;
    NodeIndex node = 0;
  };

  /// Writes nothing if path is empty. plan and record must outlive this object.
  History(std::string path, const Plan& plan, const RunRecord& record,
          std::function<TimePoint()> get_time);

  void write_run(const RunLabels& labels, const std::vector<PublicKey>& producer_keys);
  void write_node_start(NodeIndex node, bool was_wiped, const NodeStartOptions& options = {});
  void write_node_stop(NodeIndex node);
  void write_pool_update(NodeIndex node, const std::vector<BlockOrdinal>& added_blocks,
                         const std::vector<BlockOrdinal>& removed_blocks, const Reply& reply);
  /// signature is set if the ledger has signed the header.
  void write_publish_request(BlockOrdinal block, std::optional<Signature> signature = {});
  void write_publish_reply(BlockOrdinal block, const PublishReply& reply);
  void write_subscription(const Request& request, std::size_t subscription_id,
                          const std::string& last_event_id, const Reply& reply);
  void write_event(TimePoint time, NodeIndex node, std::size_t subscription_id,
                   const NodeEvent& event);
  /// type is "fault_start" or "fault_end".
  void write_fault(TimePoint time, std::string_view type, std::size_t fault_index,
                   const PlannedFault& fault);
  void write_readiness(TimePoint request_time, NodeIndex node, const Reply& reply);
  void write_read(TimePoint request_time, NodeIndex node, BlockOrdinal block,
                  std::string_view reason, const ReadReply& reply);
  /// type is "draft_create" or "draft_delete".
  void write_draft_request(std::string_view type, NodeIndex node, const std::string& draft_id,
                           const Reply& reply);
  void write_draft_append(NodeIndex node, const std::string& draft_id, std::size_t first_index,
                          std::size_t appended_count, const DraftReply& reply);
  void write_observation_end(bool has_timed_out);
  /// Also flushes the file.
  void write_end();

  // The life-cycle records.
  void write_prune(const Request& request, const Reply& reply, std::uint64_t below_height);
  /// type is "set_producers" or "get_producers".
  void write_producers(std::string_view type, const Request& request, const Reply& reply,
                       const std::vector<Producer>& producers);
  void write_pool_add(const Request& request, const Reply& reply, const Hash& transaction_id,
                      const PoolAddResult& counts, const std::string& pool_epoch);
  void write_pool_remove(const Request& request, const Reply& reply, const Hash& transaction_id);
  void write_node_status(const Request& request, const Reply& reply, const RecordedStatus& status);
  void write_undo_prune(const Request& request, const Reply& reply, std::uint64_t from_height);
  void write_set_head(const Request& request, const Reply& reply, const BlockId& head_id,
                      const std::optional<BlockId>& finalized_id);
  void write_rejection(const Request& request, const Reply& reply, const BlockId& block_id,
                       bool is_rejected);

 private:
  double to_run_milliseconds(TimePoint time) const;
  void write_line(std::string_view type, TimePoint time, const nlohmann::ordered_json& fields);
  void write_reply(std::string_view type, NodeIndex node, const Reply& reply,
                   nlohmann::ordered_json fields);
  void write_timed_reply(std::string_view type, const Request& request, const Reply& reply,
                         nlohmann::ordered_json fields);

  const Plan& plan_;
  const RunRecord& record_;
  std::function<TimePoint()> get_time_;
  std::string path_;
  std::ofstream file_;
};

}  // namespace blockrelay::testnet
