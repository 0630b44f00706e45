#include "bridge/compact_block.h"

#include <sodium/crypto_shorthash.h>

namespace blockrelay {
namespace {

constexpr std::size_t kNativeShortIdBytes = 6;
using NativeShortId = std::array<std::uint8_t, crypto_shorthash_BYTES>;

Hash compute_short_id_key(ByteSpan header, std::uint64_t nonce) {
  return compute_sha256({header, std::bit_cast<std::array<std::uint8_t, sizeof(nonce)>>(nonce)});
}

/// Version 1 of the protocol uses the ID, but only on chains where witness_id equals it.
NativeShortId compute_native_short_id(const Hash& key, const NativeTransaction& transaction) {
  NativeShortId short_id;
  crypto_shorthash(short_id.data(), transaction.witness_id.data(), sizeof(Hash), key.data());
  std::fill(short_id.begin() + kNativeShortIdBytes, short_id.end(), 0);
  return short_id;
}

/// Indexes ascend, and each is written as its distance from next_index.
std::size_t read_next_index(WireReader& reader, std::size_t& next_index, std::size_t count) {
  const std::size_t index =
      next_index + check_range("index_distance", read_compact_size(reader, "index"), 0, count);
  next_index = check_range("index_end", index + 1, 1, count);
  return index;
}

}  // namespace

std::vector<TransactionPtr> find_native_transactions(const NativePool& pool,
                                                     std::span<const PoolHandle> handles) {
  // An atomic increment waits for every earlier cache miss, so the lookups have their own pass.
  static const TransactionPtr kAbsent;
  std::vector<const TransactionPtr*> entries(handles.size());
  std::ranges::transform(handles, entries.begin(), [&](PoolHandle handle) {
    const auto entry = pool.find(handle);
    return entry == pool.end() ? &kAbsent : &entry->second;
  });
  std::vector<TransactionPtr> transactions(handles.size());
  visit_with_prefetch(
      entries.size(), [&](std::size_t index) { return entries[index]->get(); },
      [&](std::size_t index) { transactions[index] = *entries[index]; });
  return transactions;
}

Bytes build_compact_block(const NativeBlock& block, std::uint64_t nonce) {
  const Hash key = compute_short_id_key(block.header, nonce);
  const std::size_t count = block.transactions.size();
  Bytes short_ids, prefilled, message = block.header;
  WireWriter short_id_writer(short_ids), prefilled_writer(prefilled), writer(message);
  std::size_t index = 0, next_index = 0;
  visit_with_prefetch(block.transactions, [&](const NativeTransaction& transaction) {
    if (transaction.handle != 0) {
      short_id_writer.write_bytes(
          ByteSpan(compute_native_short_id(key, transaction)).first(kNativeShortIdBytes));
    } else {
      write_compact_size(prefilled_writer, index - std::exchange(next_index, index + 1));
      prefilled_writer.write_bytes(transaction.bytes);
    }
    ++index;
  });
  writer.write_integer(nonce);
  write_compact_size(writer, short_ids.size() / kNativeShortIdBytes);
  writer.write_bytes(short_ids);
  write_compact_size(writer, count - short_ids.size() / kNativeShortIdBytes);
  writer.write_bytes(prefilled);
  return message;
}

Bytes build_block_transactions(const NativeBlock& block, ByteSpan request) {
  WireReader reader(request);
  Bytes response;
  WireWriter writer(response);
  writer.write_bytes(reader.read_bytes("block_hash", sizeof(Hash)));
  const std::uint64_t count = read_compact_size(reader, "index_count");
  write_compact_size(writer, count);
  for (std::size_t entry = 0, next_index = 0; entry < count; ++entry) {
    writer.write_bytes(
        block.transactions[read_next_index(reader, next_index, block.transactions.size())]->bytes);
  }
  return response;
}

AnnouncedBlock::AnnouncedBlock(ByteSpan compact_block) {
  WireReader reader(compact_block);
  const ByteSpan header = reader.read_bytes("header", kNativeHeaderBytes);
  block_.header.assign(header.begin(), header.end());
  key_ = compute_short_id_key(header, reader.read_integer<std::uint64_t>("nonce"));
  const auto read_count = [&](std::string_view field_name) {
    return check_range(field_name, read_compact_size(reader, field_name), 0, compact_block.size());
  };
  const std::size_t short_id_count = read_count("short_id_count");
  const ByteSpan short_ids = reader.read_bytes("short_ids", short_id_count * kNativeShortIdBytes);
  short_ids_.assign(short_ids.begin(), short_ids.end());
  const std::size_t prefilled_count = read_count("prefilled_count");
  block_.transactions.resize(short_id_count + prefilled_count);
  for (std::size_t entry = 0, next_index = 0; entry < prefilled_count; ++entry) {
    const std::size_t index = read_next_index(reader, next_index, block_.transactions.size());
    block_.transactions[index] = read_native_transaction(reader);
  }
}

void AnnouncedBlock::match_pool(const NativePool& pool) {
  boost::unordered_flat_map<std::uint64_t, TransactionPtr*> slots(block_.transactions.size());
  WireReader reader(short_ids_);
  for (TransactionPtr& transaction : block_.transactions) {
    if (transaction) continue;
    NativeShortId short_id{};
    std::ranges::copy(reader.read_bytes("short_id", kNativeShortIdBytes), short_id.begin());
    slots.emplace(std::bit_cast<std::uint64_t>(short_id), &transaction);
  }
  // Separate passes let the cache misses of each overlap.
  std::vector<const TransactionPtr*> entries;
  entries.reserve(pool.size());
  for (const auto& [handle, transaction] : pool) entries.push_back(&transaction);
  const auto get_address = [&](std::size_t index) { return entries[index]->get(); };
  std::vector<std::uint64_t> short_ids(entries.size());
  visit_with_prefetch(entries.size(), get_address, [&](std::size_t index) {
    short_ids[index] =
        std::bit_cast<std::uint64_t>(compute_native_short_id(key_, **entries[index]));
  });
  std::vector<TransactionPtr*> targets(entries.size());
  std::ranges::transform(short_ids, targets.begin(), [&](std::uint64_t short_id) {
    const auto slot = slots.find(short_id);
    return slot == slots.end() ? nullptr : slot->second;
  });
  const auto get_matched_address = [&](std::size_t index) {
    prefetch_line(targets[index]);
    return targets[index] != nullptr ? get_address(index) : nullptr;
  };
  visit_with_prefetch(entries.size(), get_matched_address, [&](std::size_t index) {
    // Of two candidates, neither is used.
    if (TransactionPtr* target = targets[index]) *target = *target ? nullptr : *entries[index];
  });
}

std::optional<Bytes> AnnouncedBlock::build_request() const {
  const std::size_t missing_count = std::ranges::count(block_.transactions, nullptr);
  if (missing_count == 0) return std::nullopt;
  Bytes request;
  WireWriter writer(request);
  writer.write_bytes(compute_double_sha256({block_.header}));
  write_compact_size(writer, missing_count);
  for (std::size_t index = 0, next_index = 0; index < block_.transactions.size(); ++index) {
    if (!block_.transactions[index])
      write_compact_size(writer, index - std::exchange(next_index, index + 1));
  }
  return request;
}

bool AnnouncedBlock::add_transactions(ByteSpan response) {
  WireReader reader(response);
  if (reader.read_array<sizeof(Hash)>("block_hash") != compute_double_sha256({block_.header}))
    return false;
  const std::size_t missing_count = std::ranges::count(block_.transactions, nullptr);
  check_range("transaction_count", read_compact_size(reader, "transaction_count"), missing_count,
              missing_count);
  for (TransactionPtr& transaction : block_.transactions) {
    if (!transaction) transaction = read_native_transaction(reader);
  }
  return true;
}

}  // namespace blockrelay
