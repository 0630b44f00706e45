#include "sync/unknown_producers.h"

#include <algorithm>

namespace blockrelay {

void UnknownProducers::keep_announcement(TimePoint now, const Propagation::AdmitHeader& request) {
  std::vector<Announcement>& queue = announcements_[request.link_id];
  std::erase_if(queue, [&](const Announcement& other) {
    return now - other.arrival_time > kAnnouncementLifetime ||
           other.request.header.block_id == request.header.block_id;
  });
  if (queue.size() == kMaxAnnouncementCountPerLink) queue.erase(queue.begin());
  queue.push_back({now, request});
}

std::vector<UnknownProducers::Announcement> UnknownProducers::take_announcements(
    TimePoint now, const ProducerSet& producers) {
  std::vector<Announcement> admitted;
  for (auto& [link_id, queue] : std::exchange(announcements_, {})) {
    for (Announcement& announcement : queue) {
      if (now - announcement.arrival_time > kAnnouncementLifetime) continue;
      const Header& header = announcement.request.header.header;
      (producers.contains_producer(header.producer_key, header.height) ? admitted
                                                                       : announcements_[link_id])
          .push_back(std::move(announcement));
    }
  }
  std::stable_sort(admitted.begin(), admitted.end(), [](const auto& left, const auto& right) {
    return left.arrival_time < right.arrival_time;
  });
  return admitted;
}

void UnknownProducers::add_skipped_key(const PublicKey& key) {
  if (!skipped_keys_) return;
  skipped_keys_->insert(key);
  if (skipped_keys_->size() > kMaxSkippedKeyCount) skipped_keys_.reset();
}

bool UnknownProducers::apply_change(const std::optional<ProducerChange>& change) {
  const auto is_skipped = [&](const Producer& producer) {
    return !skipped_keys_ || skipped_keys_->contains(producer.key);
  };
  if (!change || std::ranges::any_of(change->added_producers, is_skipped)) {
    skipped_keys_.emplace();
    return true;
  }
  // The node drops their unfinished blocks.
  for (const PublicKey& key : change->removed_keys) add_skipped_key(key);
  return false;
}

}  // namespace blockrelay
