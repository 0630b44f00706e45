#include <sodium.h>

#include "block/body_builder.h"
#include "compact/manifest.h"
#include "tests/compact/harness/assembly_harness.h"
#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

/// Signs block_id by RFC 8032, section 5.1.6, but with the nonce 1 instead of the derived one.
Signature sign_with_fixed_nonce(const BlockId& block_id) {
  std::array<std::uint8_t, 64> digest{};
  std::array<std::uint8_t, 32> nonce{1}, secret, challenge, product;
  const Hash key_seed = compute_sha256({to_byte_span(std::to_string(kFaultyKeyIndex))});
  std::ranges::copy(key_seed, digest.begin());
  crypto_sign_ed25519_sk_to_curve25519(secret.data(), digest.data());

  Signature signature;
  crypto_scalarmult_ed25519_base_noclamp(signature.data(), nonce.data());
  Bytes message(signature.begin(), signature.begin() + nonce.size());
  WireWriter writer(message);
  writer.write_bytes(make_test_key(kFaultyKeyIndex).get_public_key());
  writer.write_bytes(to_byte_span("blockrelay/header/v1"));
  writer.write_bytes(block_id);
  crypto_hash_sha512(digest.data(), message.data(), message.size());
  crypto_core_ed25519_scalar_reduce(challenge.data(), digest.data());
  crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), secret.data());
  crypto_core_ed25519_scalar_add(&signature[nonce.size()], nonce.data(), product.data());
  return signature;
}

/// The producer's engine serves fetches once it has published a block; the test sends its stream.
struct FaultyProducer : FaultTest {
  FaultyProducer() { faulty_node.exchanges_datagrams = false; }

  /// Replaces each miss by another transaction in the pools and in the manifest, which has the same
  /// effect as a short ID collision.
  ForgedStream force_collisions() {
    std::vector<Bytes> claimed = transactions;
    for (std::size_t index = 0; index < claimed.size(); index += kMissInterval) {
      claimed[index] = make_random_bytes(random, claimed[index].size());
    }
    fill_pools(claimed);
    return {*block, forge_manifest(*block, claimed), list};
  }

  void expect_delivery_by_fetch(std::span<const Bytes> datagrams) {
    broadcast_datagrams(datagrams);
    faulty_node.publish_block(block);
    EXPECT_TRUE(run_until_delivered(block));
    EXPECT_GT(count_fetch_fallbacks(), 0);
    EXPECT_GT(correct_nodes[0].get_engine().get_propagation_counters().accepted_symbol_count, 0);
  }

  /// One peer receives the correct stream and the other wrong_stream, before either can relay.
  void expect_delivery_despite_equivocation(const ForgedStream& wrong_stream) {
    for (const Bytes& datagram : wrong_stream.make_all_datagrams()) {
      correct_nodes[0].receive_datagram(faulty_node, datagram);
    }
    for (const Bytes& datagram : ForgedStream(*block).make_all_datagrams()) {
      correct_nodes[1].receive_datagram(faulty_node, datagram);
    }
    EXPECT_TRUE(run_until_delivered(block));
    EXPECT_GT(count_fetch_fallbacks(), 0);
  }

  /// Streams and serves the transactions of block under header.
  void expect_no_event(const Header& header) {
    const BlockPtr forged = replace_block_header(*block, header);
    Bytes forged_manifest = serialize_manifest(*forged, kMaxShortIdBits);
    // The announcement of a longer manifest would be refused before any symbol.
    forged_manifest.resize(
        std::min(manifest.size(), get_max_manifest_bytes(header.transaction_count)));
    broadcast_datagrams(ForgedStream(*forged, forged_manifest, list).make_all_datagrams());
    faulty_node.publish_block(forged);
    events.advance_time(3s);
    EXPECT_GT(count_fetch_fallbacks(), 0);
    EXPECT_GT(correct_nodes[0].get_engine().get_propagation_counters().accepted_symbol_count, 0);
    for (const FaultNode& node : correct_nodes) EXPECT_TRUE(node.store.events.empty());
    EXPECT_TRUE(run_until_delivered(publish_correct_block()));
  }

  const Bytes manifest = serialize_manifest(*block, kMaxShortIdBits);
  const ByteSpan list = block->body.get_list();
  const Bytes wrong_list = make_random_bytes(random, list.size());
};

TEST_F(FaultyProducer, CorrectStreamSufficesWithoutAHolder) {
  broadcast_datagrams(ForgedStream(*block).make_all_datagrams());
  EXPECT_TRUE(run_until_delivered(block));
  EXPECT_TRUE(correct_nodes[0].bans.empty());
}

