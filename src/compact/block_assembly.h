// The reconstruction of one received block from the pool, symbols and fetched transactions.
#pragma once

#include <optional>

#include "base/jobs.h"
#include "block/partial_list.h"
#include "compact/chunk_contents.h"
#include "compact/symbol_sink.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// Identifies the connection that supplied transactions. Unlike a LinkId, it is never reused.
using SourceId = std::uint64_t;

struct ChunkStatus {
  /// The transactions to fetch. Excludes those that a queued or running job is expected to supply.
  ChunkMask missing;
  bool is_verified = false;
  /// The chunk's short IDs are known, so missing excludes the pool's transactions.
  bool has_short_ids = false;
  /// The chunk has failed its root, so one reply must now supply all of it.
  bool needs_single_source = false;

  bool operator==(const ChunkStatus&) const = default;
};

struct FetchedShortIds {
  std::size_t chunk_index;
  /// One entry of kMaxShortIdBits for each transaction of the chunk.
  std::vector<std::uint64_t> short_ids;
};

struct AssemblyStatistics {
  std::size_t received_symbol_count = 0;
  std::size_t matched_transaction_count = 0;
  /// Transactions that the pool did not supply. Without a manifest, set on completion.
  std::size_t missing_transaction_count = 0;
  std::size_t missing_bytes = 0;
  std::size_t fetched_transaction_count = 0;
  std::size_t fetched_bytes = 0;
  /// Manifest and body symbols that were passed to a decoder that then ran.
  std::size_t used_symbol_count = 0;
  /// Pool matches that turned out to be other transactions.
  std::size_t false_match_count = 0;

  // A stage that has not occurred has no time.
  std::optional<TimePoint> first_symbol_time;
  std::optional<TimePoint> manifest_time;  ///< The manifest's symbols sufficed.
  std::optional<TimePoint> matched_time;
  std::optional<TimePoint> last_symbol_time;  ///< The body's symbols sufficed.
  std::optional<TimePoint> decoded_time;      ///< Includes hashing the recovered transactions.
  std::optional<TimePoint> verified_time;
};

/// The outcome of one job. The SymbolDemand may have changed as well.
struct AssemblyUpdate {
  /// The chunks whose ChunkStatus may have changed.
  std::vector<std::uint32_t> changed_chunks;
  /// Sources that declared data as verified although it contradicts the header.
  std::vector<SourceId> faulty_sources;
  /// Set at most once, when the known transactions are at their offsets.
  std::shared_ptr<const PartialList> partial_list;
  /// The verified block. No update follows.
  BlockPtr block;
  /// If not empty, the transactions match the header's root but make the block invalid. No update
  /// follows.
  std::string invalid_reason;
  /// An allocation has failed. The owner must destroy the assembly, and may create another later.
  /// No update follows.
  bool is_out_of_memory = false;
};

/// Called only from the completion of a job, never from a call to the assembly. It may call or
/// destroy the assembly.
using AssemblyListener = std::function<void(TimePoint now, const AssemblyUpdate& update)>;

/// Only the header is trusted: no manifest, symbol or reply can make an assembly complete a wrong
/// block, declare a valid block invalid, or prevent correct replies from completing the block.
/// An empty block completes without input. Destruction cancels the listener and does not wait for
/// jobs. Thread safety: event loop thread only.
class BlockAssembly : public SymbolSink {
 public:
  virtual const SignedHeader& get_header() const = 0;
  virtual const AssemblyStatistics& get_statistics() const = 0;
  /// Returns the number of transactions that a match would hash.
  virtual std::size_t count_known_transactions() const = 0;

  /// Starts the match that AssemblyContext::reserve_memory has deferred, if there is one.
  virtual void resume_match() = 0;
  /// A competitor has joined the known transactions. Matches the manifest again if it was matched
  /// without one, and many symbols are still missing. Only the first call has an effect.
  virtual void repeat_match() = 0;

  /// Empty until known. A block with one chunk has them from the start.
  virtual std::span<const Hash> get_chunk_roots() const = 0;
  virtual ChunkStatus get_chunk_status(std::size_t chunk_index) const = 0;
  /// Returns the transactions that are present, without copying their bytes.
  virtual ChunkContents get_chunk_contents(std::size_t chunk_index) const = 0;

  // The add functions ignore what is already known, and update the ChunkStatus at once.
  /// chunk_roots come from read_chunk_roots, which has verified them.
  virtual void add_chunk_roots(TimePoint now, std::vector<Hash> chunk_roots) = 0;
  /// Each call can hash every known transaction. A chunk that has had short IDs is matched again.
  virtual void add_short_ids(TimePoint now, std::vector<FetchedShortIds> replies) = 0;
  virtual void add_transactions(TimePoint now, std::size_t chunk_index, SourceId source_id,
                                ChunkContents contents) = 0;
};

class SegmentGroup;

/// Identifies a segment's share of its group. group is null for any other object.
struct SegmentContext {
  std::shared_ptr<SegmentGroup> group;
  std::size_t list_offset = 0, first_index = 0;
};

struct AssemblyContext {
  /// Must outlive the assembly, whose destructor submits a job that frees its memory.
  JobRunner* job_runner = nullptr;
  /// Returns the pool's snapshot plus a segment for each recent block (make_block_segment). Called
  /// on the event loop thread.
  std::function<PoolSnapshot()> get_known_transactions;
  AssemblyListener listener;
  /// Optional. Called once, before the manifest's match allocates memory for the whole block. If it
  /// returns false, the assembly only queues symbols until resume_match. It must not call the
  /// assembly.
  std::function<bool()> reserve_memory;
  SegmentContext segment;
};

/// The simulator substitutes a cost model for create_block_assembly.
using AssemblyFactory =
    std::function<std::unique_ptr<BlockAssembly>(const SignedHeader&, AssemblyContext)>;

std::unique_ptr<BlockAssembly> create_block_assembly(const SignedHeader& header,
                                                     AssemblyContext context);

}  // namespace blockrelay
