// Keeps the files of a data directory accessible to the user that owns it.
#pragma once

#include <string>

namespace blockrelay {

enum class DirectoryUse { kInitialize, kRun };

/// Throws InputError if root would create files in another user's node, or if a file that use
/// opens is inaccessible because it belongs to another user.
void check_directory_owner(const std::string& data_directory, DirectoryUse use);

}  // namespace blockrelay
