// The failure of a read at the storage medium.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// EIO, with which Linux reports a bad sector, and btrfs and ZFS a wrong checksum. It can also be
/// transient, so it justifies replacing a file with a verified copy, but never deleting it.
class UnreadableDataError : public StorageError {
 public:
  using StorageError::StorageError;
};

}  // namespace blockrelay
