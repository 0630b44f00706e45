// The requests that the harness sends to a node's HTTP API.
#pragma once

#include <mutex>

#include "client/http_client.h"
#include "testnet/driver/cluster.h"
#include "testnet/runner/api_responses.h"
#include "testnet/runner/pool_encoder.h"

namespace blockrelay::testnet {

/// A reply whose body is set on success.
struct TextReply : Reply {
  std::string body;
};

/// Callbacks run on other threads. Event streams, bulk transfers and all other requests each have
/// their own threads, so that nothing delays a publish call or the reading of an event. A malformed
/// response becomes a reply with status 0. Requests have no timeout, because a paused node answers
/// once it resumes.
class NodeApi {
 public:
  /// plan and workload must outlive this object.
  NodeApi(const Plan& plan, const Workload& workload, std::size_t bulk_thread_count);

  void get_text(const ApiEndpoint& endpoint, std::string target,
                Cluster::Callback<TextReply> callback);
  void update_pool(const ApiEndpoint& endpoint, NodeIndex node, const PoolUpdate& update,
                   Cluster::Callback<Reply> callback);
  void publish_block(const ApiEndpoint& endpoint, NodeIndex node, const PublishRequest& request,
                     Cluster::Callback<PublishReply> callback);
  void create_draft(const ApiEndpoint& endpoint, std::uint64_t height,
                    Cluster::Callback<TextReply> callback);
  void append_to_draft(const ApiEndpoint& endpoint, const DraftAppend& append,
                       Cluster::Callback<TextReply> callback);
  void delete_draft(const ApiEndpoint& endpoint, const std::string& draft_id,
                    Cluster::Callback<Reply> callback);
  void read_block(const ApiEndpoint& endpoint, const BlockId& block_id,
                  Cluster::Callback<ReadReply> callback);
  void prune_blocks(const ApiEndpoint& endpoint, std::uint64_t below_height,
                    Cluster::Callback<Reply> callback);
  /// handle_end runs when a stream with status 200 ends, with a reply whose status is 0.
  void subscribe_to_events(const ApiEndpoint& endpoint, EventSubscription subscription,
                           Cluster::Callback<Reply> handle_end);

 private:
  void send_control_request(HttpRequest request, Cluster::Callback<TextReply> callback);
  /// Sends requests one after another, and stops at the first failure. callback gets the last
  /// reply.
  void send_in_sequence(std::vector<HttpRequest> requests, Cluster::Callback<TextReply> callback);

  const Workload& workload_;
  PoolEncoder encoder_;
  std::mutex mutex_;
  /// From each node's latest pool update with handles.
  std::map<NodeIndex, std::string> pool_epochs_;
  HttpClient event_client_;
  HttpClient control_client_;
  HttpClient bulk_client_;
};

}  // namespace blockrelay::testnet
