#include "engine/block_reader.h"

namespace blockrelay {
namespace {

// A job declares its size before the read reveals it, so these are a nominal block's sizes.
constexpr std::size_t kNominalHeaderBytes = 250;
constexpr std::size_t kNominalChunkRootsBytes = 19'000;
constexpr std::size_t kNominalChunkBytes = 56'000;

}  // namespace

BlockPtr BlockReader::find_cached_block(const BlockId& block_id) const {
  BlockPtr block = cache_.find_block(block_id);
  return block ? block : saves_.find_unsaved_block(block_id);
}

bool BlockReader::is_block_stored(const BlockId& block_id) const {
  return index_.is_held(block_id) && !index_.find_block(block_id)->is_damaged;
}

void BlockReader::report_damaged_block(TimePoint now, const BlockId& block_id) {
  if (!index_.set_damaged(block_id, true)) return;
  ++reporter_.get_counters().damaged_block_count;
  reporter_.get_observer().handle_damaged_block(now, block_id);
}

template <typename Value>
void BlockReader::read_value(std::optional<BlockId> block_id, std::size_t byte_count,
                             std::function<Value(BlockStore&)> read, Callback<Value> callback) {
  const auto value = std::make_shared<Value>();
  auto complete = [this, block_id, value, callback = std::move(callback)](
                      TimePoint now, const StoreResult& result) {
    if (result.is_damaged && block_id) report_damaged_block(now, *block_id);
    callback(now, std::move(*value));
  };
  store_.submit_operation(
      JobKind::kReadBlock, byte_count,
      {[value, read = std::move(read)](BlockStore& store) { *value = read(store); },
       std::move(complete)});
}

void BlockReader::read_headers(std::vector<BlockId> block_ids,
                               Callback<std::vector<SignedHeader>> callback) {
  const std::size_t byte_count = block_ids.size() * kNominalHeaderBytes;
  auto read = [block_ids = std::move(block_ids)](BlockStore& store) {
    std::vector<SignedHeader> headers;
    for (const BlockId& block_id : block_ids) {
      try {
        headers.push_back(store.read_header(block_id));
      } catch (const StorageError&) {
        // One unreadable header must not withhold the others.
      }
    }
    return headers;
  };
  read_value<std::vector<SignedHeader>>({}, byte_count, std::move(read), std::move(callback));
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
