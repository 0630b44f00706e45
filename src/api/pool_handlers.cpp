// /v1/transactions. A ledger may call it for each transaction, so the responses are formatted
// without building a JSON value.
#include <fmt/core.h>

#include "api/handlers.h"
#include "api/list_upload.h"
#include "pool/handle_list.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

PoolAddResult add_uploaded_transactions(ApiRequest& request) {
  const bool has_handles = has_handle_format(request);
  const SharedBytes body = request.exchange.read_whole_body(
      kMaxListBytes + (has_handles ? kMaxTransactionCount * sizeof(PoolHandle) : 0));
  check_pool_epoch(request);
  if (!has_handles) return request.relay.get_pool().add_transactions(body.bytes);
  const PoolEntries entries = parse_pool_entries(body.bytes);
  return request.relay.get_pool().add_transactions(entries.transactions, entries.handles);
}

/// The body has concatenated keys.
template <typename Key>
std::size_t remove_uploaded_keys(
    ApiRequest& request, std::string_view key_name,
    std::size_t (TransactionPool::*remove_keys)(std::span<const Key>)) {
  const SharedBytes body = request.exchange.read_whole_body(kMaxTransactionCount * sizeof(Key));
  if (body.bytes.size() % sizeof(Key) != 0) {
    throw InputError(fmt::format("body_bytes={} is not a multiple of the {} size, {}",
                                 body.bytes.size(), key_name, sizeof(Key)));
  }
  check_pool_epoch(request);
  return (request.relay.get_pool().*remove_keys)(
      {reinterpret_cast<const Key*>(body.bytes.data()), body.bytes.size() / sizeof(Key)});
}

}  // namespace

void handle_add_transactions(ApiRequest& request) {
  const PoolAddResult result = add_uploaded_transactions(request);
  const std::string body = fmt::format(
      R"({{"added_count":{},"duplicate_count":{},"evicted_count":{},"pool_epoch":"{}"}})"
      "\n",
      result.added_count, result.duplicate_count, result.evicted_count,
      request.relay.get_pool_epoch());
  request.exchange.send_response(200, "application/json", to_byte_span(body));
}

void handle_remove_transactions(ApiRequest& request) {
  const std::size_t removed_count =
      has_handle_format(request)
          ? remove_uploaded_keys(request, "handle", &TransactionPool::remove_handles)
          : remove_uploaded_keys(request, "transaction ID", &TransactionPool::remove_transactions);
  const std::string body = fmt::format(R"({{"removed_count":{},"pool_epoch":"{}"}})"
                                       "\n",
                                       removed_count, request.relay.get_pool_epoch());
  request.exchange.send_response(200, "application/json", to_byte_span(body));
}

}  // namespace blockrelay
