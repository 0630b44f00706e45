#include "api/list_upload.h"

#include <fmt/core.h>

#include "block/body_builder.h"
#include "pool/handle_list.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// Small enough that the received bytes are still in the cache when they are parsed.
constexpr std::size_t kPublishReadBytes = 512 << 10;
constexpr std::size_t kMaxHandleListBytes =
    sizeof(std::uint32_t) + kMaxTransactionCount * sizeof(PoolHandle) + kMaxListBytes;

/// Reads the rest of the body, which has at most max_bytes.
BlockBody receive_transaction_list(HttpExchange& exchange, std::size_t max_bytes,
                                   const SegmentHandler& handle_segment = {}) {
  BlockBodyBuilder builder(max_bytes, handle_segment);
  while (true) {
    const MutableByteSpan output = builder.get_writable_bytes();
    const std::size_t byte_count =
        exchange.read_body(output.first(std::min(output.size(), kPublishReadBytes)));
    if (byte_count == 0) return builder.finish();
    // Only a handle list's limit admits more than the builder's.
    if (output.empty()) throw_range_error("list_bytes", max_bytes + byte_count, 0, max_bytes);
    builder.commit_bytes(byte_count);
  }
}

/// Unlike read_body_part, this takes no page faults. Its memory is at most 64 times what has
/// arrived.
PageBuffer receive_handles(HttpExchange& exchange, std::size_t handle_count) {
  const std::size_t total_bytes = handle_count * sizeof(PoolHandle);
  const SharedBytes first_part = exchange.read_body_part(total_bytes / 64);
  std::size_t offset = first_part.bytes.size();
  if (offset == total_bytes / 64) {
    PageBuffer handles = PageBuffer::allocate_recycled(total_bytes);
    std::copy_n(first_part.bytes.data(), offset, handles.data());
    for (std::size_t byte_count = 1; offset < total_bytes && byte_count > 0; offset += byte_count)
      byte_count = exchange.read_body(handles.get_span().subspan(offset));
    if (offset == total_bytes) return handles;
  }
  throw InputError(
      fmt::format("handle_count={} exceeds the {} bytes that remain", handle_count, offset));
}

BlockBody receive_handle_list(ApiRequest& request, const SegmentHandler& handle_segment) {
  HttpExchange& exchange = request.exchange;
  request.get_parameter("pool_epoch");
  const std::size_t max_body_bytes = exchange.accept_body(kMaxHandleListBytes);
  const SharedBytes prefix = exchange.read_body_part(sizeof(std::uint32_t));
  const std::size_t count = check_range(
      "handle_count", WireReader(prefix.bytes).read_integer<std::uint32_t>("handle_count"), 0,
      kMaxTransactionCount);
  const PageBuffer handles = receive_handles(exchange, count);
  const BlockBody transactions = receive_transaction_list(
      exchange, std::min(kMaxListBytes, max_body_bytes - prefix.bytes.size() - handles.size()));
  check_pool_epoch(request);
  return resolve_handle_list(request.relay.get_pool(), handles.get_span<const PoolHandle>(),
                             transactions, handle_segment);
}

}  // namespace

bool has_handle_format(const ApiRequest& request) {
  const auto format = request.find_parameter("format");
  if (format && format != "handles")
    throw InputError(
        fmt::format("format={} is unknown; omit it or use handles", quote_text(*format)));
  return format.has_value();
}

void check_pool_epoch(const ApiRequest& request) {
  const std::string& current_epoch = request.relay.get_pool_epoch();
  const std::string_view epoch = request.find_parameter("pool_epoch").value_or(current_epoch);
  if (epoch == current_epoch) return;
  throw HttpError(409, "stale_pool_epoch",
                  fmt::format("pool_epoch={} has ended with its handles; the node now has "
                              "pool_epoch={}",
                              quote_text(epoch), current_epoch));
}

BlockBody receive_block_body(ApiRequest& request, const SegmentHandler& handle_segment) {
  if (has_handle_format(request)) return receive_handle_list(request, handle_segment);
  BlockBody body = receive_transaction_list(
      request.exchange, request.exchange.accept_body(kMaxListBytes), handle_segment);
  check_pool_epoch(request);
  return body;
}

}  // namespace blockrelay
