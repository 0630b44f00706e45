// The command line of blockrelay-testnet.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/cores.h"
#include "base/whole_file.h"
#include "testnet/emulator/gateway_socket.h"
#include "testnet/runner/host_capacity.h"
#include "testnet/runner/private_network.h"
#include "testnet/runner/process_cluster.h"
#include "testnet/simulator/random_run.h"

namespace blockrelay::testnet {
namespace {

/// The arguments that every mode accepts.
struct ScenarioArguments {
  std::string scenario_path;
  std::vector<std::string> overrides;
  RunOptions options{.is_verbose = true};
};

void add_scenario_options(CLI::App& command, ScenarioArguments& arguments) {
  command.add_option("scenario", arguments.scenario_path, "Scenario file (TOML)")->required();
  command
      .add_option("--output-dir", arguments.options.output_directory,
                  "Directory for report.json, history.jsonl and blocks/")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "must not be empty" : ""; });
  command
      .add_option("--set", arguments.overrides,
                  "Override a scenario key, as in network.node_count=200; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--protocol", arguments.options.protocol, "The relay or a baseline")
      ->check(CLI::IsMember({"rateless", "compact", "full"}))
      ->capture_default_str();
  command
      .add_option_function<unsigned>(
          "--observation-timeout-s",
          [&](unsigned seconds) { arguments.options.observation_timeout = seconds * 1s; },
          "Seconds to wait for deliveries after the last publish call, restart or heal")
      ->check(CLI::Range(1, 86'400))
      ->default_str(std::to_string(arguments.options.observation_timeout / 1s));
}

void add_host_options(CLI::App& command, HostOptions& options) {
  CLI::Option* const hosts =
      command
          .add_option("--hosts", options.addresses,
                      "Run on several hosts of a trusted network, each with the same command")
          ->type_name("HOST:PORT,...")
          ->delimiter(',')
          ->allow_extra_args(false);
  hosts->needs(command
                   .add_option("--host-index", options.host_index,
                               "This host's index in --hosts, from 0. Host 0 writes the report")
                   ->check(CLI::NonNegativeNumber)
                   ->needs(hosts));
  command
      .add_option("--listen-host", options.listen_host,
                  "The address to listen on, if it is not this host's name in --hosts")
      ->needs(hosts);
}

Hash compute_run_fingerprint(const ScenarioArguments& arguments, const HostOptions& hosts,
                             const WorkloadBlock& first_block) {
  const RunOptions& options = arguments.options;
  const std::string text =
      fmt::format("{}\n{}\n{} {} {}", read_whole_file(arguments.scenario_path, SIZE_MAX),
                  fmt::join(arguments.overrides, "\n"), options.protocol,
                  options.observation_timeout.count(), fmt::join(hosts.addresses, ","));
  return compute_sha256({to_byte_span(text), first_block.list});
}

ExitCode run_processes(const ScenarioArguments& arguments, HostOptions hosts, bool keeps_logs) {
  Plan plan = create_plan(load_scenario(arguments.scenario_path, arguments.overrides));
  if (plan.scenario.network.discovery) {
    if (!hosts.addresses.empty()) throw InputError("topology = \"discovery\" needs a single host");
    check_range("node_count with discovery", plan.get_node_count(), 2, kMaxEmulatedNatCount);
    plan.topology.network.nat_port_count = kEmulatedPortCount;
    enter_private_network();
  }
  const Workload workload(plan);
  const WorkloadBlockPtr first_block = workload.get_block(0);
  if (!hosts.addresses.empty()) {
    check_range("host_count", hosts.addresses.size(), 1, plan.get_node_count());
    hosts.run_fingerprint = compute_run_fingerprint(arguments, hosts, *first_block);
  }
  // The hosts connect first, so that a lack of capacity ends the run on all of them at once.
  auto mesh = std::make_unique<HostMesh>(hosts);
  RunOptions options = arguments.options;
  options.mode = "processes";
  options.share = mesh->get_share();
  std::filesystem::create_directories(options.output_directory);
  options.prunes_blocks |= check_planned_usage(plan, *first_block, options.share,
                                               read_host_capacity(options.output_directory));
  const auto program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const auto cluster = create_process_cluster(plan, workload, options,
                                              {program_directory, keeps_logs}, std::move(mesh));
  return run_scenario(plan, workload, *cluster, options).exit_code;
}

ExitCode run_simulation(const ScenarioArguments& arguments,
                        std::optional<std::size_t> thread_count) {
  // With fewer nodes, a thread would mostly wait for the others.
  constexpr std::size_t kNodesPerThread = 100;
  SimulationOptions simulation;
  if (arguments.options.fidelity == "real") simulation.fidelity = Fidelity::kReal;
  if (arguments.options.fidelity == "modelled") simulation.fidelity = Fidelity::kModelled;
  const Scenario scenario = load_scenario(arguments.scenario_path, arguments.overrides);
  simulation.thread_count = thread_count.value_or(
      std::clamp<std::size_t>(scenario.network.node_count / kNodesPerThread, 1, get_core_count()));
  return simulate_scenario(scenario, arguments.options, simulation).exit_code;
}

void add_random_options(CLI::App& command, RandomRunOptions& options) {
  command.add_option("--first-seed", options.first_seed, "The first seed")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_option("--seed-count", options.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--output-dir", options.output_directory,
                     "Write each seed's report and history to seed-N/, and print its progress");
}

ExitCode run_command_line(int argc, char** argv) {
  CLI::App app("Measures blockrelay on a shaped network, and checks its promises.");
  app.require_subcommand(1);
  app.footer(
      "Exit status: 0 on success, 1 if one of promises 1 to 4 was violated, 2 if the run failed,\n"
      "3 if only promise 5 (t95 within 3 s) was missed.");
  ScenarioArguments arguments;
  ExitCode exit_code = ExitCode::kSuccess;

  bool keeps_logs = false;
  CLI::App& run = *app.add_subcommand("run", "Run a scenario on real processes");
  add_scenario_options(run, arguments);
  run.add_flag("--keep-logs", keeps_logs, "Keep the nodes' logs in logs/");
  run.add_flag("--prune", arguments.options.prunes_blocks,
               "Read back and prune old blocks during the run, even if all would fit the disk");
  HostOptions hosts;
  add_host_options(run, hosts);
  run.callback([&] { exit_code = run_processes(arguments, hosts, keeps_logs); });

  CLI::App& simulate = *app.add_subcommand("simulate", "Run a scenario in virtual time");
  add_scenario_options(simulate, arguments);
  simulate
      .add_option("--fidelity", arguments.options.fidelity,
                  "Real pools, decoding and storage, or their model; by default chosen by size")
      ->check(CLI::IsMember({"real", "modelled"}));
  std::optional<std::size_t> thread_count;
  simulate
      .add_option("--thread-count", thread_count,
                  "Threads for modelled nodes; by default one per 100 nodes, up to the cores")
      ->check(CLI::Range(1, 1'024));
  simulate.callback([&] { exit_code = run_simulation(arguments, thread_count); });

  RandomRunOptions random_options;
  CLI::App& simulate_random =
      *app.add_subcommand("simulate-random", "Check the promises in scenarios drawn from seeds");
  add_random_options(simulate_random, random_options);
  simulate_random.callback([&] { exit_code = run_random_seeds(random_options); });

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kRunFailed;
  }
  return exit_code;
}

}  // namespace
}  // namespace blockrelay::testnet

int main(int argc, char** argv) {
  using namespace blockrelay::testnet;
  try {
    return static_cast<int>(run_command_line(argc, argv));
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return static_cast<int>(ExitCode::kRunFailed);
  }
}
