#include "bridge/pool_mirror.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "block/transaction_list.h"
#include "crypto/random.h"

namespace blockrelay {

PoolMirror::PoolMirror(const RelayClient& relay)
    : relay_(relay), next_handle_(generate_random_integer() / 2 + 1) {}

void PoolMirror::update_pool(RpcClient& node) {
  // A batch occupies one of the node's RPC threads, and a block may confirm all its transactions.
  constexpr std::size_t kBatchTransactionCount = 100;
  if (const std::string epoch = relay_.get_status().pool_epoch; epoch != pool_epoch_) {
    std::vector<TransactionPtr> transactions;
    for (const auto& [handle, transaction] : transactions_) transactions.push_back(transaction);
    send_transactions(transactions);
    pool_epoch_ = epoch;
  }
  const std::string best_id = node.get_best_id();
  const std::vector<std::string> native_ids = node.call_method("getrawmempool");
  std::vector<std::string> added_ids;
  std::ranges::copy_if(native_ids, std::back_inserter(added_ids),
                       [&](const std::string& id) { return !handles_.contains(id); });
  // For each confirmed transaction, some nodes read its whole block from disk.
  for (std::span<const std::string> rest = added_ids;
       !rest.empty() && node.get_best_id() == best_id;) {
    const std::size_t count = std::min(rest.size(), kBatchTransactionCount);
    add_transactions(node, rest.first(count));
    rest = rest.subspan(count);
  }

  const boost::unordered_flat_set<std::string_view> present_ids(native_ids.begin(),
                                                                native_ids.end());
  std::vector<std::string> removed_ids;
  Bytes removed_handles;
  for (const auto& [native_id, handle] : handles_) {
    if (present_ids.contains(native_id) || removed_ids.size() == kMaxTransactionCount) continue;
    removed_ids.push_back(native_id);
    if (handle != 0) WireWriter(removed_handles).write_integer(handle);
  }
  if (removed_ids.empty()) return;
  relay_.request_bytes({"POST", "/v1/transactions/remove?format=handles", removed_handles});
  for (const std::string& native_id : removed_ids) {
    const std::lock_guard lock(mutex_);
    transactions_.erase(handles_.at(native_id));
    handles_.erase(native_id);
  }
}

void PoolMirror::add_transactions(RpcClient& node, std::span<const std::string> native_ids) {
  const std::vector<nlohmann::json> results = node.call_batch("getrawtransaction", native_ids);
  // If this function fails, the next update sends everything again.
  std::string epoch = std::exchange(pool_epoch_, {});
  std::vector<TransactionPtr> transactions;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!results[index].is_string()) continue;  // It has left the pool meanwhile.
    PoolHandle& handle = handles_[native_ids[index]];
    try {
      transactions.push_back(parse_native_transaction(
          parse_hex("transaction", results[index].get_ref<const std::string&>()), next_handle_));
    } catch (const InputError&) {
      continue;  // It has data for Litecoin's extension block.
    }
    const std::lock_guard lock(mutex_);
    transactions_[handle = next_handle_++] = transactions.back();
  }
  send_transactions(transactions);
  pool_epoch_ = std::move(epoch);
}

void PoolMirror::send_transactions(std::span<const TransactionPtr> transactions) const {
  constexpr std::size_t kRequestBytes = 8 << 20;
  Bytes entries;
  for (const TransactionPtr& transaction : transactions) {
    WireWriter(entries).write_integer(transaction->handle);
    append_transaction(entries, transaction->bytes);
    if (entries.size() < kRequestBytes && &transaction != &transactions.back()) continue;
    relay_.request_bytes({"POST", "/v1/transactions?format=handles", entries});
    entries.clear();
  }
}

void PoolMirror::match_block(AnnouncedBlock& block) const {
  const std::lock_guard lock(mutex_);
  block.match_pool(transactions_);
}

std::optional<NativeBlock> PoolMirror::read_block(const std::string& block_id) const {
  const std::string response = relay_.read_transaction_list(block_id, "?format=handles");
  try {
    if (auto block = resolve_handle_list(to_byte_span(response))) return block;
  } catch (const InputError&) {
    return std::nullopt;
  }
  // A handle is that of an earlier process, or has just been removed.
  const std::string list = relay_.read_transaction_list(block_id);
  try {
    NativeBlock block =
        parse_native_block(join_entries(parse_transaction_list(to_byte_span(list))));
    if (block.extension.empty()) return block;
  } catch (const InputError&) {
    // The node decides whether this is a block.
  }
  return std::nullopt;
}

std::optional<NativeBlock> PoolMirror::resolve_handle_list(ByteSpan handle_list) const {
  WireReader list(handle_list);
  const std::size_t count = list.read_integer<std::uint32_t>("handle_count");
  WireReader handles(list.read_bytes("handles", count * sizeof(PoolHandle)));
  const auto read_entry = [&] {
    return list.read_bytes("entry", list.read_integer<std::uint32_t>("length"));
  };
  check_range("first_handle", handles.read_integer<PoolHandle>("handle"), 0, 0);
  const ByteSpan first_entry = read_entry();
  const ByteSpan header = WireReader(first_entry).read_bytes("header", kNativeHeaderBytes);
  NativeBlock block{Bytes(header.begin(), header.end()), std::vector<TransactionPtr>(count - 1)};
  if (!std::ranges::equal(first_entry, block.build_first_entry()))
    throw InputError("the first entry is not a header and the transaction count");
  std::vector<PoolHandle> transaction_handles(count - 1);
  for (PoolHandle& handle : transaction_handles)
    handle = handles.read_integer<PoolHandle>("handle");
  {
    const std::lock_guard lock(mutex_);
    block.transactions = find_native_transactions(transactions_, transaction_handles);
  }
  for (std::size_t index = 0; index < transaction_handles.size(); ++index) {
    if (transaction_handles[index] == 0)
      block.transactions[index] = parse_native_transaction(read_entry());
    if (!block.transactions[index]) return std::nullopt;
  }
  return block;
}

}  // namespace blockrelay
