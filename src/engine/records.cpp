#include "engine/records.h"

#include <fmt/core.h>

#include <algorithm>

#include "engine/header_validator.h"

namespace blockrelay {
namespace {

std::string format_checkpoint(const BlockReference& checkpoint) {
  return fmt::format("{}:{}", checkpoint.height, to_hex(checkpoint.block_id));
}

}  // namespace

ByteSpan get_record(const StoredState& state, std::string_view name) {
  const auto entry = state.records.find(name);
  return entry == state.records.end() ? ByteSpan() : ByteSpan(entry->second);
}

ProducerSet load_producers(const EngineConfig& config, const StoredState& state) {
  const ByteSpan record = get_record(state, kProducersRecord);
  return record.empty() ? ProducerSet(config.producers) : ProducerSet::parse_record(record);
}

BlockReference load_root(const EngineConfig& config, const StoredState& state) {
  BlockReference saved_root{0, config.chain_id};
  if (WireReader reader(get_record(state, kCheckpointRecord)); !reader.is_empty()) {
    saved_root = {reader.read_varint("checkpoint_height"),
                  reader.read_array<sizeof(BlockId)>("checkpoint_id")};
  }
  const BlockReference root = config.checkpoint.value_or(saved_root);
  if (root == saved_root) return root;
  check_range("checkpoint_height", root.height, 1, kMaxHeight);
  if (root.height <= saved_root.height && state.totals.tip.height > saved_root.height) {
    throw InputError(fmt::format("checkpoint={} must be above the saved checkpoint {}",
                                 format_checkpoint(root), format_checkpoint(saved_root)));
  }
  return root;
}

void check_root_entry(const BlockReference& root, const StoredBlock& entry,
                      const StoredState& state) {
  const bool is_saved =
      std::ranges::equal(serialize_checkpoint(root), get_record(state, kCheckpointRecord));
  if (is_saved || entry.height == root.height) return;
  throw InputError(fmt::format("checkpoint={} names a stored block of height={}",
                               format_checkpoint(root), entry.height));
}

Bytes serialize_checkpoint(const BlockReference& checkpoint) {
  Bytes record;
  WireWriter writer(record);
  writer.write_varint(checkpoint.height);
  writer.write_bytes(checkpoint.block_id);
  return record;
}

}  // namespace blockrelay
