#include "bridge/copy_check.h"

#include <fmt/core.h>

#include "bridge/conditions.h"

namespace blockrelay {
namespace {

using nlohmann::json;

// Litecoin's extension block (MWEB) is compared as hex, the form of the node's fields.

/// Returns Bitcoin's base-128 VARINT, which differs from its compact size.
std::string encode_base_128(std::uint64_t value) {
  Bytes digits{static_cast<std::uint8_t>(value & 0x7f)};
  while (value > 0x7f) {
    value = (value >> 7) - 1;
    digits.insert(digits.begin(), static_cast<std::uint8_t>(value | 0x80));
  }
  return to_hex(digits);
}

std::string encode_extension_header(const json& fields) {
  std::string header = "01" + encode_base_128(fields.at("height"));
  for (const char* name :
       {"output_root", "kernel_root", "leaf_root", "kernel_offset", "stealth_offset"}) {
    header += fields.at(name).get<std::string>();
  }
  return header + encode_base_128(fields.at("num_txos")) +
         encode_base_128(fields.at("num_kernels"));
}

bool have_equal_ids(const json& actual, const json& expected, const char* name) {
  const auto get_id = [&](const json& item) { return item.at(name); };
  return std::ranges::equal(actual, expected, {}, get_id, get_id);
}

/// The ID of an output or a kernel is a BLAKE3 hash of all its fields, which the node computes.
bool has_decoded_ids(RpcClient& node, const std::string& body, const json& fields) {
  // The version, the flags, no inputs or outputs, the presence flag and two zero offsets.
  const std::string prefix = "020000000008000001" + std::string(4 * sizeof(Hash), '0');
  try {
    const json decoded = node.call_method("decoderawtransaction", prefix + body + "00000000", true);
    return have_equal_ids(decoded.at("vin"), fields.at("inputs"), "output_id") &&
           have_equal_ids(decoded.at("vout"), fields.at("outputs"), "output_id") &&
           have_equal_ids(decoded.at("vkern"), fields.at("kernels"), "kernel_id");
  } catch (const RpcError& error) {
    if (error.code != RpcError::kDecodeFailed) throw;
    return false;
  }
}

/// For a node whose getblock does not return the extension's bytes. extension has no trailing ones.
bool matches_decoded_extension(RpcClient& node, const std::string& native_id,
                               const std::string& extension) {
  // The counts of inputs, outputs and kernels.
  constexpr std::string_view kEmptyBody = "000000";
  const json fields = node.call_method("getblock", native_id, 2).at("mweb");
  const std::string header = encode_extension_header(fields);
  if (!extension.starts_with(header) || extension.size() < header.size() + kEmptyBody.size())
    return false;
  const std::string body = extension.substr(header.size());
  if (body == kEmptyBody) {
    return fields.at("inputs").empty() && fields.at("outputs").empty() &&
           fields.at("kernels").empty();
  }
  if (!has_decoded_ids(node, body, fields)) return false;
  Bytes input_count;
  WireWriter writer(input_count);
  write_compact_size(writer, fields.at("inputs").size());
  std::string_view rest = std::string_view(body).substr(2 * input_count.size());
  for (const json& input : fields.at("inputs")) {
    // The only standard features: the input has an input_pubkey and no extra data.
    std::string expected = "01";
    if (!rest.starts_with(expected)) {
      throw ChainBlockedError(
          fmt::format("cannot check a non-standard input in the extension block of native_id={}; "
                      "restart the node without -rpcserialversion",
                      native_id));
    }
    for (const char* name : {"output_id", "commit", "output_pubkey", "input_pubkey", "sig"})
      expected += input.value(name, "");
    if (!rest.starts_with(expected)) return false;
    rest.remove_prefix(expected.size());
  }
  return true;
}

/// The node's own copy of a block. summary is null and data is empty if the node has pruned it.
struct NodeCopy {
  json header;
  json summary;
  Bytes data;
};

/// block matches its commitments, and its serialized form has block_bytes.
bool has_matching_extension(RpcClient& node, const NativeBlock& block, std::size_t block_bytes,
                            const NodeCopy& copy) {
  const bool has_extension = block.transactions.back()->has_extension;
  if (std::ranges::count_if(block.transactions, &NativeTransaction::has_extension) > has_extension)
    return false;
  const std::string extension = to_hex(block.extension);
  if (copy.summary.is_null()) {
    return !copy.header.contains("mweb_header") ||
           (has_extension &&
            extension.starts_with(encode_extension_header(copy.header.at("mweb_header"))));
  }
  if (has_extension != copy.summary.contains("mweb")) return false;
  const Bytes node_extension = parse_native_block(copy.data).extension;
  if (!node_extension.empty() || !has_extension)
    return extension.starts_with(to_hex(node_extension));
  const std::size_t extension_bytes = copy.summary.at("size").get<std::size_t>() -
                                      (block_bytes - block.extension.size()) -
                                      block.get_omitted_witness_bytes();
  return block.extension.size() >= extension_bytes &&
         matches_decoded_extension(node, compute_native_id(block.header),
                                   extension.substr(0, 2 * extension_bytes));
}

}  // namespace

bool is_plain_copy(const NativeBlock& block, const json& header) {
  return !header.contains("mweb_header") &&
         std::ranges::none_of(block.transactions, &NativeTransaction::has_extension) &&
         !block.find_commitment_defect();
}

std::optional<std::string> find_copy_defect(RpcClient& node, ByteSpan data) {
  const std::string native_id = compute_native_id(data);
  NodeCopy copy;
  copy.header = node.call_method("getblockheader", native_id);
  std::optional<NativeBlock> block;
  try {
    block = parse_native_block(data);
  } catch (const InputError&) {
    // The node's own bytes are correct even if this parser does not know their format.
  }
  if (block && is_plain_copy(*block, copy.header)) return std::nullopt;
  copy.summary = node.find_block_summary(native_id);
  if (!copy.summary.is_null()) {
    copy.data = node.read_block(native_id);
    if (copy.summary.at("size") == data.size() && std::ranges::equal(copy.data, data))
      return std::nullopt;
  }
  if (!block) return "the transactions are malformed";
  if (auto defect = block->find_commitment_defect()) return defect;
  if (has_matching_extension(node, *block, data.size(), copy)) return std::nullopt;
  return "the extension block differs from the node's";
}

NativeBlock read_complete_block(RpcClient& node, const std::string& native_id) {
  const json summary = node.find_block_summary(native_id);
  std::string_view reason = "the node has pruned it; a bridge whose node has it must publish it";
  if (!summary.is_null()) {
    const Bytes data = node.read_block(native_id);
    if (summary.at("size") == data.size() || !find_copy_defect(node, data))
      return parse_native_block(data);
    reason = "getblock omits parts of it; restart the node without -rpcserialversion";
  }
  throw ChainBlockedError(fmt::format("cannot publish native_id={}: {}", native_id, reason));
}

}  // namespace blockrelay
