// Prepares the nodes' directories and command lines, as their operators would.
#pragma once

#include "testnet/driver/fault_control.h"
#include "testnet/runner/api_responses.h"
#include "testnet/runner/node_cores.h"
#include "testnet/runner/node_disks.h"
#include "testnet/runner/process_cluster.h"
#include "testnet/runner/scratch_directory.h"

namespace blockrelay::testnet {

/// A node is given only keys and peer addresses. The kernel enforces its [machine].
class NodeLauncher {
 public:
  /// Runs `blockrelay init` for each local node, and `blockrelay keygen` if it is a producer.
  NodeLauncher(const Plan& plan, RunOptions run_options, ProcessClusterOptions options);

  /// Returns the node IDs and public producer keys of the local nodes.
  Bytes serialize_identities() const;
  void add_identities(HostIndex host, ByteSpan input);

  /// The node binds ports of its own choice, and reaches its peers at gateway_port. nats is null
  /// without discovery.
  std::unique_ptr<ChildProcess> launch_node(NodeIndex node, std::uint16_t gateway_port,
                                            const NatModel* nats) const;
  /// Returns std::nullopt until the latest process of node has bound its ports. key is "listen" or
  /// "api_listen".
  std::optional<std::uint16_t> read_bound_port(NodeIndex node, const std::string& key) const;
  std::string read_api_token(NodeIndex node) const;
  /// Throws std::out_of_range unless the plan makes this local node misbehave.
  FaultControl& get_fault_control(NodeIndex node) const {
    return control_files_.at(node).get_control();
  }
  /// Returns the last few lines.
  std::string read_log_tail(NodeIndex node) const;
  /// Deletes everything that `blockrelay init` did not create.
  void wipe_node(NodeIndex node) const;
  /// get_node_indexes keeps the earlier ID.
  void replace_node_key(NodeIndex node);

  const PublicKey& get_producer_key(NodeIndex node) const { return producer_keys_.at(node); }
  const NodeIndexById& get_node_indexes() const { return node_indexes_; }
  const std::filesystem::path& get_scratch_path() const { return scratch_directory_.get_path(); }

 private:
  using Arguments = std::vector<std::string>;

  /// Returns the path of one of the node's files, or of its data directory.
  std::string get_node_path(NodeIndex node, std::string_view suffix = "") const;
  std::string get_log_path(NodeIndex node) const;
  /// Runs blockrelay once per node, several at a time, and returns what each run printed.
  std::map<NodeIndex, std::string> run_commands(
      const std::map<NodeIndex, Arguments>& commands) const;

  const Plan& plan_;
  RunOptions run_options_;
  ProcessClusterOptions options_;
  ScratchDirectory scratch_directory_;
  NodeCores cores_;
  NodeDisks disks_;
  std::filesystem::path log_directory_;
  std::map<NodeIndex, std::string> node_ids_;
  NodeIndexById node_indexes_;
  std::map<NodeIndex, FaultControlFile> control_files_;
  std::map<NodeIndex, PublicKey> producer_keys_;
};

}  // namespace blockrelay::testnet
