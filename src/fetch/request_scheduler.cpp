#include "fetch/request_scheduler.h"

#include "fetch/reply_payload.h"

namespace blockrelay {
namespace {

/// After an idle period, the downlink is assumed to be this multiple of the uplink.
constexpr double kInitialDownlinkFactor = 2;
/// The wait before a replacement doubles this often, since copies compete for one downlink.
constexpr unsigned kMaxReplacementBackoff = 4;
/// A peer that is this many times slower than the fastest one is treated as stalled.
constexpr double kMaxRateRatio = 32;

}  // namespace

void RequestScheduler::add_download(BlockDownload& download) {
  if (!has_downloads()) window_.set_rate(kInitialDownlinkFactor * transport_.get_uplink_rate());
  remove_download(download);
  if (download.get_priority() != FetchPriority::kCatchUp) {
    new_downloads_.push_front(&download);
    return;
  }
  const auto get_height = [](const BlockDownload* entry) { return entry->get_header().height; };
  old_downloads_.insert(
      std::ranges::upper_bound(old_downloads_, get_height(&download), {}, get_height), &download);
}

void RequestScheduler::remove_download(BlockDownload& download) {
  std::erase(new_downloads_, &download);
  std::erase(old_downloads_, &download);
}

void RequestScheduler::send_requests(TimePoint now) {
  if (!has_downloads()) return;
  std::vector<RequestPipeline*> candidates;
  std::size_t outstanding_bytes = 0;
  for (auto& [link_id, pipeline] : pipelines_) {
    if (!pipeline.is_stalled()) {
      candidates.push_back(&pipeline);
      outstanding_bytes += pipeline.get_outstanding_bytes();
    } else if (pipeline.get_requests().empty()) {
      send_next_request(now, pipeline);
    }
  }
  const std::size_t limit_bytes = window_.get_limit_bytes(get_max_rtt());
  while (!candidates.empty()) {
    const auto candidate =
        std::ranges::min_element(candidates, {}, [](const RequestPipeline* peer) {
          return std::pair(peer->get_window_usage(), peer->get_min_rtt());
        });
    RequestPipeline& pipeline = **candidate;
    const std::size_t previous_bytes = pipeline.get_outstanding_bytes();
    // An idle peer is exempt from the node's window, which slow peers could otherwise occupy.
    if (pipeline.get_window_usage() >= 1 ||
        (previous_bytes > 0 && outstanding_bytes >= limit_bytes)) {
      return;
    }
    if (!send_next_request(now, pipeline)) candidates.erase(candidate);
    outstanding_bytes += pipeline.get_outstanding_bytes() - previous_bytes;
  }
}

void RequestScheduler::detect_stalls(TimePoint now) {
  double max_rate = 0;
  for (const auto& [link_id, pipeline] : pipelines_) {
    max_rate = std::max(max_rate, pipeline.get_recent_rate(now));
  }
  for (auto& [link_id, pipeline] : pipelines_) {
    pipeline.set_min_rate(max_rate / kMaxRateRatio);
    counters_.timeout_count += pipeline.check_progress(now);
  }
}

void RequestScheduler::replace_slow_requests(TimePoint now) {
  for (auto& [link_id, pipeline] : pipelines_) {
    if (pipeline.is_stalled() || !pipeline.get_requests().empty()) continue;
    OutstandingRequest* slow = find_slow_request(now, pipeline);
    if (!slow) continue;
    BlockDownload& download = *slow->claimed_download;
    slow->release_claim();
    send_request(now, pipeline, download, slow->request, slow->replacement_count + 1);
  }
}

void RequestScheduler::handle_reply(TimePoint now, const OutstandingRequest& request) {
  window_.update_rate(now, request.node_mark, request.payload.size(), get_max_rtt());
}

bool RequestScheduler::send_next_request(TimePoint now, RequestPipeline& pipeline) {
  const auto try_download = [&](BlockDownload* download) {
    const auto request = download->select_request(now, pipeline.get_link_id());
    if (request) send_request(now, pipeline, *download, *request);
    return request.has_value();
  };
  const auto served = std::ranges::find_if(new_downloads_, try_download);
  if (served == new_downloads_.end()) return std::ranges::any_of(old_downloads_, try_download);
  new_downloads_.splice(new_downloads_.end(), new_downloads_, served);
  return true;
}

void RequestScheduler::send_request(TimePoint now, RequestPipeline& pipeline,
                                    BlockDownload& download, const FetchRequest& request,
                                    unsigned replacement_count) {
  ++counters_.sent_request_count;
  const bool has_claim = !pipeline.is_stalled() && download.claim_request(request);
  pipeline.send_request(now,
                        {.request = request,
                         .claimed_download = has_claim ? &download : nullptr,
                         .estimated_bytes = download.estimate_reply_bytes(request),
                         .max_payload_bytes = get_max_payload_bytes(download.get_header(), request),
                         .replacement_count = replacement_count,
                         .node_mark = window_.get_mark(now)});
}

/// Prefers the end of the longest queue, whose reply is due last.
OutstandingRequest* RequestScheduler::find_slow_request(TimePoint now,
                                                        const RequestPipeline& idle_pipeline) {
  OutstandingRequest* slowest = nullptr;
  std::size_t slowest_queue_bytes = 0;
  for (auto& [link_id, pipeline] : pipelines_) {
    std::size_t queue_bytes = 0;
    for (OutstandingRequest& request : pipeline.get_requests()) {
      queue_bytes += request.estimated_bytes;
      if (!request.claimed_download || queue_bytes <= slowest_queue_bytes) continue;
      const Duration max_age = (2 * pipeline.get_min_rtt() +
                                idle_pipeline.estimate_reply_time(request.estimated_bytes)) *
                               (1 << std::min(request.replacement_count, kMaxReplacementBackoff));
      if (now - request.peer_mark.time > max_age &&
          request.claimed_download->can_answer_request(now, idle_pipeline.get_link_id(),
                                                       request.request)) {
        slowest = &request;
        slowest_queue_bytes = queue_bytes;
      }
    }
  }
  return slowest;
}

Duration RequestScheduler::get_max_rtt() const {
  Duration max_rtt{};
  for (const auto& [link_id, pipeline] : pipelines_) {
    max_rtt = std::max(max_rtt, pipeline.get_min_rtt());
  }
  return max_rtt;
}

}  // namespace blockrelay
