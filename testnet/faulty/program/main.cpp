// blockrelay-test-node: the blockrelay program plus the testnet's baselines and faults.
//
// BLOCKRELAY_TEST_PROTOCOL is rateless (the default), compact or full. The node corrupts or
// withholds block data as the FaultControlFile at BLOCKRELAY_TEST_CONTROL_FILE tells it to.
#include <fmt/core.h>

#include "cli/command_line.h"
#include "testnet/baselines/store_and_forward.h"
#include "testnet/driver/fault_control.h"
#include "testnet/faulty/faulty_transport.h"

namespace blockrelay::testnet {
namespace {

NodeExtensions create_extensions() {
  NodeExtensions extensions;
  if (const char* path = std::getenv("BLOCKRELAY_TEST_CONTROL_FILE")) {
    static const FaultControlFile file(path);
    FaultControl& control = file.get_control();
    control.behavior = NodeBehavior::kCorrect;  // The runner sets it after each start.
    extensions.decorate_transport = [&control](std::unique_ptr<Transport> inner) {
      return create_faulty_transport(std::move(inner), control.behavior, control.action_count);
    };
  }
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
