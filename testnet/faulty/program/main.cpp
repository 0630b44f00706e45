// blockrelay-test-node: the blockrelay program plus the testnet's baselines and faults.
//
// BLOCKRELAY_TEST_PROTOCOL is rateless (the default), compact or full. SIGUSR1 makes the node
// corrupt block data, SIGUSR2 makes it withhold block data, and SIGHUP makes it correct again. It
// counts these actions in the 8-byte file that BLOCKRELAY_TEST_ACTION_COUNT_FILE names.
#include <fmt/core.h>

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <csignal>

#include "cli/command_line.h"
#include "testnet/baselines/store_and_forward.h"
#include "testnet/faulty/faulty_transport.h"

namespace blockrelay::testnet {
namespace {

std::atomic<NodeBehavior> current_behavior = NodeBehavior::kCorrect;

std::atomic<std::uint64_t>& map_action_count() {
  const char* path = std::getenv("BLOCKRELAY_TEST_ACTION_COUNT_FILE");
  static std::atomic<std::uint64_t> unshared_count;
  if (!path) return unshared_count;

  namespace interprocess = boost::interprocess;
  static const interprocess::mapped_region region(
      interprocess::file_mapping(path, interprocess::read_write), interprocess::read_write);
  check_range("action_count_file_bytes", region.get_size(), 8, 8);
  return *static_cast<std::atomic<std::uint64_t>*>(region.get_address());
}

NodeExtensions create_extensions() {
  NodeExtensions extensions;
  extensions.decorate_transport = [&count = map_action_count()](std::unique_ptr<Transport> inner) {
    return create_faulty_transport(std::move(inner), current_behavior, count);
  };
  const char* protocol = std::getenv("BLOCKRELAY_TEST_PROTOCOL");
  if (const std::optional<Baseline> baseline = parse_baseline(protocol ? protocol : "rateless")) {
    extensions.create_propagation_factory = [baseline](TransactionPool& pool) {
      return create_baseline_factory(*baseline,
                                     create_pool_codec([&pool] { return pool.get_snapshot(); }));
    };
  }
  return extensions;
}

int run_test_node(int argc, char** argv) {
  std::signal(SIGUSR1, [](int) { current_behavior = NodeBehavior::kCorruptSymbols; });
  std::signal(SIGUSR2, [](int) { current_behavior = NodeBehavior::kWithhold; });
  std::signal(SIGHUP, [](int) { current_behavior = NodeBehavior::kCorrect; });
  try {
    return run_command_line(argc, argv, create_extensions());
  } catch (const std::exception& error) {
    fmt::print(stderr, "blockrelay-test-node: {}\n", error.what());
    return 2;
  }
}

}  // namespace
}  // namespace blockrelay::testnet

int main(int argc, char** argv) { return blockrelay::testnet::run_test_node(argc, argv); }
