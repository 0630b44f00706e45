#include "node/host_resolver.h"

#include <gtest/gtest.h>

#include "base/input_error.h"

namespace blockrelay {
namespace {

TEST(HostResolver, UsesAnExpiredAddressUntilAQuerySucceeds) {
  EventLoop event_loop;
  std::uint32_t query_count = 0;
  HostResolver resolver(event_loop, AF_INET, [&](const HostPort&, int) {
    if (++query_count == 2) throw InputError("the name server is unreachable");
    return std::vector{SocketAddress{make_ipv4_address(query_count)}};
  });
  // Returns the addresses from before and after the query's completion.
  const auto resolve_expired_name = [&] {
    std::vector<IpAddress> addresses;
    const TimePoint future_time = std::chrono::steady_clock::now() + 1min;
    resolver.resolve_address(future_time, "relay.example",
                             [&](const IpAddress& address) { addresses.push_back(address); });
    event_loop.process_events(/*descriptor=*/-1, future_time);
    return addresses;
  };
  EXPECT_EQ(resolve_expired_name(), std::vector{make_ipv4_address(1)});
  EXPECT_EQ(resolve_expired_name(), (std::vector{make_ipv4_address(1), make_ipv4_address(1)}));
  EXPECT_EQ(resolve_expired_name(), (std::vector{make_ipv4_address(1), make_ipv4_address(3)}));
}

}  // namespace
}  // namespace blockrelay
