#include "storage/store_repair.h"

#include <fmt/core.h>

#include "index/records.h"
#include "storage/index_schema.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {

void recover_store(const std::string& data_directory, FileSystem& file_system) {
  IndexWriter({data_directory}, file_system, /*repairs_log=*/true)
      .write_record(IndexWriter::UpdateKind::kReclaim, kAdoptionRecord, Bytes{1});
}

void wipe_store(const std::string& data_directory, bool keeps_blocks, FileSystem& file_system) {
  // A repair could lose a revocation, or mistake an unmounted directory for an empty one.
  IndexWriter writer({data_directory}, file_system);
  // The files go first, because the disk may be full.
  std::vector<std::string> paths;
  for (const std::string& directory : {data_directory + "/blocks", data_directory + "/pool"}) {
    if (keeps_blocks || file_system.resolve_path(directory).empty()) continue;
    file_system.visit_directory(directory, [&](std::string_view name) {
      for (const char* suffix : {".block", ".references", ".incoming", ".log"}) {
        if (name.ends_with(suffix)) paths.push_back(fmt::format("{}/{}", directory, name));
      }
    });
  }
  for (const std::string& path : paths) file_system.remove_file(path);
  writer.clear_index({{kProducersRecord, writer.read_record(kProducersRecord)},
                      {kOwnerRecord, writer.read_record(kOwnerRecord)},
                      {kAdoptionRecord, Bytes{1}}});
}

std::vector<BlockId> adopt_block_files(BlockDirectory& directory, IndexReader& store,
                                       const Hash& chain_id) {
  const IndexTotals totals = store.get_totals();
  std::map<BlockReference, SignedHeader> headers_by_block;
  std::vector<BlockId> deleted_ids;
  directory.scan_files([&](const BlockId& block_id) {
    const std::optional<StoredBlock> entry = store.find_entry(block_id);
    if (entry && entry->availability == Availability::kStored) return;
    if (entry && entry->availability != Availability::kAbsent)
      return deleted_ids.push_back(block_id);
    try {
      const auto file = directory.open_block(block_id);
      const SignedHeader& header = file->get_signed_header();
      if (header.header.chain_id != chain_id) {
        throw StorageError(fmt::format(
            "blocks/{}.block has chain_id={}, but the configured chain has chain_id={}; correct "
            "the chain name or move that file away",
            to_hex(block_id), to_hex(header.header.chain_id), to_hex(chain_id)));
      }
      const bool is_final = totals.finalized && header.header.height <= totals.finalized->height;
      if (header.header.height < totals.prune_height || (is_final && !entry) ||
          !verify_header_signature(header)) {
        return;
      }
      file->read_block();
      directory.sync_block(block_id);
      headers_by_block.emplace(get_block_reference(header), header);
    } catch (const DamagedBlockError&) {
      // The file contains no valid block.
    } catch (const std::bad_alloc&) {
      throw UnreadableDataError(
          fmt::format("the memory limit is too low to verify blocks/{}.block", to_hex(block_id)));
    }
  });
  // A child of a rejected block inherits the rejection with its header, and so gets no event.
  std::vector<SignedHeader> headers;
  for (const auto& [block, header] : headers_by_block) headers.push_back(header);
  store.append_events({}, headers);
  std::vector<BlockEvent> events;
  for (const auto& [header, block_id, signature] : headers) {
    const std::optional<StoredBlock> entry = store.find_entry(block_id);
    if (!entry || entry->availability == Availability::kAbsent)
      events.push_back({BlockState::kHeld, block_id, header.parent_id, header.height});
  }
  store.append_events(events, headers);
  return deleted_ids;
}

}  // namespace blockrelay
