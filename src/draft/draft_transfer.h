// The resources of one part or delta.
#pragma once

#include "base/release_guard.h"
#include "compact/block_assembly.h"
#include "draft/delta.h"

namespace blockrelay {

/// A verified delta whose block is not composed yet.
struct ReceivedDelta {
  BlockPtr object;
  DeltaDescriptor descriptor;
  AssemblyStatistics statistics;
  bool is_composing = false;
};

/// A part or a delta, sent or received, for as long as it has a stream. Its draft's record in the
/// DraftTable owns it, and its destruction releases everything that it has.
struct DraftTransfer {
  DraftObject object;
  DraftId draft_id{};
  TimePoint start_time;
  TimePoint progress_time;
  /// Identifies stream.
  BlockId object_id{};
  /// The size of a received object.
  std::uint64_t list_bytes = 0;
  /// Set for a verified delta.
  Header block_header;
  /// The memory of a part, until the draft stores both.
  ReleaseGuard reservation;
  /// Set while the object is being received.
  std::unique_ptr<BlockAssembly> assembly;
  /// Follows assembly, because the stream must be destroyed before its SymbolSink.
  ReleaseGuard stream;
  std::optional<ReceivedDelta> delta;
  /// The delta counts against its producer's rate.
  bool is_charged = false;

  bool is_in_progress() const { return assembly || delta; }
  bool is_part_of(const DraftPrefix& prefix) const {
    return !object.block_id && draft_id == prefix.draft_id &&
           object.first_index < prefix.transaction_count;
  }
  const PublicKey& get_producer_key() const { return object.origin.authorization.producer_key; }
};

/// Outside the DraftTable, only a std::weak_ptr may outlast the current call.
using TransferPtr = std::shared_ptr<DraftTransfer>;

}  // namespace blockrelay
