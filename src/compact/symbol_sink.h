// The stream's view of a block that is being reconstructed.
#pragma once

#include <optional>

#include "base/clock.h"
#include "compact/stream_layout.h"

namespace blockrelay {

struct SymbolDemand {
  enum class Phase {
    kAwaitingManifest,  ///< More manifest symbols are required.
    kMatching,          ///< The manifest is being decoded and matched with the pool.
    kAwaitingBody,      ///< More body symbols are required.
    kDecoding,          ///< The symbols suffice, or the block is complete.
    kFailed,            ///< The symbols contradict the header, so only a fetch can make progress.
  };
  Phase phase = Phase::kAwaitingManifest;
  /// The total number of distinct body symbols, including those added. Valid from kAwaitingBody
  /// on. It can rise (redundant symbols) and fall (fetched transactions).
  std::size_t required_body_count = 0;
  /// The share of the body that the pool lacks, as estimated by the job of add_sample.
  std::optional<double> sampled_miss_fraction;
  /// The part of required_body_count that only serves to reach further check symbols. It is
  /// unnecessary if these are among the symbols that are on their way.
  std::size_t check_wait_count = 0;

  /// Returns true if the sample shows that the match would save fewer bytes than its wait costs.
  bool is_pool_useless() const { return sampled_miss_fraction >= 0.85; }
};

/// Every call returns in microseconds; computation runs in jobs. Thread safety: event loop only.
class SymbolSink {
 public:
  virtual ~SymbolSink() = default;
  /// Precedes add_symbol. Called at most once.
  virtual void start_stream(TimePoint now, const StreamLayout& layout) = 0;
  /// sample is an authenticated BlockEncoder::get_sample. A malformed or late one is ignored.
  virtual void add_sample(TimePoint /*now*/, ByteSpan /*sample*/) {}
  /// symbol is authenticated and is not a duplicate. Body symbols may precede the manifest.
  virtual void add_symbol(TimePoint now, StreamObject object, std::size_t symbol_index,
                          const SharedBytes& symbol) = 0;
  /// While is_postponed, a complete manifest is not matched, and the phase stays kMatching.
  virtual void postpone_match(bool /*is_postponed*/) {}
  virtual SymbolDemand get_symbol_demand() const = 0;
};

}  // namespace blockrelay
