// Keeps the announcements that wait for an index lookup.
#pragma once

#include "engine/block_reader.h"
#include "transport/transport.h"

namespace blockrelay {

/// A block outside the working set may be held already. Its announcement is passed on again after a
/// lookup. Rationale: admitting it without the lookup would let any peer flood the
/// network with old announcements, and refusing it would let a producer that floods the working set
/// keep the other producers' blocks off the stream.
class AdmissionQueue {
 public:
  using DatagramHandler = std::function<void(TimePoint now, LinkId link_id, ByteSpan datagram)>;

  AdmissionQueue(BlockReader& reader, DatagramHandler handler)
      : reader_(reader), handler_(std::move(handler)) {}

  bool has_capacity(LinkId link_id) const;
  /// Calls the handler after the lookup, unless that fails or the link is removed.
  void add_datagram(LinkId link_id, const BlockId& block_id, ByteSpan datagram);
  void remove_peer(LinkId link_id) { ++links_[link_id].generation; }
  /// During the handler's call for block_id, returns whether the store has an entry for it.
  std::optional<bool> find_lookup_result(const BlockId& block_id) const;

 private:
  struct Link {
    /// Distinguishes the link from later ones with its LinkId.
    std::uint64_t generation = 0;
    /// Includes the lookups of earlier generations.
    std::size_t lookup_count = 0;
  };

  BlockReader& reader_;
  DatagramHandler handler_;
  std::map<LinkId, Link> links_;
  std::optional<std::pair<BlockId, bool>> lookup_result_;
};

}  // namespace blockrelay
