// Ties a block directory that is a link or a mount to one data directory.
#pragma once

#include <mutex>

#include "storage/file_system.h"

namespace blockrelay {

/// Keeps two files, each of which contains a path:
/// - `owner`, in a block directory that is a link or a mount, names the data directory.
/// - `blocks-mount`, in the data directory, names the mount point of the block directory if that
///   is not the data directory's.
/// Thread safety: all functions may run concurrently.
class BlockDirectoryBinding {
 public:
  /// Both directories must be locked. Throws StorageError if another data directory still uses the
  /// block directory, or if the block directory's file system is not mounted.
  BlockDirectoryBinding(FileSystem& file_system, const std::string& data_directory,
                        const std::string& block_directory, bool has_index);

  /// Call after a wipe of the blocks and the index, which leaves nothing on the file system in use.
  static void remove_mount_file(FileSystem& file_system, const std::string& data_directory);

  /// Brings the files up to date. Must succeed before a block is saved. Throws StorageError.
  void write_files();

 private:
  struct PathFile {
    std::string directory;
    std::string name;
    /// Empty for an absent file.
    std::string saved_contents;
    std::string expected_contents;

    std::string get_path() const { return directory + "/" + name; }
  };

  void read_file(PathFile& file);
  void write_file(PathFile& file);
  bool has_other_owner(const std::string& resolved_data_directory,
                       const std::string& resolved_block_directory);

  FileSystem& file_system_;
  std::mutex mutex_;
  PathFile owner_file_;
  PathFile mount_file_;
};

}  // namespace blockrelay
