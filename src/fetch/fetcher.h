// The fetch protocol, which completes any block while trusting only its header.
#pragma once

#include "compact/block_assembly.h"
#include "transport/transport.h"

namespace blockrelay {

/// The engine's side. Only handle_relayed_header may re-enter the Fetcher.
class FetchHost {
 public:
  /// Each callback is called once, after the read call has returned. Its result is empty if the
  /// read failed for any reason, including an invalid chunk_index.
  using ChunkRootsCallback = std::function<void(TimePoint now, std::vector<Hash> chunk_roots)>;
  using ChunkCallback = std::function<void(TimePoint now, Bytes chunk_list)>;

  virtual ~FetchHost() = default;
  /// Returns a verified block that is in memory, whether saved or not, or null.
  virtual BlockPtr find_cached_block(const BlockId& block_id) = 0;
  /// Returns false if the block is certainly not on disk. The read functions require true.
  virtual bool may_have_block(const BlockId& block_id) const = 0;
  virtual void read_chunk_roots(const BlockId& block_id, ChunkRootsCallback callback) = 0;
  virtual void read_chunk(const BlockId& block_id, std::size_t chunk_index,
                          ChunkCallback callback) = 0;
  /// The peer is fetching this block, and can exchange its chunks. The header is unchecked.
  virtual void handle_relayed_header(TimePoint now, LinkId link_id, const SignedHeader& header) = 0;
  /// Reports provable misbehaviour. The link is removed after the current call has returned.
  virtual void ban_peer(TimePoint now, LinkId link_id, std::string_view reason) = 0;
};

struct FetchConfig {
  /// Must differ between nodes, so that neighbours request different chunks first.
  std::uint64_t seed = 0;
};

enum class FetchPriority {
  kNew,      ///< Matched with the pool. Such blocks go first and share the peers equally.
  kCatchUp,  ///< Downloaded in full without a round trip for short IDs, lowest height first.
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
/// clock. Calls about an unknown block do nothing. Thread safety: event loop thread only.
class Fetcher {
 public:
  /// host and transport must outlive this object.
  Fetcher(const FetchConfig& config, FetchHost& host, Transport& transport);
  ~Fetcher();

  void add_peer(TimePoint now, LinkId link_id);
  /// Does not access the transport's link.
  void remove_peer(TimePoint now, LinkId link_id);

  /// Makes a new assembly's chunks available to peers. It must remain valid until remove_block.
  void add_block(TimePoint now, BlockAssembly& assembly);
  /// The peer has announced that it holds the whole block.
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  /// Requests whatever the assembly lacks, from now until remove_block. A repeated call changes
  /// only the priority.
  void start_fetch(TimePoint now, const BlockId& block_id, FetchPriority priority);
  /// Must receive every update. For the last one, find_cached_block must already return the block.
  void handle_assembly_update(TimePoint now, const BlockId& block_id, const AssemblyUpdate& update);
  /// Cancels the block's requests.
  void remove_block(TimePoint now, const BlockId& block_id);

  /// Handles a message of MessageGroup::kFetch from an added peer. Throws InputError if it is
  /// malformed.
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message);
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
