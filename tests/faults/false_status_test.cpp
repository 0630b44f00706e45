#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

/// The faulty node is a peer of every node, sends no symbol, and alters every status.
struct FalseStatus : FaultTest {
  using StatusMutator = std::function<void(StreamStatus&)>;

  FalseStatus() {
    for (std::size_t index = kFaultyNodeDegree; index < correct_nodes.size(); ++index) {
      faulty_node.connect_to_node(correct_nodes[index]);
    }
    events.advance_time(2s);
  }

  void expect_delivery(const StatusMutator& alter_status) {
    std::size_t altered_count = 0;
    faulty_node.datagram_filter = [&](OutgoingDatagram& datagram) {
      WireReader reader(datagram.head);
      const DatagramTag tag = read_datagram_prefix(reader);
      if (tag.type == DatagramType::kAnnouncement) {
        geometry = compute_geometry(read_announcement(reader));
      } else if (tag.type == DatagramType::kStatus) {
        StreamStatus status = read_status(reader, geometry);
        alter_status(status);
        datagram.head.clear();
        WireWriter writer = begin_datagram(datagram, datagram.link_id, tag);
        write_status(writer, status);
        ++altered_count;
      }
      return tag.type != DatagramType::kSymbol;
    };
    EXPECT_TRUE(run_until_delivered(publish_correct_block(), /*timeout=*/1s));
    faulty_node.datagram_filter = nullptr;
    EXPECT_GT(altered_count, 0);
    // A ban would mean that a status was malformed, and never reached the scheduler.
    for (const FaultNode& node : correct_nodes) EXPECT_TRUE(node.bans.empty());
  }

  StripeMask get_all_stripes() const { return geometry.get_all_stripes(); }
  std::uint32_t get_position_count(std::uint32_t substream) const {
    return geometry.get_position_count(get_object(substream));
  }

  StreamGeometry geometry;
};

TEST_F(FalseStatus, ClaimsEverySymbolAndAnUnlimitedUplink) {
  expect_delivery([&](StreamStatus& status) {
    status.routed = status.offered = get_all_stripes();
    status.uplink_kilobytes_per_second = UINT32_MAX;
    status.subscription_count = status.queue_ms = 0;
    visit_substreams(get_all_stripes(), [&](std::uint32_t substream) {
      status.held_counts[substream] = get_position_count(substream);
    });
  });
}

TEST_F(FalseStatus, ClaimsToBeTheProducer) {
  expect_delivery([&](StreamStatus& status) {
    status.is_producer = status.is_complete = true;
    status.routed = status.offered = get_all_stripes();
  });
}

TEST_F(FalseStatus, SubscribesToEverySymbolWithoutAnUplink) {
  expect_delivery([&](StreamStatus& status) {
    status.is_complete = false;
    status.subscribed = get_all_stripes();
    status.required_body_symbol_count = geometry.row_counts.body;
    status.uplink_kilobytes_per_second = 0;
    status.retry_count = std::min(status.sequence_number, StreamStatus::kMaxRetryCount);
    visit_substreams(get_all_stripes(), [&](std::uint32_t substream) {
      status.subscriptions[substream] = {0, get_position_count(substream)};
    });
  });
}

TEST_F(FalseStatus, HasRandomFields) {
  const auto draw_position = [&](std::uint32_t substream) -> std::uint32_t {
    return random() % (get_position_count(substream) + 1);
  };
  for (int block_index = 0; block_index < 10; ++block_index) {
    expect_delivery([&](StreamStatus& status) {
      status.is_complete = random() % 2;
      status.is_producer = random() % 2;
      for (auto* mask : {&status.routed, &status.offered, &status.subscribed}) {
        *mask = random() & get_all_stripes();
      }
      status.required_body_symbol_count = random() % (geometry.row_counts.body + 1);
      status.uplink_kilobytes_per_second = UINT32_MAX >> random() % 32;
      status.subscription_count = UINT16_MAX >> random() % 17;
      status.queue_ms = UINT16_MAX >> random() % 17;
      status.retry_count = random() % (StreamStatus::kMaxRetryCount + 1);
      visit_substreams(get_all_stripes(), [&](std::uint32_t substream) {
        status.held_counts[substream] = draw_position(substream);
        status.subscriptions[substream] = {draw_position(substream), draw_position(substream),
                                           random()};
      });
    });
  }
}

}  // namespace
}  // namespace blockrelay
