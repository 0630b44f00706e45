#include "net/host_resolver.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/input_error.h"

namespace blockrelay {
namespace {

class HostResolverTest : public testing::Test {
 protected:
  void create_resolver(const HostResolver::AddressQuery& query_addresses) {
    resolver_.emplace(
        [this](std::function<void()> task) {
          std::exchange(posted_task_, {}).set_value(std::move(task));
        },
        logger_, AF_INET, query_addresses);
  }

  /// Returns the addresses from before and after the query's completion.
  std::vector<IpAddress> resolve_expired_name() {
    std::vector<IpAddress> addresses;
    auto task = posted_task_.get_future();
    resolver_->resolve_address(now_ += 10s, {"relay.example"},
                               [&](const IpAddress& address) { addresses.push_back(address); });
    task.get()();
    return addresses;
  }

  TimePoint now_ = std::chrono::steady_clock::now() + 1h;
  Logger logger_;
  std::promise<std::function<void()>> posted_task_;
  std::optional<HostResolver> resolver_;
};

TEST_F(HostResolverTest, UsesAnExpiredAddressUntilAQuerySucceeds) {
  std::uint32_t query_count = 0;
  create_resolver([&](const HostPort&, int) {
    if (++query_count == 2) throw InputError("the name server is unreachable");
    return std::vector{SocketAddress{make_ipv4_address(query_count)}};
  });
  EXPECT_EQ(resolve_expired_name(), std::vector{make_ipv4_address(1)});
  EXPECT_EQ(resolve_expired_name(), (std::vector{make_ipv4_address(1), make_ipv4_address(1)}));
  EXPECT_EQ(resolve_expired_name(), (std::vector{make_ipv4_address(1), make_ipv4_address(3)}));
}

TEST_F(HostResolverTest, UsesEveryAddressOfARoundRobinName) {
  for (const std::uint32_t address_count : {2, 5, 10}) {
    std::vector<SocketAddress> answer;
    while (answer.size() < address_count) answer.push_back({make_ipv4_address(answer.size() + 1)});
    create_resolver([&](const HostPort&, int) {
      std::rotate(answer.begin(), answer.end() - 1, answer.end());
      return answer;
    });
    std::set<IpAddress> used_addresses;
    for (std::uint32_t index = 0; index < address_count; ++index) {
      used_addresses.insert(resolve_expired_name().back());
    }
    EXPECT_EQ(used_addresses.size(), address_count);
  }
}

TEST_F(HostResolverTest, NodesStartWithDifferentAddressesOfAName) {
  std::set<IpAddress> first_addresses;
  for (int index = 0; index < 64; ++index) {
    create_resolver([](const HostPort&, int) {
      return std::vector<SocketAddress>{{make_ipv4_address(1)}, {make_ipv4_address(2)}};
    });
    first_addresses.insert(resolve_expired_name().at(0));
  }
  EXPECT_EQ(first_addresses.size(), 2);
}

TEST_F(HostResolverTest, BlockedQueriesDelayNeitherAnotherNameNorDestruction) {
  std::promise<void> release;
  create_resolver([is_released = release.get_future().share()](const HostPort& name, int) {
    if (name.host != "relay.example") is_released.wait();
    return std::vector{SocketAddress{make_ipv4_address(1)}};
  });
  for (int index = 0; index < 8; ++index) {
    resolver_->resolve_address(now_, {"blocked" + std::to_string(index)},
                               [](const IpAddress&) { ADD_FAILURE(); });
  }
  EXPECT_EQ(resolve_expired_name(), std::vector{make_ipv4_address(1)});
  resolver_.reset();
  release.set_value();
}

}  // namespace
}  // namespace blockrelay
