#include "compact/matched_body.h"

namespace blockrelay {
namespace {

/// Returns the pin of each pool segment, or null for one that the body cannot refer to.
std::vector<std::shared_ptr<const void>> pin_arenas(const PoolSnapshot& pool,
                                                    std::size_t max_pinned_bytes) {
  std::vector<std::shared_ptr<const void>> pins(pool.size());
  std::size_t pinned_bytes = 0;
  for (std::size_t index = 0; index < pool.size(); ++index) {
    pins[index] = pool[index].pin.lock();
    if (pins[index]) pinned_bytes += pool[index].boundaries[0];
  }
  if (pinned_bytes > max_pinned_bytes) pins.clear();
  return pins;
}

}  // namespace

UninitializedVector<std::uint64_t> load_log_sequences(const PartialBlock& partial_block) {
  const PoolSnapshot& pool = partial_block.get_matched_pool();
  if (std::ranges::none_of(pool, &PoolSegment::log_states)) return {};
  const std::size_t count = partial_block.get_header().header.transaction_count;
  UninitializedVector<std::uint64_t> sequences(count);
  // The pass that waits for memory has no unpredictable branch.
  std::uint64_t no_state = 0;
  std::array<std::uint64_t*, kChunkTransactionCount> states;
  for (std::size_t begin = 0; begin < count; begin += states.size()) {
    const std::size_t batch_count = std::min(states.size(), count - begin);
    for (std::size_t index = 0; index < batch_count; ++index) {
      const PoolMatch match = partial_block.find_match(begin + index);
      std::uint64_t* const array =
          match.is_found() ? pool[match.segment_index].log_states : nullptr;
      states[index] = array != nullptr ? array + match.entry_index : &no_state;
      prefetch_line(states[index]);
    }
    for (std::size_t index = 0; index < batch_count; ++index)
      sequences[begin + index] = load_log_sequence(*states[index]);
  }
  return sequences;
}

BlockPtr scatter_segment(const PartialBlock& partial_block, const BlockPtr& segment,
                         std::size_t max_pinned_bytes,
                         SharedArray<const std::uint8_t*> address_memory) {
  const BlockBody& body = segment->body;
  const std::size_t count = body.get_transaction_count();
  const auto list = std::make_shared<ScatteredList>();
  list->owners = pin_arenas(partial_block.get_matched_pool(), max_pinned_bytes);
  list->addresses = std::move(address_memory);
  list->addresses.resize(count);
  list->decoded_list = std::shared_ptr<const std::uint8_t>(segment, body.buffer.data());

  std::vector<std::uint32_t> unpinned_indexes;
  std::size_t unpinned_bytes = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const PoolMatch match = partial_block.find_match(index);
    if (match.segment_index < list->owners.size() && list->owners[match.segment_index]) {
      const PartialChunk& chunk = partial_block.get_chunks()[index / kChunkTransactionCount];
      list->addresses[index] = chunk.get_transaction(index % kChunkTransactionCount).data();
    } else {
      unpinned_indexes.push_back(index);
      unpinned_bytes += body.get_transaction(index).size();
    }
  }
  if (2 * unpinned_bytes > body.get_list_bytes()) {
    list->owners = {segment};
    for (std::size_t index = 0; index < count; ++index)
      list->addresses[index] = body.get_transaction(index).data();
  } else {
    const auto copies = std::make_shared<UninitializedVector<std::uint8_t>>(unpinned_bytes);
    std::uint8_t* output = copies->data();
    for (std::size_t position = 0; position < unpinned_indexes.size(); ++position) {
      const ByteSpan later_transaction = body.get_transaction(
          unpinned_indexes[std::min(position + 8, unpinned_indexes.size() - 1)]);
      prefetch_bytes(later_transaction.data(), later_transaction.size());
      const ByteSpan transaction = body.get_transaction(unpinned_indexes[position]);
      list->addresses[unpinned_indexes[position]] = output;
      output = std::copy_n(transaction.data(), transaction.size(), output);
    }
    std::erase(list->owners, nullptr);
    list->owners.push_back(copies);
  }
  return std::make_shared<Block>(
      Block{*segment,
            {.offsets = body.offsets,
             .transaction_ids = body.transaction_ids.share_range(0, count),
             .chunk_roots = body.chunk_roots,
             .scattered_list = list,
             .log_sequences = load_log_sequences(partial_block)}});
}

}  // namespace blockrelay
