// The fetch protocol, which completes any block while trusting only its header.
#pragma once

#include <variant>

#include "compact/block_assembly.h"
#include "transport/transport.h"

namespace blockrelay {

/// Read-only queries about the node's verified blocks.
class BlockLookup {
 public:
  virtual ~BlockLookup() = default;
  /// Returns a verified block that is in memory, whether saved or not, or null.
  virtual BlockPtr find_cached_block(const BlockId& block_id) const = 0;
  /// Returns the transaction IDs of a block that has left the memory, or an empty span.
  virtual std::span<const Hash> find_transaction_ids(const BlockId&) const { return {}; }
  /// Returns false if the block is certainly not on disk.
  virtual bool may_have_block(const BlockId& block_id) const = 0;
};

struct FetchConfig {
  /// Must differ between nodes, so that neighbours request different chunks first.
  std::uint64_t seed = 0;
};

enum class FetchMode {
  kMatched,  ///< Requests short IDs, and then only what the pool lacks.
  kWhole,    ///< Saves that round trip, and the short IDs, unless a sample finds the block in the
             ///< pool.
};

/// Totals since the node started.
struct FetchCounters {
  std::uint64_t sent_request_count = 0;
  /// Whole messages of every fetch type.
  std::uint64_t received_bytes = 0;
  /// Reply bytes that arrived after another source had supplied their content.
  std::uint64_t duplicate_bytes = 0;
  std::uint64_t served_bytes = 0;
  std::uint64_t timeout_count = 0;
};

/// The client and the server; docs/protocol-fetch.md has the rules. Uses no socket, thread or
/// clock. Calls about an unknown block do nothing. The owner drains poll_action after each call;
/// the completions of its jobs cause no action and no earlier deadline. Thread safety: event loop
/// thread only.
class Fetcher {
 public:
  /// Each read must be answered once, after poll_action has returned it.
  struct ReadChunkRoots {
    BlockId block_id{};
  };
  struct ReadChunk {
    BlockId block_id{};
    std::uint32_t chunk_index = 0;
  };
  /// The peer is fetching this block, and can exchange its chunks. The header is unchecked.
  struct RelayedHeader {
    LinkId link_id = 0;
    SignedHeader header;
  };
  /// Reports provable misbehaviour.
  struct BanPeer {
    LinkId link_id = 0;
    std::string reason;
  };
  /// The peer has supplied transactions of a block that is now verified.
  struct CreditPeer {
    LinkId link_id = 0;
  };
  using Action = std::variant<ReadChunkRoots, ReadChunk, RelayedHeader, BanPeer, CreditPeer>;

  /// The references must outlive this object.
  Fetcher(const FetchConfig& config, const BlockLookup& blocks, Transport& transport,
          JobRunner& job_runner);
  ~Fetcher();

  /// Peers with one network_group (see get_network_group) share a budget of CPU time and disk
  /// reads.
  void add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group);
  /// Does not access the transport's link.
  void remove_peer(TimePoint now, LinkId link_id);

  /// Makes a new assembly's chunks available to peers. It must remain valid until remove_block.
  void add_block(TimePoint now, BlockAssembly& assembly);
  /// The peer has announced that it holds the whole block.
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  /// Requests whatever the assembly lacks, from now until remove_block. A repeated call does
  /// nothing.
  void start_fetch(TimePoint now, const BlockId& block_id, FetchMode mode);
  /// Requests what the pool lacks of a block that is still spreading, from the pools of links and
  /// from their verified chunks. A later call replaces links. start_fetch adds all other peers.
  void fetch_from_pools(TimePoint now, const BlockId& block_id, const LinkSet& links);
  /// The blocks that are nearest above the tip go first.
  void set_tip_height(std::uint64_t height);
  /// Must receive every update. For the last one, find_cached_block must already return the block.
  void handle_assembly_update(TimePoint now, const BlockId& block_id, const AssemblyUpdate& update);
  /// Announces a block that was verified outside an assembly to the peers that have declared
  /// interest. Does nothing unless find_cached_block returns it.
  void announce_block(const BlockId& block_id);
  /// Cancels the block's requests.
  void remove_block(TimePoint now, const BlockId& block_id);

  /// Handles a message of MessageGroup::kFetch from an added peer. Throws InputError if it is
  /// malformed.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message);
  /// The result is empty if the read failed for any reason, including an invalid chunk_index.
  void handle_chunk_roots_read(TimePoint now, const ReadChunkRoots& read,
                               std::vector<Hash> chunk_roots);
  void handle_chunk_read(TimePoint now, const ReadChunk& read, Bytes chunk_list);
  [[nodiscard]] std::optional<Action> poll_action();
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

  /// Returns when requested data of the block last arrived, or kDistantPast.
  TimePoint get_last_progress_time(const BlockId& block_id) const;
  const FetchCounters& get_counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
