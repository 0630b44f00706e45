// Announcements of verified chunks, which let a block pass through a node before it is complete.
#pragma once

#include <set>

#include "fetch/block_source.h"

namespace blockrelay {

/// Announces only to peers that have declared interest, so a streamed block costs no fetch bytes.
class ChunkAnnouncer {
 public:
  /// The arguments must outlive this object.
  ChunkAnnouncer(FetchHost& host, Transport& transport, const AssemblyMap& assemblies)
      : host_(host), transport_(transport), assemblies_(assemblies) {}

  void remove_peer(LinkId link_id) { interests_.erase(link_id); }
  /// The block may still be unknown.
  void handle_interest(LinkId link_id, const FetchInterest& message);
  void handle_assembly_update(const BlockAssembly& assembly, const AssemblyUpdate& update);

 private:
  /// Announcements only save time, so a peer whose queue is full loses them.
  void send_announcement(LinkId link_id, const ChunkAnnouncement& announcement);

  FetchHost& host_;
  Transport& transport_;
  const AssemblyMap& assemblies_;
  std::map<LinkId, std::set<BlockId>> interests_;
};

}  // namespace blockrelay
