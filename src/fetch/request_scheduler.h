// The assignment of requests to peers.
#pragma once

#include "fetch/request_pipeline.h"

namespace blockrelay {

using PipelineMap = std::map<LinkId, RequestPipeline>;

/// Keeps every peer's window full, within a window for the whole node, because several peers can
/// overflow one downlink. New blocks take turns; other blocks follow in the order of their heights.
class RequestScheduler {
 public:
  /// The arguments must outlive this object.
  RequestScheduler(const Transport& transport, PipelineMap& pipelines, FetchCounters& counters)
      : transport_(transport), pipelines_(pipelines), counters_(counters) {}

  /// Inserts download according to its current priority. It must be valid until remove_download.
  void add_download(BlockDownload& download);
  void remove_download(BlockDownload& download);
  bool has_downloads() const { return !new_downloads_.empty() || !old_downloads_.empty(); }

  void send_requests(TimePoint now);
  void detect_stalls(TimePoint now);
  /// The endgame: gives each idle peer a copy of a request that another peer is slow to answer.
  void replace_slow_requests(TimePoint now);

  void add_received_bytes(std::size_t byte_count) { window_.add_received_bytes(byte_count); }
  void handle_reply(TimePoint now, const OutstandingRequest& request);

 private:
  /// Returns false if the peer can answer no unclaimed request.
  bool send_next_request(TimePoint now, RequestPipeline& pipeline);
  void send_request(TimePoint now, RequestPipeline& pipeline, BlockDownload& download,
                    const FetchRequest& request, unsigned replacement_count = 0);
  OutstandingRequest* find_slow_request(TimePoint now, const RequestPipeline& idle_pipeline);
  Duration get_max_rtt() const;

  const Transport& transport_;
  PipelineMap& pipelines_;
  FetchCounters& counters_;
  /// Least recently served first.
  std::list<BlockDownload*> new_downloads_;
  /// Lowest height first.
  std::vector<BlockDownload*> old_downloads_;
  RequestWindow window_;
};

}  // namespace blockrelay
