#include <CLI/CLI.hpp>
#include <csignal>

#include "base/parse_number.h"
#include "bridge/bridge.h"
#include "cli/process_setup.h"
#include "runtime/version.h"

namespace {

using namespace blockrelay;

/// apply_value receives the option's name and its value, and throws InputError.
CLI::Option* add_option(CLI::App& program, const std::string& name, const std::string& value_name,
                        const std::string& description, auto apply_value) {
  const auto handle_value = [=](const std::string& value) {
    if (value.empty()) throw InputError(name + " is empty");
    apply_value(name, value);
  };
  return program.add_option_function<std::string>(name, handle_value, description)
      ->type_name(value_name);
}

void add_connection_options(CLI::App& program, BridgeOptions& options) {
  add_option(program, "--rpc-address", "HOST:PORT", "The node's RPC interface",
             [&](auto name, auto value) { options.rpc.address = parse_host_port(name, value); })
      ->required();
  add_option(program, "--rpc-cookie", "FILE", "A file with USER:PASSWORD", [&](auto, auto value) {
    options.rpc.cookie_path = value;
  })->required();
  CLI::Option* address = add_option(
      program, "--p2p-address", "HOST:PORT", "The node's peer port, for compact blocks",
      [&](auto name, auto value) { options.peer = PeerOptions{parse_host_port(name, value)}; });
  CLI::Option* magic =
      add_option(program, "--p2p-magic", "HEX", "The first 4 bytes of the network's messages",
                 [&](auto name, auto value) {
                   if (options.peer) options.peer->magic = parse_hex_array<4>(name, value);
                 });
  address->needs(magic->needs(address));
  CLI::App& relay = *program.add_option_group("Relay")->require_option(1);
  add_option(relay, "--data-dir", "DIR", "The relay's data directory",
             [&](auto, auto value) { options.relay.data_directory = value; });
  CLI::Option* url = add_option(relay, "--api-url", "URL", "http://HOST:PORT or unix:PATH",
                                [&](auto, auto value) { options.relay.url = value; });
  url->needs(add_option(program, "--token-file", "FILE", "The relay's api.token, with --api-url",
                        [&](auto, auto value) { options.relay.token_path = value; })
                 ->needs(url));
}

void add_chain_options(CLI::App& program, BridgeOptions& options) {
  add_option(program, "--base-height", "HEIGHT",
             "The native height below the relay's first block, equal on all bridges",
             [&](auto name, auto value) {
               options.base_height = check_range(name, parse_unsigned(name, value), 0, INT32_MAX);
               options.has_explicit_base_height = true;
             });
  program.add_flag("--publish", options.is_publishing, "Publish blocks with the relay's key");
  add_option(program, "--coinbase-tag", "HEX",
             "Bytes in this miner's coinbase; other blocks are published after a delay",
             [&](auto name, auto value) { options.coinbase_tag = parse_hex(name, value); });
  add_option(program, "--prune-depth", "COUNT", "Prune the relay this far below the head",
             [&](auto name, auto value) { options.prune_depth = parse_unsigned(name, value); });
}

int run_program(int argc, char** argv) {
  constexpr int kUsageExitStatus = 2;
  CLI::App program("Relays the blocks of a node that has Bitcoin's RPC interface",
                   "blockrelay-bitcoin-bridge");
  program.set_version_flag("--version",
                           program.get_name() + " " + std::string(get_program_version()));
  BridgeOptions options;
  add_connection_options(program, options);
  add_chain_options(program, options);
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitStatus;
  }
  // Reports a malformed URL or token now. A data directory's relay may still have to start.
  if (options.relay.url) const NodeApiClient client(options.relay);
  std::signal(SIGPIPE, SIG_IGN);
  run_bridge(options);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    prepare_process();
    return run_program(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "blockrelay-bitcoin-bridge: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
