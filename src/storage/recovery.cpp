#include "storage/recovery.h"

#include <algorithm>

#include <fmt/core.h>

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
  return missing_blocks;
}

/// Returns the header if the file contains a valid block that is not below prune_height.
std::optional<SignedHeader> verify_block_file(BlockDirectory& directory, const BlockId& block_id,
                                              std::uint64_t prune_height) {
  try {
    const auto file = directory.open_block(block_id);
    const SignedHeader& header = file->get_signed_header();
    if (header.header.height < prune_height || !verify_header_signature(header))
      return std::nullopt;
    file->read_block();
    return header;
  } catch (const DamagedBlockError&) {
    return std::nullopt;
  }
}

/// A file without an index entry comes from an interrupted save, or is newer than a restored index.
/// In the second case the block was reported as held, so it must not be removed.
void adopt_block_files(BlockDirectory& directory, IndexWriter& writer,
                       std::span<const BlockId> block_ids) {
  const std::uint64_t prune_height = writer.read_prune_height();
  std::vector<SignedHeader> headers;
  for (const BlockId& block_id : block_ids) {
    if (auto header = verify_block_file(directory, block_id, prune_height)) {
      writer.check_chain_id(header->header.chain_id);
      directory.sync_block(block_id);
      headers.push_back(std::move(*header));
    } else {
      directory.remove_block(block_id);
    }
  }
  std::stable_sort(headers.begin(), headers.end(), [](const auto& left, const auto& right) {
    return left.header.height < right.header.height;
  });
  std::vector<BlockEvent> events;
  for (const auto& [header, block_id, signature] : headers) {
    events.push_back({BlockState::kHeld, block_id, header.parent_id, header.height});
  }
  writer.append_events(events, headers);
}

/// Returns the commit count (see Database::run_transaction) if a database header starts at offset.
std::optional<std::uint32_t> read_commit_count(File& file, std::uint64_t offset) {
  constexpr std::string_view kMagic = "SQLite format 3";
  constexpr std::size_t kApplicationIdOffset = 68;
  Bytes header(kApplicationIdOffset + sizeof(std::uint32_t));
  if (file.read_bytes(offset, header) != header.size() ||
      !std::equal(kMagic.begin(), kMagic.end(), header.begin())) {
    return std::nullopt;
  }
  std::uint32_t commit_count = 0;
  for (const std::uint8_t byte : ByteSpan(header).subspan(kApplicationIdOffset)) {
    commit_count = commit_count << 8 | byte;
  }
  return commit_count;
}

void check_log_continues_index(FileSystem& file_system, const std::string& index_path, File& log) {
  // After the headers of the log and its first frame. One sector contains all three headers.
  constexpr std::uint64_t kFirstPageOffset = 32 + 24;
  const std::unique_ptr<File> index = file_system.open_file(index_path, OpenMode::kRead);
  if (!index) return;
  const auto index_count = read_commit_count(*index, 0);
  const auto log_count = read_commit_count(log, kFirstPageOffset);
  if (!index_count || !log_count || static_cast<std::int32_t>(*log_count - *index_count) <= 1)
    return;
  throw StorageError(fmt::format(
      "index {} ends at commit {}, but its -wal file starts at commit {}; to complete a restore, "
      "delete the -wal file",
      quote_text(index_path), *index_count, *log_count));
}

}  // namespace

void recover_write_ahead_log(FileSystem& file_system, const std::string& index_path) {
  const std::unique_ptr<File> file =
      file_system.open_file(index_path + "-wal", OpenMode::kReadWrite);
  Bytes contents(file->get_size());
  if (contents.empty()) return;
  check_log_continues_index(file_system, index_path, *file);
  file->read_bytes(0, contents);
  file->write_bytes(0, contents);
  file->sync_data();
}

void finish_pruning(BlockDirectory& directory, IndexWriter& writer) {
  while (true) {
    const std::vector<BlockId> block_ids = writer.find_newly_pruned_blocks();
    if (block_ids.empty()) return;
    for (const BlockId& block_id : block_ids) directory.remove_block(block_id);
    writer.delete_pruned_rows();
  }
}

std::vector<BlockReference> recover_blocks(BlockDirectory& directory, IndexWriter& writer,
                                           IndexReader& reader) {
  finish_pruning(directory, writer);
  const IndexTotals totals = writer.read_totals();
  const auto is_held = std::bind_front(&IndexReader::has_unpruned_block, &reader);
  // The XOR of the IDs in the directory and in the index. If all cancel, no file needs a lookup.
  BlockId difference{};
  const auto toggle_id = [&](const BlockId& block_id) {
    std::ranges::transform(difference, block_id, difference.begin(), std::bit_xor<std::uint8_t>());
  };
  reader.visit_unpruned_blocks(toggle_id);
  for (const std::string& path : directory.scan_files(toggle_id)) {
    if (const auto block_id = directory.resolve_temporary_file(path, is_held)) toggle_id(*block_id);
  }
  if (difference == BlockId{}) return {};

  std::uint64_t held_file_count = 0;
  std::vector<BlockId> unindexed_ids;
  directory.scan_files([&](const BlockId& block_id) {
    if (is_held(block_id)) {
      ++held_file_count;
    } else {
      unindexed_ids.push_back(block_id);
    }
  });
  std::sort(unindexed_ids.begin(), unindexed_ids.end());
  adopt_block_files(directory, writer, unindexed_ids);
  if (held_file_count == totals.held_count) return {};
  return find_missing_files(directory, reader, totals.log_end);
}

}  // namespace blockrelay
