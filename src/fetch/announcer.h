// Announcements of the pool's match and of verified chunks, which let a block pass through a node
// before it is complete.
#pragma once

#include "fetch/fetch_context.h"
#include "fetch/messages.h"

namespace blockrelay {

/// Announces only to peers that have declared interest, so a streamed block costs no fetch bytes.
class ChunkAnnouncer {
 public:
  /// context must outlive this object.
  explicit ChunkAnnouncer(FetchContext& context) : context_(context) {}

  void remove_peer(LinkId link_id) { interests_.erase(link_id); }
  /// The block may still be unknown.
  void handle_interest(LinkId link_id, const FetchInterest& message);
  void handle_assembly_update(const BlockAssembly& assembly, const AssemblyUpdate& update);
  /// See Fetcher.
  void announce_block(const BlockId& block_id);

 private:
  struct Interest {
    /// The peer has requested the announcement of the pool's match, and has not been sent it.
    bool awaits_match = false;
  };

  /// Sends the part of announcement that interest selects, if there is any.
  void send_news(LinkId link_id, Interest& interest, ChunkAnnouncement announcement);
  /// Announcements only save time, so a peer whose queue is full loses them.
  void send_announcement(LinkId link_id, const ChunkAnnouncement& announcement);

  FetchContext& context_;
  std::map<LinkId, std::map<BlockId, Interest>> interests_;
};

}  // namespace blockrelay
