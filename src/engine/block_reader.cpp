#include "engine/block_reader.h"

namespace blockrelay {
namespace {

// A job declares its size before the read reveals it, so these are a nominal block's sizes.
constexpr std::size_t kNominalHeaderBytes = 250;
constexpr std::size_t kNominalChunkRootsBytes = 19'000;
constexpr std::size_t kNominalChunkBytes = 56'000;

std::optional<std::uint64_t> find_unpruned_height(BlockStore& store, const BlockId& block_id,
                                                  std::uint64_t prune_height) {
  const std::optional<StoredBlock> block = store.find_entry(block_id);
  if (!block || block->height < prune_height) return std::nullopt;
  return block->height;
}

}  // namespace

BlockPtr BlockReader::find_cached_block(const BlockId& block_id) const {
  BlockPtr block = cache_.find_block(block_id);
  return block ? block : saves_.find_unsaved_block(block_id);
}

bool BlockReader::may_have_block(const BlockId& block_id) const {
  return index_.is_held(block_id) ? !index_.is_damaged(block_id) : index_.requires_lookup(block_id);
}

void BlockReader::report_damaged_block(TimePoint now, const BlockReference& block) {
  if (!index_.set_damaged(block, true)) return;
  ++reporter_.get_counters().damaged_block_count;
  reporter_.get_observer().handle_damaged_block(now, block.block_id);
}

template <typename Value>
void BlockReader::read_value(std::optional<BlockId> block_id, std::size_t byte_count,
                             std::function<Value(BlockStore&)> read, Callback<Value> callback) {
  struct ReadState {
    std::optional<std::uint64_t> height;
    Value value;
  };
  const auto state = std::make_shared<ReadState>();
  if (block_id) state->height = index_.find_held_height(*block_id);
  auto run = [block_id, state, prune_height = index_.get_prune_height(),
              read = std::move(read)](BlockStore& store) {
    if (block_id && !state->height) {
      state->height = find_unpruned_height(store, *block_id, prune_height);
      if (!state->height) return;
    }
    state->value = read(store);
  };
  auto complete = [this, block_id, state, callback = std::move(callback)](
                      TimePoint now, const StoreResult& result) {
    if (result.is_damaged && state->height) report_damaged_block(now, {*state->height, *block_id});
    callback(now, std::move(state->value));
  };
  store_.submit_operation(JobKind::kReadBlock, byte_count, {std::move(run), std::move(complete)});
}

void BlockReader::find_stored_ids(std::vector<BlockId> block_ids,
                                  Callback<std::optional<std::set<BlockId>>> callback) {
  const std::size_t byte_count = block_ids.size() * sizeof(StoredBlock);
  auto read = [block_ids = std::move(block_ids)](BlockStore& store) {
    std::set<BlockId> stored_ids;
    for (const BlockId& block_id : block_ids) {
      if (store.find_entry(block_id)) stored_ids.insert(block_id);
    }
    return stored_ids;
  };
  read_value<std::optional<std::set<BlockId>>>({}, byte_count, std::move(read),
                                               std::move(callback));
}

void BlockReader::read_log(const LogCursor& cursor, std::size_t max_entry_count,
                           Callback<std::optional<LogPage>> callback) {
  const auto read = [cursor, max_entry_count, end = index_.get_held_log().get_end()](
                        BlockStore& store) { return store.read_log(cursor, end, max_entry_count); };
  read_value<std::optional<LogPage>>({}, max_entry_count * sizeof(StoredBlock), read,
                                     std::move(callback));
}

void BlockReader::read_headers(std::vector<BlockId> block_ids, Callback<HeadersMessage> callback) {
  const std::size_t byte_count = block_ids.size() * kNominalHeaderBytes;
  std::set<BlockId> held_ids;
  for (const BlockId& block_id : block_ids) {
    if (index_.is_held(block_id)) held_ids.insert(block_id);
  }
  auto read = [block_ids = std::move(block_ids), held_ids = std::move(held_ids),
               prune_height = index_.get_prune_height()](BlockStore& store) {
    HeadersMessage result;
    for (const BlockId& block_id : block_ids) {
      try {
        if (held_ids.contains(block_id) || find_unpruned_height(store, block_id, prune_height)) {
          result.headers.push_back(store.read_header(block_id));
        } else {
          result.absent_ids.push_back(block_id);
        }
      } catch (const StorageError&) {
        // One unreadable header must not withhold the others.
      }
    }
    return result;
  };
  read_value<HeadersMessage>({}, byte_count, std::move(read), std::move(callback));
}

void BlockReader::read_chunk_roots(const BlockId& block_id, Callback<std::vector<Hash>> callback) {
  const auto read = [=](BlockStore& store) { return store.read_chunk_roots(block_id); };
  read_value<std::vector<Hash>>(block_id, kNominalChunkRootsBytes, read, std::move(callback));
}

void BlockReader::read_chunk(const BlockId& block_id, std::size_t chunk_index,
                             Callback<Bytes> callback) {
  const auto read = [=](BlockStore& store) { return store.read_chunk(block_id, chunk_index); };
  read_value<Bytes>(block_id, kNominalChunkBytes, read, std::move(callback));
}

void BlockReader::read_block(const SignedHeader& header, Callback<BlockPtr> callback) {
  const BlockId block_id = header.block_id;
  const auto read = [=](BlockStore& store) { return store.read_block(block_id); };
  read_value<BlockPtr>(block_id, header.header.get_list_bytes(), read, std::move(callback));
}

}  // namespace blockrelay
