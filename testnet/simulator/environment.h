// What the nodes of one simulation share.
#pragma once

#include "engine/engine.h"
#include "stream/stream_propagation.h"
#include "testnet/baselines/store_and_forward.h"
#include "testnet/simulator/block_catalog.h"
#include "testnet/simulator/packet_network.h"
#include "testnet/simulator/simulation.h"

namespace blockrelay::testnet {

/// Changes a node's configuration at each of its starts.
using ConfigOverride = std::function<void(NodeIndex node, EngineConfig& config)>;

struct Environment {
  const Plan& plan;
  const Workload& workload;
  SimulationOptions options;
  EventLoop& event_loop;
  PacketNetwork& network;
  std::vector<Producer> producers;
  /// If set, replaces the stream.
  std::optional<Baseline> baseline;
  /// One per shard of event_loop. Null unless the nodes are modelled.
  std::vector<std::shared_ptr<BatchCache>> batch_caches;
  ConfigOverride override_config;
  BlockCatalog catalog;

  bool is_modelled() const { return options.fidelity == Fidelity::kModelled; }
};

}  // namespace blockrelay::testnet
