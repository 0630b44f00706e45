#include "storage/format_4_migration.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

/// The IDs of the index's generations. The name of an undo file starts with the latest.
constexpr std::string_view kGenerationsRecord = "generations";

std::vector<std::string> list_undo_files(FileSystem& file_system, const std::string& directory) {
  std::vector<std::string> paths;
  file_system.visit_directory(directory + "/blocks", [&](std::string_view name) {
    if (name.ends_with(".undo")) paths.push_back(fmt::format("{}/blocks/{}", directory, name));
  });
  return paths;
}

}  // namespace

void check_format_4_files(FileSystem& file_system, const std::string& data_directory,
                          bool has_log) {
  if (has_log) {
    if (list_undo_files(file_system, data_directory).empty()) return;
    throw StorageError(fmt::format(
        "{} has a commit log, and also the index and blocks/*.undo of version 0.5.0; delete "
        "blocks/*.commits to continue from that index, or blocks/*.undo to continue from the log",
        quote_text(data_directory)));
  }
  if (const auto file = file_system.open_file(data_directory + "/blocks/owner", OpenMode::kRead)) {
    Bytes owner(file->get_size());
    file->read_bytes(0, owner);
    return check_block_directory_owner(file_system, data_directory, owner);
  }
  if (file_system.resolve_path(data_directory + "/blocks-mount").empty()) return;
  throw StorageError(fmt::format(
      "block directory {} lacks its owner file, so its file system may be absent; mount it, or "
      "delete {} to start with the directory's present contents",
      quote_text(data_directory + "/blocks"), quote_text(data_directory + "/blocks-mount")));
}

bool was_format_4_index_current(FileSystem& file_system, const std::string& data_directory,
                                IndexWriter& writer) {
  const Bytes record = writer.read_record(kGenerationsRecord);
  const std::vector<std::string> paths = list_undo_files(file_system, data_directory);
  if (paths.size() != 1) return false;
  const std::string name = paths[0].substr(paths[0].rfind('/') + 1);
  return std::string(record.begin(), record.end()).ends_with(name.substr(0, name.find('.')) + " ");
}

void remove_format_4_files(FileSystem& file_system, const std::string& data_directory,
                           IndexWriter& writer) {
  writer.write_record(IndexWriter::UpdateKind::kReclaim, kGenerationsRecord, {});
  for (const char* name : {"/blocks-mount", "/blocks/owner", "/index.sqlite-shm"})
    file_system.remove_file(data_directory + name);
  for (const std::string& path : list_undo_files(file_system, data_directory))
    file_system.remove_file(path);
}

}  // namespace blockrelay
