// The choice of what to request for one block.
#pragma once

#include <map>
#include <random>

#include "fetch/fetcher.h"
#include "fetch/match_planner.h"
#include "fetch/messages.h"

namespace blockrelay {

/// What a peer is asked for during a fetch from pools.
enum class SourceUse {
  kLastResort,  ///< Nothing before start_fetch.
  kVerifiedChunks,
  kPool,  ///< Also the transactions of its match.
};

/// Tracks which peer has which chunk and which data is claimed by a request, so that requests are
/// disjoint. Requests that it returns have no request_id.
class BlockDownload {
 public:
  /// assembly must outlive this object. seed must differ between nodes.
  BlockDownload(BlockAssembly& assembly, std::uint64_t seed);

  BlockAssembly& get_assembly() const { return assembly_; }
  const Header& get_header() const { return assembly_.get_header().header; }
  bool is_fetching() const { return is_fetching_; }
  /// Returns true after start_fetch or start_pool_fetch.
  bool is_started() const { return !requestable_chunks_.empty(); }
  /// Returns true if the peer has announced its match or the whole block.
  bool has_pool_data(LinkId link_id) const;
  /// Returns the time since the first peer with SourceUse::kPool has announced data, or since
  /// start_fetch. Returns 0 before both.
  Duration get_match_lateness(TimePoint now) const {
    return now - std::min(now, first_match_time_);
  }
  bool has_unrequested_sample() const {
    return is_fetching_ && matches_.is_sampling() &&
           requestable_chunks_.intersects(matches_.get_needed_chunks());
  }
  bool is_holder(LinkId link_id) const;
  /// Returns whether the peer has refused data that it had announced.
  bool has_refused(LinkId link_id) const {
    return sources_.at(link_id).resume_time != kDistantPast;
  }
  /// Empty unless exactly one peer has the whole block.
  std::optional<LinkId> find_sole_holder() const;

  void start_fetch(TimePoint now, FetchMode mode);
  /// Requests only what the manifest's match lacks, unless the pool has nearly nothing.
  void start_pool_fetch();
  void set_source_use(LinkId link_id, SourceUse use) { get_source(link_id).use = use; }
  void add_holder(LinkId link_id);
  /// Ignores chunks that the block does not have. Returns whether anything is new.
  bool add_announcement(TimePoint now, LinkId link_id, const ChunkAnnouncement& announcement);
  /// Treats the peer as a holder until its first refusal, if another peer is one.
  void assume_holder(LinkId link_id);
  void handle_refusal(TimePoint now, LinkId link_id, const FetchRequest& request);
  void remove_source(LinkId link_id) { sources_.erase(link_id); }
  /// Must follow every change of the chunk's ChunkStatus.
  void update_chunk(std::size_t chunk_index);

  /// Returns an unclaimed request that the peer can answer. A chunk with more missing data than
  /// target_reply_bytes is divided. If may_wait, the peer need not have announced its match yet.
  std::optional<FetchRequest> select_request(TimePoint now, LinkId link_id,
                                             std::size_t target_reply_bytes, bool may_wait = false);
  /// Returns request with the kind that suits the peer: verified data is preferred.
  FetchRequest adapt_request(LinkId link_id, FetchRequest request) const;
  /// The pools are asked for a transaction only once.
  void record_pool_reply(const FetchRequest& request);
  bool can_answer_request(TimePoint now, LinkId link_id, const FetchRequest& request) const;
  bool needs_reply(const FetchRequest& request) const;
  std::size_t estimate_reply_bytes(const FetchRequest& request) const;
  /// Returns false, and changes nothing, if another request has claimed any of the data.
  bool claim_request(const FetchRequest& request);
  void release_request(const FetchRequest& request);
  void add_short_ids(TimePoint now, FetchedShortIds reply);
  /// Call periodically.
  /// The next handle_timeout matches a sample if one is due, even before the first request.
  void request_sample() { has_recent_request_ = true; }
  void handle_timeout(TimePoint now);

 private:
  struct Source {
    ChunkSet verified_chunks;
    bool is_assumed_holder = false;
    bool has_pool_match = false;
    SourceUse use = SourceUse::kLastResort;
    TimePoint resume_time = kDistantPast;

    bool has_announced(const FetchRequest& request) const {
      return request.kind == RequestKind::kChunkRoots ? verified_chunks.any()
                                                      : verified_chunks[request.chunk_index];
    }
  };
  struct ChunkClaims {
    ChunkMask transactions;
    bool has_short_id_claim = false;
    /// The transactions for which a pool has answered.
    ChunkMask pool_replies;
  };

  Source& get_source(LinkId link_id);
  /// Returns a member of the non-empty chunks, if possible one that no other fetching peer has: a
  /// started one, or else a random one. Rationale: nodes that share one holder must get different
  /// chunks from it to exchange.
  std::size_t choose_chunk(const ChunkSet& chunks, const Source& source);
  /// Returns null unless the peer may be sent a request now.
  const Source* find_usable_source(TimePoint now, LinkId link_id) const;
  bool can_use_pool(const Source& source, bool may_wait) const;
  void allocate_chunk_sets();
  void match_due_replies(TimePoint now);
  ChunkClaims get_claims(std::size_t chunk_index) const;
  void set_claim(const FetchRequest& request, bool is_claimed);
  FetchRequest build_chunk_request(RequestKind kind, std::size_t chunk_index,
                                   std::size_t target_reply_bytes) const;

  BlockAssembly& assembly_;
  std::size_t chunk_count_;
  std::minstd_rand random_;
  bool is_fetching_ = false;
  /// The pool has so little of the block that a fetch from pools need not wait for the match.
  bool is_pool_useless_ = false;
  TimePoint first_match_time_ = kNoDeadline;
  MatchPlanner matches_{assembly_};
  /// Transactions or a sample have been requested since the last handle_timeout.
  bool has_recent_request_ = false;
  std::map<LinkId, Source> sources_;
  bool has_chunk_roots_claim_ = false;
  /// Has only the requested chunks, so that its size does not follow from the header.
  std::map<std::size_t, ChunkClaims> claims_;
  /// The chunks that have missing transactions without a claim. The sets are empty until
  /// the download starts.
  ChunkSet requestable_chunks_;
  /// Those for which that is also true without the transactions for which a pool has answered.
  ChunkSet pool_chunks_;
  /// The chunks of which transactions have been requested.
  ChunkSet started_chunks_;
};

}  // namespace blockrelay
