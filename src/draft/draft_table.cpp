#include "draft/draft_table.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// A producer may send its whole share once in this time, which is the block interval.
constexpr Duration kDraftRefillPeriod = 60s;
/// Each part costs every node a match with its pool, so even the smallest takes this much of the
/// bucket: 600 parts per minute. A smaller value lets a producer extend more drafts at once.
constexpr Duration kMinPartRefillDuration = 100ms;
/// A mapping's last page, the header and the containers.
constexpr std::uint64_t kPartOverheadBytes = 8 << 10;
/// A smaller draft is composed and saved in about a millisecond anyway.
constexpr std::size_t kMinPreparedBytes = 1 << 20;
/// Each PreparedBody reserves the address space of the largest block, so this limits their number:
/// 20 by default.
constexpr std::uint64_t kMinPreparedCharge = 32 << 20;

}  // namespace

std::uint64_t DraftTable::get_part_bytes(std::size_t transaction_count, std::size_t list_bytes) {
  return list_bytes + transaction_count * (sizeof(Hash) + sizeof(std::uint32_t)) +
         kPartOverheadBytes;
}

bool DraftTable::is_height_current(std::uint64_t height) const {
  const std::uint64_t tip_height = index_.get_tip().height;
  return height >= tip_height && height - tip_height <= kMaxDraftHeightLead;
}

Duration DraftTable::get_refill_duration(std::uint64_t part_bytes) const {
  const double share = static_cast<double>(part_bytes) /
                       static_cast<double>(std::max(get_producer_limit(), part_bytes));
  return std::max(kMinPartRefillDuration, from_seconds(share * to_seconds(kDraftRefillPeriod)));
}

TimePoint DraftTable::get_next_part_time(const PublicKey& producer_key,
                                         std::uint64_t part_bytes) const {
  const auto producer = producers_.find(producer_key);
  if (producer == producers_.end()) return kDistantPast;
  return producer->second.refill_time + get_refill_duration(part_bytes) - kDraftRefillPeriod;
}

bool DraftTable::reserve_part(TimePoint now, const DraftOrigin& origin, std::uint64_t part_bytes) {
  const PublicKey& producer_key = origin.authorization.producer_key;
  if (!is_height_current(origin.height) || now < get_next_part_time(producer_key, part_bytes)) {
    return false;
  }
  const DraftId draft_id = origin.compute_draft_id();
  ProducerState& producer = producers_[producer_key];
  while (producer.byte_count + part_bytes > get_producer_limit()) {
    if (!evict_draft(producer_key, draft_id)) return false;
  }
  while (total_bytes_ + part_bytes > max_bytes_) {
    const auto largest = std::ranges::max_element(
        producers_, std::less(), [](const auto& entry) { return entry.second.byte_count; });
    const bool is_sender_largest = largest->second.byte_count <= producer.byte_count + part_bytes;
    if (!evict_draft(is_sender_largest ? producer_key : largest->first, draft_id)) return false;
  }
  std::shared_ptr<Draft>& draft = drafts_[draft_id];
  if (!draft) draft = std::make_shared<Draft>(Draft{producer_key, origin.height});
  draft->update_time = now;
  for (std::uint64_t* bytes : {&draft->byte_count, &producer.byte_count, &total_bytes_}) {
    *bytes += part_bytes;
  }
  producer.refill_time = std::max(producer.refill_time, now) + get_refill_duration(part_bytes);
  return true;
}

bool DraftTable::evict_draft(const PublicKey& producer_key, const DraftId& excluded_id) {
  std::optional<std::pair<TimePoint, DraftId>> oldest;
  for (const auto& [draft_id, draft] : drafts_) {
    if (draft->producer_key != producer_key || draft_id == excluded_id) continue;
    if (!oldest || draft->update_time < oldest->first) oldest.emplace(draft->update_time, draft_id);
  }
  if (oldest) erase_draft(oldest->second);
  return oldest.has_value();
}

