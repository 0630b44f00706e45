// The parts that outlive a restart of the engine must stay usable after any failed allocation.
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <future>
#include <thread>

#include "base/best_effort.h"
#include "compact/block_assembly.h"
#include "crypto/keyed_hash.h"
#include "engine/job_monitor.h"
#include "net/host_resolver.h"
#include "net/udp_socket.h"
#include "runtime/key_files.h"
#include "runtime/node_report.h"
#include "runtime/relay.h"
#include "tests/net/dtls_endpoint_fixture.h"
#include "tests/support/blocks.h"
#include "tests/support/temporary_directory.h"

namespace {

/// At 0, every allocation of the thread fails.
thread_local std::size_t remaining_allocation_count = SIZE_MAX;
/// While set, every allocation of another thread than the main one fails.
std::atomic<bool> are_other_threads_failing = false;
std::atomic<std::size_t> failed_allocation_count = 0;
thread_local bool is_openssl_failing = false;

/// OpenSSL accepts these functions only before its first allocation.
const bool kHasOpensslAllocator = CRYPTO_set_mem_functions(
    [](std::size_t byte_count, const char*, int) {
      return is_openssl_failing ? nullptr : std::malloc(byte_count);
    },
    [](void* address, std::size_t byte_count, const char*, int) {
      return std::realloc(address, byte_count);
    },
    [](void* address, const char*, int) { std::free(address); });

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t byte_count, const std::nothrow_t&) noexcept {
  if (remaining_allocation_count == 0 || (are_other_threads_failing && gettid() != getpid())) {
    ++failed_allocation_count;
    return nullptr;
  }
  --remaining_allocation_count;
  return std::malloc(byte_count);
}

[[gnu::noinline]] void* operator new(std::size_t byte_count) {
  void* address = operator new(byte_count, std::nothrow);
  return address != nullptr ? address : throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* address) noexcept { std::free(address); }
void operator delete(void* address, std::size_t) noexcept { operator delete(address); }

namespace blockrelay {
namespace {

/// Returns false if function has attempted more than allocation_count allocations.
bool run_with_allocation_limit(std::size_t allocation_count, const auto& function) {
  const std::size_t initial_count = failed_allocation_count;
  remaining_allocation_count = allocation_count;
  try_allocating(function);
  remaining_allocation_count = SIZE_MAX;
  return failed_allocation_count == initial_count;
}

bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

struct QueuingJobRunner final : JobRunner {
  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  std::vector<Job> jobs;
};

TEST(JobMonitorTest, RunsNoCompletionAfterItsDestruction) {
  QueuingJobRunner runner;
  int call_count = 0;
  const auto count_call = [&](TimePoint) { ++call_count; };
  std::optional<JobMonitor> monitor(std::in_place, runner, count_call);
  monitor->submit_job({JobKind::kVerifyChunks, 0, {}, count_call});
  monitor.emplace(runner, count_call);
  runner.jobs.at(0).complete(TimePoint());
  EXPECT_EQ(call_count, 0);
}

TEST(AllocationFailureTest, DestroyingAnAssemblyLeavesNoStalledJob) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 10));
  bool is_success = false;
  for (std::size_t allocation_count = 0; !is_success; ++allocation_count) {
    QueuingJobRunner runner;
    JobMonitor monitor(runner, [](TimePoint) {});
    auto assembly = create_block_assembly(*block, {&monitor});
    is_success = run_with_allocation_limit(allocation_count, [&] { assembly.reset(); });
    for (const Job& job : runner.jobs) job.complete(TimePoint());
    monitor.add_elapsed_time(1min);
    EXPECT_FALSE(monitor.find_stall_duration(/*uses_disk=*/false)) << allocation_count;
  }
}

TEST(AllocationFailureTest, SocketSendsTheNextDatagram) {
  Logger logger;
  const SocketAddress any_port{make_ipv4_address(0x7f000001), 0};
  BatchedUdpSocket sender(any_port, logger), receiver(any_port, logger);
  const NetworkPath path{receiver.get_local_address()};
  const Bytes datagram(100, 1);
  ASSERT_FALSE(run_with_allocation_limit(0, [&] { sender.queue_datagram(path, datagram); }));
  sender.queue_datagram(path, datagram);
  sender.flush_datagrams();
  std::vector<Bytes> received;
  ASSERT_TRUE(wait_until([&] {
    receiver.receive_datagrams([&](TimePoint, const NetworkPath&, auto datagrams) {
      for (const ByteSpan bytes : datagrams) received.emplace_back(bytes.begin(), bytes.end());
    });
    return !received.empty();
  }));
  EXPECT_EQ(received, std::vector<Bytes>{datagram});
}

