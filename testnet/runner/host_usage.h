// Measurements of the host that runs the node processes.
#pragma once

#include <filesystem>

#include "testnet/report/observations.h"

namespace blockrelay::testnet {

/// Returns the CPU times of the cores in the affinity mask, and the UDP packets that the host
/// dropped at full receive buffers.
ResourceUsage read_host_usage();

/// Returns the time for writer_count threads to write and fsync contents at once, each to its own
/// new file in directory.
Duration measure_concurrent_save(const std::filesystem::path& directory, std::size_t writer_count,
                                 ByteSpan contents);

}  // namespace blockrelay::testnet
