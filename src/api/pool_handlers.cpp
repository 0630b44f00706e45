// /v1/transactions. A ledger may call it for each transaction, so the responses are formatted
// without building a JSON value.
#include <fmt/core.h>

#include "api/handlers.h"
#include "runtime/relay.h"

namespace blockrelay {

void handle_add_transactions(ApiRequest& request) {
  const SharedBytes list = request.exchange.read_whole_body(kMaxListBytes);
  const PoolAddResult result = request.relay.get_pool().add_transactions(list.bytes);
  const std::string body = fmt::format(
      R"({{"added_count":{},"duplicate_count":{},"evicted_count":{},"pool_epoch":"{}"}})"
      "\n",
      result.added_count, result.duplicate_count, result.evicted_count,
      request.relay.get_pool_epoch());
  request.exchange.send_response(200, "application/json", to_byte_span(body));
}

void handle_remove_transactions(ApiRequest& request) {
  const SharedBytes ids = request.exchange.read_whole_body(kMaxTransactionCount * sizeof(Hash));
  if (ids.bytes.size() % sizeof(Hash) != 0) {
    throw InputError(fmt::format("body_bytes={} is not a multiple of the transaction ID size, {}",
                                 ids.bytes.size(), sizeof(Hash)));
  }
  const std::size_t removed_count = request.relay.get_pool().remove_transactions(
      {reinterpret_cast<const Hash*>(ids.bytes.data()), ids.bytes.size() / sizeof(Hash)});
  const std::string body = fmt::format(R"({{"removed_count":{},"pool_epoch":"{}"}})"
                                       "\n",
                                       removed_count, request.relay.get_pool_epoch());
  request.exchange.send_response(200, "application/json", to_byte_span(body));
}

}  // namespace blockrelay
