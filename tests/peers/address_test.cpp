#include <gtest/gtest.h>

#include <algorithm>

#include "peers/address_book.h"
#include "tests/peers_support/fake_peer_driver.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

using Origin = AddressBook::Origin;

AddressRecord make_public_record(std::uint32_t index) {
  return {make_test_node_id(index), make_ipv4_address(0x20000001 + (index << 16)), 7'000};
}

std::size_t count_book_entries(AddressBook& book, TimePoint now = {}) {
  std::size_t entry_count = 0;
  book.choose_address(now, [&](const AddressRecord&) { return ++entry_count == 0; });
  return entry_count;
}

TEST(PeerAddress, ParsesAndNormalizesEachKindOfHost) {
  for (const auto& [text, expected] : {std::pair("Relay-1.Example:7000", "relay-1.example:7000"),
                                       {"127.0.0.1:1", "127.0.0.1:1"},
                                       {"[2001:DB8:0::1]:65535", "[2001:db8::1]:65535"}}) {
    EXPECT_EQ(format_peer_address(parse_peer_address("peer", std::string(64, 'A') + '@' + text)),
              std::string(64, 'a') + '@' + expected);
  }
  EXPECT_EQ(parse_host_port("listen", "[::]:0").host, "::");
}

TEST(PeerAddress, RejectsMalformedText) {
  for (const char* suffix : {"", "@", "@host", "@host:", "@:1", "@host:0", "@host:65536",
                             "@host:-1", "@host:1x", "@::1:1", "@[::1]", "@[host]:1", "@[::g]:1",
                             "@[]:1", "@1.2.3.256:1", "@a b:1", "@a\n:1", "a@host:1"}) {
    EXPECT_THROW(parse_peer_address("peer", std::string(64, 'a') + suffix), InputError) << suffix;
  }
}

TEST(IpAddress, ClassifiesScopes) {
  const std::pair<AddressScope, std::vector<std::string>> cases[] = {
      {AddressScope::kLoopback, {"127.0.0.1", "127.255.0.9", "::1", "::ffff:127.0.0.1"}},
      {AddressScope::kPrivate, {"10.1.2.3", "172.31.0.1", "192.168.0.1", "100.64.0.1", "fd12::1"}},
      {AddressScope::kReserved,
       {"0.0.0.0", "169.254.1.1", "224.0.0.1", "255.255.255.255", "::", "fe80::1", "ff02::1",
        "64:ff9b::a00:1", "2002:a00:1::"}},
      {AddressScope::kPublic, {"192.0.2.1", "203.0.113.1", "2001:db8::1"}}};
  for (const auto& [expected_scope, texts] : cases) {
    for (const std::string& text : texts) {
      EXPECT_EQ(get_address_scope(parse_ip_address(text).value()), expected_scope) << text;
    }
  }
}

TEST(AddressBook, LimitsEachSourceAndKeepsVerifiedAddresses) {
  AddressBook book(1);
  const AddressRecord verified_record = make_public_record(0);
  book.add_address(verified_record, Origin::kOutboundLink, 0);
  for (std::uint32_t index = 1; index < 500; ++index) {
    book.add_address(make_public_record(index), Origin::kReported, 1);
  }
  EXPECT_EQ(count_book_entries(book), 1 + 16);
  for (std::uint32_t index = 500; index < 5'000; ++index) {
    book.add_address(make_public_record(index), Origin::kReported, index);
  }
  book.add_address({verified_record.node_id, verified_record.ip_address, 1}, Origin::kReported, 2);
  EXPECT_EQ(count_book_entries(book), AddressBook::kMaxEntryCount);
  EXPECT_EQ(book.sample_addresses(make_public_record(1)), std::vector{verified_record});
}

TEST(AddressBook, CountsEachSubnetOnceHoweverManyIdentitiesItHas) {
  AddressBook book(1);
  for (std::uint32_t index = 16; index < 160; ++index) {
    book.add_address(make_public_record(index), Origin::kInboundLink, index);
  }
  for (std::uint32_t index = 1'000; index < 4'000; ++index) {
    AddressRecord record = make_public_record(index % 16);
    record.node_id = make_test_node_id(index);
    book.add_address(record, Origin::kOutboundLink, index % 16);
  }
  EXPECT_EQ(count_book_entries(book), 144 + 16 * 8);
  const auto is_dense = [&](const AddressRecord& record) {
    return book.is_dense_group(get_network_group(record));
  };
  std::size_t dense_count = 0;
  for (int trial = 0; trial < 1'000; ++trial) {
    dense_count +=
        is_dense(book.choose_address({}, [](const AddressRecord&) { return true; }).value());
  }
  EXPECT_NEAR(dense_count, 100, 35);
  EXPECT_LE(std::ranges::count_if(book.sample_addresses(make_public_record(200)), is_dense), 8);
}

TEST(AddressBook, AFullSubnetLearnsNewNodesAndKeepsHalfOfItsVerifiedAddresses) {
  AddressBook book(1);
  for (std::uint32_t index = 0; index < 100; ++index) {
    AddressRecord record = make_public_record(0);
    record.node_id = make_test_node_id(index);
    book.add_address(record, index < 8 ? Origin::kOutboundLink : Origin::kReported, index);
    ASSERT_TRUE(book.choose_address({}, [&](const auto& other) { return other == record; }));
  }
  EXPECT_EQ(count_book_entries(book), 8);
  EXPECT_EQ(book.sample_addresses(make_public_record(200)).size(), 4);
}

TEST(AddressBook, BacksOffAndThenForgetsAnUnreachableAddress) {
  AddressBook book(1);
  book.add_address(make_public_record(0), Origin::kReported, 0);
  book.record_dial_failure(TimePoint(0s), make_test_node_id(0));
  EXPECT_EQ(count_book_entries(book, TimePoint(5s)), 0);
  EXPECT_EQ(count_book_entries(book, TimePoint(1min)), 1);
  book.record_dial_failure(TimePoint(1min), make_test_node_id(0));
  EXPECT_TRUE(book.is_empty());
}

TEST(AddressBook, RestoresASavedBookAndRejectsEveryTruncation) {
  AddressBook book(1);
  for (std::uint32_t index = 0; index < 6; ++index) {
    book.add_address(make_public_record(index), static_cast<Origin>(index % 3), index);
  }
  const Bytes saved_book = book.serialize_changes().value();
  EXPECT_FALSE(book.serialize_changes());
  AddressBook restored_book(1);
  for (std::size_t size = 0; size < saved_book.size(); ++size) {
    EXPECT_THROW(restored_book.load_entries(ByteSpan(saved_book).first(size)), InputError);
  }
  EXPECT_TRUE(restored_book.is_empty());
  restored_book.load_entries(saved_book);
  EXPECT_EQ(restored_book.serialize_changes(), saved_book);
}

TEST(PeerMessage, RejectsOrRoundTripsMutatedMessages) {
  for (const std::uint64_t seed : get_test_seeds(2'000)) {
    TestRandom random(seed);
    Bytes bytes = serialize_peer_message({static_cast<PeerMessage::Type>(random() % 4),
                                          std::vector(random() % 40, make_public_record(1))});
    bytes[random() % bytes.size()] = random();
    try {
      const PeerMessage message = parse_peer_message(bytes);
      EXPECT_LE(message.records.size(), kMaxAddressesPerMessage) << describe_seed(seed);
      EXPECT_EQ(serialize_peer_message(message), bytes) << describe_seed(seed);
    } catch (const InputError& error) {
      EXPECT_STRNE(error.what(), "");
    }
  }
}

}  // namespace
}  // namespace blockrelay
