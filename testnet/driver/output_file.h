// Writes the files of a run.
#pragma once

#include "base/bytes.h"

namespace blockrelay::testnet {

/// Creates or replaces the file and waits until it is on disk, so that its write-back cannot delay
/// a node's fsync later. Throws std::system_error.
void write_synced_file(const std::string& path, ByteSpan contents);

}  // namespace blockrelay::testnet
