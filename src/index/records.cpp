#include "index/records.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay {
namespace {

bool is_checkpoint_contradicted(BlockStore& store, const BlockReference& checkpoint) {
  const std::vector<StoredBlock> blocks = store.find_waiting_blocks(checkpoint.height + 1, 1);
  return !blocks.empty() && blocks[0].height == checkpoint.height + 1 &&
         blocks[0].parent_id != checkpoint.block_id;
}

/// Returns true if the index shows that no chain has both checkpoint and main_block.
bool is_on_another_branch(BlockStore& store, const BlockReference& checkpoint,
                          const BlockReference& main_block) {
  for (BlockReference block = checkpoint; block != main_block;) {
    const std::optional<StoredBlock> entry = store.find_entry(block.block_id);
    if (entry && entry->is_on_main_chain)
      return block != checkpoint && block.height < main_block.height;
    if (block.height <= main_block.height) return true;
    if (!entry) return false;
    block = {block.height - 1, entry->parent_id};
  }
  return false;
}

/// A decision for the previous checkpoint is replaced with it, except the finality of a block that
/// has a kDelivered event.
void check_checkpoint_keeps_decisions(BlockStore& store, const BlockReference& checkpoint,
                                      const IndexTotals& totals) {
  const auto check_block = [&](const std::optional<BlockReference>& block, std::string_view name,
                               std::string_view remedy) {
    if (!block || !is_on_another_branch(store, checkpoint, *block)) return;
    throw InputError(fmt::format(
        "checkpoint={} is not on the chain of {}={} at height={}; correct it, or {}",
        format_checkpoint(checkpoint), name, to_hex(block->block_id), block->height, remedy));
  };
  const std::optional<StoredBlock> entry = store.find_entry(totals.checkpoint.block_id);
  if (totals.finalized != totals.checkpoint || (entry && entry->state == BlockState::kDelivered)) {
    check_block(totals.finalized, "finalized_id", "run `blockrelay wipe --keep-blocks`");
  }
  if (totals.head == totals.checkpoint) return;
  check_block(totals.head, "head_id",
              "start without it and set the head to a common ancestor first");
}

void check_new_checkpoint(BlockStore& store, const BlockReference& checkpoint,
                          const BlockReference& confirmed_checkpoint) {
  check_range("checkpoint_height", checkpoint.height, 1, kMaxHeight);
  if (checkpoint.height <= confirmed_checkpoint.height) {
    throw InputError(fmt::format(
        "checkpoint={} must be above the saved checkpoint {}, because blocks above that one were "
        "delivered; if they are wrong, reject them first",
        format_checkpoint(checkpoint), format_checkpoint(confirmed_checkpoint)));
  }
  if (const auto entry = store.find_entry(checkpoint.block_id);
      entry && entry->height != checkpoint.height) {
    throw InputError(fmt::format("checkpoint={} names a stored block of height={}",
                                 format_checkpoint(checkpoint), entry->height));
  }
}

/// Returns true if the store has changed.
bool update_checkpoint(BlockStore& store, const StoredState& state, const Hash& chain_id,
                       const std::optional<BlockReference>& configured_checkpoint) {
  // At height 0, the store has the chain ID of the previous start, which may have been mistyped.
  const ByteSpan legacy_record = state.totals.checkpoint == BlockReference()
                                     ? get_record(state, kCheckpointRecord)
                                     : ByteSpan();
  const BlockReference saved_checkpoint = state.totals.checkpoint.height == 0
                                              ? parse_checkpoint_record(legacy_record, chain_id)
                                              : state.totals.checkpoint;
  const bool is_confirmed =
      saved_checkpoint.height == 0 || state.totals.tip.height > saved_checkpoint.height;
  const BlockReference confirmed_checkpoint =
      is_confirmed
          ? saved_checkpoint
          : parse_checkpoint_record(get_record(state, kConfirmedCheckpointRecord), chain_id);
  BlockReference checkpoint = configured_checkpoint.value_or(saved_checkpoint);
  if (!configured_checkpoint && !is_confirmed && is_checkpoint_contradicted(store, checkpoint))
    checkpoint = confirmed_checkpoint;
  if (checkpoint == state.totals.checkpoint) return false;

  if (checkpoint != saved_checkpoint && checkpoint != confirmed_checkpoint) {
    check_new_checkpoint(store, checkpoint, confirmed_checkpoint);
    check_checkpoint_keeps_decisions(store, checkpoint, state.totals);
  }
  if (confirmed_checkpoint.height > 0) {
    store.write_record(kConfirmedCheckpointRecord, serialize_checkpoint(confirmed_checkpoint));
  }
  try {
    store.set_checkpoint(checkpoint);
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
                             const std::optional<BlockReference>& configured_checkpoint,
                             std::size_t max_event_count) {
  StoredState state = store.load_state(max_event_count);
  const bool has_new_checkpoint = update_checkpoint(store, state, chain_id, configured_checkpoint);
  state.totals = store.get_totals();
  // The working set needs every event after its oldest one, and the store omits those of deleted
  // blocks. A revoked kInvalid event does not give its block's state.
  std::vector<BlockEvent>& events = state.latest_events;
  auto begin = events.end();
  for (auto sequence = state.totals.event_sequence; !has_new_checkpoint && begin != events.begin();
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
