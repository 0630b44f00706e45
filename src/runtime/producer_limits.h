// The migration of the file `producer-limits`, in which formats 3 and 4 kept the ledger's limits.
#pragma once

#include "index/block_store.h"

namespace blockrelay {

/// If the file exists, saves its effect as the ledger's producer set, and deletes it. Each line is
/// `KEY FIRST_HEIGHT LAST_HEIGHT`, or `KEY` alone for a revoked key. Throws InputError if it is
/// malformed.
void migrate_producer_limits(const std::string& data_directory,
                             const std::vector<PublicKey>& configured_keys, BlockStore& store);

}  // namespace blockrelay
