#include "storage/recovery.h"

#include <algorithm>

#include <fmt/core.h>

#include "index/records.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

std::vector<BlockReference> find_missing_files(BlockDirectory& directory, IndexReader& reader,
                                               const LogCursor& log_end) {
  constexpr std::size_t kPageEntryCount = 512;
  std::vector<BlockReference> missing_blocks;
  for (LogCursor cursor; cursor != log_end;) {
    const LogPage page = reader.read_log(cursor, log_end, kPageEntryCount);
    for (const BlockReference& block : page.entries) {
      if (!directory.has_block_file(block.block_id)) missing_blocks.push_back(block);
    }
    if (std::exchange(cursor, page.cursor) == page.cursor) {
      throw StorageError(fmt::format("the index's held log ends at entry_count={}; {}",
                                     cursor.entry_count, kIndexRepairAdvice));
    }
  }
  // A restored block has several entries.
  std::ranges::sort(missing_blocks);
  missing_blocks.erase(std::unique(missing_blocks.begin(), missing_blocks.end()),
                       missing_blocks.end());
  return missing_blocks;
}

/// Returns the rejections below below_height, except those that the latest index also had for the
/// same block or an ancestor: no held block descends from these.
std::vector<BlockId> list_outdated_rejections(const IndexGeneration& generation,
                                              IndexReader& reader, std::uint64_t below_height) {
  std::vector<BlockId> block_ids = reader.list_rejection_roots(0, below_height);
  // Keeps the cost of nested rejections linear.
  std::map<BlockId, bool> is_current_by_id;
  for (const BlockId& block_id : generation.read_latest_rejections())
    is_current_by_id[block_id] = true;
  std::erase_if(block_ids, [&](const BlockId& block_id) {
    std::vector<BlockId> ancestor_ids;
    bool is_current = false;
    for (auto entry = reader.find_entry(block_id);
         entry && entry->availability == Availability::kRejected;
         entry = reader.find_entry(entry->parent_id)) {
      if (is_current_by_id.contains(entry->block_id)) {
        is_current = is_current_by_id.at(entry->block_id);
        break;
      }
      ancestor_ids.push_back(entry->block_id);
    }
    for (const BlockId& ancestor_id : ancestor_ids) is_current_by_id[ancestor_id] = is_current;
    return is_current;
  });
  return block_ids;
}

/// Any file may have been saved after an undo, a rebuild or a restore that a stale index lacks, so
/// that index loses the prunes and rejections that would delete one.
void undo_stale_decisions(BlockDirectory& directory, IndexGeneration& generation,
                          IndexWriter& writer, IndexReader& reader) {
  const IndexTotals totals = writer.get_totals();
  std::uint64_t prune_height = totals.prune_height;
  // Each block follows its ancestors.
  std::vector<BlockId> rejected_ids;
  std::set<BlockId> visited_ids;
  const auto add_rejected_ancestry = [&](const BlockId& block_id) {
    std::vector<BlockId> ancestor_ids;
    for (auto entry = reader.find_entry(block_id);
         entry && entry->availability == Availability::kRejected &&
         visited_ids.insert(entry->block_id).second;
         entry = reader.find_entry(entry->parent_id)) {
      // The undo of an ancestor covers a header that was never held.
      if (entry->held_sequence != 0) ancestor_ids.push_back(entry->block_id);
    }
    rejected_ids.insert(rejected_ids.end(), ancestor_ids.rbegin(), ancestor_ids.rend());
  };
  // The peers' headers may connect a file above a gap to any lower rejection.
  std::uint64_t gap_height = 0;
  const auto add_gap_below = [&](std::uint64_t height, const BlockId& parent_id) {
    if (height == 0 || parent_id == totals.root.block_id) return;
    const std::optional<StoredBlock> parent = reader.find_entry(parent_id);
    if (parent && parent->state != BlockState::kHeld) return;
    if (directory.has_block_file(parent_id)) {
      try {
        if (!parent || parent->availability != Availability::kStored)
          directory.open_block(parent_id);
        return;  // The parent's file adds any gap below it.
      } catch (const DamagedBlockError&) {
        // The file names no parent, so it is a gap itself.
      }
    }
    gap_height = std::max(gap_height, height - 1);
  };
  const auto protect_file = [&](const BlockId& block_id) {
    const std::optional<StoredBlock> entry = reader.find_entry(block_id);
    if (entry && entry->availability == Availability::kStored) {
      if (entry->state == BlockState::kHeld) add_gap_below(entry->height, entry->parent_id);
      return;
    }
    try {
      const Header header = directory.open_block(block_id)->get_signed_header().header;
      writer.check_chain_id(header.chain_id);
      prune_height = std::min(prune_height, header.height);
      add_rejected_ancestry(entry ? block_id : header.parent_id);
      add_gap_below(header.height, header.parent_id);
    } catch (const DamagedBlockError&) {
      // The file contains no block to protect.
    }
  };
  if (totals.prune_height > 0 || totals.max_refused_height > 0) {
    for (const std::string& path : directory.scan_files([](const BlockId&) {})) {
      directory.resolve_temporary_file(path);
    }
    directory.scan_files(protect_file);
  }
  std::ranges::for_each(list_outdated_rejections(generation, reader, gap_height),
                        add_rejected_ancestry);
  const auto undo_decisions = [&](IndexUpdater& updater) {
    updater.set_prune_height(prune_height);
    for (const BlockId& block_id : rejected_ids) updater.undo_rejection(block_id);
  };
  // The peers' cursors may have passed blocks that the index refused.
  writer.update_index(IndexWriter::UpdateKind::kDecision, undo_decisions,
                      {{kCursorsRecord, {}}, {kHeaderCursorsRecord, {}}});
}

