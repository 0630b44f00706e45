// The BlockTracker's choice of the missing blocks to download.
#include <algorithm>

#include "engine/block_tracker.h"
#include "sync/download_window.h"

namespace blockrelay {
namespace {

/// Lets the holders of a stalled block report that they have pruned it.
constexpr Duration kStallRetryDelay = 1s;

/// An announced block is one too, so that abandoned announcements cannot delay a held block.
bool is_download_candidate(const BlockRecord& record) {
  if (record.state != BlockRecord::State::kAssembling)
    return record.state == BlockRecord::State::kMissing;
  return !record.has_reservation() && !record.holders.empty() &&
         (record.awaits_download || record.reservation == BlockRecord::Reservation::kAwaited);
}

}  // namespace

void BlockTracker::start_downloads(TimePoint now, const std::multimap<PublicKey, BlockId>& gaps) {
  growth_limiter_.update_levels(now, save_budget_);
  assign_descendant_producers(gaps);
  grant_reservations();
  const ProducerBudget::Usage unsaved = save_budget_.get_total_usage();
  DownloadWindow window(unsaved.block_count, unsaved.byte_count);
  std::vector<Record*> candidates;
  for (auto& [block, record] : records_) {
    if (record.state < State::kAssembling) update_delay(record);
    if (record.state == State::kAssembling && record.reservation == Reservation::kDownload &&
        !record.holders.empty()) {
      window.add_download(record.get_header(), record.holders, now - record.progress_time,
                          record.summary.first_fetched_time.has_value());
    } else if (is_download_candidate(record) &&
               now - record.stall_time.value_or(kDistantPast) >= kStallRetryDelay) {
      candidates.push_back(&record);
    }
  }
  // Stalled blocks follow all others and take turns, so they cannot occupy the window for ever.
  std::ranges::stable_sort(candidates, std::less(), &Record::stall_time);
  for (const bool is_first_pass : {true, false}) {
    for (Record* record : candidates) {
      const Header& header = record->get_header();
      if (!is_download_candidate(*record) || (is_first_pass && !is_branch_start(header))) continue;
      const bool raises_tip = is_first_pass && header.height == index_.get_tip().height + 1;
      if (!raises_tip && !window.has_capacity(header, record->holders)) continue;
      const std::optional<PublicKey> charged_producer =
          find_charged_producer(*record, /*must_be_idle=*/is_first_pass);
      if (!charged_producer || !can_save(*record)) continue;
      if (record->state == State::kMissing) {
        start_assembly(now, *record, HeaderSource::kHeldLog, *charged_producer);
      } else {
        set_reservation(*record, Reservation::kDownload, *charged_producer);
        if (record->awaits_download) start_fetch(now, *record);
      }
      window.add_download(header, record->holders, /*idle_duration=*/{}, /*has_data=*/false);
    }
  }
}

std::optional<PublicKey> BlockTracker::find_charged_producer(const Record& record,
                                                             bool must_be_idle) const {
  const auto has_capacity = [&](const PublicKey& key) {
    return must_be_idle ? download_budget_.get_usage(key).block_count == 0
                        : download_budget_.has_capacity(
                              key, ProducerBudget::get_assembly_bytes(record.get_header()));
  };
  const PublicKey& producer_key = record.get_header().producer_key;
  // An announced block has passed the GrowthLimit, and would otherwise be neither fetched nor
  // delayed.
  const bool is_admitted =
      record.state == State::kAssembling || !exceeds_growth_limit(record.summary.header);
  if (is_admitted && has_capacity(producer_key)) {
    return producer_key;
  }
  return record.descendant_producer && has_capacity(*record.descendant_producer)
             ? record.descendant_producer
             : std::nullopt;
}

void BlockTracker::assign_descendant_producers(const std::multimap<PublicKey, BlockId>& gaps) {
  const auto offer_descendant_producer = [&](const BlockId& block_id, const PublicKey& key) {
    Record* record = find_mutable_record(block_id);
    if (record == nullptr || !growth_limiter_.has_ancestor_quota(key)) return;
    // A faulty producer with a full budget must not displace a correct one.
    if (!record->descendant_producer ||
        download_budget_.get_usage(key).block_count <
            download_budget_.get_usage(*record->descendant_producer).block_count) {
      record->descendant_producer = key;
    }
  };
  for (auto& [block, record] : records_) record.descendant_producer.reset();
  for (const auto& [producer_key, block_id] : gaps)
    offer_descendant_producer(block_id, producer_key);
  for (auto entry = records_.rbegin(); entry != records_.rend(); ++entry) {
    const Record& record = entry->second;
    offer_descendant_producer(record.get_header().parent_id, record.get_header().producer_key);
    if (record.descendant_producer)
      offer_descendant_producer(record.get_header().parent_id, *record.descendant_producer);
  }
}

void BlockTracker::update_delay(Record& record) {
  const bool is_delayed =
      !record.descendant_producer && exceeds_growth_limit(record.summary.header);
  if (is_delayed && record.state == State::kMissing)
    push_action(ReportDelay{record.summary.header});
  set_state(record, is_delayed ? State::kDelayed : State::kMissing);
}

bool BlockTracker::is_branch_start(const Header& header) const {
  // The parent of a side branch may have left the working set.
  return index_.find_delivered_height(header.parent_id) ||
         (header.height <= index_.get_tip().height + 1 && find_record(header.parent_id) == nullptr);
}

}  // namespace blockrelay
