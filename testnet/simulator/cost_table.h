// The CPU and disk time that the simulator charges. journal/simulator.md and
// journal/simulator-calibration.md have the source of each value.
#pragma once

#include "base/jobs.h"

namespace blockrelay::testnet {

/// From a timer's deadline until the idle thread runs.
constexpr Duration kTimerLatency = 50us;
/// The period of a kernel with CONFIG_HZ=250.
constexpr Duration kSchedulerTick = 4ms;
/// From the start of the process until it dials.
constexpr Duration kProcessStartTime = 30ms;
/// A worker's scheduler weight over that of a normal thread; see configure_background_thread.
constexpr double kWorkerWeight = 1;
/// Before its first block, a node has resident buffers for jobs up to this Job::byte_count.
constexpr std::size_t kMaxPrefaultedJobBytes = 64 << 20;

/// A rate applies to Job::byte_count. The serial, parallel and disk parts run in that order.
struct JobCost {
  double fixed_ms = 0.05;
  double serial_ms_per_mb = 0;
  /// CPU time that is divided among cores by the rule of run_in_parallel.
  double parallel_ms_per_mb = 0;
  /// Added to the parallel part above kMaxPrefaultedJobBytes, for the bytes that exceed the node's
  /// largest earlier block.
  double page_fault_ms_per_mb = 0;
  /// Includes fsync. A node's disk serves one job at a time.
  double disk_fixed_ms = 0;
  /// The disk's time for a byte, over its time to write one.
  double disk_write_equivalent = 0;
};

/// The costs on one kind of processor.
struct CostTable {
  /// The system call, decryption, the protocol's handler and the hash of a symbol.
  Duration packet_receive;
  /// The scheduler, encryption and the system call.
  Duration packet_send;
  /// Charged for every announcement, including duplicates.
  Duration signature_check;
  /// The Merkle proof, and a sixteenth of the round's signature check.
  Duration descriptor_check;
  /// One iteration of the event loop, including the wake-up.
  Duration loop_iteration;
  /// Resolves a publish call's handles, copies the block's list and computes its root.
  JobCost handle_gathering;
  /// The rates apply to the bytes of the added and of the removed transactions.
  JobCost pool_update;
  JobCost (*get_job_cost)(JobKind kind);
};

/// A recent server processor with AVX-512 and GFNI.
extern const CostTable kGfniCosts;
/// The virtual cores of a small cloud machine.
extern const CostTable kAvx2Costs;

}  // namespace blockrelay::testnet
