// The CPU and disk time that the simulator charges. journal/simulator.md has the source of each
// value.
#pragma once

#include "base/jobs.h"

namespace blockrelay::testnet {

// The network thread.
/// The system call, decryption, the protocol's handler and the hash of a symbol.
constexpr Duration kPacketReceiveCost = 4us;
/// The scheduler, encryption and the system call.
constexpr Duration kPacketSendCost = 3us;
/// Charged for every announcement, including duplicates.
constexpr Duration kSignatureCheckCost = 77us;
/// The Merkle proof, and a sixteenth of the round's signature check.
constexpr Duration kDescriptorCheckCost = 7us;
/// One iteration of the event loop, including the wake-up.
constexpr Duration kLoopIterationCost = 20us;
/// From a timer's deadline until the idle thread runs.
constexpr Duration kTimerLatency = 50us;

/// From the start of the process until it dials.
constexpr Duration kProcessStartTime = 30ms;

constexpr std::size_t kNodeCoreCount = 4;

/// A rate applies to Job::byte_count. The serial, parallel and disk parts run in that order.
struct JobCost {
  double fixed_ms = 0.05;
  double serial_ms_per_mb = 0;
  /// CPU time that is divided among cores by the rule of run_in_parallel.
  double parallel_ms_per_mb = 0;
  /// Includes fsync. A node's disk serves one job at a time.
  double disk_fixed_ms = 0;
  double disk_ms_per_mb = 0;
};

constexpr JobCost get_job_cost(JobKind kind) {
  switch (kind) {
    case JobKind::kHashBlock:  // The serial part is the upload of a publish request.
      return {.fixed_ms = 0.3, .serial_ms_per_mb = 0.66, .parallel_ms_per_mb = 1.1};
    case JobKind::kBuildManifest:
      return {.serial_ms_per_mb = 0.19};
    case JobKind::kEncodeSymbols:
      return {.fixed_ms = 0.3, .serial_ms_per_mb = 0.19};
    case JobKind::kSignBatches:
      return {.serial_ms_per_mb = 1.1};
    case JobKind::kMatchPool:
      return {.serial_ms_per_mb = 0.5};
    case JobKind::kPrepareDecoder:
      return {.serial_ms_per_mb = 0.38};
    case JobKind::kRecoverBlock:
      return {.serial_ms_per_mb = 0.12};
    case JobKind::kVerifyChunks:
      return {.serial_ms_per_mb = 0.92};
    case JobKind::kServeChunks:
      return {.serial_ms_per_mb = 0.2};
    case JobKind::kComposeBlock:
      return {.serial_ms_per_mb = 0.15, .parallel_ms_per_mb = 0.35};
    case JobKind::kWriteBlock:
      return {.serial_ms_per_mb = 0.02, .disk_fixed_ms = 2.8, .disk_ms_per_mb = 0.57};
    case JobKind::kWriteExtents:  // The serial part copies the bytes and computes their checksums.
      return {.serial_ms_per_mb = 0.38, .disk_fixed_ms = 2.8, .disk_ms_per_mb = 0.57};
    case JobKind::kReadBlock:
      return {.serial_ms_per_mb = 1.1, .disk_fixed_ms = 0.1, .disk_ms_per_mb = 0.28};
    case JobKind::kUpdateIndex:
      return {.fixed_ms = 0.2, .disk_fixed_ms = 1};
  }
  return {};
}

}  // namespace blockrelay::testnet