TEST_F(FaultyProducer, RandomLinearStreamIsRefusedAndItsBlockIsFetched) {
  ForgedStream stream(*block);
  stream.set_announced_code(AnnouncedCode::kRandomLinear);
  broadcast_datagrams(stream.make_all_datagrams());
  faulty_node.publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
  for (const FaultNode& node : correct_nodes) {
    EXPECT_EQ(node.get_engine().get_propagation_counters().accepted_symbol_count, 0);
    EXPECT_TRUE(node.bans.empty());
  }
}

TEST_F(FaultyProducer, TwoValidSignaturesIdentifyOneBlock) {
  const SignedHeader second{block->header, block->block_id, sign_with_fixed_nonce(block->block_id)};
  ASSERT_TRUE(second.signature != block->signature && verify_header_signature(second));
  faulty_node.send_datagrams(correct_nodes[0], ForgedStream(*block).make_all_datagrams());
  correct_nodes[1].receive_datagram(faulty_node,
                                    ForgedStream(second, manifest, list).make_announcement());
  ASSERT_TRUE(run_until_delivered(block));
  events.advance_time(1s);
  EXPECT_EQ(correct_nodes[1].store.read_header(block->block_id).signature, second.signature);
  for (const FaultNode& node : correct_nodes) {
    EXPECT_EQ(node.get_status().held_block_count, 1);
    EXPECT_TRUE(node.bans.empty());
  }
}

TEST_F(FaultyProducer, SignsSymbolsOfAnotherBody) {
  expect_delivery_by_fetch(ForgedStream(*block, manifest, wrong_list).make_all_datagrams());
}

TEST_F(FaultyProducer, SignsDifferentSymbolsForEachPeerAndServesNoFetch) {
  expect_delivery_despite_equivocation({*block, manifest, wrong_list});
}

TEST_F(FaultyProducer, SignsADifferentManifestForEachPeerAndServesNoFetch) {
  expect_delivery_despite_equivocation({*block, make_random_bytes(random, manifest.size()), list});
}

TEST_F(FaultyProducer, SignsAMalformedManifest) {
  expect_delivery_by_fetch(
      ForgedStream(*block, make_random_bytes(random, manifest.size()), list).make_all_datagrams());
}

TEST_F(FaultyProducer, SignsAManifestInTheWrongOrder) {
  const std::vector<Bytes> reversed(transactions.rbegin(), transactions.rend());
  expect_delivery_by_fetch(
      ForgedStream(*block, forge_manifest(*block, reversed), list).make_all_datagrams());
}

TEST_F(FaultyProducer, ForcesAShortIdCollisionForEveryMiss) {
  broadcast_datagrams(force_collisions().make_all_datagrams());
  EXPECT_TRUE(run_until_delivered(block));
  EXPECT_EQ(correct_nodes[0].false_match_count, transactions.size() / kMissInterval);
}

TEST_F(FaultyProducer, ForcesCollisionsAndSignsTooFewSymbolsToRepairThem) {
  const ForgedStream stream = force_collisions();
  broadcast_datagrams(std::array{stream.make_announcement()});
  broadcast_datagrams(stream.make_rounds(0, 1));
  const std::uint32_t body_round = stream.get_geometry().get_first_round(StreamObject::kBody);
  expect_delivery_by_fetch(stream.make_rounds(body_round, body_round + 1));
  EXPECT_EQ(correct_nodes[0].false_match_count, transactions.size() / kMissInterval);
}

TEST_F(FaultyProducer, GivesEveryTransactionOfALengthTheSameShortId) {
  std::map<std::size_t, Bytes> first_by_length;
  std::vector<Bytes> claimed = transactions;
  for (Bytes& transaction : claimed) {
    transaction = first_by_length.emplace(transaction.size(), transaction).first->second;
  }
  expect_delivery_by_fetch(
      ForgedStream(*block, forge_manifest(*block, claimed), list).make_all_datagrams());
}

TEST_F(FaultyProducer, SignsOnlyTheHighestSymbolIndexes) {
  const ForgedStream stream(*block);
  const std::uint32_t round_count = stream.get_geometry().round_counts.get_sum();
  broadcast_datagrams(std::array{stream.make_announcement()});
  expect_delivery_by_fetch(stream.make_rounds(round_count - 1, round_count));
}

