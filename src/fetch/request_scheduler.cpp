#include "fetch/request_scheduler.h"

#include "fetch/reply_payload.h"

namespace blockrelay {
namespace {

/// Bounds memory, and allows 2 Gbit/s at a round trip of 250 ms.
constexpr std::size_t kMaxOutstandingBytes = 64 << 20;
/// A smaller gain is within the error of the estimates, and does not move a request.
constexpr Duration kMinMoveGain = 10ms;
/// The wait before a replacement doubles this often, since copies compete for one downlink.
constexpr unsigned kMaxReplacementBackoff = 4;
/// A peer that is this many times slower than the fastest one is treated as stalled.
constexpr double kMaxRateRatio = 32;
/// These blocks check a grown pool before their turn. A later check comes after a whole window of
/// requests, and each one hashes the pool.
constexpr std::uint64_t kEarlySampleRankCount = 6;

}  // namespace

void RequestScheduler::add_download(BlockDownload& download) {
  // They would delay the requests for this block.
  for (auto& [link_id, pipeline] : pipelines_) pipeline.cancel_waiting_requests();
  downloads_.push_back({&download});
  sort_downloads();
}

void RequestScheduler::remove_download(BlockDownload& download) {
  std::erase_if(downloads_, [&](const auto& entry) { return entry.download == &download; });
  sort_downloads();
}

void RequestScheduler::set_tip_height(std::uint64_t height) {
  if (std::exchange(tip_height_, height) == height) return;
  sort_downloads();
  for (const RankedDownload& entry : downloads_) {
    if (entry.rank < kEarlySampleRankCount) entry.download->request_sample();
  }
}

/// Blocks of one chain that took turns would finish together, and leave the links idle meanwhile.
void RequestScheduler::sort_downloads() {
  std::multimap<std::uint64_t, RankedDownload*> downloads_by_height;
  for (RankedDownload& entry : downloads_)
    downloads_by_height.emplace(entry.download->get_header().height, &entry);
  std::map<BlockId, std::uint64_t> ranks;
  for (const auto& [height, entry] : downloads_by_height) {
    const SignedHeader& header = entry->download->get_assembly().get_header();
    const auto parent = ranks.find(header.header.parent_id);
    entry->rank = ranks[header.block_id] =
        parent != ranks.end() ? parent->second + 1 : height - std::min(height, tip_height_ + 1);
  }
  std::ranges::stable_sort(downloads_, {}, &RankedDownload::rank);
}

void RequestScheduler::send_requests(TimePoint now) {
  if (!has_downloads()) return;
  std::vector<PeerEstimate> candidates;
  std::size_t outstanding_bytes = 0;
  for (auto& [link_id, pipeline] : pipelines_) {
    if (pipeline.is_stalled()) {
      if (pipeline.get_requests().empty()) send_next_request(now, pipeline);
      continue;
    }
    outstanding_bytes += pipeline.get_outstanding_bytes();
    if (pipeline.has_window_space()) {
      candidates.push_back(
          {&pipeline, std::max(pipeline.estimate_finish_time(now), now + pipeline.get_min_rtt())});
    }
  }
  while (!candidates.empty()) {
    const auto candidate = std::ranges::min_element(candidates, {}, &PeerEstimate::finish_time);
    RequestPipeline& pipeline = *candidate->pipeline;
    // An idle peer is exempt from the node's limit, which slow peers could otherwise occupy.
    const bool has_space =
        pipeline.has_window_space() &&
        (pipeline.get_requests().empty() || outstanding_bytes < kMaxOutstandingBytes);
    if (!has_space || !send_next_request(now, pipeline)) {
      candidates.erase(candidate);
      continue;
    }
    const std::size_t reply_bytes = pipeline.get_requests().back().estimated_bytes;
    outstanding_bytes += reply_bytes;
    candidate->finish_time += pipeline.get_transfer_time(reply_bytes);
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

void RequestScheduler::balance_requests(TimePoint now) {
  std::vector<PeerEstimate> peers;
  for (auto& [link_id, pipeline] : pipelines_) {
    if (!pipeline.is_stalled()) peers.push_back({&pipeline, pipeline.estimate_finish_time(now)});
  }
  while (peers.size() > 1) {
    const auto latest = std::ranges::max_element(peers, {}, &PeerEstimate::finish_time);
    if (!move_last_request(now, *latest, peers)) peers.erase(latest);
  }
}

bool RequestScheduler::move_last_request(TimePoint now, PeerEstimate& source,
                                         std::span<PeerEstimate> peers) {
  if (source.pipeline->get_requests().empty()) return false;
  const OutstandingRequest& last = source.pipeline->get_requests().back();
  const TimePoint start_time =
      source.finish_time - source.pipeline->get_transfer_time(last.estimated_bytes);
  // An earlier reply enters the peer's transport queue before a cancellation could stop it.
  const TimePoint cancellable_time = now + source.pipeline->get_min_rtt() +
                                     source.pipeline->get_transfer_time(kMinUnsentReplyBytes);
  if (!last.claimed_download || start_time < cancellable_time) return false;

  PeerEstimate* target = nullptr;
  TimePoint earliest_time = source.finish_time - kMinMoveGain;
  for (PeerEstimate& peer : peers) {
    const RequestPipeline& pipeline = *peer.pipeline;
    const TimePoint finish_time = std::max(peer.finish_time, now + pipeline.get_min_rtt()) +
                                  pipeline.get_transfer_time(last.estimated_bytes);
    if (finish_time < earliest_time && pipeline.has_window_space() &&
        last.claimed_download->can_answer_request(now, pipeline.get_link_id(), last.request)) {
      target = &peer;
      earliest_time = finish_time;
    }
  }
  if (!target) return false;
  const OutstandingRequest moved = last;
  source.pipeline->cancel_last_request();
  send_request(now, *target->pipeline, *moved.claimed_download, moved.request,
               moved.replacement_count);
  source.finish_time = start_time;
  target->finish_time = earliest_time;
  return true;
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

bool RequestScheduler::send_next_request(TimePoint now, RequestPipeline& pipeline) {
  const bool may_wait = downloads_.size() == 1 && !pipeline.is_stalled() &&
                        (pipeline.get_requests().empty() || pipeline.is_waiting());
  // A sample is small, and decides how its block is requested when its turn comes.
  for (const bool requires_sample : {true, false}) {
    for (auto entry = downloads_.begin(); entry != downloads_.end(); ++entry) {
      if (requires_sample && !entry->download->has_unrequested_sample()) continue;
      const auto request = entry->download->select_request(
          now, pipeline.get_link_id(), pipeline.get_target_reply_bytes(), may_wait);
      if (!request) continue;
      send_request(now, pipeline, *entry->download, *request);
      charge_turn(entry, pipeline.get_requests().back().estimated_bytes);
      return true;
    }
  }
  return false;
}

void RequestScheduler::charge_turn(std::vector<RankedDownload>::iterator entry,
                                   std::size_t reply_bytes) {
  entry->turn_bytes += reply_bytes;
  const auto end = std::ranges::upper_bound(downloads_, entry->rank, {}, &RankedDownload::rank);
  if (std::none_of(entry + 1, end, [&](const RankedDownload& other) {
        return other.download->get_header().get_list_bytes() <= entry->turn_bytes;
      })) {
    return;
  }
  entry->turn_bytes = 0;
  std::rotate(entry, entry + 1, end);
}

void RequestScheduler::send_request(TimePoint now, RequestPipeline& pipeline,
                                    BlockDownload& download, const FetchRequest& request,
                                    unsigned replacement_count) {
  ++counters_.sent_request_count;
  const bool has_claim = !pipeline.is_stalled() && download.claim_request(request);
  const FetchRequest adapted = download.adapt_request(pipeline.get_link_id(), request);
  pipeline.send_request(now,
                        {.request = adapted,
                         .claimed_download = has_claim ? &download : nullptr,
                         .estimated_bytes = download.estimate_reply_bytes(request),
                         .max_payload_bytes = get_max_payload_bytes(download.get_header(), request),
                         .replacement_count = replacement_count},
                        adapted.kind == RequestKind::kPoolTransactions &&
                            !download.has_pool_data(pipeline.get_link_id()));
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
      const Duration max_age = (2 * pipeline.get_min_rtt() + idle_pipeline.get_progress_timeout() +
                                idle_pipeline.get_transfer_time(request.estimated_bytes)) *
                               (1 << std::min(request.replacement_count, kMaxReplacementBackoff));
      if (now - request.send_time > max_age &&
          request.claimed_download->can_answer_request(now, idle_pipeline.get_link_id(),
                                                       request.request)) {
        slowest = &request;
        slowest_queue_bytes = queue_bytes;
      }
    }
  }
  return slowest;
}

}  // namespace blockrelay
