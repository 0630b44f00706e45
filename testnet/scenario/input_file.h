// Reads the files that a user gives to the testnet.
#pragma once

#include "base/bytes.h"

namespace blockrelay::testnet {

/// Returns the contents of the file, decompressed if they are in the xz format. Throws InputError
/// if the file is damaged or the result would exceed max_bytes, and std::system_error if it is
/// unreadable.
Bytes read_input_file(const std::string& path, std::size_t max_bytes);

}  // namespace blockrelay::testnet
