#include "fetch/request_pipeline.h"

namespace blockrelay {
namespace {

/// Until a peer is measured, it is assumed to give this node this share of an uplink like its own.
constexpr double kInitialUplinkShare = 0.25;
/// A peer cannot extend its timeouts without limit by delaying acknowledgements.
constexpr Duration kMaxAssumedRtt = 1s;
/// Added to the round trips of a request and of one retransmission; covers disk and queueing.
constexpr Duration kProgressMargin = 150ms;
/// A stalled peer that sends nothing for this long is assumed to have dropped its requests.
constexpr Duration kAbandonTimeout = 2s;
/// An older measurement does not show that the peer could supply the current blocks faster.
constexpr Duration kRateLifetime = 3s;
/// Bounds every time that is derived from a rate, in bytes per second.
constexpr double kMinAssumedRate = 4'000;

}  // namespace

void OutstandingRequest::release_claim() {
  if (claimed_download) std::exchange(claimed_download, nullptr)->release_request(request);
}

Duration RequestPipeline::get_min_rtt() const {
  return std::min(transport_.get_link_statistics(link_id_).min_rtt, kMaxAssumedRtt);
}

double RequestPipeline::get_window_usage() const {
  if (requests_.empty()) return 0;
  if (is_stalled_ || requests_.size() >= kMaxOutstandingRequestCount) return 1;
  const double usage =
      static_cast<double>(outstanding_bytes_) / window_.get_limit_bytes(get_min_rtt());
  // A second request, however large, prevents an idle round trip between replies.
  return requests_.size() == 1 ? std::min(usage, 0.5) : usage;
}

Duration RequestPipeline::estimate_reply_time(std::size_t reply_bytes) const {
  const double rate =
      last_reply_time_ ? window_.get_rate() : kInitialUplinkShare * transport_.get_uplink_rate();
  return get_progress_timeout() + from_seconds(reply_bytes / std::max(rate, kMinAssumedRate));
}

void RequestPipeline::send_request(TimePoint now, OutstandingRequest request) {
  if (requests_.empty()) {
    progress_deadline_ = now + get_progress_timeout();
    if (!last_reply_time_ && !is_stalled_) {
      window_.set_rate(kInitialUplinkShare * transport_.get_uplink_rate());
    }
  }
  request.request.request_id = next_request_id_++;
  request.peer_mark = window_.get_mark(now);
  outstanding_bytes_ += request.estimated_bytes;
  transport_.send_message(link_id_, Channel::kControl, serialize_fetch_message(request.request));
  requests_.push_back(std::move(request));
}

RequestPipeline::RequestList RequestPipeline::add_reply_part(TimePoint now,
                                                             const FetchReplyPart& part) {
  RequestList ended;
  if (!find_request(part.request_id)) {
    const std::size_t byte_count = std::min(part.payload.size(), cancelled_bytes_);
    cancelled_bytes_ -= byte_count;
    record_progress(now, byte_count);
    return ended;
  }
  const auto end_oldest_request = [&] {
    outstanding_bytes_ -= requests_.front().estimated_bytes;
    requests_.front().release_claim();
    ended.splice(ended.end(), requests_, requests_.begin());
  };
  while (requests_.front().request.request_id != part.request_id) {
    requests_.front().payload.clear();
    end_oldest_request();
  }

  OutstandingRequest& request = requests_.front();
  record_progress(now, part.payload.size());
  if (request.payload.size() + part.payload.size() > request.max_payload_bytes ||
      part.payload.empty()) {
    request.payload.clear();
    end_oldest_request();
    return ended;
  }
  WireWriter(request.payload).write_bytes(part.payload);
  if (part.is_last) {
    window_.update_rate(now, request.peer_mark, request.payload.size(), get_min_rtt());
    last_reply_time_ = now;
    is_stalled_ = false;
    end_oldest_request();
  }
  return ended;
}

const FetchRequest* RequestPipeline::find_request(std::uint64_t request_id) const {
  const auto request = std::ranges::find_if(requests_, [&](const OutstandingRequest& outstanding) {
    return outstanding.request.request_id >= request_id;
  });
  const bool is_found = request != requests_.end() && request->request.request_id == request_id;
  return is_found ? &request->request : nullptr;
}

void RequestPipeline::cancel_requests(
    const std::function<bool(const OutstandingRequest&)>& is_obsolete) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (!is_obsolete(*request)) continue;
    request->release_claim();
    if (!is_stalled_ || request != requests_.begin()) cancel_request(request);
  }
}

void RequestPipeline::release_claims() {
  for (OutstandingRequest& request : requests_) request.release_claim();
}

bool RequestPipeline::check_progress(TimePoint now) {
  if (requests_.empty()) return false;
  const TimePoint deadline =
      std::max(progress_deadline_, requests_.front().peer_mark.time + get_progress_timeout());
  if (is_stalled_ && now >= deadline + kAbandonTimeout) {
    while (!requests_.empty()) cancel_request(requests_.begin());
  }
  if (is_stalled_ || now < deadline) return false;
  is_stalled_ = true;
  window_.set_rate(window_.get_rate() / 2);
  release_claims();
  return true;
}

double RequestPipeline::get_recent_rate(TimePoint now) const {
  return last_reply_time_ && now - *last_reply_time_ < kRateLifetime ? window_.get_rate() : 0;
}

Duration RequestPipeline::get_progress_timeout() const {
  const Duration rtt = transport_.get_link_statistics(link_id_).smoothed_rtt;
  return 5 * std::min(rtt, kMaxAssumedRtt) / 2 + kProgressMargin;
}

/// Each byte extends the deadline by its duration at min_rate_, so a slow sender exhausts it.
void RequestPipeline::record_progress(TimePoint now, std::size_t byte_count) {
  if (byte_count == 0) return;
  window_.add_received_bytes(byte_count);
  const TimePoint latest_deadline = now + get_progress_timeout();
  const Duration extension = from_seconds(byte_count / std::max(min_rate_, kMinAssumedRate));
  progress_deadline_ =
      is_stalled_ ? latest_deadline
                  : std::min(latest_deadline, std::max(now, progress_deadline_) + extension);
}

void RequestPipeline::cancel_request(RequestList::iterator request) {
  outstanding_bytes_ -= request->estimated_bytes;
  cancelled_bytes_ =
      std::min(cancelled_bytes_, window_.get_limit_bytes(get_min_rtt())) + request->estimated_bytes;
  transport_.send_message(link_id_, Channel::kControl,
                          serialize_fetch_message(FetchCancellation{request->request.request_id}));
  requests_.erase(request);
}

}  // namespace blockrelay
