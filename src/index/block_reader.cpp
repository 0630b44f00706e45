#include "index/block_reader.h"

namespace blockrelay {
namespace {

// A job declares its size before the read reveals it, so these are a nominal block's sizes.
constexpr std::size_t kNominalChunkRootsBytes = 19'000;
constexpr std::size_t kNominalChunkBytes = 56'000;
constexpr std::uint64_t kFirstRecheckIntervalCount = 2;
/// About a minute. Bounds the reads that a permanently damaged block causes.
constexpr std::uint64_t kMaxRecheckIntervalCount = 128;

}  // namespace

std::optional<std::uint64_t> find_stored_height(BlockStore& store, const BlockId& block_id) {
  const std::optional<StoredBlock> block = store.find_entry(block_id);
  if (!block || block->availability != Availability::kStored) return std::nullopt;
  return block->height;
}

void BlockReader::report_damaged_block(const BlockReference& block) {
  if (!index_.mark_damaged(block)) return;
  push_action(DetectedDamage{block.block_id});
  schedule_recheck({block.block_id, kFirstRecheckIntervalCount});
}

void BlockReader::schedule_recheck(const Recheck& recheck) {
  rechecks_.emplace(interval_index_ + recheck.interval_count, recheck);
}

void BlockReader::recheck_damaged_blocks(
    const std::function<bool(const BlockId&)>& is_being_replaced) {
  if (interval_index_ == 0) {
    // The index also lists the blocks whose files were missing at startup.
    rechecks_.clear();
    for (const BlockReference& block : index_.get_damaged_blocks()) {
      schedule_recheck({block.block_id, kFirstRecheckIntervalCount});
    }
  }
  ++interval_index_;
  while (!is_rechecking_ && !rechecks_.empty() && rechecks_.begin()->first <= interval_index_) {
    const Recheck recheck = rechecks_.extract(rechecks_.begin()).mapped();
    const BlockId block_id = recheck.block_id;
    if (!index_.is_damaged(block_id)) continue;
    schedule_recheck({block_id, std::min(2 * recheck.interval_count, kMaxRecheckIntervalCount)});
    if (is_being_replaced(block_id)) continue;
    is_rechecking_ = true;
    const auto complete = [=, this](TimePoint, const BlockPtr& block) {
      is_rechecking_ = false;
      if (block && !is_being_replaced(block_id)) index_.clear_damage(block_id);
    };
    read_header(block_id, [=, this](TimePoint now, const std::optional<SignedHeader>& header) {
      header ? read_block(*header, complete) : complete(now, nullptr);
    });
  }
}

template <typename Value>
void BlockReader::read_value(const BlockId& block_id, std::size_t byte_count,
                             std::function<Value(BlockStore&)> read, Callback<Value> callback) {
  struct ReadState {
    Value value;
    std::optional<std::uint64_t> damaged_height;
  };
  const auto state = std::make_shared<ReadState>();
  auto run = [block_id, state, is_held = index_.is_held(block_id),
              read = std::move(read)](BlockStore& store) {
    try {
      if (is_held || find_stored_height(store, block_id)) state->value = read(store);
    } catch (const DamagedBlockError&) {
      // A prune or a rejection during the read is no damage.
      state->damaged_height = find_stored_height(store, block_id);
    }
  };
  auto complete = [this, block_id, state, callback = std::move(callback)](TimePoint now,
                                                                          const StoreResult&) {
    if (state->damaged_height) report_damaged_block({*state->damaged_height, block_id});
    callback(now, std::move(state->value));
  };
  store_.submit_operation(JobKind::kReadBlock, byte_count, {std::move(run), std::move(complete)});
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

void BlockReader::read_header(const BlockId& block_id,
                              Callback<std::optional<SignedHeader>> callback) {
  const auto read = [=](BlockStore& store) { return store.read_header(block_id); };
  read_value<std::optional<SignedHeader>>(block_id, sizeof(SignedHeader), read,
                                          std::move(callback));
}

void BlockReader::read_block(const SignedHeader& header, Callback<BlockPtr> callback) {
  const BlockId block_id = header.block_id;
  const auto read = [=](BlockStore& store) { return store.read_block(block_id); };
  read_value<BlockPtr>(block_id, header.header.get_list_bytes(), read, std::move(callback));
}

}  // namespace blockrelay
