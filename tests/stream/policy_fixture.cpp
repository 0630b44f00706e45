#include "tests/stream/policy_fixture.h"

#include "tests/support/blocks.h"

namespace blockrelay {

void PolicyFixture::store_symbols(std::uint32_t substream, std::uint32_t begin, std::uint32_t end) {
  static const auto batch =
      Batch::sign_round(make_test_key(), {}, 0, Bytes(kBatchSymbolCount * kSymbolBytes))[0];
  for (std::uint32_t position = begin; position < end; ++position) {
    const std::uint32_t batch_index = state.geometry.get_batch_index({substream, position});
    if (!state.symbols.find_batch(batch_index)) state.symbols.add_batch(batch_index, batch);
    state.symbols.mark_held(now, {substream, position});
  }
  state.last_symbol_times[get_stripe(substream)] = now;
}

}  // namespace blockrelay
