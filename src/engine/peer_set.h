// The node's peers, and what it knows of their chains.
#pragma once

#include "engine/local_chain.h"
#include "engine/target_finder.h"
#include "peers/link_table.h"
#include "sync/chain_monitor.h"
#include "sync/header_checker.h"
#include "sync/header_client.h"
#include "sync/sync_server.h"
#include "sync/unknown_producers.h"

namespace blockrelay {

/// Owns the links and the exchange of logs, and derives the readiness from them. It moves no block:
/// the BlockTransfer executes the actions of its components.
class PeerSet {
 public:
  /// Throws InputError if a record of state is malformed.
  PeerSet(TimePoint now, const EngineConfig& config, EngineContext& context, LocalChain& chain,
          Connector& connector, const StoredState& state);

  /// Only for an accepted link.
  void add_link(TimePoint now, LinkId link_id, const LinkTable::Link& link);
  void remove_link(TimePoint now, LinkId link_id);
  /// Throws InputError.
  void handle_sync_message(TimePoint now, LinkId link_id, ByteSpan bytes);
  /// Call after LocalChain::handle_decision.
  void handle_decision(TimePoint now);
  /// Call when the producer set differs from the previous one by change, or in any way.
  void handle_producer_change(const std::optional<ProducerChange>& change);
  void ban_peer(TimePoint now, LinkId link_id, std::string_view reason);
  void credit_peer(TimePoint now, LinkId link_id);

  /// Requests the missing headers, and updates the readiness. Call after LocalChain::update_tree.
  void run_update(TimePoint now);
  /// Repeats failed and delayed requests. Run their actions, and then call check_peers.
  void retry_requests(TimePoint now);
  /// Checks the peers' tips, and saves their addresses and cursors.
  void check_peers(TimePoint now);

  /// Returns the heights of the tips that the voters claim.
  std::vector<std::uint64_t> list_voter_heights() const;
  std::vector<PeerStatus> get_connected_peers() const;
  /// Returns true if the node has had no link for kCatchUpTimeout, although it knows peers.
  bool is_isolated(TimePoint now) const;

  std::unique_ptr<PeerManager> manager;
  LinkTable links;
  PeerWorkQueue work_queue;
  HeaderChecker header_checker;
  SyncServer sync_server;
  HolderClient holder_client;
  HeaderClient header_client;
  UnknownProducers unknown_producers;
  ReadinessTracker readiness;
  ChainMonitor chain_monitor;
  TargetFinder target_finder;

 private:
  /// Returns the links of the configured and outbound peers, or all active links if there is none.
  LinkSet get_voter_links() const;
  void update_readiness(TimePoint now);
  /// Returns true if the node has the chain that its peers had when they connected.
  bool has_initial_chain() const;

  EngineContext& context_;
  LocalChain& chain_;
  TimePoint last_cursor_save_time_;
  TimePoint last_connected_time_;
};

}  // namespace blockrelay
