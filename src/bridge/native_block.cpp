#include "bridge/native_block.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/parallel.h"
#include "block/transaction_list.h"

namespace blockrelay {
namespace {

constexpr std::size_t kParentIdOffset = 4, kMerkleRootOffset = 36, kOutpointBytes = 36;
constexpr std::uint8_t kWitnessFlag = 1;
/// BIP 141: the start of the coinbase output that commits to the witnesses.
constexpr std::array<std::uint8_t, 6> kCommitmentPrefix{0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed};
/// The coinbase witness is one element of 32 bytes.
constexpr std::array<std::uint8_t, 2> kCoinbaseWitnessPrefix{1, 32};

/// Consecutive parts of a serialized transaction.
struct TransactionParts {
  ByteSpan version, inputs, outputs, witness, lock_time;
  std::uint8_t flags = 0;
};

ByteSpan get_bytes_since(ByteSpan start, const WireReader& reader) {
  return start.first(start.size() - reader.get_remainder().size());
}

/// Each element is a byte string between fields of fixed sizes. Returns the element count.
std::uint64_t skip_vector(WireReader& reader, std::size_t prefix_bytes, std::size_t suffix_bytes) {
  const std::uint64_t count = read_compact_size(reader, "element_count");
  for (std::uint64_t index = 0; index < count; ++index) {
    reader.read_bytes("element", prefix_bytes);
    reader.read_bytes("script", read_compact_size(reader, "script_length"));
    reader.read_bytes("element", suffix_bytes);
  }
  return count;
}

TransactionParts read_transaction_parts(WireReader& reader) {
  TransactionParts parts{.version = reader.read_bytes("version", 4)};
  if (WireReader(reader).read_integer<std::uint8_t>("marker") == 0)
    parts.flags = reader.read_array<2>("flags")[1];
  ByteSpan start = reader.get_remainder();
  const std::uint64_t input_count = skip_vector(reader, kOutpointBytes, 4);
  parts.inputs = get_bytes_since(std::exchange(start, reader.get_remainder()), reader);
  skip_vector(reader, 8, 0);
  parts.outputs = get_bytes_since(std::exchange(start, reader.get_remainder()), reader);
  for (std::uint64_t index = 0; (parts.flags & kWitnessFlag) != 0 && index < input_count; ++index)
    skip_vector(reader, 0, 0);
  parts.witness = get_bytes_since(start, reader);
  if ((parts.flags & kExtensionFlag) != 0) reader.read_bytes("extension", 1);
  parts.lock_time = reader.read_bytes("lock_time", 4);
  return parts;
}

TransactionParts split_transaction(const NativeTransaction& transaction) {
  WireReader reader(transaction.bytes);
  return read_transaction_parts(reader);
}

bool has_prefix(ByteSpan bytes, ByteSpan prefix) {
  return bytes.size() >= prefix.size() && std::ranges::equal(bytes.first(prefix.size()), prefix);
}

/// Returns an empty span if the coinbase has none.
ByteSpan find_witness_commitment(const TransactionParts& coinbase) {
  ByteSpan commitment;
  WireReader reader(coinbase.outputs);
  for (std::uint64_t count = read_compact_size(reader, "output_count"); count > 0; --count) {
    reader.read_bytes("value", 8);
    const ByteSpan script = reader.read_bytes("script", read_compact_size(reader, "script_length"));
    if (script.size() >= kCommitmentPrefix.size() + sizeof(Hash) &&
        has_prefix(script, kCommitmentPrefix)) {
      commitment = script.subspan(kCommitmentPrefix.size(), sizeof(Hash));
    }
  }
  return commitment;
}

/// Returns nothing if two siblings are equal: repeating the last nodes leaves the root unchanged.
std::optional<Hash> compute_native_root(std::vector<Hash> nodes) {
  /// Hashing a pair takes as long as copying about kPairCostBytes.
  constexpr std::size_t kTaskPairCount = 1'024, kPairCostBytes = 1'024;
  for (std::vector<Hash> parents; nodes.size() > 1; nodes.swap(parents)) {
    for (std::size_t index = 1; index < nodes.size(); index += 2) {
      if (nodes[index - 1] == nodes[index]) return std::nullopt;
    }
    parents.resize((nodes.size() + 1) / 2);
    const auto hash_pairs = [&](std::size_t task_index) {
      const std::size_t end = std::min(parents.size(), (task_index + 1) * kTaskPairCount);
      for (std::size_t index = task_index * kTaskPairCount; index < end; ++index) {
        parents[index] = compute_double_sha256(
            {nodes[2 * index], nodes[std::min(2 * index + 1, nodes.size() - 1)]});
      }
    };
    run_in_parallel(divide_rounding_up(parents.size(), kTaskPairCount),
                    parents.size() * kPairCostBytes, hash_pairs);
  }
  return nodes.empty() ? std::nullopt : std::optional(nodes.front());
}

std::vector<Hash> list_hashes(std::span<const TransactionPtr> transactions,
                              Hash NativeTransaction::*field) {
  std::vector<Hash> hashes;
  hashes.reserve(transactions.size());
  visit_with_prefetch(transactions, [&](const NativeTransaction& transaction) {
    hashes.push_back(transaction.*field);
  });
  return hashes;
}

bool has_committed_witnesses(std::span<const TransactionPtr> transactions) {
  const TransactionParts coinbase = split_transaction(*transactions.front());
  const ByteSpan commitment = find_witness_commitment(coinbase);
  if (commitment.empty()) {
    bool has_witness = false;
    visit_with_prefetch(transactions, [&](const NativeTransaction& transaction) {
      has_witness |= transaction.has_witness;
    });
    return !has_witness;
  }
  constexpr Hash kZeros{};
  if (!coinbase.witness.empty() && !has_prefix(coinbase.witness, kCoinbaseWitnessPrefix))
    return false;
  const ByteSpan reserved_value =
      coinbase.witness.empty() ? kZeros : coinbase.witness.subspan(kCoinbaseWitnessPrefix.size());
  std::vector<Hash> witness_ids = list_hashes(transactions, &NativeTransaction::witness_id);
  witness_ids.front() = kZeros;
  const std::optional<Hash> root = compute_native_root(std::move(witness_ids));
  return root && std::ranges::equal(compute_double_sha256({*root, reserved_value}), commitment);
}

}  // namespace

Hash compute_double_sha256(std::initializer_list<ByteSpan> parts) {
  return compute_sha256({compute_sha256(parts)});
}

std::string format_native_hash(ByteSpan hash) { return to_hex(Bytes(hash.rbegin(), hash.rend())); }

std::string compute_native_id(ByteSpan header) {
  return format_native_hash(
      compute_double_sha256({header.first(std::min(header.size(), kNativeHeaderBytes))}));
}

std::string get_native_parent_id(ByteSpan header) {
  if (header.size() < kNativeHeaderBytes) return {};
  return format_native_hash(header.subspan(kParentIdOffset, sizeof(Hash)));
}

Hash parse_native_hash(std::string_view text) {
  Hash hash = parse_hex_array<sizeof(Hash)>("native_id", text);
  std::ranges::reverse(hash);
  return hash;
}

std::uint64_t read_compact_size(WireReader& reader, std::string_view field_name) {
  const std::uint8_t first = reader.read_integer<std::uint8_t>(field_name);
  if (first < 0xfd) return first;
  if (first == 0xfd) return reader.read_integer<std::uint16_t>(field_name);
  if (first == 0xfe) return reader.read_integer<std::uint32_t>(field_name);
  return reader.read_integer<std::uint64_t>(field_name);
}

void write_compact_size(WireWriter& writer, std::uint64_t value) {
  if (value < 0xfd) return writer.write_integer(static_cast<std::uint8_t>(value));
  writer.write_integer<std::uint8_t>(value <= UINT16_MAX ? 0xfd : 0xfe);
  if (value <= UINT16_MAX) return writer.write_integer(static_cast<std::uint16_t>(value));
  writer.write_integer(static_cast<std::uint32_t>(value));
}

TransactionPtr read_native_transaction(WireReader& reader, PoolHandle handle) {
  const ByteSpan start = reader.get_remainder();
  const auto [version, inputs, outputs, witness, lock_time, flags] = read_transaction_parts(reader);
  const ByteSpan bytes = get_bytes_since(start, reader);
  const Hash id = compute_double_sha256({version, inputs, outputs, lock_time});
  constexpr std::array<std::uint8_t, 2> kMarker{0, kWitnessFlag};
  return std::make_shared<NativeTransaction>(NativeTransaction{
      Bytes(bytes.begin(), bytes.end()), id,
      witness.empty()
          ? id
          : compute_double_sha256({version, kMarker, inputs, outputs, witness, lock_time}),
      handle, !witness.empty(), (flags & kExtensionFlag) != 0});
}

TransactionPtr parse_native_transaction(ByteSpan bytes, PoolHandle handle) {
  WireReader reader(bytes);
  TransactionPtr transaction = read_native_transaction(reader, handle);
  reader.expect_end();
  return transaction;
}

Bytes NativeBlock::serialize_block() const {
  Bytes data = header;
  WireWriter writer(data);
  write_compact_size(writer, transactions.size());
  for (const TransactionPtr& transaction : transactions) writer.write_bytes(transaction->bytes);
  writer.write_bytes(extension);
  return data;
}

Bytes NativeBlock::build_first_entry() const {
  Bytes entry = header;
  WireWriter writer(entry);
  write_compact_size(writer, transactions.size());
  writer.write_bytes(extension);
  return entry;
}

Bytes NativeBlock::build_transaction_list() const {
  Bytes list;
  append_transaction(list, build_first_entry());
  for (const TransactionPtr& transaction : transactions)
    append_transaction(list, transaction->bytes);
  return list;
}

Bytes NativeBlock::build_handle_list() const {
  Bytes handles, list;
  WireWriter writer(handles);
  writer.write_integer(static_cast<std::uint32_t>(1 + transactions.size()));
  writer.write_integer(PoolHandle{0});
  append_transaction(list, build_first_entry());
  visit_with_prefetch(transactions, [&](const NativeTransaction& transaction) {
    writer.write_integer(transaction.handle);
    if (transaction.handle == 0) append_transaction(list, transaction.bytes);
  });
  writer.write_bytes(list);
  return handles;
}

bool NativeBlock::has_coinbase_tag(ByteSpan tag) const {
  if (transactions.empty() || !transactions.front()) return tag.empty();
  const Bytes& coinbase = transactions.front()->bytes;
  return std::search(coinbase.begin(), coinbase.end(), tag.begin(), tag.end()) != coinbase.end();
}

std::optional<std::string> NativeBlock::find_commitment_defect() const {
  const std::optional<Hash> root =
      compute_native_root(list_hashes(transactions, &NativeTransaction::id));
  if (!root || !has_prefix(ByteSpan(header).subspan(kMerkleRootOffset), *root))
    return "the transactions do not match the Merkle root";
  if (has_committed_witnesses(transactions)) return std::nullopt;
  return "the witnesses do not match the coinbase's commitment";
}

std::size_t NativeBlock::get_omitted_witness_bytes() const {
  // The marker, the flags and the witness.
  constexpr std::size_t kWitnessBytes = 2 + kCoinbaseWitnessPrefix.size() + sizeof(Hash);
  const TransactionParts coinbase = split_transaction(*transactions.at(0));
  return coinbase.witness.empty() && !find_witness_commitment(coinbase).empty() ? kWitnessBytes : 0;
}

NativeBlock parse_native_block(ByteSpan data) {
  WireReader reader(data);
  const ByteSpan header = reader.read_bytes("header", kNativeHeaderBytes);
  NativeBlock block{Bytes(header.begin(), header.end())};
  for (std::uint64_t count = read_compact_size(reader, "transaction_count"); count > 0; --count)
    block.transactions.push_back(read_native_transaction(reader));
  block.extension.assign(reader.get_remainder().begin(), reader.get_remainder().end());
  return block;
}

Bytes join_entries(std::span<const ByteSpan> entries) {
  if (entries.empty()) return {};
  const ByteSpan first = entries.front();
  std::size_t prefix_bytes = first.size();
  if (first.size() > kNativeHeaderBytes) {
    const std::uint8_t marker = first[kNativeHeaderBytes];
    const std::size_t count_bytes = marker < 0xfd ? 1 : 1 + (2 << (marker - 0xfd));
    prefix_bytes = std::min(first.size(), kNativeHeaderBytes + count_bytes);
  }
  Bytes data;
  WireWriter writer(data);
  writer.write_bytes(first.first(prefix_bytes));
  for (const ByteSpan entry : entries.subspan(1)) writer.write_bytes(entry);
  writer.write_bytes(first.subspan(prefix_bytes));
  return data;
}

}  // namespace blockrelay
