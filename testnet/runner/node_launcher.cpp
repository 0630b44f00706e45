#include "testnet/runner/node_launcher.h"

#include <fmt/core.h>

#include <deque>

#include "base/cores.h"
#include "base/whole_file.h"
#include "testnet/emulator/gateway_socket.h"
#include "testnet/scenario/fault_queries.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kMaxConcurrentCommandCount = 32;
constexpr Duration kCommandTimeout = 120s;
constexpr std::size_t kLogTailBytes = 2'000;

/// Gives the emulator and the event reader about as much scheduler weight as all nodes of a core.
/// The higher increment is not used for every run, because other programs then starve the nodes.
int select_niceness_increment(std::size_t node_count) {
  constexpr std::size_t kDenseNodesPerCore = 12;
  constexpr int kUsualIncrement = 10, kDenseIncrement = 19;
  return node_count < kDenseNodesPerCore * get_core_count() ? kUsualIncrement : kDenseIncrement;
}

/// Returns an empty string if the file is absent.
std::string read_trimmed_file(const std::string& path) {
  std::string text = has_file(path) ? read_whole_file(path, SIZE_MAX) : "";
  return text.erase(text.find_last_not_of(" \r\n") + 1);
}

}  // namespace

NodeLauncher::NodeLauncher(const Plan& plan, RunOptions run_options, ProcessClusterOptions options)
    : plan_(plan),
      run_options_(std::move(run_options)),
      options_(std::move(options)),
      scratch_directory_(run_options_.output_directory),
      cores_(plan.scenario.machine, run_options_.share.list_nodes(plan.get_node_count())),
      disks_(plan, run_options_.share.list_nodes(plan.get_node_count()), get_scratch_path()),
      log_directory_(get_scratch_path()) {
  if (options_.keeps_logs) log_directory_ = run_options_.output_directory + "/logs";
  std::filesystem::create_directories(log_directory_);
  std::map<NodeIndex, Arguments> init_commands;
  std::map<NodeIndex, Arguments> keygen_commands;
  for (const NodeIndex node : run_options_.share.list_nodes(plan.get_node_count())) {
    std::filesystem::remove(get_log_path(node));
    init_commands[node] = {"init", "--data-dir", get_node_path(node)};
    if (plan.is_producer(node)) {
      keygen_commands[node] = {"keygen", "--output", get_node_path(node, ".producer-key")};
    }
    if (has_planned_misbehavior(plan, node)) {
      const std::string path = get_node_path(node, ".control");
      write_synced_file(path, Bytes(sizeof(FaultControl)));
      control_files_.try_emplace(node, path);
    }
  }
  node_ids_ = run_commands(init_commands);
  for (const auto& [node, node_id] : node_ids_) node_indexes_[node_id] = node;
  for (const auto& [node, key] : run_commands(keygen_commands)) {
    producer_keys_[node] = parse_hex_array<sizeof(PublicKey)>("producer_key", key);
  }
}

Bytes NodeLauncher::serialize_identities() const {
  Bytes output;
  WireWriter writer(output);
  for (const NodeIndex node : run_options_.share.list_nodes(plan_.get_node_count())) {
    writer.write_bytes(parse_hex_array<sizeof(Hash)>("node_id", node_ids_.at(node)));
    if (plan_.is_producer(node)) writer.write_bytes(producer_keys_.at(node));
  }
  return output;
}

void NodeLauncher::add_identities(HostIndex host, ByteSpan input) {
  WireReader reader(input);
  const HostShare share{host, run_options_.share.host_count};
  for (const NodeIndex node : share.list_nodes(plan_.get_node_count())) {
    node_ids_[node] = to_hex(reader.read_bytes("node_id", sizeof(Hash)));
    node_indexes_[node_ids_[node]] = node;
    if (plan_.is_producer(node))
      producer_keys_[node] = reader.read_array<sizeof(PublicKey)>("producer_key");
  }
  reader.expect_end();
}

