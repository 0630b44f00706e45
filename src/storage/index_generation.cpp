#include "storage/index_generation.h"

#include <algorithm>
#include <sstream>

#include <fmt/core.h>

#include "crypto/sha256.h"
#include "index/records.h"

namespace blockrelay {
namespace {

constexpr std::string_view kGenerationsRecord = "generations";
/// An index also counts as stale beside blocks from more generations ago, which deletes nothing.
/// Each generation rewrites the list, at 17 bytes per ID.
constexpr std::size_t kMaxGenerationCount = 1'000;

/// A directory without a key has the suffix of an empty key.
std::string read_file_suffix(FileSystem& file_system, const std::string& data_directory) {
  constexpr std::size_t kNodeDigitCount = 16;
  Bytes key;
  if (const auto file = file_system.open_file(data_directory + "/node.key", OpenMode::kRead)) {
    key.resize(file->get_size());
    key.resize(file->read_bytes(0, key));
  }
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

void IndexGeneration::adopt_stale_index(IndexWriter& writer,
                                        const std::function<void(IndexUpdater&)>& update) {
  index_ids_.insert(index_ids_.end(), file_ids_.begin(), file_ids_.end());
  const std::string record = format_record(index_ids_);
  // The peers' cursors may have passed blocks that the index refused.
  writer.update_index(IndexWriter::UpdateKind::kDecision, update,
                      {{kGenerationsRecord, to_byte_span(record)}, {kCursorsRecord, {}}});
}

void IndexGeneration::end_generation() {
  const std::lock_guard lock(mutex_);
  ++current_id_;
  is_written_ = false;
}

void IndexGeneration::write_generation(IndexWriter& writer) {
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
  // A renamed file is not opened, because a restore may have given it another owner.
  if (file_system_.resolve_path(path).empty()) file_system_.open_file(path, OpenMode::kReadWrite);
  file_system_.sync_directory(path_);
  is_written_ = true;
}

std::string IndexGeneration::get_file_path(std::string_view generation_id) const {
  return fmt::format("{}/{}{}", path_, generation_id, suffix_);
}

}  // namespace blockrelay