TEST_F(FaultyProducer, HighestSymbolIndexesDecodeOnceTheManifestIsKnown) {
  fill_pools({});
  const ForgedStream stream(*block);
  const StreamGeometry& geometry = stream.get_geometry();
  const std::uint32_t begin_round =
      geometry.round_counts.get_sum() -
      divide_rounding_up(geometry.row_counts.body, geometry.get_round_symbol_count());
  ASSERT_GT(begin_round, geometry.round_counts.manifest);
  broadcast_datagrams(std::array{stream.make_announcement()});
  broadcast_datagrams(stream.make_rounds(begin_round, geometry.round_counts.get_sum()));
  broadcast_datagrams(stream.make_rounds(0, 1));
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(FaultyProducer, IsBannedForASymbolIndexBeyondTheStream) {
  const ForgedStream stream(*block);
  const std::uint32_t round_count = stream.get_geometry().round_counts.get_sum();
  broadcast_datagrams(std::array{stream.make_announcement()});
  broadcast_datagrams(stream.make_rounds(round_count, round_count + 1));
  EXPECT_TRUE(run_until_delivered(publish_correct_block()));
  EXPECT_EQ(correct_nodes[0].bans.size(), 1);
}

TEST_F(FaultyProducer, IsBannedForAManifestAboveTheLimit) {
  const Bytes long_manifest(get_max_manifest_bytes(transactions.size()) + 1);
  broadcast_datagrams(std::array{ForgedStream(*block, long_manifest, list).make_announcement()});
  EXPECT_TRUE(run_until_delivered(publish_correct_block()));
  EXPECT_EQ(correct_nodes[0].bans.size(), 1);
  EXPECT_EQ(correct_nodes[0].get_status().assembling_block_count, 0);
}

TEST_F(FaultyProducer, SlowStreamDoesNotPostponeTheFetch) {
  StreamHandle handle = 0;
  for (const Duration interval : {5ms, 20ms, 150ms}) {
    SCOPED_TRACE("interval_ms=" + std::to_string(interval / 1ms));
    const BlockPtr slow_block = make_random_block(random, 2'000, {.key_index = kFaultyKeyIndex});
    const std::vector<Bytes> datagrams = ForgedStream(*slow_block, ++handle).make_all_datagrams();
    faulty_node.publish_block(slow_block);
    for (std::int64_t index = 0; index < 1'500ms / interval; ++index) {
      broadcast_datagrams({&datagrams.at(index), 1});
      events.advance_time(interval);
    }
    EXPECT_TRUE(run_until_delivered(slow_block, /*timeout=*/0s));
  }
}

TEST_F(FaultyProducer, AbandonedBlockIsReleasedAndCanBeResumed) {
  broadcast_datagrams(std::array{ForgedStream(*block).make_announcement()});
  events.advance_time(1s);
  for (const auto& node : correct_nodes) EXPECT_EQ(node.get_status().assembling_block_count, 1);
  events.advance_time(12s);
  for (const auto& node : correct_nodes) EXPECT_EQ(node.get_status().assembling_block_count, 0);
  faulty_node.publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(FaultyProducer, StalledStreamResumesOverANewLink) {
  const ForgedStream stream(*block);
  broadcast_datagrams(std::array{stream.make_announcement()});
  events.advance_time(3s);
  reconnect_faulty_node();
  broadcast_datagrams(stream.make_all_datagrams());
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(FaultyProducer, AbandonedBlockDoesNotCirculateOverNewLinks) {
  FaultNode& late_node = correct_nodes[3];
  const auto disconnect_late_node = [&] {
    for (const std::size_t index : {2, 4}) late_node.disconnect_from_node(correct_nodes[index]);
  };
  disconnect_late_node();
  broadcast_datagrams(std::array{ForgedStream(*block).make_announcement()});
  events.advance_time(5s);  // The late node would release the block 5 s after the others.
  for (int second = 0; second < 60; ++second) {
    disconnect_late_node();
    late_node.connect_to_node(correct_nodes[2]);
    events.advance_time(1s);
  }
  for (const FaultNode& node : correct_nodes) {
    EXPECT_EQ(node.get_status().assembling_block_count, 0);
    EXPECT_EQ(node.get_engine().get_counters().released_block_count, &node == &late_node ? 0 : 1);
  }
}

/// The parameter is the error of a header field. The root is correct.
struct WrongByteTotal : FaultyProducer, testing::WithParamInterface<int> {};
struct WrongCount : WrongByteTotal {};

TEST_P(WrongByteTotal, CausesNoEventAndLeavesTheCorrectBlockValid) {
  Header header = block->header;
  header.transaction_bytes += GetParam();
  expect_no_event(header);
}

TEST_P(WrongCount, CausesNoEventAndLeavesTheCorrectBlockValid) {
  Header header = block->header;
  header.transaction_count += GetParam();
  expect_no_event(header);
}

INSTANTIATE_TEST_SUITE_P(, WrongByteTotal, testing::Values(-820'000, -400'000, -1, 1, 5'000'000));
INSTANTIATE_TEST_SUITE_P(, WrongCount, testing::Values(-3'998, -256, -1, 1, 4'000));

}  // namespace
}  // namespace blockrelay
