#include "stream/symbol_regenerator.h"
#include "tests/stream/stream_fixture.h"

namespace blockrelay {
namespace {

/// The producer's only peer is kHolder, whose other peer kNeedy lacks more transactions.
struct Regeneration : Stream {
  static constexpr LinkId kHolder = 1, kNeedy = 2;

  void SetUp() override {
    mesh.emplace(3);
    const std::vector<Bytes> transactions = make_random_transactions(random, 20'000);
    block = make_test_block(transactions);
    for (const LinkId index : {kHolder, kNeedy}) {
      const unsigned miss_percent = index == kHolder ? 4 : 7;
      std::vector<Bytes> known = transactions;
      std::erase_if(known, [&](const Bytes&) { return random() % 100 < miss_percent; });
      mesh->nodes[index].pool.add_transactions(make_transaction_list(known));
      mesh->connect_nodes(index - 1, index);
    }
    mesh->reports_losses = false;
    // The producer sends no symbol once its peer has the block.
    mesh->filter = [this](MeshDatagram& datagram) {
      return datagram.sender != kProducer || datagram.tag.type != DatagramType::kSymbol ||
             !mesh->nodes[kHolder].block;
    };
  }

  std::uint64_t get_accepted_count(LinkId index) {
    return mesh->nodes[index].stream->get_counters().accepted_symbol_count;
  }
};

TEST_F(Regeneration, AHolderServesSymbolsThatItNeverReceived) {
  publish_block();
  expect_block_at({kHolder, kNeedy});
  EXPECT_GT(get_accepted_count(kNeedy), get_accepted_count(kHolder));
  EXPECT_TRUE(get_banned_nodes().empty());
}

TEST_F(Regeneration, AnOverloadedHolderWaitsUntilItHasRecovered) {
  MeshNode& holder = mesh->nodes[kHolder];
  publish_block();
  const auto overload_holder = [&] {
    holder.add_scheduling_delay(mesh->now, 1s);
    return mesh->nodes[kNeedy].block != nullptr;
  };
  EXPECT_FALSE(mesh->run_until(overload_holder, 1s));
  EXPECT_NE(holder.block, nullptr);
  expect_block_at({kNeedy});
}

/// A holder that needed no symbol, with one peer that needs 1,000.
struct SymbolRegeneratorTest : testing::Test, JobRunner {
  SymbolRegeneratorTest() {
    state.max_position_counts.body = 10 * kBatchSymbolCount;
    state.links.push_back({.peer_status = {.required_body_symbol_count = 1'000}});
  }

  void submit_job(Job job) override {
    pass_count += job.kind == JobKind::kEncodeSymbols;
    job.run();
    job.complete({});
  }

  /// Stores one descriptor of the body's round, and lets the regenerator react.
  void add_signed_round(std::uint32_t round, bool is_corrupt = false) {
    const StreamGeometry& geometry = state.geometry;
    Bytes symbols(geometry.get_round_symbol_count() * kSymbolBytes);
    encoder.encode_object(StreamObject::kBody, round * geometry.get_round_symbol_count(), symbols);
    symbols.back() ^= is_corrupt;
    const std::uint32_t stream_round = geometry.get_first_round(StreamObject::kBody) + round;
    const auto batches = Batch::sign_round(make_test_key(), state.stream_id, stream_round, symbols);
    state.symbols.add_batch(stream_round * geometry.stripe_count,
                            std::make_shared<Batch>(batches[0]->get_descriptor()));
    regenerator.start_pass_if_needed({});
  }

  TestRandom random{1};
  const BlockPtr block = make_test_block(make_random_transactions(random, 8'000));
  const BlockEncoder encoder{block};
  StreamState state{{}, 0, {*block, encoder.get_layout()}};
  int pass_count = 0;
  std::size_t batch_count = 0;
  SymbolRegenerator regenerator{
      state, *this, block, /*own_need=*/0,
      [this](TimePoint, std::uint32_t, const auto& batches) { batch_count += batches.size(); }};
};

TEST_F(SymbolRegeneratorTest, SingleSignedRoundsCauseALimitedNumberOfPasses) {
  for (std::uint32_t round = 0; round < 5; ++round) add_signed_round(round);
  EXPECT_EQ(pass_count, SymbolRegenerator::kMaxPassCount);
  EXPECT_EQ(batch_count, SymbolRegenerator::kMaxPassCount * kMaxStripeCount);
}

TEST_F(SymbolRegeneratorTest, ARoundThatDiffersFromTheBlockEndsTheRegeneration) {
  add_signed_round(0, /*is_corrupt=*/true);
  add_signed_round(1);
  EXPECT_EQ(pass_count, 1);
  EXPECT_EQ(batch_count, 0U);
}

TEST_F(SymbolRegeneratorTest, NeitherAnOutlierNorACompletePeerCausesAPass) {
  StreamStatus& status = state.links.front().peer_status;
  status.required_body_symbol_count = 100'000;
  add_signed_round(0);
  status = {.is_complete = true, .required_body_symbol_count = 1'000};
  add_signed_round(1);
  EXPECT_EQ(pass_count, 0);
}

}  // namespace
}  // namespace blockrelay
