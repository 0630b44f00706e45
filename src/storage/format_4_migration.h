// The files with which format 4 protected its index, and which the commit log replaces.
#pragma once

#include "storage/file_system.h"

namespace blockrelay {

/// Call for an index of an earlier format, or before creating the log. Throws StorageError if the
/// block directory is not mounted, has another owner, or was used by 0.5.0 beside a commit log.
void check_format_4_files(FileSystem& file_system, const std::string& data_directory, bool has_log);

/// Call once the commit log exists.
void remove_format_4_files(FileSystem& file_system, const std::string& data_directory);

}  // namespace blockrelay
