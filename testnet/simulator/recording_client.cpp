#include "testnet/simulator/recording_client.h"

#include <filesystem>

#include "base/whole_file.h"
#include "block/merkle.h"

namespace blockrelay::testnet {
namespace {

/// Returns the path of the history.
std::string create_history_directory(const std::string& output_directory) {
  if (output_directory.empty()) return {};
  std::filesystem::create_directories(output_directory + "/blocks");
  return output_directory + "/history.jsonl";
}

}  // namespace

RecordingClient::RecordingClient(const Plan& plan, SimulatedCluster& cluster,
                                 const std::string& output_directory)
    : plan_(plan),
      cluster_(cluster),
      output_directory_(output_directory),
      record_(plan),
      history_(create_history_directory(output_directory), plan, record_,
               [&cluster] { return cluster.get_time(); }) {
  record_.start_time = cluster.get_time();
}

void RecordingClient::stop_node(NodeIndex node, FaultKind kind) {
  const std::size_t index = fault_indexes_[node] = faults_.size();
  faults_.push_back({.kind = kind, .nodes = {node}});
  history_.write_fault(cluster_.get_time(), "fault_start", index, faults_[index]);
  cluster_.kill_node(node);
  history_.write_node_stop(node);
  if (kind == FaultKind::kWipe) cluster_.wipe_node(node);
}

Cluster::Task RecordingClient::start_partition(std::vector<NodeIndex> nodes) {
  std::ranges::sort(nodes);
  const std::size_t index = faults_.size();
  faults_.push_back({.kind = FaultKind::kPartition, .nodes = nodes});
  history_.write_fault(cluster_.get_time(), "fault_start", index, faults_[index]);
  return [this, index, partition_id = cluster_.get_network().add_partition(nodes)] {
    cluster_.get_network().remove_partition(partition_id);
    history_.write_fault(cluster_.get_time(), "fault_end", index, faults_[index]);
  };
}

void RecordingClient::start_node(NodeIndex node, const NodeStartOptions& options,
                                 Cluster::Task handle_start) {
  bool was_wiped = false;
  if (const auto entry = fault_indexes_.extract(node)) {
    const PlannedFault& fault = faults_[entry.mapped()];
    history_.write_fault(cluster_.get_time(), "fault_end", entry.mapped(), fault);
    was_wiped = fault.kind == FaultKind::kWipe;
  }
  cluster_.start_node(node, [=, this] {
    history_.write_node_start(node, was_wiped, options);
    handle_start();
  });
}

void RecordingClient::subscribe_to_events(NodeIndex node, const EventSubscription& subscription) {
  const std::size_t id = next_subscription_id_++;
  const History::Request request{cluster_.get_time(), node};
  const auto handle_reply = [=, this](const Reply& reply) {
    history_.write_subscription(request, id, subscription.last_event_id, reply);
    subscription.handle_reply(reply);
  };
  const auto handle_event = [=, this](TimePoint time, const NodeEvent& event) {
    history_.write_event(time, node, id, event);
    subscription.handle_event(time, event);
  };
  cluster_.subscribe_to_events(node, {subscription.last_event_id, handle_reply, handle_event});
}

void RecordingClient::publish_block(BlockOrdinal ordinal, const BlockPtr& block,
                                    Callback<Reply> callback) {
  record_.blocks[ordinal] = {
      .header = block->header, .block_id = block->block_id, .publish_time = cluster_.get_time()};
  if (!output_directory_.empty()) {
    write_synced_file(output_directory_ + '/' + get_transactions_path(ordinal),
                      block->body.get_list());
  }
  history_.write_publish_request(ordinal, block->signature);
  cluster_.send_request<PublishReply>(
      plan_.blocks[ordinal].producer,
      [=](TimePoint now, SimulatedNode& server, const Responder<PublishReply>& responder) {
        server.publish_signed_block(now, block, responder);
      },
      [=, this](const PublishReply& reply) {
        history_.write_publish_reply(ordinal, reply);
        callback(reply);
      });
}

void RecordingClient::read_block(NodeIndex node, BlockOrdinal ordinal, std::string reason,
                                 Callback<Reply> callback) {
  const TimePoint request_time = cluster_.get_time();
  cluster_.read_block(node, record_.blocks[ordinal].block_id, [=, this](const ReadReply& reply) {
    history_.write_read(request_time, node, ordinal, reason, reply);
    callback(reply);
  });
}

void RecordingClient::read_state(NodeIndex node, Callback<StateReply> callback) {
  const History::Request request{cluster_.get_time(), node};
  cluster_.send_request<StateReply>(
      node,
      [](TimePoint now, SimulatedNode& server, const Responder<StateReply>& responder) {
        const Engine& engine = server.get_process().get_engine();
        responder.send_reply(
            now,
            {{kStatusOk}, engine.get_status(now), engine.get_producers(), server.get_pool_epoch()});
      },
      [=, this](const StateReply& reply) {
        const EngineStatus& status = reply.engine;
        history_.write_node_status(
            request, reply,
            {status.tip, status.head, status.finalized, status.prune_height, reply.pool_epoch});
        history_.write_producers("get_producers", request, reply, reply.producers);
        callback(reply);
      });
}

void RecordingClient::WriteResponder::operator()(TimePoint now,
                                                 const std::string& storage_error) const {
  responder.send_reply(now, {storage_error.empty() ? kStatusOk : 503, storage_error});
}

void RecordingClient::WriteResponder::operator()(TimePoint now,
                                                 const DecisionResult& result) const {
  constexpr std::array kStatuses{kStatusOk, kStatusConflict, 404u, kStatusGone, 503u};
  responder.send_reply(now,
                       {kStatuses.at(static_cast<std::size_t>(result.status)), result.message});
}

void RecordingClient::send_write_request(NodeIndex node, const StartWrite& start_write,
                                         const RecordReply& record_reply,
                                         Callback<Reply> callback) {
  const History::Request request{cluster_.get_time(), node};
  ++pending_write_count_;
  cluster_.send_request<Reply>(
      node,
      [=](TimePoint now, SimulatedNode& server, const Responder<Reply>& responder) {
        try {
          start_write(server.get_process().get_engine(), now, {responder});
        } catch (const ConflictError& error) {
          responder.send_reply(now, {kStatusConflict, error.what()});
        }
      },
      [=, this](const Reply& reply) {
        --pending_write_count_;
        record_reply(request, reply);
        callback(reply);
      });
}

void RecordingClient::prune_blocks(NodeIndex node, std::uint64_t below_height,
                                   Callback<Reply> callback) {
  send_write_request(
      node,
      [=](Engine& engine, TimePoint now, const WriteResponder& responder) {
        engine.prune_blocks(now, below_height, responder);
      },
      [=, this](const History::Request& request, const Reply& reply) {
        history_.write_prune(request, reply, below_height);
      },
      std::move(callback));
}

void RecordingClient::undo_prune(NodeIndex node, std::uint64_t from_height,
                                 Callback<Reply> callback) {
  send_write_request(
      node,
      [=](Engine& engine, TimePoint now, const WriteResponder& responder) {
        engine.lower_prune_height(now, from_height, responder);
      },
      [=, this](const History::Request& request, const Reply& reply) {
        history_.write_undo_prune(request, reply, from_height);
      },
      std::move(callback));
}

void RecordingClient::set_head(NodeIndex node, const BlockId& head_id,
                               const std::optional<BlockId>& finalized_id,
                               Callback<Reply> callback) {
  send_write_request(
      node,
      [=](Engine& engine, TimePoint now, const WriteResponder& responder) {
        engine.set_head(now, head_id, finalized_id, responder);
      },
      [=, this](const History::Request& request, const Reply& reply) {
        history_.write_set_head(request, reply, head_id, finalized_id);
      },
      std::move(callback));
}

void RecordingClient::set_rejected(NodeIndex node, const BlockId& block_id, bool is_rejected,
                                   Callback<Reply> callback) {
  send_write_request(
      node,
      [=](Engine& engine, TimePoint now, const WriteResponder& responder) {
        if (is_rejected) return engine.reject_block(now, block_id, responder);
        engine.undo_rejection(now, block_id, responder);
      },
      [=, this](const History::Request& request, const Reply& reply) {
        history_.write_rejection(request, reply, block_id, is_rejected);
      },
      std::move(callback));
}

void RecordingClient::set_producers(NodeIndex node, const std::vector<Producer>& producers,
                                    Callback<Reply> callback) {
  send_write_request(
      node,
      [=](Engine& engine, TimePoint now, const WriteResponder& responder) {
        engine.set_producers(now, producers, responder);
      },
      [=, this](const History::Request& request, const Reply& reply) {
        history_.write_producers("set_producers", request, reply, producers);
      },
      std::move(callback));
}

void RecordingClient::add_transaction(NodeIndex node, const Bytes& transaction,
                                      Callback<Reply> callback) {
  struct PoolReply : Reply {
    PoolAddResult counts;
    std::string pool_epoch;
  };
  const History::Request request{cluster_.get_time(), node};
  const Hash id = compute_transaction_id(transaction);
  cluster_.send_request<PoolReply>(
      node,
      [=](TimePoint now, SimulatedNode& server, const Responder<PoolReply>& responder) {
        const PoolAddResult counts = server.get_transaction_pool()->add_hashed_transactions(
            std::array{ByteSpan(transaction)}, {&id, 1});
        responder.send_reply(now, {{kStatusOk}, counts, server.get_pool_epoch()});
      },
      [=, this](const PoolReply& reply) {
        history_.write_pool_add(request, reply, id, reply.counts, reply.pool_epoch);
        callback(reply);
      });
}

void RecordingClient::remove_transaction(NodeIndex node, const Bytes& transaction,
                                         Callback<Reply> callback) {
  const History::Request request{cluster_.get_time(), node};
  const Hash id = compute_transaction_id(transaction);
  cluster_.send_request<Reply>(
      node,
      [=](TimePoint now, SimulatedNode& server, const Responder<Reply>& responder) {
        server.get_transaction_pool()->remove_transactions({&id, 1});
        responder.send_reply(now, {kStatusOk});
      },
      [=, this](const Reply& reply) {
        history_.write_pool_remove(request, reply, id);
        callback(reply);
      });
}

}  // namespace blockrelay::testnet
