#include "index/records.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay {
namespace {

bool is_root_contradicted(BlockStore& store, const BlockReference& root) {
  const std::vector<StoredBlock> blocks = store.find_waiting_blocks(root.height + 1, 1);
  return !blocks.empty() && blocks[0].height == root.height + 1 &&
         blocks[0].parent_id != root.block_id;
}

/// Returns true if the index shows that no chain has both root and main_block.
bool is_on_another_branch(BlockStore& store, const BlockReference& root,
                          const BlockReference& main_block) {
  for (BlockReference block = root; block != main_block;) {
    const std::optional<StoredBlock> entry = store.find_entry(block.block_id);
    if (entry && entry->is_on_main_chain) return block != root && block.height < main_block.height;
    if (block.height <= main_block.height) return true;
    if (!entry) return false;
    block = {block.height - 1, entry->parent_id};
  }
  return false;
}

/// A decision for the previous root is replaced with it, except the finality of a block that has a
/// kDelivered event.
void check_root_keeps_decisions(BlockStore& store, const BlockReference& root,
                                const IndexTotals& totals) {
  const auto check_block = [&](const std::optional<BlockReference>& block, std::string_view name,
                               std::string_view remedy) {
    if (!block || !is_on_another_branch(store, root, *block)) return;
    throw InputError(
        fmt::format("checkpoint={} is not on the chain of {}={} at height={}; correct it, or {}",
                    format_checkpoint(root), name, to_hex(block->block_id), block->height, remedy));
  };
  const std::optional<StoredBlock> entry = store.find_entry(totals.root.block_id);
  if (totals.finalized != totals.root || (entry && entry->state == BlockState::kDelivered)) {
    check_block(totals.finalized, "finalized_id", "run `blockrelay wipe --keep-blocks`");
  }
  if (totals.head == totals.root) return;
  check_block(totals.head, "head_id",
              "start without it and set the head to a common ancestor first");
}

void check_new_root(BlockStore& store, const BlockReference& root,
                    const BlockReference& confirmed_root) {
  check_range("checkpoint_height", root.height, 1, kMaxHeight);
  if (root.height <= confirmed_root.height) {
    throw InputError(fmt::format(
        "checkpoint={} must be above the saved checkpoint {}, because blocks above that one were "
        "delivered; if they are wrong, reject them first",
        format_checkpoint(root), format_checkpoint(confirmed_root)));
  }
  if (const auto entry = store.find_entry(root.block_id); entry && entry->height != root.height) {
    throw InputError(fmt::format("checkpoint={} names a stored block of height={}",
                                 format_checkpoint(root), entry->height));
  }
}

/// Returns true if the store has changed.
bool update_root(BlockStore& store, const StoredState& state, const Hash& chain_id,
                 const std::optional<BlockReference>& checkpoint) {
  // At height 0, the store has the chain ID of the previous start, which may have been mistyped.
  const ByteSpan legacy_record =
      state.totals.root == BlockReference() ? get_record(state, kCheckpointRecord) : ByteSpan();
  const BlockReference saved_root = state.totals.root.height == 0
                                        ? parse_checkpoint_record(legacy_record, chain_id)
                                        : state.totals.root;
  const bool is_confirmed = saved_root.height == 0 || state.totals.tip.height > saved_root.height;
  const BlockReference confirmed_root =
      is_confirmed
          ? saved_root
          : parse_checkpoint_record(get_record(state, kConfirmedCheckpointRecord), chain_id);
  BlockReference root = checkpoint.value_or(saved_root);
  if (!checkpoint && !is_confirmed && is_root_contradicted(store, root)) root = confirmed_root;
  if (root == state.totals.root) return false;

  if (root != saved_root && root != confirmed_root) {
    check_new_root(store, root, confirmed_root);
    check_root_keeps_decisions(store, root, state.totals);
  }
  if (confirmed_root.height > 0) {
    store.write_record(kConfirmedCheckpointRecord, serialize_checkpoint(confirmed_root));
  }
  try {
    store.set_root(root);
  } catch (const DecisionError& error) {
    throw InputError(error.what());
  }
  return true;
}

}  // namespace

ByteSpan get_record(const StoredState& state, std::string_view name) {
  const auto entry = state.records.find(name);
  return entry == state.records.end() ? ByteSpan() : ByteSpan(entry->second);
}

Bytes serialize_checkpoint(const BlockReference& checkpoint) {
  Bytes record;
  WireWriter writer(record);
  writer.write_varint(checkpoint.height);
  writer.write_bytes(checkpoint.block_id);
  return record;
}

BlockReference parse_checkpoint_record(ByteSpan record, const Hash& chain_id) {
  if (record.empty()) return {0, chain_id};
  WireReader reader(record);
  return {reader.read_varint("checkpoint_height"),
          reader.read_array<sizeof(BlockId)>("checkpoint_id")};
}

std::string format_checkpoint(const BlockReference& checkpoint) {
  return fmt::format("{}:{}", checkpoint.height, to_hex(checkpoint.block_id));
}

StoredState load_index_state(BlockStore& store, const Hash& chain_id,
                             const std::optional<BlockReference>& checkpoint,
                             std::size_t max_event_count) {
  StoredState state = store.load_state(max_event_count);
  const bool has_new_root = update_root(store, state, chain_id, checkpoint);
  state.totals = store.get_totals();
  // The working set needs every event after its oldest one, and the store omits those of deleted
  // blocks. A revoked kInvalid event does not give its block's state.
  std::vector<BlockEvent>& events = state.latest_events;
  auto begin = events.end();
  for (auto sequence = state.totals.event_sequence; !has_new_root && begin != events.begin();
       --begin, --sequence) {
    const StoredBlock entry = store.find_entry(std::prev(begin)->block_id).value();
    if ((entry.held_sequence != sequence && entry.outcome_sequence != sequence) ||
        entry.availability != Availability::kStored ||
        (entry.outcome_sequence == sequence && entry.state == BlockState::kHeld)) {
      break;
    }
  }
  events.erase(events.begin(), begin);
  return state;
}

}  // namespace blockrelay
