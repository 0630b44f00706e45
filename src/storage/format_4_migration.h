// The files with which format 4 protected its index, and which the commit log replaces.
#pragma once

#include "storage/index_writer.h"

namespace blockrelay {

/// Call for an index of an earlier format, or before creating the log. Throws StorageError if the
/// block directory is not mounted, has another owner, or was used by 0.5.0 beside a commit log.
void check_format_4_files(FileSystem& file_system, const std::string& data_directory, bool has_log);

/// Returns whether the undo files prove that the upgraded index was not a restored one. The files
/// of its pruned and rejected blocks are then only those that a crash has left.
bool was_format_4_index_current(FileSystem& file_system, const std::string& data_directory,
                                IndexWriter& writer);

/// Call once the commit log exists.
void remove_format_4_files(FileSystem& file_system, const std::string& data_directory,
                           IndexWriter& writer);

}  // namespace blockrelay
