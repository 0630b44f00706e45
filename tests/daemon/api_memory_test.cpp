// A request whose thread runs out of memory at any point fails alone.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <cstdlib>

#include "api/api_router.h"
#include "daemon/metrics.h"
#include "runtime/key_files.h"
#include "runtime/relay.h"
#include "tests/support/blocks.h"
#include "tests/support/temporary_directory.h"

namespace {

/// At 0, every allocation of the thread fails.
thread_local std::size_t remaining_allocation_count = SIZE_MAX;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t byte_count, const std::nothrow_t&) noexcept {
  if (remaining_allocation_count == 0) return nullptr;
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

/// Returns false if the request needs more than allocation_count allocations.
bool try_request(ApiRouter& router, const std::string& request, std::size_t allocation_count) {
  std::array<int, 2> descriptors{};
  check_errno(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), "socketpair");
  const UniqueDescriptor server(descriptors[0]), client(descriptors[1]);
  check_errno(send(client.get(), request.data(), request.size(), 0), "send");
  const auto connection = create_server_connection(server);
  HttpExchange exchange(*connection);
  std::exception_ptr exception;
  remaining_allocation_count = allocation_count;
  try {
    exchange.read_head();
    router.handle_request(exchange, AccessLevel::kFull);
  } catch (const std::exception&) {
    exception = std::current_exception();
  }
  if (std::exchange(remaining_allocation_count, SIZE_MAX) > 0 && exception)
    std::rethrow_exception(exception);
  return !exception;
}

TEST(ApiMemory, EveryAllocationOfARequestMayFail) {
  const TemporaryDirectory directory;
  create_node_keys(directory.get_path());
  Relay relay({.data_directory = directory.get_path(),
               .listen = {"127.0.0.1", 0},
               .chain = std::string(kTestChainName),
               .is_discovery_enabled = false});
  ApiRouter router(relay, format_metrics, {});
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 3);
  const std::string list(block->body.get_list().begin(), block->body.get_list().end());
  const std::string block_id = to_hex(block->block_id);
  const std::vector<std::pair<std::string, std::string>> requests = {
      {"PUT /v1/producers",
       fmt::format(R"({{"producers":[{{"key":"{}"}}]}})", to_hex(block->header.producer_key))},
      {"GET /v1/producers", ""},
      {"POST /v1/transactions", list},
      {"POST /v1/transactions/remove", std::string(sizeof(Hash), 'a')},
      {fmt::format("POST /v1/blocks?header={}&signature={}",
                   to_hex(serialize_header(block->header)), to_hex(block->signature)),
       list},
      {"GET /v1/blocks/" + block_id, ""},
      {"GET /v1/blocks/" + block_id + "/transactions", ""},
      {"GET /v1/blocks?height=1", ""},
      {"GET /v1/side-blocks", ""},
      {"PUT /v1/head", fmt::format(R"({{"head_id":"{}"}})", block_id)},
      {"POST /v1/prune", R"({"below_height":1})"},
      {"HEAD /v1/events", ""},
      {"GET /v1/peers", ""},
      {"GET /v1/status", ""},
      {"GET /v1/diagnostics", ""},
      {"GET /metrics", ""}};
  for (const auto& [line, body] : requests) {
    SCOPED_TRACE(line);
    const std::string request =
        fmt::format("{} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", line, body.size(), body);
    std::size_t allocation_count = 0;
    while (!try_request(router, request, allocation_count)) ++allocation_count;
    EXPECT_GT(allocation_count, 0u);
  }
  EXPECT_EQ(relay.get_status().head, get_block_reference(*block));
  EXPECT_EQ(relay.get_pool().get_transaction_count(), 3u);
}

}  // namespace
}  // namespace blockrelay
