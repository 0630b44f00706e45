// Drives a store as the engine does.
#pragma once

#include <algorithm>

#include "storage/disk_block_store.h"
#include "tests/support/blocks.h"

namespace blockrelay {

inline DiskStoreOptions make_store_options(const std::string& data_directory = "/data") {
  return {.data_directory = data_directory, .chain_id = compute_chain_id(kTestChainName)};
}

inline std::vector<BlockPtr> make_chain(std::size_t block_count, std::size_t transaction_count) {
  TestRandom random(1);
  std::vector<BlockPtr> chain;
  while (chain.size() < block_count) {
    chain.push_back(make_random_block(random, transaction_count,
                                      {.parent = chain.empty() ? nullptr : chain.back().get()}));
  }
  return chain;
}

inline BlockEvent make_event(BlockState type, const SignedHeader& block) {
  return {type, block.block_id, block.header.parent_id, block.header.height};
}

inline BlockReference get_genesis_reference() { return {0, compute_chain_id(kTestChainName)}; }

/// For tests of the index alone, which checks no signature.
inline SignedHeader make_unsigned_header(const BlockReference& parent, std::uint8_t producer_index,
                                         std::uint32_t transaction_count) {
  const Header header{.chain_id = get_genesis_reference().block_id,
                      .height = parent.height + 1,
                      .parent_id = parent.block_id,
                      .transaction_count = transaction_count,
                      .transaction_bytes = transaction_count,
                      .producer_key = {producer_index}};
  return {header, compute_sha256({serialize_header(header)})};
}

/// The arguments of EarlyWrite::append_bytes and BlockStore::finish_early_write.
struct KnownParts {
  std::vector<ByteSpan> parts;
  std::vector<ListExtent> extents;
};

inline KnownParts select_known_parts(TestRandom& random, const Block& block, int miss_percent,
                                     bool is_shuffled = false) {
  KnownParts known;
  std::vector<ListExtent>& extents = known.extents;
  const auto& offsets = block.body.offsets;
  bool continues_extent = false;
  for (std::size_t index = 0; index + 1 < offsets.size(); ++index) {
    const bool is_known = static_cast<int>(random() % 100) >= miss_percent;
    if (is_known && !continues_extent) extents.push_back({offsets[index]});
    if (is_known) extents.back().byte_count += offsets[index + 1] - offsets[index];
    continues_extent = is_known && !is_shuffled;
  }
  if (is_shuffled) std::ranges::shuffle(extents, random);
  std::size_t data_bytes = 0;
  for (ListExtent& extent : extents) {
    extent.data_offset = std::exchange(data_bytes, data_bytes + extent.byte_count);
    known.parts.push_back(block.body.get_list().subspan(extent.list_offset, extent.byte_count));
  }
  std::ranges::sort(extents, {}, &ListExtent::list_offset);
  return known;
}

inline void hold_block(BlockStore& store, const BlockPtr& block) {
  store.write_block(block);
  const SignedHeader& header = *block;
  store.append_events(std::array{make_event(BlockState::kHeld, header)}, {&header, 1});
}

/// Writes block, and appends its kHeld and kDelivered events.
inline void save_block(BlockStore& store, const BlockPtr& block) {
  store.write_block(block);
  const SignedHeader& header = *block;
  store.append_events(
      std::array{make_event(BlockState::kHeld, header), make_event(BlockState::kDelivered, header)},
      {&header, 1});
}

inline std::vector<LoggedEvent> read_all_events(DiskBlockStore& store, EventCursor cursor = 0,
                                                std::uint64_t from_height = 0) {
  std::vector<LoggedEvent> events;
  for (EventPage page{.next_cursor = cursor}; !page.is_at_end;) {
    page = store.read_events(page.next_cursor, from_height);
    std::move(page.events.begin(), page.events.end(), std::back_inserter(events));
  }
  return events;
}

/// Returns the unpruned entries of the held log after cursor.
inline std::vector<BlockReference> read_whole_log(BlockStore& store, LogCursor cursor = {}) {
  std::vector<BlockReference> entries;
  for (const LogCursor end = store.get_totals().log_end; cursor != end;) {
    const LogPage page = store.read_log(cursor, end, /*max_entry_count=*/3);
    entries.insert(entries.end(), page.entries.begin(), page.entries.end());
    cursor = page.cursor;
  }
  return entries;
}

/// Everything that a store reports, apart from the contents of its blocks.
struct StoreDump {
  IndexTotals totals;
  std::map<std::string, Bytes, std::less<>> records;
  std::vector<std::pair<std::string, BlockEvent>> events;
  std::vector<BlockReference> held_log;
  std::vector<BlockReference> header_log;
  std::vector<BlockId> side_ids;

  bool operator==(const StoreDump&) const = default;
};

inline StoreDump dump_store(DiskBlockStore& store) {
  const StoredState state = store.load_state(0);
  StoreDump dump{state.totals, state.records};
  for (const LoggedEvent& event : read_all_events(store))
    dump.events.emplace_back(event.event_id, event);
  dump.held_log = read_whole_log(store);
  dump.header_log = store.read_header_log({}, state.totals.header_log_end, SIZE_MAX, 0).entries;
  for (const IndexedBlock& block : store.find_side_blocks(0, INT64_MAX))
    dump.side_ids.push_back(block.block_id);
  return dump;
}

inline bool are_bytes_equal(ByteSpan left, ByteSpan right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end());
}

inline bool has_intact_block(DiskBlockStore& store, const BlockPtr& block) {
  return store.read_header(block->block_id).signature == block->signature &&
         are_bytes_equal(store.read_transaction_list(block->block_id).bytes,
                         block->body.get_list());
}

/// Raises the prune height to at least below_height, and collects all garbage.
inline void prune_store(BlockStore& store, std::uint64_t below_height) {
  store.set_prune_height(std::max(below_height, store.get_totals().prune_height));
  while (store.collect_garbage()) {
  }
}

}  // namespace blockrelay
