#include "block/body_builder.h"
#include "tests/stream/stream_fixture.h"

namespace blockrelay {
namespace {

/// One node sends the blocks of several producers to a peer that never answers.
struct StreamOrderTest : Stream {
  void reset_mesh() {
    mesh.emplace(2);
    mesh->connect_all_nodes();
    mesh->reports_losses = false;
    handles.clear();
    mesh->filter = [this](MeshDatagram& datagram) {
      if (datagram.tag.type == DatagramType::kSymbol) handles.push_back(datagram.tag.handle);
      return false;
    };
  }

  /// The n-th stream has the handle n.
  void publish_stream(std::uint64_t key_index, std::uint64_t height, const BlockPtr& contents,
                      std::uint8_t nonce = 0) {
    Header header = contents->header;
    header.producer_key = header.stream_key = make_test_key(key_index).get_public_key();
    header.height = height;
    header.extra = {nonce};
    mesh->nodes[kProducer].stream->publish_block(
        mesh->now,
        std::make_shared<Block>(Block{sign_header(header, make_test_key(key_index)),
                                      build_block_body(contents->body.get_list())}),
        make_test_key(key_index));
  }

  /// Returns the handles of the next count symbols.
  std::vector<StreamHandle> send_symbols(std::size_t count) {
    handles.clear();
    EXPECT_TRUE(mesh->run_until([&] { return handles.size() == count; }));
    return handles;
  }

  const BlockPtr small_block = make_random_block(random, 1'000);
  std::vector<StreamHandle> handles;
};

TEST_F(StreamOrderTest, AProducersLowestHeightGoesFirstAndThenItsOldestStream) {
  reset_mesh();
  publish_stream(0, /*height=*/2, small_block);
  publish_stream(0, /*height=*/1, small_block, /*nonce=*/1);
  publish_stream(0, /*height=*/1, small_block, /*nonce=*/2);
  mesh->run_until([] { return false; }, 1s);
  handles.erase(std::unique(handles.begin(), handles.end()), handles.end());
  EXPECT_EQ(handles, (std::vector<StreamHandle>{1, 2, 0}));
}

TEST_F(StreamOrderTest, TheHeightSelectsTheFirstCompetitorWhateverTheIdsAndArrivals) {
  std::set<std::uint64_t> first_key_indexes;
  for (std::uint64_t height = 1; height <= 6; ++height) {
    std::set<std::uint64_t> key_indexes;
    for (std::uint8_t nonce = 0; nonce < 4; ++nonce) {
      reset_mesh();
      publish_stream(nonce % 2, height, small_block, nonce);
      publish_stream(1 - nonce % 2, height, small_block, nonce);
      for (const StreamHandle handle : send_symbols(10)) key_indexes.insert((handle + nonce) % 2);
    }
    EXPECT_EQ(key_indexes.size(), 1U) << "height=" << height;
    first_key_indexes.merge(key_indexes);
  }
  EXPECT_EQ(first_key_indexes.size(), 2U);
}

TEST_F(StreamOrderTest, LowerBlocksOfAnotherProducerLeaveHalfOfTheUplinkAfterABoundedTime) {
  constexpr StreamHandle kVictim = 0;
  reset_mesh();
  publish_stream(0, /*height=*/100, small_block);
  const BlockPtr large_block = make_random_block(random, 20'000);
  for (std::uint64_t height = 1; height <= 8; ++height) publish_stream(1, height, large_block);
  // The victim has about 200 symbols, and the node sends one per millisecond.
  EXPECT_EQ(std::ranges::count(send_symbols(200), kVictim), 0);
  send_symbols(250);
  EXPECT_NEAR(std::ranges::count(send_symbols(100), kVictim), 50, 10);
}

}  // namespace
}  // namespace blockrelay
