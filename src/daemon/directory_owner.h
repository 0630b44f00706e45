// Keeps the files of a data directory accessible to the user that owns it.
#pragma once

#include <string>

namespace blockrelay {

/// If the process is root, permanently takes the user and group of data_directory, unless node.key
/// belongs to root. Then throws InputError for a node's file that is inaccessible because it
/// belongs to another user.
void switch_to_directory_owner(const std::string& data_directory);

}  // namespace blockrelay
