// The computation of a BlockAssembly, as a sequence of steps that each run in one job.
#pragma once

#include "compact/body_decoder.h"

namespace blockrelay {

/// What has arrived since the previous step.
struct StepInput {
  /// Set if there are symbols.
  StreamLayout layout;
  std::vector<IndexedSymbol> manifest_symbols;
  /// Only after a step has reported the manifest.
  std::vector<IndexedSymbol> body_symbols, check_symbols;
  Bytes id_sample;
  /// Allows the step to prepare and run the body's decoder.
  bool decodes_body = false;
  /// The manifest of an earlier step is matched again, with pool.
  bool repeats_match = false;
  std::vector<Hash> chunk_roots;
  std::vector<FetchedShortIds> short_ids;
  std::vector<FetchedTransactions> transactions;
  /// Set if there are manifest symbols, short IDs or an ID sample, or with repeats_match.
  std::shared_ptr<const PoolSnapshot> pool;
  SegmentContext segment;
};

struct StreamProgress {
  /// The object that is being decoded, and the total number of symbols that it requires.
  StreamObject object = StreamObject::kManifest;
  std::size_t required_count = 0;
  /// The manifest is checked, so some body indexes are check symbols, which required_count
  /// excludes.
  bool has_check_symbols = false;
  /// While this is not 0, the matches wait for at least so many further check symbols, the body
  /// cannot be decoded, and required_count is an estimate.
  std::size_t missing_check_count = 0;
  std::optional<double> sampled_miss_fraction;
  bool is_decoder_prepared = false;
  bool has_failed = false;
  std::size_t used_manifest_symbol_count = 0;
  std::size_t used_body_symbol_count = 0;
};

struct StepResult {
  PartialBlockChanges changes;
  StreamProgress stream;
  std::shared_ptr<const PartialList> partial_list;
  BlockPtr block;
  /// Keeps the ScatteredList::decoded_list of block until the listener has returned.
  BlockPtr decoded_segment;
  std::string invalid_reason;
  bool is_out_of_memory = false;
};

/// Thread safety: one call at a time.
class Reconstructor {
 public:
  virtual ~Reconstructor() = default;
  /// A result with a block or an invalid_reason is the last. Throws std::bad_alloc, after which
  /// the object can only be destroyed.
  virtual StepResult run_step(StepInput input) = 0;
};

std::unique_ptr<Reconstructor> create_reconstructor(const SignedHeader& signed_header);

/// Called once, inside the assembly's first job.
using ReconstructorFactory = std::function<std::unique_ptr<Reconstructor>(const SignedHeader&)>;

/// Like create_block_assembly, with another computation, such as the simulator's cost model.
std::unique_ptr<BlockAssembly> create_custom_assembly(const SignedHeader& header,
                                                      AssemblyContext context,
                                                      ReconstructorFactory factory);

}  // namespace blockrelay