void DraftTable::add_part(const DraftId& draft_id, std::size_t first_index, BlockPtr part,
                          bool is_received) {
  const auto entry = drafts_.find(draft_id);
  if (entry == drafts_.end()) return;
  if (part->header.transaction_count == 0) return erase_draft(draft_id);
  Draft& draft = *entry->second;
  draft.parts.emplace(first_index, std::move(part));
  while (draft.parts.contains(draft.sequence.get_transaction_count())) {
    draft.sequence.append_body(share_body(draft.parts.at(draft.sequence.get_transaction_count())));
  }
  if (draft.sequence.get_list_bytes() < kMinPreparedBytes) return;
  if (is_received && !draft.early_data)
    draft.early_data = early_writes_.create_data(/*is_background=*/true);
  while (is_received && draft.written_count < draft.sequence.get_bodies().size()) {
    const BodyPtr& body = draft.sequence.get_bodies()[draft.written_count++];
    const ByteSpan list = body->get_list();
    early_writes_.append_bytes(*draft.early_data, body, {&list, 1});
  }
  prepare_parts(entry->second);
}

void DraftTable::prepare_parts(const std::shared_ptr<Draft>& draft) {
  const TransactionSequence& sequence = draft->sequence;
  const std::size_t count = sequence.get_transaction_count();
  const std::uint64_t added_bytes =
      std::max(kMinPreparedCharge, get_part_bytes(count, sequence.get_list_bytes())) -
      draft->prepared_bytes;
  if (draft->is_preparing || sequence.get_prepared_count() == count ||
      prepared_bytes_ + added_bytes > get_producer_limit()) {
    return;
  }
  draft->is_preparing = true;
  draft->prepared_bytes += added_bytes;
  prepared_bytes_ += added_bytes;
  auto run = [sequence, body = draft->prepared_body, is_modelled = is_modelled_] {
    if (!is_modelled) body->extend_body(sequence);
  };
  auto complete = [this, count, weak_draft = std::weak_ptr(draft)](TimePoint) {
    const std::shared_ptr<Draft> current_draft = weak_draft.lock();
    if (!current_draft) return;
    current_draft->is_preparing = false;
    current_draft->sequence.set_prepared_body(current_draft->prepared_body, count);
    prepare_parts(current_draft);
  };
  job_runner_.submit_job({JobKind::kComposeBlock,
                          get_extension_bytes(sequence, sequence.get_list_bytes(), count),
                          std::move(run), std::move(complete)});
}

void DraftTable::erase_draft(const DraftId& draft_id) {
  const auto entry = drafts_.extract(draft_id);
  if (!entry) return;
  std::shared_ptr<Draft>& draft = entry.mapped();
  producers_.at(draft->producer_key).byte_count -= draft->byte_count;
  total_bytes_ -= draft->byte_count;
  prepared_bytes_ -= draft->prepared_bytes;
  // Unmapping the parts takes milliseconds.
  job_runner_.submit_job({JobKind::kServeChunks, 0,
                          [erased = std::make_shared<Draft>(std::move(*draft))] { *erased = {}; }});
}

void DraftTable::expire_drafts(TimePoint now) {
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    const auto& [draft_id, draft] = *next++;
    if (now - draft->update_time >= kDraftLifetime || !is_height_current(draft->height)) {
      erase_draft(draft_id);
    }
  }
  std::erase_if(producers_, [&](const auto& entry) {
    return entry.second.byte_count == 0 && entry.second.refill_time <= now;
  });
}

const TransactionSequence* DraftTable::find_sequence(const DraftId& draft_id) const {
  const auto entry = drafts_.find(draft_id);
  return entry == drafts_.end() ? nullptr : &entry->second->sequence;
}

EarlyDataPtr DraftTable::find_early_data(const DraftId& draft_id) const {
  const auto entry = drafts_.find(draft_id);
  return entry == drafts_.end() ? nullptr : entry->second->early_data;
}

std::optional<TransactionSequence> DraftTable::concatenate_prefixes(
    std::span<const DraftPrefix> prefixes) const {
  TransactionSequence result;
  for (const DraftPrefix& prefix : prefixes) {
    const std::size_t expected_count = result.get_transaction_count() + prefix.transaction_count;
    if (const TransactionSequence* sequence = find_sequence(prefix.draft_id)) {
      result.append_sequence(*sequence, prefix.transaction_count);
    }
    if (result.get_transaction_count() != expected_count) return std::nullopt;
  }
  return result;
}

void DraftTable::append_segments(const PublicKey& producer_key, std::uint64_t height,
                                 PoolSnapshot& snapshot, const DraftId& excluded_id) const {
  for (const auto& [draft_id, draft] : drafts_) {
    if (draft->producer_key != producer_key || draft->height < height || draft_id == excluded_id) {
      continue;
    }
    for (const auto& [first_index, part] : draft->parts)
      snapshot.push_back(make_block_segment(part));
  }
}

}  // namespace blockrelay
