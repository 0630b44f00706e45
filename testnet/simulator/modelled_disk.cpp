#include <fmt/core.h>

#include <algorithm>

#include "block/merkle.h"
#include "testnet/simulator/node_disk.h"

namespace blockrelay::testnet {
namespace {

class ModelledDisk final : public NodeDisk, private BlockStore {
 public:
  explicit ModelledDisk(std::uint64_t log_id) : log_id_(log_id) {}

  BlockStore& open_store() override { return *this; }
  void lose_power(const std::function<void()>&) override {}

  std::optional<EventCursor> find_event_cursor(std::string_view event_id) override {
    const auto event = std::ranges::find(events_, event_id, &LoggedEvent::event_id);
    if (event == events_.end()) return std::nullopt;
    return event - events_.begin() + 1;
  }

  EventPage read_events(EventCursor cursor) override {
    return {.events = {events_.begin() + cursor, events_.end()},
            .next_cursor = events_.size(),
            .is_at_end = true};
  }

 private:
  StoredState load_state() override { return state_; }
  void write_block(const BlockPtr& block) override { blocks_[block->block_id] = block; }

  void append_events(std::span<const BlockEvent> events, std::span<const SignedHeader>) override {
    for (const BlockEvent& event : events) {
      auto block = std::ranges::find(state_.blocks, event.block_id, &StoredBlock::block_id);
      if (block == state_.blocks.end()) {
        block = state_.blocks.insert(block, {event.block_id, event.parent_id, event.height});
      } else if (event.type == BlockState::kHeld || event.type == block->state) {
        continue;
      }
      events_.push_back({event, fmt::format("{:x}-{}", log_id_, events_.size())});
      block->state = event.type;
      if (event.type == BlockState::kDelivered) block->delivery_sequence = events_.size();
    }
  }

  void prune_blocks(std::uint64_t below_height) override {
    throw StorageError(fmt::format("below_height={}: a modelled disk cannot prune", below_height));
  }

  void write_record(std::string_view name, ByteSpan value) override {
    state_.records[std::string(name)].assign(value.begin(), value.end());
  }

  SignedHeader read_header(const BlockId& block_id) override { return *read_block(block_id); }

  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override {
    return read_block(block_id)->body.chunk_roots;
  }

  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override {
    const BlockPtr block = read_block(block_id);
    const BlockBody& body = block->body;
    if (chunk_index >= body.chunk_roots.size()) {
      throw InputError(fmt::format("chunk_index={} is not in the block", chunk_index));
    }
    const std::size_t first_index = chunk_index * kChunkTransactionCount;
    const std::size_t end_index =
        first_index + get_chunk_transaction_count(body.get_transaction_count(), chunk_index);
    return {body.buffer.data() + body.offsets[first_index],
            body.buffer.data() + body.offsets[end_index]};
  }

  BlockPtr read_block(const BlockId& block_id) override {
    const auto entry = blocks_.find(block_id);
    if (entry == blocks_.end()) throw DamagedBlockError("block " + to_hex(block_id) + " is absent");
    return entry->second;
  }

  std::uint64_t log_id_;
  StoredState state_;
  std::vector<LoggedEvent> events_;
  std::map<BlockId, BlockPtr> blocks_;
};

}  // namespace

std::unique_ptr<NodeDisk> create_modelled_disk(std::uint64_t seed) {
  return std::make_unique<ModelledDisk>(seed);
}

}  // namespace blockrelay::testnet
