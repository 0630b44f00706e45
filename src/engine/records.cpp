#include "engine/records.h"

#include <fmt/core.h>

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
  for (const StoredBlock& block : state.blocks) {
    if (block.block_id == root.block_id && block.height != root.height) {
      throw InputError(fmt::format("checkpoint={} names a stored block of height={}",
                                   format_checkpoint(root), block.height));
    }
    if (root.height <= saved_root.height && block.height > saved_root.height &&
        block.state == BlockState::kDelivered) {
      throw InputError(fmt::format("checkpoint={} must be above the saved checkpoint {}",
                                   format_checkpoint(root), format_checkpoint(saved_root)));
    }
  }
  return root;
}

Bytes serialize_checkpoint(const BlockReference& checkpoint) {
  Bytes record;
  WireWriter writer(record);
  writer.write_varint(checkpoint.height);
  writer.write_bytes(checkpoint.block_id);
  return record;
}

}  // namespace blockrelay
