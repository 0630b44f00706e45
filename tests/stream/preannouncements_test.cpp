#include "stream/preannouncements.h"

#include <gmock/gmock.h>

#include "tests/stream/stream_fixture.h"

namespace blockrelay {
namespace {

class Preannouncement : public Stream {
 protected:
  /// Every key but foreign_key is a producer.
  void create_network(std::size_t node_count) {
    create_mesh(node_count);
    for (MeshNode& node : mesh->nodes) {
      node.stream->set_producer_context(
          {.get_tip_height = [this] { return tip_height; },
           .is_producer = [this](const PublicKey& key,
                                 std::uint64_t) { return key != foreign_key.get_public_key(); },
           .get_pool_transaction_count = [] { return 0; }});
    }
    mesh->filter = [this](MeshDatagram& datagram) { return record_datagram(datagram); };
  }

  void connect_line() {
    for (LinkId index = 1; index < mesh->nodes.size(); ++index)
      mesh->connect_nodes(index - 1, index);
  }

  void preannounce_block(const SigningKey& key = make_test_key(), std::uint64_t height = 1,
                         LinkId sender = kProducer) {
    Header header = block->header;
    header.chain_id = kPreannouncementChainId;
    header.height = height;
    header.producer_key = header.stream_key = key.get_public_key();
    mesh->nodes[sender].stream->preannounce_block(mesh->now, sign_header(header, key), key);
  }

  void advance_time(Duration duration) {
    mesh->run_until([] { return false; }, duration);
  }

  bool record_datagram(const MeshDatagram& datagram) {
    WireReader reader = read_payload(datagram);
    const std::pair stream{datagram.sender, datagram.tag.handle};
    if (datagram.tag.type == DatagramType::kAnnouncement &&
        announcement.code == AnnouncedCode::kPreannouncement) {
      preannounced_streams.insert(stream);
    } else if (datagram.tag.type == DatagramType::kStatus &&
               !preannounced_streams.contains(stream)) {
      first_statuses.try_emplace({datagram.sender, datagram.receiver},
                                 read_status(reader, compute_geometry(announcement)));
    }
    return true;
  }

  std::size_t count_preannouncements(LinkId sender) const {
    return std::ranges::count(preannounced_streams, sender,
                              &std::pair<LinkId, StreamHandle>::first);
  }

  std::uint64_t tip_height = 0;
  const SigningKey foreign_key = make_test_key(99);
  std::set<std::pair<LinkId, StreamHandle>> preannounced_streams;
  /// Of the block's stream, by sender and receiver.
  std::map<std::pair<LinkId, LinkId>, StreamStatus> first_statuses;
};

TEST_F(Preannouncement, LetsEveryHopStartTheStreamWithItsParent) {
  create_network(4);
  connect_line();
  preannounce_block();
  advance_time(150ms);
  publish_block();
  expect_block_at({1, 2, 3});
  for (const LinkId index : {1, 2, 3}) {
    EXPECT_NE(first_statuses.at({index, index - 1}).subscribed, 0) << "node=" << index;
    EXPECT_EQ(first_statuses.at({index - 1, index}).subscribed, 0) << "node=" << index;
  }
  EXPECT_THAT(get_banned_nodes(), testing::IsEmpty());
}

TEST_F(Preannouncement, TheBlockArrivesAtAnyTimeAfterIt) {
  for (const Duration lead : {0ms, 15ms, 35ms, 995ms}) {
    create_network(4);
    mesh->filter = [](MeshDatagram&) { return true; };
    connect_line();
    mesh->connect_nodes(1, 3);
    preannounce_block();
    advance_time(lead);
    publish_block();
    expect_block_at({1, 2, 3});
    EXPECT_THAT(get_banned_nodes(), testing::IsEmpty());
  }
}

TEST_F(Preannouncement, AParentThatThenStaysSilentIsReplaced) {
  constexpr LinkId kFaulty = 1;
  create_network(4);
  for (const LinkId relay : {1, 2}) {
    mesh->connect_nodes(kProducer, relay);
    mesh->connect_nodes(relay, 3);
  }
  preannounce_block();
  advance_time(150ms);
  mesh->filter = [this](MeshDatagram& datagram) {
    return datagram.sender != kFaulty && record_datagram(datagram);
  };
  publish_block();
  expect_block_at({2, 3});
  EXPECT_NE(first_statuses.at({3, kFaulty}).subscribed, 0);
}

TEST_F(Preannouncement, CrossesNoLinkOfWireVersion2) {
  create_network(3);
  mesh->connect_nodes(0, 1);
  mesh->nodes[1].statistics.wire_version = mesh->nodes[2].statistics.wire_version = 2;
  mesh->connect_nodes(1, 2);
  mesh->filter = [this](MeshDatagram& datagram) {
    return datagram.receiver != 2 || record_datagram(datagram);
  };
  preannounce_block();
  advance_time(150ms);
  EXPECT_THAT(first_statuses, testing::IsEmpty());
  EXPECT_EQ(count_preannouncements(1), 0);
  publish_block();
  expect_block_at({1, 2});
}

TEST_F(Preannouncement, IsIgnoredWithoutAProducersKeyOrTheNextHeights) {
  create_network(2);
  connect_line();
  tip_height = 5;
  preannounce_block(foreign_key, /*height=*/6);
  for (const std::uint64_t height : {5, 8}) preannounce_block(make_test_key(), height);
  advance_time(100ms);
  EXPECT_EQ(count_preannouncements(kProducer), 3);
  EXPECT_EQ(count_preannouncements(1), 0);
  EXPECT_THAT(get_banned_nodes(), testing::IsEmpty());
}

TEST_F(Preannouncement, AnInvalidSignatureBansItsSender) {
  create_network(2);
  connect_line();
  mesh->filter = [](MeshDatagram& datagram) {
    if (datagram.tag.type == DatagramType::kAnnouncement) datagram.bytes.back() ^= 1;
    return true;
  };
  preannounce_block();
  advance_time(100ms);
  EXPECT_EQ(get_banned_nodes(), std::set<LinkId>{kProducer});
}

TEST_F(Preannouncement, OnlyAFewExistAtATimeAndTheyExpire) {
  create_network(3);
  connect_line();
  for (std::size_t index = 0; index < 2 * Preannouncements::kMaxCount; ++index)
    preannounce_block(make_test_key(index), /*height=*/1, /*sender=*/index % 2 * 2);
  advance_time(100ms);
  EXPECT_EQ(count_preannouncements(1), Preannouncements::kMaxCount);
  advance_time(3s);
  for (const MeshNode& node : mesh->nodes) EXPECT_EQ(node.stream->get_next_deadline(), kNoDeadline);
}

}  // namespace
}  // namespace blockrelay
