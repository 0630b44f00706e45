// Combines the observations of several hosts.
#pragma once

#include "testnet/report/run_record.h"

namespace blockrelay::testnet {

/// nodes are those that the host has run.
Bytes serialize_host_record(const RunRecord& record, std::span<const NodeIndex> nodes);
/// Adds another host's serialized record to record. A fault starts and ends when the first host
/// starts and ends it. Throws if input is malformed.
void merge_host_record(ByteSpan input, std::span<const NodeIndex> nodes, RunRecord& record);

/// Merges the hosts' histories by time, and keeps each one's order. Of the records that every host
/// writes, the result has the last "end", and otherwise the first.
std::string merge_histories(std::vector<std::string_view> histories);

}  // namespace blockrelay::testnet