/// Returns the header if the file contains a valid block that is not below the prune height.
std::optional<SignedHeader> verify_block_file(BlockDirectory& directory, IndexWriter& writer,
                                              const BlockId& block_id) {
  try {
    const auto file = directory.open_block(block_id);
    const SignedHeader& header = file->get_signed_header();
    if (!verify_header_signature(header)) return std::nullopt;
    // The prune height does not apply to the files of another chain.
    writer.check_chain_id(header.header.chain_id);
    if (header.header.height < writer.get_totals().prune_height) return std::nullopt;
    file->read_block();
    return header;
  } catch (const DamagedBlockError&) {
    return std::nullopt;
  }
}

/// A file without an index entry comes from an interrupted save, or is newer than a restored index.
/// In the second case the block was reported as held, so it must not be removed.
void adopt_block_files(BlockDirectory& directory, GarbageFiles& garbage_files, IndexWriter& writer,
                       IndexReader& reader, std::span<const BlockId> block_ids,
                       bool is_index_stale) {
  const std::optional<BlockReference> finalized = writer.get_totals().finalized;
  std::vector<SignedHeader> headers;
  for (const BlockId& block_id : block_ids) {
    const std::optional<StoredBlock> entry = reader.find_entry(block_id);
    std::optional<SignedHeader> header;
    try {
      if (!entry || entry->availability == Availability::kAbsent) {
        header = verify_block_file(directory, writer, block_id);
      }
    } catch (const std::bad_alloc&) {
      // A start without the block would answer 404 for it, and end a stale index's exemptions.
      throw UnreadableDataError(
          fmt::format("the memory limit is too low to verify blocks/{}.block", to_hex(block_id)));
    }
    if (!header) {
      garbage_files.remove_block(block_id);
    } else if (entry || is_index_stale || !finalized || header->header.height > finalized->height) {
      // Finality refuses any other block. Its file stays, because a checkpoint can reset finality.
      // A stale index may predate such a reset, a rebuild or a wipe.
      directory.sync_block(block_id);
      headers.push_back(std::move(*header));
    }
  }
  std::stable_sort(headers.begin(), headers.end(), [](const auto& left, const auto& right) {
    return left.header.height < right.header.height;
  });
  std::vector<BlockEvent> events;
  for (const auto& [header, block_id, signature] : headers) {
    events.push_back({BlockState::kHeld, block_id, header.parent_id, header.height});
  }
  writer.update_index(IndexWriter::UpdateKind::kDecision,
                      [&](IndexUpdater& updater) { updater.append_events(events, headers); });
}

std::vector<BlockReference> reconcile_files(BlockDirectory& directory, GarbageFiles& garbage_files,
                                            IndexWriter& writer, IndexReader& reader,
                                            bool is_index_stale) {
  const IndexTotals totals = writer.get_totals();
  // The XOR of the IDs in the directory and in the index. If all cancel, no file needs a lookup.
  BlockId difference{};
  const auto toggle_id = [&](const BlockId& block_id) {
    std::ranges::transform(difference, block_id, difference.begin(), std::bit_xor<std::uint8_t>());
  };
  reader.visit_blocks_with_contents(toggle_id);
  for (const std::string& path : directory.scan_files(toggle_id)) {
    if (const auto block_id = directory.resolve_temporary_file(path)) toggle_id(*block_id);
  }
  if (difference == BlockId{}) return {};

  std::uint64_t held_file_count = 0;
  std::vector<BlockId> unindexed_ids;
  directory.scan_files([&](const BlockId& block_id) {
    if (reader.has_contents(block_id)) {
      ++held_file_count;
    } else {
      unindexed_ids.push_back(block_id);
    }
  });
  std::sort(unindexed_ids.begin(), unindexed_ids.end());
  adopt_block_files(directory, garbage_files, writer, reader, unindexed_ids, is_index_stale);
  garbage_files.cancel_obsolete_removals(reader);
  if (held_file_count == totals.held_count) return {};
  return find_missing_files(directory, reader, totals.log_end);
}

}  // namespace

std::vector<BlockReference> recover_blocks(BlockDirectory& directory, IndexGeneration& generation,
                                           GarbageFiles& garbage_files, IndexWriter& writer,
                                           IndexReader& reader) {
  try {
    const bool is_index_stale = generation.is_index_stale();
    if (is_index_stale) undo_stale_decisions(directory, generation, writer, reader);
    std::vector<BlockReference> missing_blocks =
        reconcile_files(directory, garbage_files, writer, reader, is_index_stale);
    // This is the last step, so that the start after an interruption repeats the others.
    if (is_index_stale) generation.adopt_stale_index(writer);
    return missing_blocks;
  } catch (const UnreadableDataError& error) {
    throw StorageError(fmt::format("{}; {}", error.what(), kUnreadableFileAdvice));
  }
}

}  // namespace blockrelay
