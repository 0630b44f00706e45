// The assignment of requests to peers.
#pragma once

#include "fetch/request_pipeline.h"

namespace blockrelay {

using PipelineMap = std::map<LinkId, RequestPipeline>;

/// Keeps every peer's window full, starting with the peer that would answer soonest. A block's rank
/// is the number of blocks that must be delivered before it, as far as its height and the other
/// downloads show. Lower ranks go first, and equal ones take turns, so no branch starves another.
/// A turn lasts for the bytes of the smallest such block. Rationale: one of several competitors is
/// then complete early and supplies their common transactions, and none waits longer than with
/// equal shares.
class RequestScheduler {
 public:
  /// The arguments must outlive this object.
  RequestScheduler(PipelineMap& pipelines, FetchCounters& counters)
      : pipelines_(pipelines), counters_(counters) {}

  /// download must be valid until remove_download.
  void add_download(BlockDownload& download);
  void remove_download(BlockDownload& download);
  void set_tip_height(std::uint64_t height);
  bool has_downloads() const { return !downloads_.empty(); }

  void send_requests(TimePoint now);
  void detect_stalls(TimePoint now);
  /// Moves requests that can still be cancelled to peers that would answer them sooner, so that all
  /// peers finish together.
  void balance_requests(TimePoint now);
  /// The endgame: gives each idle peer a copy of a request that another peer is slow to answer.
  void replace_slow_requests(TimePoint now);

 private:
  struct RankedDownload {
    BlockDownload* download;
    std::uint64_t rank = 0;
    /// Requested in its current turn.
    std::size_t turn_bytes = 0;
  };
  struct PeerEstimate {
    RequestPipeline* pipeline;
    TimePoint finish_time;
  };

  void sort_downloads();
  /// Moves entry behind the others of its rank if its turn has ended.
  void charge_turn(std::vector<RankedDownload>::iterator entry, std::size_t reply_bytes);
  /// Returns false if the peer can answer no unclaimed request.
  bool send_next_request(TimePoint now, RequestPipeline& pipeline);
  void send_request(TimePoint now, RequestPipeline& pipeline, BlockDownload& download,
                    const FetchRequest& request, unsigned replacement_count = 0);
  /// Returns false if no member of peers would answer the last request of source sooner.
  bool move_last_request(TimePoint now, PeerEstimate& source, std::span<PeerEstimate> peers);
  OutstandingRequest* find_slow_request(TimePoint now, const RequestPipeline& idle_pipeline);

  PipelineMap& pipelines_;
  FetchCounters& counters_;
  std::uint64_t tip_height_ = 0;
  /// Lowest rank first, and within a rank the least recently served.
  std::vector<RankedDownload> downloads_;
};

}  // namespace blockrelay
