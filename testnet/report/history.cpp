#include "testnet/report/history.h"

#include "testnet/report/json.h"
#include "testnet/report/statistics.h"

namespace blockrelay::testnet {
namespace {

constexpr int kHistoryVersion = 1;

void add_signed_header(Json& fields, const SignedHeader& header) {
  fields["header"] = to_hex(serialize_header(header.header));
  fields["signature"] = to_hex(header.signature);
}

void check_stream(const std::ofstream& file, const std::string& path) {
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot write " + path);
}

}  // namespace

std::string get_transactions_path(BlockOrdinal block) {
  return "blocks/" + std::to_string(block) + ".txs";
}

History::History(std::string path, const Plan& plan, const RunRecord& record,
                 std::function<TimePoint()> get_time)
    : plan_(plan), record_(record), get_time_(std::move(get_time)), path_(std::move(path)) {
  if (path_.empty()) return;
  file_.open(path_);
  check_stream(file_, path_);
}

void History::write_run(const RunLabels& labels, const std::vector<PublicKey>& producer_keys) {
  Json keys = Json::array();
  for (const PublicKey& key : producer_keys) keys.push_back(to_hex(key));
  write_line("run", record_.start_time,
             {{"version", kHistoryVersion},
              {"mode", labels.mode},
              {"protocol", labels.protocol},
              {"seed", plan_.scenario.seed},
              {"scale", plan_.scenario.network.scale},
              {"node_count", plan_.get_node_count()},
              {"chain", kChainName},
              {"producer_keys", keys},
              {"peers", plan_.topology.peers},
              {"cold_nodes", plan_.cold_nodes}});
}

void History::write_node_start(NodeIndex node, bool was_wiped, const NodeStartOptions& options) {
  Json fields{{"node", node}, {"wiped", was_wiped}};
  if (options.retain_height_count) fields["retain_height_count"] = *options.retain_height_count;
  if (const auto& checkpoint = options.checkpoint) {
    fields["checkpoint_height"] = checkpoint->height;
    fields["checkpoint_id"] = to_hex(checkpoint->block_id);
  }
  write_line("node_start", get_time_(), fields);
}

void History::write_node_stop(NodeIndex node) {
  write_line("node_stop", get_time_(), {{"node", node}});
}

void History::write_pool_update(NodeIndex node, const std::vector<BlockOrdinal>& added_blocks,
                                const std::vector<BlockOrdinal>& removed_blocks,
                                const Reply& reply) {
  write_reply("pool_update", node, reply,
              {{"added_blocks", added_blocks}, {"removed_blocks", removed_blocks}});
}

void History::write_publish_request(BlockOrdinal block, std::optional<Signature> signature) {
  const PlannedBlock& planned = plan_.blocks[block];
  const Header& header = record_.blocks[block].header;
  write_line("publish_request", record_.blocks[block].publish_time,
             {{"node", planned.producer},
              {"ordinal", block},
              {"index", planned.index},
              {"competitor_index", planned.competitor_index},
              {"parent_id", to_hex(header.parent_id)},
              {"extra", to_hex(header.extra)},
              {"transactions_file", get_transactions_path(block)},
              {"expected_header", to_hex(serialize_header(header))},
              {"signature", signature ? Json(to_hex(*signature)) : Json()}});
}

void History::write_publish_reply(BlockOrdinal block, const PublishReply& reply) {
  Json fields{{"ordinal", block}};
  if (reply.header) {
    fields["block_id"] = to_hex(reply.header->block_id);
    add_signed_header(fields, *reply.header);
  }
  write_reply("publish_reply", plan_.blocks[block].producer, reply, std::move(fields));
}

void History::write_subscription(const Request& request, std::size_t subscription_id,
                                 const std::string& last_event_id, const Reply& reply) {
  write_timed_reply("subscribe", request, reply,
                    {{"subscription", subscription_id},
                     {"last_event_id", last_event_id.empty() ? Json() : Json(last_event_id)}});
}

void History::write_event(TimePoint time, NodeIndex node, std::size_t subscription_id,
                          const NodeEvent& event) {
  if (event.type == "pruned") {
    return write_line("pruned_event", time,
                      {{"node", node},
                       {"subscription", subscription_id},
                       {"id", event.id},
                       {"below_height", event.height}});
  }
  write_line("event", time,
             {{"node", node},
              {"subscription", subscription_id},
              {"id", event.id},
              {"event", event.type},
              {"block_id", to_hex(event.block_id)},
              {"parent_id", to_hex(event.parent_id)},
              {"height", event.height}});
}

void History::write_fault(TimePoint time, std::string_view type, std::size_t fault_index,
                          const PlannedFault& fault) {
  write_line(type, time,
             {{"fault", fault_index},
              {"kind", get_fault_name(fault.kind)},
              {"nodes", fault.nodes},
              {"direction", kPartitionDirectionNames[static_cast<std::size_t>(fault.direction)]}});
}

void History::write_readiness(TimePoint request_time, NodeIndex node, const Reply& reply) {
  write_timed_reply("readiness", {request_time, node}, reply, Json::object());
}

void History::write_read(TimePoint request_time, NodeIndex node, BlockOrdinal block,
                         std::string_view reason, const ReadReply& reply) {
  Json fields{{"block_id", to_hex(record_.blocks[block].block_id)}, {"reason", reason}};
  if (reply.is_success()) {
    add_signed_header(fields, reply.header.value());
    fields["list_bytes"] = reply.list_bytes;
    fields["list_sha256"] = to_hex(reply.list_sha256);
  }
  write_timed_reply("read", {request_time, node}, reply, std::move(fields));
}

void History::write_draft_request(std::string_view type, NodeIndex node,
                                  const std::string& draft_id, const Reply& reply) {
  write_reply(type, node, reply, {{"draft_id", draft_id}});
}

void History::write_draft_append(NodeIndex node, const std::string& draft_id,
                                 std::size_t first_index, std::size_t appended_count,
                                 const DraftReply& reply) {
  Json fields{
      {"draft_id", draft_id}, {"first_index", first_index}, {"appended_count", appended_count}};
  if (reply.is_success()) fields["transaction_count"] = reply.transaction_count;
  write_reply("draft_append", node, reply, std::move(fields));
}

void History::write_observation_end(bool has_timed_out) {
  write_line("observation_end", get_time_(), {{"timed_out", has_timed_out}});
}

void History::write_end() {
  write_line("end", get_time_(), Json::object());
  file_.flush();
  check_stream(file_, path_);
}

void History::write_prune(const Request& request, const Reply& reply, std::uint64_t below_height) {
  write_timed_reply("prune", request, reply, {{"below_height", below_height}});
}

void History::write_producers(std::string_view type, const Request& request, const Reply& reply,
                              const std::vector<Producer>& producers) {
  Json entries = Json::array();
  for (const Producer& producer : producers) {
    entries.push_back({{"key", to_hex(producer.key)},
                       {"first_height", producer.first_height},
                       {"last_height", producer.last_height}});
  }
  write_timed_reply(type, request, reply, {{"producers", entries}});
}

void History::write_pool_add(const Request& request, const Reply& reply, const Hash& transaction_id,
                             const PoolAddResult& counts, const std::string& pool_epoch) {
  Json fields{{"transaction_ids", Json::array({to_hex(transaction_id)})}};
  if (reply.is_success()) {
    fields["added_count"] = counts.added_count;
    fields["duplicate_count"] = counts.duplicate_count;
    fields["evicted_count"] = counts.evicted_count;
    fields["pool_epoch"] = pool_epoch;
  }
  write_timed_reply("pool_add", request, reply, std::move(fields));
}

void History::write_pool_remove(const Request& request, const Reply& reply,
                                const Hash& transaction_id) {
  write_timed_reply("pool_remove", request, reply,
                    {{"transaction_ids", Json::array({to_hex(transaction_id)})}});
}

void History::write_node_status(const Request& request, const Reply& reply,
                                const RecordedStatus& status) {
  Json fields = Json::object();
  if (reply.is_success()) {
    fields = {
        {"tip_height", status.tip.height},
        {"tip_id", to_hex(status.tip.block_id)},
        {"head_id", status.head ? Json(to_hex(status.head->block_id)) : Json()},
        {"finalized_id", status.finalized ? Json(to_hex(status.finalized->block_id)) : Json()},
        {"finalized_height", status.finalized ? status.finalized->height : 0},
        {"prune_height", status.prune_height},
        {"pool_epoch", status.pool_epoch}};
  }
  write_timed_reply("node_status", request, reply, std::move(fields));
}

void History::write_undo_prune(const Request& request, const Reply& reply,
                               std::uint64_t from_height) {
  write_timed_reply("undo_prune", request, reply, {{"from_height", from_height}});
}

void History::write_set_head(const Request& request, const Reply& reply, const BlockId& head_id,
                             const std::optional<BlockId>& finalized_id) {
  Json fields{{"head_id", to_hex(head_id)}};
  if (finalized_id) fields["finalized_id"] = to_hex(*finalized_id);
  write_timed_reply("set_head", request, reply, std::move(fields));
}

void History::write_rejection(const Request& request, const Reply& reply, const BlockId& block_id,
                              bool is_rejected) {
  write_timed_reply(is_rejected ? "reject" : "undo_reject", request, reply,
                    {{"block_id", to_hex(block_id)}});
}

double History::to_run_milliseconds(TimePoint time) const {
  return get_elapsed_ms(record_.start_time, time);
}

void History::write_line(std::string_view type, TimePoint time, const Json& fields) {
  if (!file_.is_open()) return;
  Json line{{"type", type}, {"time_ms", to_run_milliseconds(time)}};
  line.update(fields);
  file_ << serialize_json(line) << '\n';
  check_stream(file_, path_);
}

void History::write_reply(std::string_view type, NodeIndex node, const Reply& reply, Json fields) {
  fields["node"] = node;
  fields["status"] = reply.status;
  fields["error"] = reply.is_success() ? Json() : Json(reply.error);
  write_line(type, get_time_(), fields);
}

void History::write_timed_reply(std::string_view type, const Request& request, const Reply& reply,
                                Json fields) {
  fields["requested_at_ms"] = to_run_milliseconds(request.time);
  write_reply(type, request.node, reply, std::move(fields));
}

}  // namespace blockrelay::testnet
