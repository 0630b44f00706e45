#include "bench/ledger/ledger_interface.h"

#include <fmt/core.h>

#include "block/body_builder.h"
#include "client/http_client.h"
#include "daemon/api_service.h"
#include "daemon/data_directory.h"
#include "pool/handle_list.h"
#include "runtime/block_list_reader.h"

namespace blockrelay {
namespace {

class LibraryInterface final : public LedgerInterface {
 public:
  explicit LibraryInterface(Relay& relay) : relay_(relay) {}

  void append_to_draft(const DraftId& draft_id, std::size_t first_index,
                       std::span<const PoolHandle> handles) override {
    relay_.append_to_draft(draft_id, first_index,
                           resolve_handle_list(relay_.get_pool(), handles, {}));
  }

  void publish_block(const std::optional<DraftId>& draft_id,
                     std::span<const PoolHandle> handles) override {
    Header header{.parent_id = relay_.get_status().tip.block_id};
    const auto publication = relay_.prepare_publication(header.parent_id);
    BlockBody body = resolve_handle_list(relay_.get_pool(), handles, {},
                                         publication->make_segment_handler({}, draft_id));
    if (draft_id) body = concatenate_body(relay_.get_draft(*draft_id), std::move(body));
    set_header_commitment(header, body);
    relay_.publish_block(
        std::make_shared<Block>(Block{relay_.complete_header(header), std::move(body)}));
  }

  ReceivedList read_draft(const DraftId& draft_id, std::size_t first_index) override {
    return read_list({relay_, draft_id}, first_index);
  }
  ReceivedList read_block(const BlockId& block_id) override {
    return read_list({relay_, relay_.get_block(block_id)}, 0);
  }

 private:
  static ReceivedList read_list(const BlockListReader& reader, std::size_t first_index) {
    BlockHandles found = reader.find_handles({first_index});
    ReceivedList result{std::move(found.handles)};
    std::size_t list_bytes = 0;
    for (const ListRange& range : found.missing_ranges) list_bytes += range.end - range.begin;
    result.missing_list.reserve(list_bytes);
    reader.read_ranges(found.missing_ranges,
                       [&](ByteSpan part) { WireWriter(result.missing_list).write_bytes(part); });
    return result;
  }

  Relay& relay_;
};

NodeConfig make_node_config(const RelayConfig& relay_config) {
  NodeConfig config;
  static_cast<RelayConfig&>(config) = relay_config;
  config.api_listen = {"127.0.0.1", 0};
  return config;
}

class HttpInterface final : public LedgerInterface {
 public:
  explicit HttpInterface(Relay& relay)
      : relay_(relay),
        service_(relay, make_node_config(relay.get_config()),
                 load_api_credentials(relay.get_config().data_directory)),
        endpoint_{"127.0.0.1", service_.get_address().port,
                  load_api_token(relay.get_config().data_directory)} {}

  void append_to_draft(const DraftId& draft_id, std::size_t first_index,
                       std::span<const PoolHandle> handles) override {
    post_handles(
        fmt::format("/v1/drafts/{}/transactions?first_index={}", to_hex(draft_id), first_index),
        handles);
  }

  void publish_block(const std::optional<DraftId>& draft_id,
                     std::span<const PoolHandle> handles) override {
    post_handles("/v1/blocks?parent=" + to_hex(relay_.get_status().tip.block_id) +
                     (draft_id ? "&draft=" + to_hex(*draft_id) : ""),
                 handles);
  }

  ReceivedList read_draft(const DraftId& draft_id, std::size_t first_index) override {
    return read_list(fmt::format("/v1/drafts/{}/transactions?format=handles&first_index={}",
                                 to_hex(draft_id), first_index));
  }
  ReceivedList read_block(const BlockId& block_id) override {
    return read_list(fmt::format("/v1/blocks/{}/transactions?format=handles", to_hex(block_id)));
  }

 private:
  std::string send_request(const HttpRequest& request) {
    HttpResponse response = client_.wait_for_response(request);
    if (response.status / 100 != 2) throw std::runtime_error(request.target + ": " + response.body);
    return std::move(response.body);
  }

  void post_handles(const std::string& target, std::span<const PoolHandle> handles) {
    const auto body = std::make_shared<Bytes>();
    WireWriter writer(*body);
    writer.write_integer(static_cast<std::uint32_t>(handles.size()));
    writer.write_bytes(
        {reinterpret_cast<const std::uint8_t*>(handles.data()), handles.size_bytes()});
    send_request({.endpoint = endpoint_,
                  .method = "POST",
                  .target = target + "&format=handles&pool_epoch=" + relay_.get_pool_epoch(),
                  .build_body = [body] {
                    return SharedBytes{body, *body};
                  }});
  }

  /// Copies the response to its final location as it arrives.
  ReceivedList read_list(const std::string& target) {
    ReceivedList result;
    constexpr std::size_t kExpectedMissingBytes = 16;  // For each transaction of the list.
    std::uint32_t count = 0;
    std::size_t offset = 0;
    const auto handle_data = [&](std::string_view data) {
      const auto fill_field = [&](void* field, std::size_t begin, std::size_t size) {
        if (offset < begin || offset >= begin + size) return;
        const std::size_t byte_count =
            data.copy(static_cast<char*>(field) + (offset - begin), begin + size - offset);
        data.remove_prefix(byte_count);
        offset += byte_count;
      };
      fill_field(&count, 0, sizeof(count));
      result.handles.resize(count);
      fill_field(result.handles.data(), sizeof(count), count * sizeof(PoolHandle));
      result.missing_list.reserve(count * kExpectedMissingBytes);
      WireWriter(result.missing_list).write_bytes(to_byte_span(data));
    };
    send_request({.endpoint = endpoint_, .target = target, .handle_data = handle_data});
    return result;
  }

  Relay& relay_;
  ApiService service_;
  ApiEndpoint endpoint_;
  HttpClient client_{1};
};

}  // namespace

std::unique_ptr<LedgerInterface> create_library_interface(Relay& relay) {
  return std::make_unique<LibraryInterface>(relay);
}

std::unique_ptr<LedgerInterface> create_http_interface(Relay& relay) {
  return std::make_unique<HttpInterface>(relay);
}

}  // namespace blockrelay
