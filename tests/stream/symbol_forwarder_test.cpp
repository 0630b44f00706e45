#include "stream/symbol_forwarder.h"

#include "tests/stream/policy_fixture.h"
#include "tests/support/blocks.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

/// The node knows the descriptor of batch 0, and none of its symbols.
struct SymbolForwarderTest : PolicyFixture {
  SymbolForwarderTest() {
    state.symbols.add_batch(0, std::make_shared<Batch>(signed_batch->get_descriptor()));
  }

  /// Passes the whole batch as one run. false_mask selects the symbols that are altered.
  DatagramResult receive_run(unsigned false_mask) {
    std::array<Bytes, kBatchSymbolCount> payloads;
    std::vector<StreamDatagram> run;
    for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot) {
      WireWriter(payloads[slot] = {0}).write_bytes(signed_batch->get_symbol(slot));
      payloads[slot].back() ^= false_mask >> slot & 1;
      run.push_back({{0, state.geometry.get_symbol_number({0, slot}), DatagramType::kSymbol},
                     payloads[slot]});
    }
    new_symbols.clear();
    return forwarder.handle_symbols(now, get_link(0), run, new_symbols);
  }

  TestRandom random{1};
  const std::shared_ptr<Batch> signed_batch = Batch::sign_round(
      make_test_key(), state.stream_id, 0,
      make_random_bytes(random, state.geometry.get_round_symbol_count() * kSymbolBytes))[0];
  SendQueue queue{state};
  BatchCache batch_cache;
  PropagationCounters counters;
  SymbolForwarder forwarder{state, queue, batch_cache, counters};
  SymbolForwarder::NewSymbols new_symbols;
};

TEST_F(SymbolForwarderTest, HoldsExactlyTheAuthenticSymbolsOfARun) {
  EXPECT_EQ(receive_run(0x8101).premature_mask, 0x8101);
  EXPECT_EQ(state.symbols.get_held_mask(0), 0x7efe);
  // A false copy must not overwrite a held symbol, nor an earlier false one block the true symbol.
  EXPECT_EQ(receive_run(0x00f0).premature_mask, 0x00f0);
  EXPECT_EQ(new_symbols.size(), 3U);
  EXPECT_EQ(counters.duplicate_symbol_count, 9U);
  for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot) {
    EXPECT_TRUE(std::ranges::equal(state.symbols.share_symbol({0, slot}).bytes,
                                   signed_batch->get_symbol(slot)));
  }
}

TEST_F(SymbolForwarderTest, AcceptsNothingOfARunThatContradictsItsSendersDescriptor) {
  get_link(0).batches[0].peer_descriptor = LinkBatch::PeerDescriptor::kEqual;
  EXPECT_THROW(receive_run(0x0100), InputError);
  EXPECT_EQ(state.symbols.get_held_mask(0), 0);
  EXPECT_EQ(receive_run(0).premature_mask, 0);
  EXPECT_EQ(new_symbols.size(), kBatchSymbolCount);
}

}  // namespace
}  // namespace blockrelay
