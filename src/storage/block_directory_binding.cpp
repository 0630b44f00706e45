#include "storage/block_directory_binding.h"

#include <climits>

#include <fmt/core.h>

#include "index/block_store.h"

namespace blockrelay {
namespace {

constexpr const char* kMountFileName = "blocks-mount";

}  // namespace

BlockDirectoryBinding::BlockDirectoryBinding(FileSystem& file_system,
                                             const std::string& data_directory,
                                             const std::string& block_directory, bool has_index)
    : file_system_(file_system),
      owner_file_{block_directory, "owner"},
      mount_file_{data_directory, kMountFileName} {
  read_file(owner_file_);
  read_file(mount_file_);
  const std::string resolved_data_directory = file_system.resolve_path(data_directory);
  const std::string resolved_block_directory = file_system.resolve_path(block_directory);
  if (has_other_owner(resolved_data_directory, resolved_block_directory)) {
    throw StorageError(fmt::format(
        "block directory {} is in use by the data directory {}; give this one its own copy of the "
        "blocks, or delete {} if that data directory will never run again",
        quote_text(resolved_block_directory), quote_text(owner_file_.saved_contents),
        quote_text(owner_file_.get_path())));
  }
  const std::string mount_point = file_system.find_mount_point(block_directory);
  // Blocks that were moved or copied have the owner file. A wiped node has its mount point and no
  // index. The mount point alone is not sufficient, because a service manager or a container may
  // bind-mount the underlying directory at that path.
  if (!mount_file_.saved_contents.empty() &&
      (has_index || mount_file_.saved_contents != mount_point) &&
      owner_file_.saved_contents.empty()) {
    throw StorageError(fmt::format(
        "block directory {} lacks its owner file, so it may no longer be on the file system at {}; "
        "mount it, or delete {} to start with the directory's present contents",
        quote_text(block_directory), quote_text(mount_file_.saved_contents),
        quote_text(mount_file_.get_path())));
  }
  // Removes the mount file of a wiped node before the index is created. Otherwise, a start that
  // cannot write the owner file would leave the state that is refused above.
  if (owner_file_.saved_contents.empty()) write_file(mount_file_);
  const bool is_separate_mount = mount_point != file_system.find_mount_point(data_directory);
  if (is_separate_mount) mount_file_.expected_contents = mount_point;
  if (is_separate_mount || resolved_block_directory != resolved_data_directory + "/blocks") {
    owner_file_.expected_contents = resolved_data_directory;
  }
}

void BlockDirectoryBinding::remove_mount_file(FileSystem& file_system,
                                              const std::string& data_directory) {
  const std::string path = data_directory + "/" + kMountFileName;
  if (!file_system.resolve_path(path).empty()) file_system.remove_file(path);
}

bool BlockDirectoryBinding::has_other_owner(const std::string& resolved_data_directory,
                                            const std::string& resolved_block_directory) {
  const std::string& owner = owner_file_.saved_contents;
  try {
    // A data directory that was moved, or whose blocks were copied, is no longer the owner.
    return !owner.empty() && file_system_.resolve_path(owner) != resolved_data_directory &&
           file_system_.resolve_path(owner + "/blocks") == resolved_block_directory;
  } catch (const StorageError&) {
    // The owner is inaccessible, for example to this user. It can share only a linked directory.
    return resolved_block_directory != resolved_data_directory + "/blocks";
  }
}

void BlockDirectoryBinding::write_files() {
  const std::lock_guard lock(mutex_);
  // An interruption must not leave the mount file without the owner file.
  if (mount_file_.expected_contents.empty()) write_file(mount_file_);
  write_file(owner_file_);
  write_file(mount_file_);
}

void BlockDirectoryBinding::read_file(PathFile& file) {
  const std::unique_ptr<File> input = file_system_.open_file(file.get_path(), OpenMode::kRead);
  if (!input) return;
  Bytes contents(PATH_MAX);
  contents.resize(input->read_bytes(0, contents));
  file.saved_contents.assign(contents.begin(), contents.end());
}

void BlockDirectoryBinding::write_file(PathFile& file) {
  if (file.saved_contents == file.expected_contents) return;
  if (file.expected_contents.empty()) {
    file_system_.remove_file(file.get_path());
  } else {
    const auto output = file_system_.open_file(file.get_path(), OpenMode::kReadWrite);
    output->write_bytes(0, to_byte_span(file.expected_contents));
    output->set_size(file.expected_contents.size());
    output->sync_data();
  }
  file_system_.sync_directory(file.directory);
  file.saved_contents = file.expected_contents;
}

}  // namespace blockrelay
