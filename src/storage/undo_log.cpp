#include "storage/undo_log.h"

#include <algorithm>
#include <set>
#include <sstream>

#include <fmt/core.h>

#include "base/parse_number.h"
#include "crypto/sha256.h"
#include "index/records.h"

namespace blockrelay {
namespace {

using UndoMap = UndoLog::UndoMap;

constexpr std::string_view kUndosRecord = "undos";
constexpr std::string_view kRebuildName = "rebuild";
/// Lowers no prune height. It keeps the sequence number of a superseded undo from being reused.
constexpr std::uint64_t kNeutralTarget = UINT64_MAX;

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

std::string format_undo(const UndoMap::value_type& undo) {
  const auto& [sequence, target] = undo;
  if (const auto* block_id = std::get_if<BlockId>(&target)) {
    return fmt::format("{}-{}", sequence, to_hex(*block_id));
  }
  if (const auto* height = std::get_if<std::uint64_t>(&target)) {
    return fmt::format("{}-{}", sequence, *height);
  }
  return fmt::format("{}-{}", sequence, kRebuildName);
}

/// Returns nothing for a text that format_undo does not generate.
std::optional<UndoMap::value_type> parse_undo(std::string_view text) {
  const std::size_t separator_offset = text.find('-');
  if (separator_offset == std::string_view::npos) return std::nullopt;
  const std::string_view target = text.substr(separator_offset + 1);
  try {
    const std::uint64_t sequence = parse_unsigned("sequence", text.substr(0, separator_offset));
    if (target == kRebuildName) return UndoMap::value_type(sequence, IndexRebuild());
    if (target.size() == 2 * sizeof(BlockId)) {
      return UndoMap::value_type(sequence, parse_hex_array<sizeof(BlockId)>("block_id", target));
    }
    return UndoMap::value_type(sequence, parse_unsigned("prune_height", target));
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::string format_record(const UndoMap& undos) {
  std::string record;
  for (const auto& undo : undos) record += format_undo(undo) + " ";
  return record;
}

std::uint64_t get_last_sequence(const UndoMap& undos) {
  return undos.empty() ? 0 : undos.rbegin()->first;
}

/// An index that lacks an undo also lacks the later ones, so a height is redundant if a later one
/// is no greater.
void remove_redundant_undos(UndoMap& undos) {
  const std::uint64_t last_sequence = get_last_sequence(undos);
  std::uint64_t min_later_height = kNeutralTarget;
  for (auto undo = undos.end(); undo != undos.begin();) {
    const auto* height = std::get_if<std::uint64_t>(&(--undo)->second);
    if (!height) continue;
    if (*height < min_later_height) {
      min_later_height = *height;
    } else if (undo->first != last_sequence) {
      undo = undos.erase(undo);
    }
  }
}

/// Returns the undos without which the index would delete a block file, ancestors first.
std::vector<UndoTarget> find_required_undos(BlockDirectory& directory, IndexReader& reader) {
  std::uint64_t min_height = kNeutralTarget;
  std::set<BlockReference> rejected_blocks;
  const auto add_rejected_ancestry = [&](BlockId block_id) {
    while (const std::optional<StoredBlock> entry = reader.find_entry(block_id)) {
      if (entry->availability != Availability::kRejected) return;
      if (!rejected_blocks.insert({entry->height, block_id}).second) return;
      block_id = entry->parent_id;
    }
  };
  directory.scan_files([&](const BlockId& block_id) {
    const std::optional<StoredBlock> entry = reader.find_entry(block_id);
    if (entry && entry->availability == Availability::kStored) return;
    try {
      const auto header = directory.open_block(block_id)->get_signed_header().header;
      min_height = std::min(min_height, header.height);
      add_rejected_ancestry(entry ? block_id : header.parent_id);
    } catch (const DamagedBlockError&) {
      // recover_blocks removes the file.
    }
  });
  std::vector<UndoTarget> targets{min_height};
  for (const BlockReference& block : rejected_blocks) targets.emplace_back(block.block_id);
  return targets;
}

bool has_block_files(BlockDirectory& directory) {
  bool has_files = false;
  directory.scan_files([&](const BlockId&) { has_files = true; });
  return has_files;
}

void apply_undo(IndexUpdater& updater, const UndoTarget& target) {
  if (const auto* block_id = std::get_if<BlockId>(&target)) {
    updater.undo_rejection(*block_id);
  } else if (const auto* height = std::get_if<std::uint64_t>(&target)) {
    updater.set_prune_height(std::min(*height, updater.get_totals().prune_height));
  }
}

}  // namespace

UndoLog::UndoLog(FileSystem& file_system, const std::string& data_directory,
                 std::string block_directory)
    : file_system_(file_system),
      path_(std::move(block_directory)),
      suffix_(read_file_suffix(file_system, data_directory)) {}

void UndoLog::recover_undos(BlockDirectory& directory, IndexWriter& writer, IndexReader& reader) {
  undos_.clear();
  std::istringstream record(reader.read_text_record(kUndosRecord));
  for (std::string text; record >> text;) {
    if (const auto undo = parse_undo(text)) undos_.insert(*undo);
  }
  files_.clear();
  file_system_.visit_directory(path_, [&](std::string_view name) {
    if (!name.ends_with(suffix_)) return;
    name.remove_suffix(suffix_.size());
    if (const auto undo = parse_undo(name)) files_.insert(*undo);
  });

  const bool is_index_empty = writer.get_totals().event_sequence == 0;
  const std::uint64_t index_sequence = get_last_sequence(undos_);
  std::vector<UndoTarget> targets;
  for (auto file = files_.upper_bound(index_sequence); file != files_.end(); ++file) {
    undos_.insert(*file);
    if (!std::holds_alternative<IndexRebuild>(file->second)) {
      targets.push_back(file->second);
    } else if (!is_index_empty) {
      std::ranges::copy(find_required_undos(directory, reader), std::back_inserter(targets));
    }
  }
  if (is_index_empty && has_block_files(directory)) {
    undos_.emplace(get_last_sequence(undos_) + 1, IndexRebuild());
  }
  has_pending_files_ = !std::ranges::equal(undos_, files_);
  if (get_last_sequence(undos_) == index_sequence) return;

  const auto repeat_undos = [&](IndexUpdater& updater) {
    const auto try_undo = [&](const UndoTarget& target) {
      try {
        apply_undo(updater, target);
        return true;
      } catch (const DecisionError&) {
        // This index is older than the block, or an ancestor is still rejected.
        return false;
      }
    };
    // An ancestor's latest undo may follow that of its descendant.
    std::vector<UndoTarget> remaining_targets = targets;
    while (std::erase_if(remaining_targets, try_undo) > 0) {
    }
  };
  const std::string new_record = format_record(undos_);
  // The peers' cursors may have passed blocks that the index refused.
  writer.update_index(IndexWriter::UpdateKind::kDecision, repeat_undos,
                      {{kUndosRecord, to_byte_span(new_record)}, {kCursorsRecord, {}}});
}

void UndoLog::commit_undo(IndexWriter& writer, const UndoTarget& target) {
  const std::lock_guard lock(decision_mutex_);
  UndoMap undos = undos_;
  undos.emplace(get_last_sequence(undos) + 1, target);
  commit_decision(writer, std::move(undos),
                  [&](IndexUpdater& updater) { apply_undo(updater, target); });
}

void UndoLog::commit_rejection(IndexWriter& writer, const BlockId& block_id) {
  const std::lock_guard lock(decision_mutex_);
  UndoMap undos = undos_;
  for (auto& [sequence, target] : undos) {
    if (target == UndoTarget(block_id)) target = kNeutralTarget;
  }
  commit_decision(writer, std::move(undos),
                  [&](IndexUpdater& updater) { updater.reject_block(block_id); });
}

void UndoLog::commit_prune(IndexWriter& writer, std::uint64_t below_height) {
  const std::lock_guard lock(decision_mutex_);
  UndoMap undos = undos_;
  for (auto& [sequence, target] : undos) {
    if (auto* height = std::get_if<std::uint64_t>(&target)) {
      *height = std::max(*height, below_height);
    }
  }
  commit_decision(writer, std::move(undos),
                  [&](IndexUpdater& updater) { updater.set_prune_height(below_height); });
}

void UndoLog::commit_decision(IndexWriter& writer, UndoMap undos,
                              const std::function<void(IndexUpdater&)>& update) {
  if (undos == undos_) return writer.update_index(IndexWriter::UpdateKind::kDecision, update);
  remove_redundant_undos(undos);
  const std::string record = format_record(undos);
  {
    const std::lock_guard lock(file_mutex_);
    writer.update_index(IndexWriter::UpdateKind::kDecision, update,
                        {{kUndosRecord, to_byte_span(record)}});
    undos_ = std::move(undos);
    has_pending_files_ = true;
  }
  try {
    write_pending_files();
  } catch (const StorageError&) {
    // The next save repeats it and reports the error.
  }
}

void UndoLog::write_pending_files() {
  const std::lock_guard lock(file_mutex_);
  if (!has_pending_files_) return;
  for (const auto& undo : undos_) {
    const auto file = files_.find(undo.first);
    if (file == files_.end()) {
      file_system_.open_file(get_file_path(undo), OpenMode::kReadWrite);
      files_.insert(undo);
    } else if (*file != undo) {
      // A missing file, which an operator has deleted, would make every rename fail.
      file_system_.open_file(get_file_path(*file), OpenMode::kReadWrite);
      file_system_.rename_file(get_file_path(*file), get_file_path(undo));
      file->second = undo.second;
    }
  }
  file_system_.sync_directory(path_);
  const std::size_t file_count = files_.size();
  for (auto file = files_.begin(); file != files_.end();) {
    const auto undo = undos_.find(file->first);
    if (undo != undos_.end() && *undo == *file) {
      ++file;
    } else {
      file_system_.remove_file(get_file_path(*file));
      file = files_.erase(file);
    }
  }
  if (files_.size() < file_count) file_system_.sync_directory(path_);
  has_pending_files_ = false;
}

std::string UndoLog::get_file_path(const UndoMap::value_type& undo) const {
  return fmt::format("{}/{}{}", path_, format_undo(undo), suffix_);
}

}  // namespace blockrelay
