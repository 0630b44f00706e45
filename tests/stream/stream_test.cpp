#include "block/body_builder.h"
#include "stream/batch.h"
#include "stream/status.h"
#include "tests/stream/stream_fixture.h"

namespace blockrelay {
namespace {

bool is_symbol(const MeshDatagram& datagram) { return datagram.tag.type == DatagramType::kSymbol; }

TEST_F(Stream, ForwardsSymbolsBeforeItCanDecode) {
  create_mesh(3);
  mesh->connect_nodes(0, 1);
  mesh->connect_nodes(1, 2);
  std::map<SymbolDemand::Phase, std::size_t> forwarded_counts;
  mesh->filter = [&](MeshDatagram& datagram) {
    if (is_symbol(datagram) && datagram.sender == 1) {
      ++forwarded_counts[mesh->nodes[1].assembly->get_symbol_demand().phase];
    }
    return true;
  };
  publish_block();
  expect_block_at({1, 2});
  EXPECT_GT(forwarded_counts[SymbolDemand::Phase::kAwaitingManifest], 0U);
  EXPECT_GT(forwarded_counts[SymbolDemand::Phase::kAwaitingBody], 100U);
}

TEST_F(Stream, ShortensTheManifestOfASortedBlockOnlyOnRequest) {
  std::vector<Bytes> transactions = make_random_transactions(random, 4'096, 64, 66);
  sort_by_transaction_id(transactions);
  std::vector<std::size_t> manifest_bytes;
  for (const bool uses_sorted_manifests : {false, true}) {
    create_mesh(2, /*transaction_count=*/1);
    block = make_test_block(transactions);
    mesh->nodes[1].pool.add_transactions(make_transaction_list(std::span(transactions).subspan(9)));
    MeshNode& producer = mesh->nodes[kProducer];
    producer.stream = create_stream_factory({}, uses_sorted_manifests)(producer, producer);
    mesh->connect_all_nodes();
    mesh->filter = [&](MeshDatagram& datagram) {
      read_payload(datagram);
      return true;
    };
    publish_block();
    expect_block_at({1});
    manifest_bytes.push_back(announcement.layout.manifest_bytes);
  }
  EXPECT_LT(manifest_bytes[1], 0.8 * manifest_bytes[0]);
}

TEST_F(Stream, OffersAndSubscriptionsCrossEveryHopBeforeAnySymbol) {
  create_mesh(5);
  for (const LinkId index : {0, 1, 2, 3}) mesh->connect_nodes(index, index + 1);
  bool has_last_node_subscribed = false;
  mesh->filter = [&](MeshDatagram& datagram) {
    WireReader reader = read_payload(datagram);
    if (datagram.sender == 4 && datagram.tag.type == DatagramType::kStatus)
      has_last_node_subscribed |=
          read_status(reader, compute_geometry(announcement)).subscribed != 0;
    return !is_symbol(datagram);
  };
  publish_block();
  EXPECT_TRUE(
      mesh->run_until([&] { return has_last_node_subscribed; }, 6 * MeshNode::kRtt + 100ms));
}

TEST_F(Stream, DecodesFromSeveralPeersNoneOfWhichSentEnough) {
  constexpr LinkId kReceiver = 5;
  create_mesh(6);
  for (LinkId relay = 1; relay < kReceiver; ++relay) {
    mesh->connect_nodes(kProducer, relay);
    mesh->connect_nodes(relay, kReceiver);
  }
  std::map<LinkId, std::size_t> symbol_counts;
  mesh->filter = [&](MeshDatagram& datagram) {
    if (is_symbol(datagram) && datagram.receiver == kReceiver) ++symbol_counts[datagram.sender];
    return true;
  };
  publish_block();
  expect_block_at({kReceiver});
  const std::size_t missing_bytes = mesh->nodes[kReceiver].assembly->get_statistics().missing_bytes;
  EXPECT_EQ(symbol_counts.size(), 4U);
  for (const auto& [peer, count] : symbol_counts) {
    EXPECT_LT(count * kSymbolBytes, missing_bytes) << "peer=" << peer;
  }
}

TEST_F(Stream, SuppliesEveryMissRateAndBlockSize) {
  for (const std::size_t transaction_count : {0, 1, 300, 2'000}) {
    for (const unsigned miss_percent : {0, 40, 100}) {
      SCOPED_TRACE(testing::Message()
                   << transaction_count << " transactions, " << miss_percent << "%");
      create_mesh(4, transaction_count, miss_percent);
      mesh->connect_all_nodes();
      publish_block();
      expect_block_at({1, 2, 3});
    }
  }
}

TEST_F(Stream, SuppliesPeersThatOnlyTheProducerConnects) {
  create_mesh(4);
  for (const LinkId peer : {1, 2, 3}) mesh->connect_nodes(kProducer, peer);
  publish_block();
  expect_block_at({1, 2, 3});
}

TEST_F(Stream, SendsASymbolOncePerLinkAndThenFallsSilent) {
  create_mesh(6);
  mesh->connect_all_nodes();
  std::set<std::tuple<LinkId, LinkId, std::uint32_t>> transfers;
  std::size_t datagram_count = 0;
  mesh->filter = [&](MeshDatagram& datagram) {
    ++datagram_count;
    const std::uint32_t number = datagram.tag.index;
    EXPECT_TRUE(!is_symbol(datagram) ||
                transfers.emplace(datagram.sender, datagram.receiver, number).second);
    return true;
  };
  publish_block();
  expect_block_at({1, 2, 3, 4, 5});
  mesh->run_until([] { return false; }, 500ms);
  datagram_count = 0;
  EXPECT_TRUE(mesh->run_until(
      [&] { return mesh->nodes[3].stream->get_next_deadline() == kNoDeadline; }, 30s))
      << "the stream was not discarded";
  EXPECT_EQ(datagram_count, 0U);
}

TEST_F(Stream, AReleaseEndsAPublishBeforeAndAfterItsManifestIsBuilt) {
  for (const bool is_manifest_built : {false, true}) {
    create_mesh(2, 10);
    mesh->connect_all_nodes();
    Propagation& stream = *mesh->nodes[kProducer].stream;
    publish_block();
    if (is_manifest_built) mesh->run_until([] { return false; }, 0ms);
    EXPECT_TRUE(stream.has_stream(block->block_id));
    EXPECT_EQ(stream.get_stream_count(), 1U);
    stream.release_block(block->block_id);
    EXPECT_FALSE(mesh->run_until([&] { return mesh->nodes[1].block != nullptr; }, 1s));
    EXPECT_FALSE(stream.has_stream(block->block_id));
    EXPECT_EQ(stream.get_stream_count(), 0U);
  }
}

TEST_F(Stream, ProducerSendsDistinctSymbolsBeforeAnyCopy) {
  create_mesh(6);
  mesh->connect_all_nodes();
  std::vector<std::uint32_t> numbers;
  mesh->filter = [&](MeshDatagram& datagram) {
    if (is_symbol(datagram) && datagram.sender == kProducer) numbers.push_back(datagram.tag.index);
    return true;
  };
  publish_block();
  expect_block_at({1});
  const std::size_t required_count =
      mesh->nodes[1].assembly->get_statistics().missing_bytes / kSymbolBytes;
  ASSERT_GE(numbers.size(), required_count);
  EXPECT_EQ(std::set(numbers.begin(), numbers.begin() + required_count).size(), required_count);
}

TEST_F(Stream, DropsCorruptSymbolsAtTheFirstHopAndBansOnlyTheirSender) {
  for (const DatagramType type :
       {DatagramType::kSymbol, DatagramType::kDescriptor, DatagramType::kAnnouncement}) {
    create_mesh(6);
    // Node 5 receives the announcement from the faulty node 1 first.
    for (const auto& [first, second] :
         {std::pair{0, 1}, {0, 2}, {0, 3}, {2, 3}, {3, 4}, {1, 5}, {4, 5}}) {
      mesh->connect_nodes(first, second);
    }
    mesh->filter = [&](MeshDatagram& datagram) {
      if (datagram.sender == 1 && datagram.tag.type == type) datagram.bytes.back() ^= 1;
      return true;
    };
    publish_block();
    expect_block_at({2, 3, 4, 5});
    EXPECT_EQ(get_banned_nodes(), std::set<LinkId>{1});
  }
}

TEST_F(Stream, LossOfAnyDatagramBansNobody) {
  for (const std::uint64_t seed : get_test_seeds(5)) {
    SCOPED_TRACE(describe_seed(seed));
    random.seed(seed);
    create_mesh(5);
    mesh->connect_all_nodes();
    mesh->filter = [&](MeshDatagram&) { return random() % 100 >= 25; };
    publish_block();
    expect_block_at({1, 2, 3, 4});
    EXPECT_TRUE(get_banned_nodes().empty());
  }
}

TEST_F(Stream, CompletesDespitePeersThatClaimEverySymbolAndSendNone) {
  create_mesh(7);
  mesh->connect_all_nodes();
  mesh->reports_losses = false;
  mesh->filter = [&](MeshDatagram& datagram) {
    WireReader reader = read_payload(datagram);
    if (datagram.sender < 4) return true;
    if (datagram.tag.type == DatagramType::kStatus) {
      const StreamGeometry geometry = compute_geometry(announcement);
      const std::size_t prefix_bytes = datagram.bytes.size() - reader.get_remainder().size();
      StreamStatus status = read_status(reader, geometry);
      status.offered = (1U << geometry.stripe_count) - 1;
      status.uplink_kilobytes_per_second = UINT32_MAX;
      status.subscription_count = 0;
      visit_substreams(status.offered, [&](std::uint32_t substream) {
        status.held_counts[substream] = geometry.get_position_count(get_object(substream));
      });
      datagram.bytes.resize(prefix_bytes);
      WireWriter writer(datagram.bytes);
      write_status(writer, status);
    }
    return !is_symbol(datagram);
  };
  publish_block();
  expect_block_at({1, 2, 3});
}

TEST_F(Stream, ConflictingDescriptorsOfTheProducerBanNoRelay) {
  create_mesh(2);
  mesh->connect_all_nodes();
  mesh->filter = [&](MeshDatagram& datagram) { return read_payload(datagram), true; };
  publish_block();
  expect_block_at({1});

  // Node 2 relays a second, validly signed version of batch 0.
  mesh->nodes.emplace_back();
  mesh->connect_nodes(1, 2);
  const auto deliver = [&](DatagramType type, ByteSpan payload) {
    OutgoingDatagram datagram;
    begin_datagram(datagram, 1, {0, 0, type}).write_bytes(payload);
    mesh->deliver_datagram({2, 1, {}, datagram.head});
  };
  Bytes announcement_bytes;
  WireWriter writer(announcement_bytes);
  write_announcement(writer, announcement);
  const Bytes symbol_payload(1 + kSymbolBytes, 7);
  const Bytes symbols(kBatchSymbolCount * kSymbolBytes, 7);
  deliver(DatagramType::kSymbol, symbol_payload);
  deliver(DatagramType::kAnnouncement, announcement_bytes);
  deliver(DatagramType::kDescriptor,
          Batch::sign_round(make_test_key(), compute_stream_id(announcement), 0, symbols)[0]
              ->get_descriptor());
  EXPECT_EQ(mesh->nodes[1].stream->get_counters().rejected_symbol_count, 1U);
  EXPECT_TRUE(get_banned_nodes().empty());
}

TEST_F(Stream, RestartedProducerCountsItsOwnReturnedSymbolsOnce) {
  create_mesh(2, 10, 100);
  mesh->connect_all_nodes();
  std::vector<MeshDatagram> datagrams;
  mesh->filter = [&](MeshDatagram& datagram) {
    read_payload(datagram);
    if (datagram.sender == kProducer && datagram.tag.type != DatagramType::kStatus)
      datagrams.push_back({1, kProducer, datagram.tag, datagram.bytes});
    return true;
  };
  publish_block();
  expect_block_at({1});

  mesh.emplace(2);
  mesh->connect_all_nodes();
  std::uint32_t held_count = 0;
  mesh->filter = [&](MeshDatagram& datagram) {
    WireReader reader = read_payload(datagram);
    if (datagram.sender == kProducer && datagram.tag.type == DatagramType::kStatus) {
      held_count = read_status(reader, compute_geometry(announcement)).held_counts[0];
    }
    return false;
  };
  publish_block();
  mesh->run_until([] { return false; }, 0ms);  // Builds the manifest, but encodes nothing yet.
  for (const MeshDatagram& datagram : datagrams) mesh->deliver_datagram(datagram);
  ASSERT_GT(mesh->nodes[kProducer].stream->get_counters().accepted_symbol_count % kBatchSymbolCount,
            0U);
  mesh->run_until([] { return false; }, 200ms);
  EXPECT_GT(held_count, 0U);
  EXPECT_EQ(held_count % kBatchSymbolCount, 0U);
}

TEST_F(Stream, MovesStalledStripesOnlyToRootsThatRelay) {
  constexpr LinkId kFirstWithholder = 4;
  create_mesh(9, 8'000, 100);
  for (LinkId peer = 1; peer < 9; ++peer) mesh->connect_nodes(kProducer, peer);
  for (LinkId peer = 1; peer < kFirstWithholder; ++peer) mesh->connect_nodes(peer, peer % 3 + 1);
  std::map<LinkId, StripeMask> offered;
  mesh->filter = [&](MeshDatagram& datagram) {
    WireReader reader = read_payload(datagram);
    if (datagram.sender == kProducer && datagram.tag.type == DatagramType::kStatus) {
      offered[datagram.receiver] = read_status(reader, compute_geometry(announcement)).offered;
    }
    return true;
  };
  publish_block();
  ASSERT_TRUE(mesh->run_until([&] { return (offered[1] | offered[2] | offered[3]) == 0xffff; }));
  for (LinkId peer = kFirstWithholder; peer < 9; ++peer) EXPECT_EQ(std::popcount(offered[peer]), 2);
}

TEST_F(Stream, StopsClaimingABlockOnceSymbolsCease) {
  create_mesh(2);
  mesh->connect_all_nodes();
  mesh->reports_losses = false;
  mesh->filter = [](MeshDatagram& datagram) {
    return !is_symbol(datagram) || datagram.tag.index < 64;
  };
  publish_block();
  const auto is_supplying = [&] {
    return mesh->nodes[1].stream->is_supplying_block(mesh->now, block->block_id);
  };
  EXPECT_TRUE(mesh->run_until(is_supplying));
  EXPECT_TRUE(mesh->run_until(std::not_fn(is_supplying), 1s));
  EXPECT_EQ(mesh->nodes[1].block, nullptr);
}

TEST_F(Stream, RepeatsSymbolsWhoseLossWasNotReported) {
  create_mesh(4);
  for (const LinkId index : {0, 1, 2}) mesh->connect_nodes(index, index + 1);
  mesh->reports_losses = false;
  const TimePoint outage_end = mesh->now + 1'500ms;
  mesh->filter = [&](MeshDatagram& datagram) {
    return !is_symbol(datagram) || mesh->now > outage_end;
  };
  publish_block();
  expect_block_at({1, 2, 3});
}

TEST_F(Stream, CompletesFromHalfOfTheStripes) {
  create_mesh(3);
  for (const LinkId index : {0, 1}) mesh->connect_nodes(index, index + 1);
  mesh->reports_losses = false;
  mesh->filter = [](MeshDatagram& datagram) {
    return !is_symbol(datagram) || datagram.tag.index % 2 == 0;
  };
  publish_block();
  expect_block_at({1, 2});
}

TEST_F(Stream, OnlyTheAuthenticSampleGivesTheMissRate) {
  create_mesh(3, 8'000, 40);
  for (const LinkId index : {0, 1}) mesh->connect_nodes(index, index + 1);
  mesh->filter = [](MeshDatagram& datagram) {
    if (datagram.sender == 1 && datagram.tag.type == DatagramType::kSample)
      datagram.bytes.back() ^= 1;
    return true;
  };
  publish_block();
  mesh->run_until([] { return false; }, 50ms);
  const SymbolDemand demand = mesh->nodes[1].assembly->get_symbol_demand();
  EXPECT_EQ(demand.phase, SymbolDemand::Phase::kAwaitingManifest);
  EXPECT_NEAR(demand.sampled_miss_fraction.value_or(0), 0.4, 0.1);
  EXPECT_FALSE(mesh->nodes[2].assembly->get_symbol_demand().sampled_miss_fraction);
  expect_block_at({1, 2});
}

TEST_F(Stream, ADraftPartGetsOnlyTheUplinkThatABlockLeavesIdle) {
  create_mesh(2, 40'000, 100);
  mesh->connect_all_nodes();
  Header header = block->header;
  header.chain_id = kDraftPartChainId;
  const auto part = std::make_shared<Block>(
      Block{sign_header(header, make_test_key()), build_block_body(block->body.get_list())});
  mesh->nodes[kProducer].stream->publish_block(mesh->now, part, make_test_key());
  mesh->reports_losses = false;
  std::map<StreamHandle, int> symbol_counts;
  mesh->filter = [&](MeshDatagram& datagram) {
    return symbol_counts[datagram.tag.handle] += is_symbol(datagram), false;
  };
  ASSERT_TRUE(mesh->run_until([&] { return symbol_counts[0] > 0; }));
  publish_block();
  ASSERT_TRUE(mesh->run_until([&] { return symbol_counts[1] > 0; }));
  const int part_symbol_count = symbol_counts[0];
  ASSERT_TRUE(mesh->run_until([&] { return symbol_counts[1] > 500; }));
  EXPECT_EQ(symbol_counts[0], part_symbol_count);
  EXPECT_TRUE(mesh->run_until([&] { return symbol_counts[0] > part_symbol_count; }));
}

TEST_F(Stream, BlocksOfOneProducerDoNotEvictTheStreamOfAnother) {
  create_mesh(2);
  mesh->connect_all_nodes();
  publish_block();
  mesh->run_until([] { return false; }, 50ms);
  ASSERT_EQ(mesh->nodes[1].block, nullptr);
  for (std::uint8_t index = 0; index < 40; ++index) {
    mesh->nodes[kProducer].stream->publish_block(
        mesh->now, make_test_block({}, {.key_index = 1, .extra = {index}}), make_test_key(1));
  }
  expect_block_at({1});
}

TEST_F(Stream, DoesNotRepeatALostRefusalOfAStreamThatItHasJoined) {
  create_mesh(2);
  mesh->connect_all_nodes();
  publish_block();
  mesh->run_until([] { return false; }, 30ms);
  mesh->nodes[1].stream->handle_datagram_loss(
      mesh->now, kProducer,
      std::bit_cast<std::uint64_t>(DatagramTag{0, 0, DatagramType::kRefusal}));
  expect_block_at({1});
  EXPECT_TRUE(mesh->run_until([&] { return mesh->nodes[1].credited_links[kProducer]; }));
}

TEST_F(Stream, EqualSymbolsOfDifferentStreamsHaveDifferentHashes) {
  const Bytes symbols(kBatchSymbolCount * kSymbolBytes, 7);
  const Hash stream_id{1}, other_stream_id{2};
  Batch batch(Batch::sign_round(make_test_key(), stream_id, 0, symbols)[0]->get_descriptor());
  std::array candidates{Batch::Candidate{&batch, 0, {symbols.data(), kSymbolBytes}}};
  Batch::authenticate_symbols(other_stream_id, candidates);
  EXPECT_FALSE(candidates[0].is_authentic);
  Batch::authenticate_symbols(stream_id, candidates);
  EXPECT_TRUE(candidates[0].is_authentic);
}

TEST_F(Stream, FewLargeTransactionsUseEveryStripe) {
  announcement = {{{.transaction_count = 8, .transaction_bytes = 32'000'000}},
                  {.manifest_bytes = 100}};
  EXPECT_EQ(compute_geometry(announcement).stripe_count, kMaxStripeCount);
}

TEST_F(Stream, RejectsSignedParametersOutsideTheirLimits) {
  create_mesh(1, 10);
  for (Announcement invalid : {Announcement{*block, {.manifest_bytes = 0}},
                               Announcement{*block, {.manifest_bytes = 1 << 30}},
                               Announcement{.signed_header = *block,
                               .layout = {.manifest_bytes = 100},
                               .code = AnnouncedCode{3}}}) {
    sign_announcement(invalid, make_test_key());
    Bytes bytes;
    WireWriter writer(bytes);
    write_announcement(writer, invalid);
    WireReader reader(bytes);
    EXPECT_THROW(read_announcement(reader), InputError);
  }
}

TEST_F(Stream, MutatedDatagramsAffectOnlyTheirSender) {
  for (const std::uint64_t seed : get_test_seeds(30)) {
    SCOPED_TRACE(describe_seed(seed));
    random.seed(seed);
    create_mesh(4, 600);
    mesh->connect_all_nodes();
    mesh->filter = [&](MeshDatagram& datagram) {
      // Announcements are left intact, because checking headers is the engine's job.
      if (datagram.sender != 1 || datagram.tag.type == DatagramType::kAnnouncement) return true;
      const std::size_t offset =
          1 + random() % std::min<std::size_t>(datagram.bytes.size() - 1, 40);
      if (random() % 4 == 0) datagram.bytes[offset] = random();
      if (random() % 40 == 0) datagram.bytes.resize(offset);
      return true;
    };
    publish_block();
    expect_block_at({2, 3});
    std::set<LinkId> banned_nodes = get_banned_nodes();
    banned_nodes.erase(1);
    EXPECT_TRUE(banned_nodes.empty());
  }
}

}  // namespace
}  // namespace blockrelay
