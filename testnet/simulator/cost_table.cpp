#include "testnet/simulator/cost_table.h"

namespace blockrelay::testnet {
namespace {

JobCost get_gfni_job_cost(JobKind kind) {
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
      return {.serial_ms_per_mb = 0.02, .disk_fixed_ms = 2.8, .disk_write_equivalent = 1};
    case JobKind::kWriteExtents:  // The serial part copies the bytes and computes their checksums.
      return {.serial_ms_per_mb = 0.38, .disk_fixed_ms = 2.8, .disk_write_equivalent = 1};
    case JobKind::kFindReferences:  // 83 ns per transaction.
      return {.serial_ms_per_mb = 2.6};
    case JobKind::kReadBlock:
      return {.serial_ms_per_mb = 1.1, .disk_fixed_ms = 0.1, .disk_write_equivalent = 0.5};
    case JobKind::kUpdateIndex:
      return {.fixed_ms = 0.2, .disk_fixed_ms = 1};
  }
  return {};
}

JobCost get_avx2_job_cost(JobKind kind) {
  JobCost cost = get_gfni_job_cost(kind);
  const auto set_rates = [&](double serial, double parallel, double page_fault) {
    cost.serial_ms_per_mb = serial;
    cost.parallel_ms_per_mb = parallel;
    cost.page_fault_ms_per_mb = page_fault;
    return cost;
  };
  switch (kind) {
    case JobKind::kHashBlock:
      return set_rates(0.2, 1.4, 2.4);
    case JobKind::kBuildManifest:
      return set_rates(0.15, 0.15, 0.1);
    case JobKind::kEncodeSymbols:
      return set_rates(0, 1.0, 0);
    case JobKind::kMatchPool:
      return set_rates(0.2, 1.4, 0.2);
    case JobKind::kPrepareDecoder:
      return set_rates(0.1, 1.0, 1.0);
    case JobKind::kRecoverBlock:
      return set_rates(0.05, 0.65, 0);
    default:
      return cost;
  }
}

}  // namespace

const CostTable kGfniCosts{.packet_receive = 4us,
                           .packet_send = 3us,
                           .signature_check = 77us,
                           .descriptor_check = 7us,
                           .loop_iteration = 20us,
                           .handle_gathering = {.serial_ms_per_mb = 0.3, .parallel_ms_per_mb = 0.5},
                           .pool_update = {.serial_ms_per_mb = 2.6},
                           .get_job_cost = get_gfni_job_cost};

const CostTable kAvx2Costs{.packet_receive = 10us,
                           .packet_send = 10us,
                           .signature_check = 77us,
                           .descriptor_check = 7us,
                           .loop_iteration = 30us,
                           .handle_gathering = {.serial_ms_per_mb = 0.3, .parallel_ms_per_mb = 0.5},
                           .pool_update = {.serial_ms_per_mb = 2.6},
                           .get_job_cost = get_avx2_job_cost};

}  // namespace blockrelay::testnet