TEST(AllocationFailureTest, ResolverCompletesALaterQuery) {
  Logger logger;
  std::promise<std::function<void()>> task;
  HostResolver resolver([&](std::function<void()> posted) { task.set_value(std::move(posted)); },
                        logger, AF_INET,
                        [](const HostPort&, int) {
                          return std::vector<SocketAddress>{{make_ipv4_address(0x7f000001), 1}};
                        });
  bool is_resolved = false;
  const HostResolver::AddressCallback callback = [&](const IpAddress&) { is_resolved = true; };
  const HostPort host_port{"peer", 1};
  // The cache entry is the first allocation.
  ASSERT_FALSE(run_with_allocation_limit(
      1, [&] { resolver.resolve_address(TimePoint(), host_port, callback); }));
  const std::size_t initial_count = failed_allocation_count;
  are_other_threads_failing = true;
  resolver.resolve_address(TimePoint(), host_port, callback);
  EXPECT_TRUE(wait_until([&] { return failed_allocation_count > initial_count + 1; }));
  are_other_threads_failing = false;
  auto result = task.get_future();
  ASSERT_EQ(result.wait_for(60s), std::future_status::ready);
  result.get()();
  EXPECT_TRUE(is_resolved);
}

TEST_F(DtlsEndpointTest, FailedAllocationLeavesNoSessionAfterAllLinksAreClosed) {
  bool is_success = false;
  for (std::size_t allocation_count = 0; !is_success; ++allocation_count) {
    EndpointHost& client = start_host(1);
    EndpointHost& server = start_host(2);
    server.deferred_steps.emplace();
    client.dial_host(server);
    deliver_datagrams();
    std::size_t remaining_count = allocation_count;
    for (is_success = true; is_success && !server.deferred_steps->empty(); deliver_datagrams()) {
      is_success = run_with_allocation_limit(remaining_count, [&] {
        server.deferred_steps->front()();
        remaining_count = remaining_allocation_count;
      });
      server.deferred_steps->pop_front();
    }
    server.endpoint.close_all_links();
    server.deferred_steps.reset();
    server.links.clear();
    EndpointHost& next_client = start_host(3);
    connect_hosts(next_client, server);
    ASSERT_EQ(get_link_index(server.links.begin()->first), 0U) << allocation_count;
  }
}

TEST_F(DtlsEndpointTest, FailedAllocationOfOpensslThrowsBadAlloc) {
  ASSERT_TRUE(kHasOpensslAllocator);
  EndpointHost& client = start_host(1);
  EndpointHost& server = start_host(2);
  const Hash id{};
  std::uint64_t value = 0;
  const auto hash_id = [&] { KeyedHasher(id).hash_ids({&id, 1}, {&value, 1}); };
  is_openssl_failing = true;
  EXPECT_THROW(client.dial_host(server), std::bad_alloc);
  EXPECT_THROW(hash_id(), std::bad_alloc);
  is_openssl_failing = false;
  EXPECT_NO_THROW(hash_id());
  connect_hosts(client, server);
}

TEST(AllocationFailureTest, RelaysContinueAfterAllAllocationsOfTheirThreadsHaveFailed) {
  const std::array<TemporaryDirectory, 2> directories;
  const auto make_config = [&](std::size_t index) {
    create_node_keys(directories[index].get_path());
    RelayConfig config{.data_directory = directories[index].get_path(), .listen = {"127.0.0.1", 0}};
    config.chain = kTestChainName;
    config.producers = {make_test_key().get_public_key()};
    config.is_discovery_enabled = false;
    config.max_upload_mbps = 4;
    config.log_sink = [](LogSeverity, std::string_view, const auto&) {};
    return config;
  };
  Relay producer(make_config(0));
  RelayConfig config = make_config(1);
  config.peers = {{producer.get_node_id(), "127.0.0.1", producer.get_listen_address().port}};
  Relay receiver(config);
  TestRandom random(1);
  const std::vector<Bytes> transactions = make_random_transactions(random, 100, 10'000, 10'000);
  const BlockPtr block = make_test_block(transactions);
  producer.publish_block(block);
  ASSERT_TRUE(wait_until([&] {
    const EngineStatus status = receiver.get_status();
    return status.assembling_block_count + status.held_block_count > 0;
  }));

  producer.add_peer({receiver.get_node_id(), "127.0.0.1", receiver.get_listen_address().port});
  are_other_threads_failing = true;
  // A growing pool makes the prefaulter allocate.
  receiver.get_pool().add_transactions(
      make_transaction_list(make_random_transactions(random, 100, 10'000, 10'000)));
  std::this_thread::sleep_for(1s);
  are_other_threads_failing = false;
  ASSERT_TRUE(wait_until([&] { return receiver.get_status().tip.block_id == block->block_id; }));
  EXPECT_GE(receiver.collect_report().engine_restart_count, 1U);
  EXPECT_EQ(producer.collect_report().configured_peer_count, 1U);
}

}  // namespace
}  // namespace blockrelay
