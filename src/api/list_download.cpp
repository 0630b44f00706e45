// GET /v1/blocks/ID/transactions and /v1/drafts/ID/transactions.
#include "api/handlers.h"
#include "api/list_upload.h"
#include "base/parse_number.h"
#include "runtime/block_list_reader.h"

namespace blockrelay {
namespace {

constexpr std::string_view kListContentType = "application/octet-stream";
/// This much of a stored list is checked before the response starts, which it delays. Later damage
/// truncates the response instead of causing status 503.
constexpr std::size_t kPrecheckedListBytes = 64 << 20;

TransactionRange parse_transaction_range(const ApiRequest& request) {
  TransactionRange range{
      parse_unsigned("first_index", request.find_parameter("first_index").value_or("0"))};
  if (const auto count = request.find_parameter("count"))
    range.count = parse_unsigned("count", *count);
  return range;
}

void send_transaction_list(ApiRequest& request, const BlockListReader& reader, ListRange range) {
  constexpr std::size_t kPartBytes = BlockListReader::kPartBytes;
  const auto write_part = [&exchange = request.exchange,
                           body_bytes = range.end - range.begin](ByteSpan part) {
    if (!exchange.has_begun_response()) exchange.begin_response(kListContentType, body_bytes);
    exchange.write_body(part);
  };
  const std::size_t checked_bytes = std::min(range.end - range.begin, kPrecheckedListBytes);
  if (reader.is_on_disk() && checked_bytes > kPartBytes) {
    // One request at a time keeps the checked bytes in memory. The others read them twice.
    if (const std::unique_lock lock(request.large_read_mutex, std::try_to_lock); lock) {
      write_part(
          request.relay.read_transaction_list(reader.get_block_id(), range.begin, checked_bytes)
              .bytes);
      if ((range.begin += checked_bytes) == range.end) return;
    } else {
      const ListRange checked_range{range.begin + kPartBytes, range.begin + checked_bytes};
      reader.read_ranges({&checked_range, 1}, [](ByteSpan) {});
    }
  }
  reader.read_ranges({&range, 1}, write_part);
}

void send_handle_list(ApiRequest& request, const BlockListReader& reader,
                      const BlockHandles& result) {
  HttpExchange& exchange = request.exchange;
  Bytes count;
  WireWriter(count).write_integer(static_cast<std::uint32_t>(result.handles.size()));
  const ByteSpan handles{reinterpret_cast<const std::uint8_t*>(result.handles.data()),
                         result.handles.size() * sizeof(PoolHandle)};
  std::size_t body_bytes = count.size() + handles.size();
  for (const ListRange& range : result.missing_ranges) body_bytes += range.end - range.begin;
  exchange.add_response_header("Blockrelay-Pool-Epoch", request.relay.get_pool_epoch());
  exchange.begin_response(kListContentType, body_bytes);
  exchange.write_body(count);
  exchange.write_body(handles);
  reader.read_ranges(result.missing_ranges, std::bind_front(&HttpExchange::write_body, &exchange));
}

/// The parameters are checked before open_reader, which may wait.
void send_requested_list(ApiRequest& request, const std::function<BlockListReader()>& open_reader) {
  const bool has_handles = has_handle_format(request);
  const TransactionRange range = parse_transaction_range(request);
  const BlockListReader reader = open_reader();
  if (has_handles) return send_handle_list(request, reader, reader.find_handles(range));
  send_transaction_list(request, reader, reader.locate_transactions(range));
}

}  // namespace

void handle_get_block_transactions(ApiRequest& request) {
  send_requested_list(
      request, [&] { return BlockListReader(request.relay, wait_for_requested_block(request)); });
}

void handle_get_draft_transactions(ApiRequest& request) {
  const DraftId draft_id = parse_hex_array<32>("draft_id", request.path_parameter);
  send_requested_list(request, [&] { return BlockListReader(request.relay, draft_id); });
}

}  // namespace blockrelay