std::unique_ptr<ChildProcess> NodeLauncher::launch_node(NodeIndex node, std::uint16_t gateway_port,
                                                        const NatModel* nats) const {
  ProcessOptions process{.stdout_path = get_log_path(node),
                         .stderr_path = get_log_path(node),
                         .core_indexes = cores_.get_core_indexes(node),
                         .cgroup_path = disks_.get_cgroup_path(node)};
  if (process.core_indexes.empty()) {
    process.niceness_increment =
        select_niceness_increment(plan_.get_node_count() / run_options_.share.host_count);
  }
  if (run_options_.protocol != "rateless") {
    process.environment.push_back("BLOCKRELAY_TEST_PROTOCOL=" + run_options_.protocol);
  }
  if (has_planned_misbehavior(plan_, node)) {
    process.environment.push_back("BLOCKRELAY_TEST_CONTROL_FILE=" +
                                  get_node_path(node, ".control"));
  }
  const char* const program = process.environment.empty() ? "blockrelay" : "blockrelay-test-node";
  process.arguments = {options_.program_directory / program, "run"};
  if (nats == nullptr) process.arguments.emplace_back("--no-discovery");
  if (plan_.scenario.workload.transaction_order == TransactionOrder::kSorted)
    process.arguments.emplace_back("--sorted-manifests");
  const auto add_option = [&](std::string_view name, std::string_view value) {
    process.arguments.emplace_back(name);
    process.arguments.emplace_back(value);
  };
  add_option("--data-dir", get_node_path(node));
  add_option("--listen", get_node_host(node) + ":0");
  add_option("--api-listen", "127.0.0.1:0");
  add_option("--chain", kChainName);
  for (const NodeIndex peer : plan_.topology.peers[node]) {
    add_option("--peer",
               fmt::format("{}@{}:{}", node_ids_.at(peer), get_node_host(peer), gateway_port));
  }
  for (NodeIndex seed = 0; nats && seed < plan_.scenario.network.discovery->seed_count; ++seed) {
    add_option("--seed", fmt::format("{}@{}:{}", node_ids_.at(seed), get_public_host(*nats, seed),
                                     gateway_port));
  }
  for (const auto& [producer, key] : producer_keys_) {
    add_option("--producer", to_hex(key));
    if (producer == node) add_option("--producer-key", get_node_path(node, ".producer-key"));
  }
  std::filesystem::remove(get_node_path(node, "/addresses.json"));
  return std::make_unique<ChildProcess>(std::move(process));
}

std::optional<std::uint16_t> NodeLauncher::read_bound_port(NodeIndex node,
                                                           const std::string& key) const {
  const std::string json = read_trimmed_file(get_node_path(node, "/addresses.json"));
  return json.empty() ? std::nullopt : std::optional(parse_bound_port(json, key));
}

std::string NodeLauncher::read_api_token(NodeIndex node) const {
  return read_trimmed_file(get_node_path(node, "/api.token"));
}

std::string NodeLauncher::read_log_tail(NodeIndex node) const {
  const std::string log = read_trimmed_file(get_log_path(node));
  return log.substr(log.size() - std::min(log.size(), kLogTailBytes));
}

void NodeLauncher::wipe_node(NodeIndex node) const {
  for (const auto& entry : std::filesystem::directory_iterator(get_node_path(node))) {
    const std::string name = entry.path().filename();
    if (!name.ends_with(".key") && name != "api.token" && name != "config.toml") {
      std::filesystem::remove_all(entry);
    }
  }
}

void NodeLauncher::replace_node_key(NodeIndex node) {
  std::filesystem::remove_all(get_node_path(node));
  node_ids_[node] = run_commands({{node, {"init", "--data-dir", get_node_path(node)}}}).at(node);
  node_indexes_[node_ids_[node]] = node;
}

std::string NodeLauncher::get_node_path(NodeIndex node, std::string_view suffix) const {
  return get_scratch_path() / fmt::format("node-{}{}", node, suffix);
}

std::string NodeLauncher::get_log_path(NodeIndex node) const {
  return log_directory_ / fmt::format("node-{}.log", node);
}

std::map<NodeIndex, std::string> NodeLauncher::run_commands(
    const std::map<NodeIndex, Arguments>& commands) const {
  std::map<NodeIndex, std::string> outputs;
  std::deque<std::pair<NodeIndex, ChildProcess>> processes;
  const auto finish_oldest_process = [&] {
    auto& [node, process] = processes.front();
    if (const std::optional<int> status = process.wait_for_exit(kCommandTimeout); status != 0) {
      throw std::runtime_error(
          fmt::format("`blockrelay {}` for node {} {}:\n{}", commands.at(node).front(), node,
                      status ? describe_exit_status(*status) : "timed out", read_log_tail(node)));
    }
    outputs[node] = read_trimmed_file(get_node_path(node, ".stdout"));
    std::filesystem::remove(get_node_path(node, ".stdout"));
    processes.pop_front();
  };
  for (const auto& [node, arguments] : commands) {
    if (processes.size() == kMaxConcurrentCommandCount) finish_oldest_process();
    ProcessOptions process{.arguments = arguments,
                           .stdout_path = get_node_path(node, ".stdout"),
                           .stderr_path = get_log_path(node)};
    process.arguments.insert(process.arguments.begin(), options_.program_directory / "blockrelay");
    processes.emplace_back(node, std::move(process));
  }
  while (!processes.empty()) finish_oldest_process();
  return outputs;
}

}  // namespace blockrelay::testnet
