// The BlockTracker's division of each producer's memory among its blocks.
#include <algorithm>
#include <set>

#include "engine/block_tracker.h"

namespace blockrelay {

bool BlockTracker::reserve_memory(const BlockId& block_id) {
  Record& record = get_record(block_id, State::kAssembling);
  if (record.reservation == Reservation::kNone) {
    record.reservation = Reservation::kAwaited;
    grant_reservations();
  }
  return record.has_reservation();
}

void BlockTracker::grant_reservations() {
  // A smaller block must not overtake a lower one.
  std::set<PublicKey> full_producers;
  for (auto& [block, record] : records_) {
    if (record.state != State::kAssembling || record.reservation != Reservation::kAwaited ||
        full_producers.contains(record.charged_producer) ||
        get_connection(record) != Connection::kConnected) {
      continue;
    }
    if (announced_budget_.has_capacity(record.charged_producer,
                                       ProducerBudget::get_assembly_bytes(record.get_header()))) {
      set_reservation(record, Reservation::kAnnounced, record.charged_producer);
    } else {
      full_producers.insert(record.charged_producer);
    }
  }
}

void BlockTracker::set_reservation(Record& record, Reservation reservation,
                                   const PublicKey& charged_producer) {
  charge_budget(record, -1);
  record.reservation = reservation;
  record.charged_producer = charged_producer;
  charge_budget(record, 1);
  push_action(ResumeMatch{record.get_block_id()});
}

void BlockTracker::release_excess_symbols() {
  if (symbol_budget_.get_total_usage().byte_count <= ProducerBudget::kMaxBytes) return;
  std::vector<Record*> candidates;
  for (auto& [block, record] : records_) {
    if (record.state == State::kAssembling && !record.has_reservation())
      candidates.push_back(&record);
  }
  std::ranges::reverse(candidates);
  for (Record* record : candidates) {
    const ProducerBudget::Usage usage = symbol_budget_.get_usage(record->charged_producer);
    if (usage.block_count > 1 && usage.byte_count > ProducerBudget::kMaxBytes)
      return_to_missing(*record);
  }
}

void BlockTracker::charge_budget(const Record& record, int sign) {
  const auto charge = [sign](ProducerBudget& budget, const PublicKey& key, std::size_t byte_count) {
    sign > 0 ? budget.add_block(key, byte_count) : budget.remove_block(key, byte_count);
  };
  const Header& header = record.get_header();
  if (record.state == State::kSaving) {
    charge(save_budget_, header.producer_key, header.get_list_bytes());
  } else if (record.state == State::kAssembling && !record.has_reservation()) {
    charge(symbol_budget_, record.charged_producer, record.symbol_bytes);
  } else if (record.state == State::kAssembling ||
             (record.state == State::kVerified && record.block)) {
    charge(record.reservation == Reservation::kDownload ? download_budget_ : announced_budget_,
           record.charged_producer, ProducerBudget::get_assembly_bytes(header));
  }
}

}  // namespace blockrelay
