// The fixture of the tests that publish one block in a StreamMesh.
#pragma once

#include <algorithm>
#include <set>

#include <gtest/gtest.h>

#include "stream/announcement.h"
#include "tests/stream/stream_mesh.h"
#include "tests/support/blocks.h"

namespace blockrelay {

constexpr LinkId kProducer = 0;

class Stream : public testing::Test {
 protected:
  /// Each pool but the producer's lacks a different miss_percent of the block.
  void create_mesh(std::size_t node_count, std::size_t transaction_count = 4'000,
                   unsigned miss_percent = 20) {
    mesh.emplace(node_count);
    const std::vector<Bytes> transactions = make_random_transactions(random, transaction_count);
    block = make_test_block(transactions);
    for (std::size_t index = 1; index < node_count; ++index) {
      std::vector<Bytes> known = transactions;
      std::erase_if(known, [&](const Bytes&) { return random() % 100 < miss_percent; });
      mesh->nodes[index].pool.add_transactions(make_transaction_list(known));
    }
  }

  void publish_block() {
    mesh->nodes[kProducer].block = block;
    mesh->nodes[kProducer].stream->publish_block(mesh->now, block, make_test_key());
  }

  void expect_block_at(std::initializer_list<LinkId> indexes) {
    for (const LinkId index : indexes) {
      const MeshNode& node = mesh->nodes[index];
      ASSERT_TRUE(mesh->run_until([&] { return node.block != nullptr; })) << "node=" << index;
      EXPECT_TRUE(std::ranges::equal(node.block->body.get_list(), block->body.get_list()));
    }
  }

  std::set<LinkId> get_banned_nodes() const {
    std::set<LinkId> banned_nodes;
    for (const MeshNode& node : mesh->nodes) {
      for (const auto& [peer, reason] : node.bans) banned_nodes.insert(peer);
    }
    return banned_nodes;
  }

  /// Records the announcement, and returns a reader for the bytes after the prefix.
  WireReader read_payload(const MeshDatagram& datagram) {
    WireReader reader(datagram.bytes);
    if (read_datagram_prefix(reader).type == DatagramType::kAnnouncement) {
      WireReader copy = reader;
      announcement = read_announcement(copy);
    }
    return reader;
  }

  TestRandom random{1};
  std::optional<StreamMesh> mesh;
  BlockPtr block;
  Announcement announcement;
};

}  // namespace blockrelay
