// The requesting side of the fetch protocol.
#pragma once

#include "fetch/fetch_context.h"
#include "fetch/request_scheduler.h"

namespace blockrelay {

/// Declares interest in blocks and passes replies to their assemblies. Fetcher has the contracts.
class FetchClient {
 public:
  /// context must outlive this object.
  FetchClient(const FetchConfig& config, FetchContext& context)
      : config_(config),
        actions_(context.actions),
        transport_(context.transport),
        counters_(context.counters) {}

  void add_peer(TimePoint now, LinkId link_id);
  void remove_peer(TimePoint now, LinkId link_id);
  void add_block(BlockAssembly& assembly);
  void add_holder(TimePoint now, const BlockId& block_id, LinkId link_id);
  void start_fetch(TimePoint now, const BlockId& block_id, FetchMode mode);
  void fetch_from_pools(TimePoint now, const BlockId& block_id, const LinkSet& links);
  void set_tip_height(std::uint64_t height) { scheduler_.set_tip_height(height); }
  void handle_assembly_update(TimePoint now, const BlockId& block_id, const AssemblyUpdate& update);
  void remove_block(TimePoint now, const BlockId& block_id);

  /// A refusal is a last part without payload.
  void handle_reply_part(TimePoint now, LinkId link_id, const FetchReplyPart& part);
  void handle_announcement(TimePoint now, LinkId link_id, const ChunkAnnouncement& announcement);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return check_time_; }
  TimePoint get_last_progress_time(const BlockId& block_id) const;

 private:
  struct BlockEntry {
    BlockDownload download;
    /// The peers to which interest has been declared.
    LinkSet interest_links;
    /// The peers that have requested the header, and those that have been sent it.
    LinkSet header_request_links, header_sent_links;
    /// The peers that have supplied transactions.
    LinkSet supplier_links;
    TimePoint last_progress_time = kDistantPast;
  };

  BlockEntry* find_block(const BlockId& block_id);
  /// Returns false if the block exceeds the limits of the link's wire version.
  bool is_block_supported(const BlockEntry& block, LinkId link_id) const;
  void send_interest(BlockEntry& block, LinkId link_id, InterestLevel level);
  bool accepts_pool_requests(LinkId link_id) const;
  /// Does nothing if the download has started.
  void start_download(BlockEntry& block, InterestLevel level);
  /// Answers the header requests once the block's data flows, so an abandoned block does not
  /// spread.
  void relay_header(BlockEntry& block);
  void handle_reply(TimePoint now, const RequestPipeline& pipeline, OutstandingRequest& reply);
  /// Restores the claims of a peer whose stall has ended, and cancels what others have claimed.
  void restore_claims(RequestPipeline& pipeline);
  void send_requests(TimePoint now);

  FetchConfig config_;
  std::deque<Fetcher::Action>& actions_;
  Transport& transport_;
  FetchCounters& counters_;
  std::map<BlockId, BlockEntry> blocks_;
  PipelineMap pipelines_;
  /// For the peers whose pools have supplied a false transaction.
  std::map<LinkId, TimePoint> pool_resume_times_;
  RequestScheduler scheduler_{pipelines_, counters_};
  SourceId next_source_id_ = 1;
  TimePoint check_time_ = kNoDeadline;
};

}  // namespace blockrelay
