#include "storage/undo_log.h"

#include <algorithm>
#include <iterator>
#include <sstream>

#include <fmt/core.h>

#include "base/parse_number.h"
#include "index/records.h"

namespace blockrelay {
namespace {

constexpr std::string_view kUndoNamesRecord = "undo_file_names";
constexpr std::string_view kUndoSuffix = ".undo";

struct Undo {
  std::uint64_t sequence = 0;
  UndoTarget target;
};

std::string format_file_name(const Undo& undo) {
  const BlockId* block_id = std::get_if<BlockId>(&undo.target);
  return fmt::format(
      "{}-{}{}", undo.sequence,
      block_id ? to_hex(*block_id) : std::to_string(std::get<std::uint64_t>(undo.target)),
      kUndoSuffix);
}

/// Returns nothing for a name that format_file_name does not generate.
std::optional<Undo> parse_file_name(std::string_view name) {
  const std::size_t separator_offset = name.find('-');
  if (!name.ends_with(kUndoSuffix) || separator_offset == std::string_view::npos) {
    return std::nullopt;
  }
  name.remove_suffix(kUndoSuffix.size());
  const std::string_view target = name.substr(separator_offset + 1);
  try {
    const std::uint64_t sequence = parse_unsigned("sequence", name.substr(0, separator_offset));
    if (target.size() == 2 * sizeof(BlockId)) {
      return Undo{sequence, parse_hex_array<sizeof(BlockId)>("block_id", target)};
    }
    return Undo{sequence, parse_unsigned("prune_height", target)};
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::vector<std::string> split_names(const std::string& names) {
  std::istringstream stream(names);
  return {std::istream_iterator<std::string>(stream), std::istream_iterator<std::string>()};
}

void apply_undo(IndexUpdater& updater, const UndoTarget& target) {
  if (const BlockId* block_id = std::get_if<BlockId>(&target)) {
    return updater.undo_rejection(*block_id);
  }
  updater.set_prune_height(
      std::min(std::get<std::uint64_t>(target), updater.get_totals().prune_height));
}

}  // namespace

void UndoLog::recover_undos(IndexWriter& writer, IndexReader& reader) {
  pending_names_.clear();
  last_sequence_ = 0;
  for (const std::string& name : split_names(reader.read_text_record(kUndoNamesRecord))) {
    last_sequence_ = parse_file_name(name).value_or(Undo()).sequence;
    if (file_system_.resolve_path(path_ + "/" + name).empty()) pending_names_ += name + " ";
  }
  std::vector<Undo> later_undos;
  file_system_.visit_directory(path_, [&](std::string_view name) {
    const std::optional<Undo> undo = parse_file_name(name);
    if (undo && undo->sequence > last_sequence_) later_undos.push_back(*undo);
  });
  if (later_undos.empty()) return;

  std::ranges::sort(later_undos, {}, &Undo::sequence);
  const auto repeat_undos = [&](IndexUpdater& updater) {
    for (const Undo& undo : later_undos) {
      try {
        apply_undo(updater, undo.target);
      } catch (const DecisionError&) {
        // This index is older than the block.
      }
    }
  };
  const std::string names = pending_names_ + format_file_name(later_undos.back());
  // The peers' cursors may have passed blocks that the index refused.
  writer.update_index(IndexWriter::UpdateKind::kDecision, repeat_undos,
                      {{kUndoNamesRecord, to_byte_span(names)}, {kCursorsRecord, {}}});
  last_sequence_ = later_undos.back().sequence;
}

void UndoLog::commit_undo(IndexWriter& writer, const UndoTarget& target) {
  std::unique_lock lock(mutex_);
  std::string names = pending_names_ + format_file_name({last_sequence_ + 1, target}) + " ";
  writer.update_index(IndexWriter::UpdateKind::kDecision,
                      [&](IndexUpdater& updater) { apply_undo(updater, target); },
                      {{kUndoNamesRecord, to_byte_span(names)}});
  ++last_sequence_;
  pending_names_ = std::move(names);
  lock.unlock();
  try {
    write_pending_files();
  } catch (const StorageError&) {
    // The next save repeats it and reports the error.
  }
}

void UndoLog::write_pending_files() {
  const std::lock_guard lock(mutex_);
  if (pending_names_.empty()) return;
  for (const std::string& name : split_names(pending_names_)) {
    file_system_.open_file(path_ + "/" + name, OpenMode::kReadWrite);
  }
  file_system_.sync_directory(path_);
  pending_names_.clear();
}

}  // namespace blockrelay
