// Follows the graph that the nodes form by discovery.
#pragma once

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// Reads every node's peers once per second, and fills RunRecord::discovery.
class DiscoveryObserver {
 public:
  explicit DiscoveryObserver(RunContext& context);

  /// Calls handle_formation formation_s after the last node's start, whatever the nodes' peers.
  void start_sampling(Cluster::Task handle_formation);
  /// Call at the end of observation.
  void stop_sampling();

 private:
  struct NodeSample {
    /// Each peer, and in how many consecutive samples it was one.
    std::map<NodeIndex, int> link_ages;
    /// The start of the process that answered.
    TimePoint start_time = kNoDeadline;
    bool has_joined = false;
    bool is_request_pending = false;
  };

  void sample_nodes();
  void handle_peers(NodeIndex node, const std::vector<NodeIndex>& peers);
  /// Returns the links that both ends have reported in at least min_age samples.
  PeerGraph build_graph(int min_age) const;
  void record_block_graphs();
  void schedule_rebindings();

  RunContext& context_;
  DiscoveryRecord& record_;
  std::vector<NodeSample> nodes_;
  TimePoint last_start_time_;
  bool is_stopped_ = false;
};

}  // namespace blockrelay::testnet
