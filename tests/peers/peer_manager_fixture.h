// One PeerManager with scripted peers, in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "tests/peers_support/fake_peer_driver.h"
#include "tests/support/blocks.h"

namespace blockrelay {

/// Node i uses link ID i. The local node is node 0.
class PeerManagerTest : public testing::Test {
 protected:
  static PeerAddress make_address(LinkId index) {
    return {make_test_node_id(index), "localhost", 7'000};
  }

  static AddressRecord make_record(LinkId index, const std::string& host) {
    return {make_test_node_id(index), parse_ip_address(host).value(), 7'000};
  }

  void start_manager(PeerManagerConfig config) {
    config.local_node_id = make_test_node_id(0);
    manager_ = create_peer_manager(config, driver_, driver_);
  }

  /// Returns true if the link is accepted.
  bool connect_peer(LinkId index, const std::string& host = "127.0.0.1", bool is_outbound = false) {
    const AddressRecord record = make_record(index, host);
    driver_.statistics[index] = {};
    return manager_->handle_link_up(now_, index,
                                    {record.node_id, record.ip_address, record.port, is_outbound,
                                     wire_version_, /*was_any_id_accepted=*/false, is_tcp_}) ==
           PeerManager::Admission::kAccepted;
  }

  void receive_message(LinkId index, const PeerMessage& message) {
    manager_->handle_message(now_, index, serialize_peer_message(message));
  }

  void advertise_peers(LinkId first_index, LinkId last_index) {
    for (LinkId index = first_index; index <= last_index; ++index) {
      receive_message(index, {PeerMessage::Type::kAdvertisement});
    }
    driver_.messages.clear();
  }

  std::vector<AddressRecord> request_addresses(LinkId index) {
    now_ += 1s;
    driver_.messages.clear();
    receive_message(index, {PeerMessage::Type::kGetAddresses});
    return driver_.messages.at(0).second.records;
  }

  /// Returns the number of dials.
  std::size_t advance_time(Duration duration) {
    driver_.dials.clear();
    const TimePoint end_time = now_ + duration;
    while (manager_->get_next_deadline() < end_time) {
      now_ = std::max(now_, manager_->get_next_deadline());
      manager_->handle_timeout(now_);
      answer_audits();
    }
    now_ = end_time;
    return driver_.dials.size();
  }

  std::set<std::string> get_dialled_hosts() const {
    std::set<std::string> hosts;
    for (const PeerAddress& address : driver_.dials) hosts.insert(address.host);
    return hosts;
  }

  std::vector<LinkId> close_requested_links() {
    std::vector<LinkId> link_ids;
    while (const auto request = manager_->poll_disconnect()) {
      link_ids.push_back(request->link_id);
      manager_->handle_link_down(now_, request->link_id);
    }
    return link_ids;
  }

  void verify_block() {
    blocks_.push_back(make_random_block(
        random_, 300, {.parent = blocks_.empty() ? nullptr : blocks_.back().get()}));
    manager_->record_verified_block(now_, blocks_.back());
  }

  void answer_audits() {
    for (const auto& [link_id, request] : std::exchange(driver_.audit_requests, {})) {
      if (withholding_links_.contains(link_id)) continue;
      const auto block = std::ranges::find(blocks_, request.block_id, &Block::block_id);
      EXPECT_TRUE(manager_->handle_audit_reply(
          link_id, make_audit_reply(request, block == blocks_.end() ? nullptr : *block).bytes));
    }
  }

  /// These two apply to the next links.
  WireVersion wire_version_ = kMinWireVersion;
  bool is_tcp_ = false;
  TestRandom random_{1};
  /// The peers hold these blocks, and supply them except on withholding_links_.
  std::vector<BlockPtr> blocks_;
  std::set<LinkId> withholding_links_;
  TimePoint now_{1h};
  FakePeerDriver driver_;
  std::unique_ptr<PeerManager> manager_;
};

}  // namespace blockrelay
