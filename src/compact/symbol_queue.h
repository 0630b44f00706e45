// The event loop's half of decoding: it holds symbols and decides when a job should take them.
#pragma once

#include "compact/reconstructor.h"

namespace blockrelay {

class SymbolQueue {
 public:
  explicit SymbolQueue(const Header& header);

  void start_stream(const StreamLayout& layout);
  void add_symbol(StreamObject object, IndexedSymbol symbol);
  /// Moves to input the symbols that are worth a step. Returns whether input needs one for them.
  bool fill_step_input(StepInput& input);
  void handle_step_result(const StreamProgress& progress);

  SymbolDemand get_demand() const;
  /// Returns 0 unless the phase is kAwaitingBody.
  std::size_t count_missing_body_symbols() const;
  bool is_decoder_prepared() const { return progress_.is_decoder_prepared; }

 private:
  struct ObjectQueue {
    std::size_t row_count = 0;
    std::size_t received_count = 0;
    std::vector<IndexedSymbol> symbols;
  };

  void separate_check_symbols();
  bool should_prepare_decoder() const;

  StreamLayout layout_;
  CheckGeometry check_geometry_;
  /// Check symbols are in body_ until the manifest shows that the block has any.
  ObjectQueue manifest_, body_, checks_;
  StreamProgress progress_;
  std::size_t preparation_count_ = 0;
};

}  // namespace blockrelay
