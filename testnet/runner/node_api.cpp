#include "testnet/runner/node_api.h"

#include <fmt/core.h>

namespace blockrelay::testnet {
namespace {

/// Two competitors upload their blocks at once.
constexpr std::size_t kControlThreadCount = 2;

HttpRequest create_request(const ApiEndpoint& endpoint, std::string target,
                           std::function<SharedBytes()> build_body = {}) {
  return {.endpoint = endpoint,
          .method = build_body ? "POST" : "GET",
          .target = std::move(target),
          .build_body = std::move(build_body)};
}

Reply create_reply(const HttpResponse& response) {
  Reply reply{.status = response.status};
  if (!reply.is_success()) reply.error = response.body;
  return reply;
}

/// Returns a PublishReply or ReadReply with the header of the response's block object.
template <typename BlockReply>
BlockReply create_block_reply(const HttpResponse& response) {
  BlockReply reply{create_reply(response)};
  try {
    if (reply.is_success()) reply.header = parse_block_object(response.body);
  } catch (const std::exception& error) {
    reply = {{.error = fmt::format("malformed block object: {}", error.what())}};
  }
  return reply;
}

}  // namespace

NodeApi::NodeApi(const Plan& plan, const Workload& workload, std::size_t bulk_thread_count)
    : workload_(workload),
      encoder_(plan, workload),
      event_client_(1),
      control_client_(kControlThreadCount),
      bulk_client_(bulk_thread_count) {}

void NodeApi::get_text(const ApiEndpoint& endpoint, std::string target,
                       Cluster::Callback<TextReply> callback) {
  send_control_request(create_request(endpoint, std::move(target)), std::move(callback));
}

void NodeApi::update_pool(const ApiEndpoint& endpoint, NodeIndex node, const PoolUpdate& update,
                          Cluster::Callback<Reply> callback) {
  std::vector<HttpRequest> requests;
  const auto add_request = [&](std::string target, std::function<SharedBytes()> build_body) {
    if (encoder_.uses_handles()) target += "?format=handles";
    requests.push_back(create_request(endpoint, std::move(target), std::move(build_body)));
  };
  for (const WorkloadBlockPtr& block : update.removed_blocks) {
    add_request("/v1/transactions/remove",
                [this, block] { return encoder_.encode_removal(*block); });
  }
  std::vector<SharedBytes> lists;
  if (update.adds_unrelated_lists) lists = workload_.get_unrelated_lists();
  if (!update.inserted_list.bytes.empty()) lists.push_back(update.inserted_list);
  for (const SharedBytes& list : lists) {
    add_request("/v1/transactions", [this, list] { return encoder_.encode_insertion(list); });
  }
  for (const WorkloadBlockPtr& block : encoder_.order_added_blocks(update.added_blocks, node)) {
    add_request("/v1/transactions", [=, this] { return encoder_.encode_addition(*block, node); });
  }
  const bool stores_epoch = encoder_.uses_handles() && !update.added_blocks.empty();
  send_in_sequence(std::move(requests), [=, this](const TextReply& reply) {
    if (stores_epoch && reply.is_success()) try {
        const std::lock_guard lock(mutex_);
        pool_epochs_[node] = parse_pool_epoch(reply.body);
      } catch (const std::exception& error) {
        return callback({.error = fmt::format("malformed pool response: {}", error.what())});
      }
    callback(reply);
  });
}

void NodeApi::publish_block(const ApiEndpoint& endpoint, NodeIndex node,
                            const PublishRequest& request,
                            Cluster::Callback<PublishReply> callback) {
  std::string target = fmt::format("/v1/blocks?parent={}&extra={}", to_hex(request.parent_id),
                                   to_hex(request.extra));
  if (!request.draft_id.empty()) target += "&draft=" + request.draft_id;
  if (request.uses_handles) {
    const std::lock_guard lock(mutex_);
    target += "&format=handles&pool_epoch=" + pool_epochs_.at(node);
  }
  control_client_.send_request(
      create_request(endpoint, target,
                     [this, request] { return encoder_.encode_publication(request); }),
      [=](const HttpResponse& response) { callback(create_block_reply<PublishReply>(response)); });
}

void NodeApi::create_draft(const ApiEndpoint& endpoint, std::uint64_t height,
                           Cluster::Callback<TextReply> callback) {
  send_control_request(create_request(endpoint, fmt::format("/v1/drafts?height={}", height),
                                      [] { return SharedBytes(); }),
                       std::move(callback));
}

void NodeApi::append_to_draft(const ApiEndpoint& endpoint, const DraftAppend& append,
                              Cluster::Callback<TextReply> callback) {
  const std::string target =
      fmt::format("/v1/drafts/{}/transactions?first_index={}", append.draft_id, append.first_index);
  const auto build_body = [append] {
    return share_bytes(append.block->build_list(append.indexes));
  };
  send_control_request(create_request(endpoint, target, build_body), std::move(callback));
}

void NodeApi::delete_draft(const ApiEndpoint& endpoint, const std::string& draft_id,
                           Cluster::Callback<Reply> callback) {
  send_control_request(
      {.endpoint = endpoint, .method = "DELETE", .target = "/v1/drafts/" + draft_id},
      std::move(callback));
}

void NodeApi::read_block(const ApiEndpoint& endpoint, const BlockId& block_id,
                         Cluster::Callback<ReadReply> callback) {
  const std::string target = "/v1/blocks/" + to_hex(block_id);
  bulk_client_.send_request(
      create_request(endpoint, target), [=, this](const HttpResponse& object) {
        const auto object_reply = create_block_reply<ReadReply>(object);
        if (!object_reply.is_success()) return callback(object_reply);
        bulk_client_.send_request(
            create_request(endpoint, target + "/transactions"), [=](const HttpResponse& list) {
              callback({create_reply(list), object_reply.header,
                        compute_sha256({to_byte_span(list.body)}), list.body.size()});
            });
      });
}

void NodeApi::prune_blocks(const ApiEndpoint& endpoint, std::uint64_t below_height,
                           Cluster::Callback<Reply> callback) {
  const auto build_body = [text = fmt::format(R"({{"below_height": {}}})", below_height)] {
    return share_bytes(Bytes(text.begin(), text.end()));
  };
  send_in_sequence({create_request(endpoint, "/v1/prune", build_body)}, std::move(callback));
}

void NodeApi::subscribe_to_events(const ApiEndpoint& endpoint, EventSubscription subscription,
                                  Cluster::Callback<Reply> handle_end) {
  HttpRequest request = create_request(endpoint, "/v1/events");
  request.last_event_id = subscription.last_event_id;
  // Holds a value once the stream has begun.
  const auto parser = std::make_shared<std::optional<EventStreamParser>>();
  request.handle_data = [=](std::string_view data) {
    const TimePoint read_time = std::chrono::steady_clock::now();
    if (!parser->has_value()) {
      parser->emplace();
      subscription.handle_reply({.status = kStatusOk});
    }
    for (const NodeEvent& event : parser->value().parse_data(data)) {
      subscription.handle_event(read_time, event);
    }
  };
  event_client_.send_request(std::move(request), [=](const HttpResponse& response) {
    if (!parser->has_value()) return subscription.handle_reply(create_reply(response));
    handle_end({.error = "the event stream ended: " + response.body});
  });
}

void NodeApi::send_control_request(HttpRequest request, Cluster::Callback<TextReply> callback) {
  control_client_.send_request(std::move(request), [=](const HttpResponse& response) {
    callback({create_reply(response), response.body});
  });
}

void NodeApi::send_in_sequence(std::vector<HttpRequest> requests,
                               Cluster::Callback<TextReply> callback) {
  if (requests.empty()) return callback({{.status = kStatusOk}});
  HttpRequest first_request = std::move(requests.front());
  requests.erase(requests.begin());
  bulk_client_.send_request(std::move(first_request), [=, this](const HttpResponse& response) {
    if (response.status != kStatusOk || requests.empty())
      return callback({create_reply(response), response.body});
    send_in_sequence(requests, callback);
  });
}

}  // namespace blockrelay::testnet
