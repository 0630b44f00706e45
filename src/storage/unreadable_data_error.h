// The failure to read an existing file.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// Opening or reading a file has failed for a reason that may be specific to it, such as a bad
/// sector, a wrong btrfs checksum or a wrong owner. The failure can be transient, so it justifies
/// replacing the file with a verified copy, but never deleting it.
class UnreadableDataError : public StorageError {
 public:
  using StorageError::StorageError;
};

/// Follows the error of a file that startup must read.
constexpr std::string_view kUnreadableFileAdvice =
    "the file may contain a held block, so make it readable, or move it out of the directory to "
    "fetch that block from a peer";

}  // namespace blockrelay
