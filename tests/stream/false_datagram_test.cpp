#include "stream/status.h"
#include "tests/stream/stream_fixture.h"

namespace blockrelay {
namespace {

/// The relay holds the block. The test writes the datagrams of its other peer, the liar.
struct FalseDatagram : Stream {
  static constexpr LinkId kRelay = 1, kLiar = 2, kNewcomer = 3;

  FalseDatagram() {
    create_mesh(4, 600);
    mesh->connect_nodes(kProducer, kRelay);
    mesh->connect_nodes(kRelay, kLiar);
    mesh->connect_nodes(kLiar, kNewcomer);
    mesh->reports_losses = false;
    mesh->filter = [this](MeshDatagram& datagram) {
      read_payload(datagram);
      const DatagramType type = datagram.tag.type;
      if (datagram.sender == kProducer) first_datagrams.emplace(type, datagram.bytes);
      if (datagram.receiver == kLiar) ++received_counts[type];
      return datagram.receiver != kLiar;
    };
    publish_block();
    expect_block_at({kRelay});
    replay_datagram(kRelay, DatagramType::kAnnouncement);
    advance_time(500ms);
  }

  void advance_time(Duration duration) {
    mesh->run_until([] { return false; }, duration);
  }

  void replay_datagram(LinkId receiver, DatagramType type) {
    mesh->deliver_datagram({kLiar, receiver, {}, first_datagrams.at(type)});
  }

  /// Subscribes to the first manifest symbol of stripe 0. Returns the number of symbols that arrive
  /// within duration.
  int request_symbol(std::uint32_t sequence_number, std::uint32_t retry_count,
                     Duration duration = 200ms) {
    OutgoingDatagram datagram;
    WireWriter writer = begin_datagram(datagram, kRelay, {0, 0, DatagramType::kStatus});
    write_status(writer, {.sequence_number = sequence_number,
                          .routed = compute_geometry(announcement).get_all_stripes(),
                          .subscribed = 1,
                          .retry_count = retry_count,
                          .subscriptions = {Subscription{0, 1}}});
    received_counts.clear();
    mesh->deliver_datagram({kLiar, kRelay, {}, datagram.head});
    advance_time(duration);
    return received_counts[DatagramType::kSymbol];
  }

  Propagation& get_newcomer() { return *mesh->nodes[kNewcomer].stream; }

  std::map<DatagramType, Bytes> first_datagrams;
  std::map<DatagramType, int> received_counts;
};

TEST_F(FalseDatagram, AHighSequenceNumberSilencesOnlyItsSender) {
  EXPECT_EQ(request_symbol(UINT32_MAX, 1), 1);
  EXPECT_EQ(request_symbol(2, 2), 0);
  mesh->connect_nodes(kRelay, kNewcomer);
  expect_block_at({kNewcomer});
}

TEST_F(FalseDatagram, OnlyAHigherRetryCountRepeatsASymbolAndOnly24Times) {
  int symbol_count = 0;
  for (std::uint32_t index = 0; index < 60; ++index) {
    symbol_count += request_symbol(1 + index, 1 + index / 2 % 24);
  }
  EXPECT_EQ(symbol_count, 24);
  EXPECT_EQ(request_symbol(100, 25), 0);
  EXPECT_EQ(get_banned_nodes(), std::set{kLiar});
}

TEST_F(FalseDatagram, RapidRetriesRepeatASymbolOnce) {
  int symbol_count = 0;
  for (std::uint32_t index = 1; index <= 3; ++index)
    symbol_count += request_symbol(index, index, 50ms);
  EXPECT_EQ(symbol_count, 1);
}

TEST_F(FalseDatagram, ARefusalRemovesOnlyItsSender) {
  EXPECT_EQ(request_symbol(1, 1), 1);
  for (const StreamHandle handle : {7, 0}) {
    OutgoingDatagram datagram;
    begin_datagram(datagram, kRelay, {handle, 0, DatagramType::kRefusal});
    mesh->deliver_datagram({kLiar, kRelay, {}, datagram.head});
  }
  EXPECT_EQ(request_symbol(2, 2), 0);
  mesh->connect_nodes(kRelay, kNewcomer);
  expect_block_at({kNewcomer});
}

TEST_F(FalseDatagram, AFalseFinishedFlagDeclinesOnlyThatAnnouncement) {
  mesh->nodes[kNewcomer].prefers_fetch = true;
  first_datagrams.at(DatagramType::kAnnouncement)[2] = AnnouncementIndex{true}.encode_index();
  replay_datagram(kNewcomer, DatagramType::kAnnouncement);
  EXPECT_EQ(get_newcomer().get_stream_count(), 0U);
  first_datagrams.at(DatagramType::kAnnouncement)[2] = AnnouncementIndex{false}.encode_index();
  replay_datagram(kNewcomer, DatagramType::kAnnouncement);
  EXPECT_TRUE(get_newcomer().is_supplying_block(mesh->now, block->block_id));
  advance_time(400ms);
  EXPECT_FALSE(get_newcomer().is_supplying_block(mesh->now, block->block_id));
}

TEST_F(FalseDatagram, ADatagramWithAnUnknownHandleExpires) {
  replay_datagram(kNewcomer, DatagramType::kSymbol);
  advance_time(2'100ms);
  replay_datagram(kNewcomer, DatagramType::kAnnouncement);
  replay_datagram(kNewcomer, DatagramType::kDescriptor);
  EXPECT_EQ(get_newcomer().get_counters().accepted_symbol_count, 0U);
}

TEST_F(FalseDatagram, TheWaitOfADeferredSymbolIsMeasured) {
  replay_datagram(kNewcomer, DatagramType::kSymbol);
  const TimePoint arrival_time = mesh->now;
  advance_time(30ms);
  replay_datagram(kNewcomer, DatagramType::kAnnouncement);
  replay_datagram(kNewcomer, DatagramType::kDescriptor);
  EXPECT_EQ(get_newcomer().get_counters().accepted_symbol_count, 1U);
  EXPECT_EQ(get_newcomer().get_counters().deferral_delay.get_sum(), mesh->now - arrival_time);
}

TEST_F(Stream, FalseHintsThatTheProducerSignsBanNobody) {
  for (const std::uint32_t uplink : {0U, UINT32_MAX}) {
    create_mesh(4, 1'000);
    mesh->connect_all_nodes();
    mesh->filter = [&](MeshDatagram& datagram) {
      if (datagram.sender != kProducer || datagram.tag.type != DatagramType::kAnnouncement)
        return true;
      datagram.bytes.resize(datagram.bytes.size() - read_payload(datagram).get_remainder().size());
      announcement.uplink_kilobytes_per_second = uplink;
      announcement.sample_hash = {1};
      announcement.uses_precomputed_trees = true;
      sign_announcement(announcement, make_test_key());
      WireWriter writer(datagram.bytes);
      write_announcement(writer, announcement);
      return true;
    };
    publish_block();
    expect_block_at({1, 2, 3});
    EXPECT_TRUE(get_banned_nodes().empty());
  }
}

}  // namespace
}  // namespace blockrelay
