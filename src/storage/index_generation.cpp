#include "storage/index_generation.h"

#include <algorithm>
#include <sstream>

#include <fmt/core.h>

#include "base/wire.h"
#include "crypto/sha256.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

constexpr std::string_view kGenerationsRecord = "generations";
/// An index also counts as stale beside blocks from more generations ago, which deletes nothing.
/// Each generation rewrites the list, at 17 bytes per ID.
constexpr std::size_t kMaxGenerationCount = 1'000;

Bytes read_contents(File& file) {
  Bytes contents(file.get_size());
  contents.resize(file.read_bytes(0, contents));
  return contents;
}

/// A directory without a key has the suffix of an empty key.
std::string read_file_suffix(FileSystem& file_system, const std::string& data_directory) {
  constexpr std::size_t kNodeDigitCount = 16;
  const auto file = file_system.open_file(data_directory + "/node.key", OpenMode::kRead);
  const Bytes key = file ? read_contents(*file) : Bytes();
  return fmt::format(".{}.undo", to_hex(compute_sha256({key})).substr(0, kNodeDigitCount));
}

std::string format_record(std::span<const std::string> generation_ids) {
  const std::size_t retained_count = std::min(generation_ids.size(), kMaxGenerationCount);
  std::string record;
  for (const std::string& generation_id : generation_ids.last(retained_count)) {
    record += generation_id + " ";
  }
  return record;
}

/// Returns nothing if the file is missing or unreadable. Ignores an incomplete last ID.
std::optional<std::set<BlockId>> read_block_ids(FileSystem& file_system, const std::string& path) {
  try {
    const auto file = file_system.open_file(path, OpenMode::kRead);
    if (!file) return std::nullopt;
    const Bytes contents = read_contents(*file);
    WireReader reader(contents);
    std::set<BlockId> block_ids;
    for (std::size_t index = 0; index < contents.size() / sizeof(BlockId); ++index) {
      block_ids.insert(reader.read_array<sizeof(BlockId)>("block_id"));
    }
    return block_ids;
  } catch (const UnreadableDataError&) {
    return std::nullopt;
  }
}

void write_block_ids(FileSystem& file_system, const std::string& path,
                     std::span<const BlockId> block_ids) {
  Bytes contents;
  for (const BlockId& block_id : block_ids) WireWriter(contents).write_bytes(block_id);
  // A retry must not reuse the file: after a failed sync, the next one may falsely succeed.
  file_system.remove_file(path);
  const auto file = file_system.open_file(path, OpenMode::kReadWrite);
  file->write_bytes(0, contents);
  file->sync_data();
}

}  // namespace

IndexGeneration::IndexGeneration(FileSystem& file_system, const std::string& data_directory,
                                 std::string block_directory)
    : file_system_(file_system),
      path_(std::move(block_directory)),
      suffix_(read_file_suffix(file_system, data_directory)) {}

void IndexGeneration::load_generations(IndexReader& reader, std::uint64_t first_id) {
  current_id_ = first_id;
  index_ids_.clear();
  std::istringstream record(reader.read_text_record(kGenerationsRecord));
  for (std::string generation_id; record >> generation_id;) index_ids_.push_back(generation_id);
  file_ids_.clear();
  file_system_.visit_directory(path_, [&](std::string_view name) {
    if (!name.ends_with(suffix_)) return;
    name.remove_suffix(suffix_.size());
    file_ids_.emplace_back(name);
  });
}

bool IndexGeneration::is_index_stale() const {
  return std::ranges::any_of(file_ids_, [this](const std::string& generation_id) {
    return std::ranges::count(index_ids_, generation_id) == 0;
  });
}

std::set<BlockId> IndexGeneration::read_latest_rejections() const {
  // Merged copies of the blocks may have had different rejections.
  if (file_ids_.size() != 1) return {};
  return read_block_ids(file_system_, get_file_path(file_ids_.front()))
      .value_or(std::set<BlockId>());
}

void IndexGeneration::adopt_stale_index(IndexWriter& writer) {
  index_ids_.insert(index_ids_.end(), file_ids_.begin(), file_ids_.end());
  const std::string record = format_record(index_ids_);
  writer.update_index(IndexWriter::UpdateKind::kDecision, [](IndexUpdater&) {},
                      {{kGenerationsRecord, to_byte_span(record)}});
}

void IndexGeneration::append_rejection(IndexWriter& writer, IndexReader& reader,
                                       const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  if (!is_written_) return;
  try {
    const std::optional<StoredBlock> entry = reader.find_entry(block_id);
    if (!entry || entry->availability != Availability::kRejected ||
        entry->height < writer.get_totals().root.height) {
      return;
    }
    const auto file =
        file_system_.open_file(get_file_path(file_ids_.front()), OpenMode::kReadWrite);
    const Bytes contents = read_contents(*file);
    if (std::search(contents.begin(), contents.end(), block_id.begin(), block_id.end()) !=
        contents.end()) {
      return;
    }
    file->write_bytes(contents.size() / sizeof(BlockId) * sizeof(BlockId), block_id);
  } catch (const StorageError&) {
    // A rejection must succeed on a full disk.
  }
}

void IndexGeneration::end_generation() {
  const std::lock_guard lock(mutex_);
  ++current_id_;
  is_written_ = false;
}

void IndexGeneration::write_generation(IndexWriter& writer, IndexReader& reader) {
  const std::lock_guard lock(mutex_);
  if (is_written_) return;
  const std::string generation_id = fmt::format("{:016x}", current_id_);
  // The commit precedes the rename, so that an interruption does not make the index stale.
  if (index_ids_.empty() || index_ids_.back() != generation_id) index_ids_.push_back(generation_id);
  writer.write_record(kGenerationsRecord, to_byte_span(format_record(index_ids_)));

  const std::string path = get_file_path(generation_id);
  for (const std::string& file_id : file_ids_) {
    // An operator may have deleted the file.
    if (file_id == generation_id || file_system_.resolve_path(get_file_path(file_id)).empty()) {
      continue;
    }
    file_system_.rename_file(get_file_path(file_id), path);
  }
  file_ids_ = {generation_id};
  // A checkpoint exempts its descendants from a lower rejection.
  const std::vector<BlockId> rejected_ids =
      reader.list_rejection_roots(writer.get_totals().root.height, UINT64_MAX);
  if (read_block_ids(file_system_, path) != std::set(rejected_ids.begin(), rejected_ids.end())) {
    // The file is replaced, because a restore may have given it another owner. After a crash,
    // start-up removes the temporary file like that of an interrupted save.
    const std::string temporary_path = fmt::format("{}/{}.incoming", path_, generation_id);
    write_block_ids(file_system_, temporary_path, rejected_ids);
    file_system_.rename_file(temporary_path, path);
  }
  file_system_.sync_directory(path_);
  is_written_ = true;
}

std::string IndexGeneration::get_file_path(std::string_view generation_id) const {
  return fmt::format("{}/{}{}", path_, generation_id, suffix_);
}

}  // namespace blockrelay
