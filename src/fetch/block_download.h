// The choice of what to request for one block.
#pragma once

#include <map>
#include <random>

#include "fetch/fetcher.h"
#include "fetch/match_planner.h"
#include "fetch/messages.h"

namespace blockrelay {

/// Tracks which peer has which chunk and which data is claimed by a request, so that requests are
/// disjoint. Requests that it returns have no request_id.
class BlockDownload {
 public:
  /// assembly must outlive this object. seed must differ between nodes.
  BlockDownload(BlockAssembly& assembly, std::uint64_t seed);

  BlockAssembly& get_assembly() const { return assembly_; }
  const Header& get_header() const { return assembly_.get_header().header; }
  bool is_fetching() const { return is_fetching_; }
  bool has_unrequested_sample() const {
    return matches_.is_sampling() && requestable_chunks_.intersects(matches_.get_needed_chunks());
  }
  bool is_holder(LinkId link_id) const;
  /// Returns whether the peer has refused data that it had announced.
  bool has_refused(LinkId link_id) const {
    return sources_.at(link_id).resume_time != kDistantPast;
  }
  /// Empty unless exactly one peer has the whole block.
  std::optional<LinkId> find_sole_holder() const;

  void start_fetch(TimePoint now, FetchMode mode);
  void add_holder(LinkId link_id);
  /// Ignores chunks that the block does not have. Returns whether any chunk is new.
  bool add_announcement(LinkId link_id, const ChunkAnnouncement& announcement);
  /// Treats the peer as a holder until its first refusal, if another peer is one.
  void assume_holder(LinkId link_id);
  void handle_refusal(TimePoint now, LinkId link_id, const FetchRequest& request);
  void remove_source(LinkId link_id) { sources_.erase(link_id); }
  /// Must follow every change of the chunk's ChunkStatus.
  void update_chunk(std::size_t chunk_index);

  /// Returns an unclaimed request that the peer can answer. A chunk with more missing data than
  /// target_reply_bytes is divided.
  std::optional<FetchRequest> select_request(TimePoint now, LinkId link_id,
                                             std::size_t target_reply_bytes);
  bool can_answer_request(TimePoint now, LinkId link_id, const FetchRequest& request) const;
  bool needs_reply(const FetchRequest& request) const;
  std::size_t estimate_reply_bytes(const FetchRequest& request) const;
  /// Returns false, and changes nothing, if another request has claimed any of the data.
  bool claim_request(const FetchRequest& request);
  void release_request(const FetchRequest& request);
  void add_short_ids(TimePoint now, FetchedShortIds reply);
  /// Call periodically.
  void handle_timeout(TimePoint now);

 private:
  struct Source {
    ChunkSet verified_chunks;
    bool is_assumed_holder = false;
    TimePoint resume_time = kDistantPast;

    bool has_announced(const FetchRequest& request) const {
      return request.kind == RequestKind::kChunkRoots ? verified_chunks.any()
                                                      : verified_chunks[request.chunk_index];
    }
  };
  struct ChunkClaims {
    ChunkMask transactions;
    bool has_short_id_claim = false;
  };

  Source& get_source(LinkId link_id);
  /// Returns a member of the non-empty chunks, if possible one that no other fetching peer has: a
  /// started one, or else a random one. Rationale: nodes that share one holder must get different
  /// chunks from it to exchange.
  std::size_t choose_chunk(const ChunkSet& chunks, const Source& source);
  void match_due_replies(TimePoint now);
  ChunkClaims get_claims(std::size_t chunk_index) const;
  void set_claim(const FetchRequest& request, bool is_claimed);
  FetchRequest build_chunk_request(std::size_t chunk_index, std::size_t target_reply_bytes) const;

  BlockAssembly& assembly_;
  std::size_t chunk_count_;
  std::minstd_rand random_;
  bool is_fetching_ = false;
  MatchPlanner matches_{assembly_};
  /// Transactions have been requested since the last handle_timeout.
  bool has_recent_request_ = false;
  std::map<LinkId, Source> sources_;
  bool has_chunk_roots_claim_ = false;
  /// Has only the requested chunks, so that its size does not follow from the header.
  std::map<std::size_t, ChunkClaims> claims_;
  /// The chunks that have missing transactions without a claim. The sets are empty until
  /// start_fetch.
  ChunkSet requestable_chunks_;
  /// The chunks of which transactions have been requested.
  ChunkSet started_chunks_;
};

}  // namespace blockrelay
