#include "draft/draft_table.h"

#include <algorithm>

#include "compact/segment_group.h"

namespace blockrelay {
namespace {

/// A producer may send its whole share once in this time, which is the block interval.
constexpr Duration kDraftRefillPeriod = 60s;
/// Each part costs every node a match with its pool, so even the smallest takes this much of the
/// bucket: 600 parts per minute. A smaller value lets a producer extend more drafts at once.
constexpr Duration kMinPartRefillDuration = 100ms;
/// A refund counts a part as at least this large, so small blocks cannot pay for many tiny parts.
constexpr std::uint64_t kMinChargedBytes = 1 << 20;
/// A mapping's last page, the header and the containers.
constexpr std::uint64_t kPartOverheadBytes = 8 << 10;
/// A smaller draft is composed and saved in about a millisecond anyway.
constexpr std::size_t kMinPreparedBytes = 1 << 20;
constexpr Duration kDeltaRefillDuration = kDraftRefillPeriod / kMaxWastedDeltaCount;
/// A lower cost forwards more frequent blocks while saves fail, and lets a faulty producer cause
/// more compositions meanwhile.
constexpr Duration kUnsavableDeltaCost = 250ms;
/// As for a block. A longer timeout lets a part wait behind more blocks.
constexpr Duration kTransferStallTimeout = 10s;
/// A finished transfer lasts this long, and then until its stream has expired.
constexpr Duration kTransferRetention = 20s;
/// A block may raise the tip above its draft while peers still receive its delta from this node.
constexpr Duration kDeltaForwardingDuration = 3s;

bool has_transfer_expired(TimePoint now, const DraftTransfer& transfer,
                          const Propagation& propagation) {
  const Duration idle_duration = now - transfer.progress_time;
  if (!transfer.is_in_progress()) {
    return idle_duration >= kTransferRetention && !propagation.has_stream(transfer.object_id);
  }
  return idle_duration >= kTransferStallTimeout || now - transfer.start_time >= kDraftLifetime;
}

ReleaseGuard charge_bytes(std::vector<std::uint64_t*> totals, std::uint64_t byte_count) {
  for (std::uint64_t* total : totals) *total += byte_count;
  return ReleaseGuard([totals = std::move(totals), byte_count] {
    for (std::uint64_t* total : totals) *total -= byte_count;
  });
}

}  // namespace

std::uint64_t DraftTable::get_part_bytes(std::size_t transaction_count, std::size_t list_bytes) {
  return list_bytes + transaction_count * (sizeof(Hash) + sizeof(std::uint32_t)) +
         kPartOverheadBytes;
}

bool DraftTable::is_height_current(std::uint64_t height) const {
  const std::uint64_t tip_height = index_.get_tip().height;
  return height >= tip_height && height - tip_height <= kMaxDraftHeightLead;
}

std::uint64_t DraftTable::get_total_limit(bool is_segment) const {
  return is_segment ? std::max(max_bytes_, kDefaultMaxDraftBytes) : max_bytes_;
}

std::uint64_t DraftTable::get_producer_limit(bool is_segment) const {
  return is_segment ? get_total_limit(is_segment) : get_producer_limit();
}

Duration DraftTable::get_refill_duration(std::uint64_t part_bytes, bool is_segment) const {
  const double share =
      static_cast<double>(part_bytes) /
      static_cast<double>(std::max({get_producer_limit(is_segment), part_bytes, std::uint64_t{1}}));
  return std::max(kMinPartRefillDuration, from_seconds(share * to_seconds(kDraftRefillPeriod)));
}

TimePoint DraftTable::get_next_part_time(const PublicKey& producer_key, std::uint64_t part_bytes,
                                         bool is_segment) const {
  const auto producer = producers_.find(producer_key);
  if (producer == producers_.end()) return kDistantPast;
  return producer->second.part_bucket.get_full_time() +
         get_refill_duration(part_bytes, is_segment) - kDraftRefillPeriod;
}

TransferPtr DraftTable::reserve_part(TimePoint now, const DraftObject& part,
                                     std::uint64_t part_bytes) {
  const PublicKey& producer_key = part.origin.authorization.producer_key;
  const bool is_segment = belongs_to_segments(part);
  if (!is_height_forwarded(part.origin.height) ||
      now < get_next_part_time(producer_key, part_bytes, is_segment) ||
      !free_memory(part, part_bytes)) {
    return nullptr;
  }
  const Duration duration = get_refill_duration(part_bytes, is_segment);
  producers_[producer_key].part_bucket.take_tokens(now, duration);
  TransferPtr transfer = add_transfer(now, part);
  Draft& draft = *drafts_.at(transfer->draft_id);
  draft.charged_duration += duration;
  draft.charged_bytes += std::max(part_bytes, kMinChargedBytes);
  if (part_bytes > 0) transfer->reservation = charge_draft(draft, part_bytes);
  return transfer;
}

ReleaseGuard DraftTable::charge_draft(Draft& draft, std::uint64_t byte_count) {
  return charge_bytes(
      {&draft.byte_count, &producers_[draft.producer_key].byte_count, &total_bytes_}, byte_count);
}

bool DraftTable::free_memory(const DraftObject& part, std::uint64_t part_bytes) {
  const PublicKey& producer_key = part.origin.authorization.producer_key;
  const bool is_segment = belongs_to_segments(part);
  release_unused_parts();
  const ProducerState& producer = producers_[producer_key];
  while (producer.byte_count + part_bytes > get_producer_limit(is_segment)) {
    if (!evict_draft(producer_key, part)) return false;
  }
  const auto get_evictable_bytes = [&](const auto& entry) {
    return entry.second->segments || entry.first == part.origin.compute_draft_id()
               ? 0
               : entry.second->byte_count;
  };
  while (total_bytes_ + part_bytes > get_total_limit(is_segment)) {
    if (const auto draft = std::ranges::max_element(drafts_, {}, get_evictable_bytes);
        is_segment && draft != drafts_.end() && get_evictable_bytes(*draft) > 0) {
      erase_draft(draft->first);
      continue;
    }
    const auto largest = std::ranges::max_element(
        producers_, std::less(), [](const auto& entry) { return entry.second.byte_count; });
    const bool is_sender_largest = largest->second.byte_count <= producer.byte_count + part_bytes;
    if (!evict_draft(is_sender_largest ? producer_key : largest->first, part)) return false;
  }
  return true;
}

TransferPtr DraftTable::reserve_segment(TimePoint now, const DraftObject& segment,
                                        const Header& header) {
  const SegmentPosition& position = *segment.segment;
  const SegmentSet* known_set = find_segments(segment.origin.compute_draft_id());
  if (known_set != nullptr &&
      (!known_set->group || !known_set->can_add_range(position, header.get_list_bytes()))) {
    return nullptr;
  }
  const std::uint64_t list_bytes = known_set != nullptr ? 0 : position.list_bytes;
  // The next list then reuses their memory.
  if (known_set == nullptr) release_complete_segments(now);
  const std::uint64_t own_bytes = get_part_bytes(header.transaction_count, 0);
  const TransferPtr transfer = reserve_part(now, segment, own_bytes + list_bytes);
  if (!transfer) return nullptr;
  Draft& draft = *drafts_.at(transfer->draft_id);
  if (!draft.segments) {
    draft.segments =
        std::make_unique<SegmentSet>(SegmentSet{.list_bytes = list_bytes,
                                                .is_extension = segment.drafted_count > 0,
                                                .start_time = now,
                                                .group = std::make_shared<SegmentGroup>(list_bytes),
                                                .reservation = charge_draft(draft, list_bytes)});
    transfer->reservation = charge_draft(draft, own_bytes);
    // Only a new early write can consist of references, which spare the disk most of the list.
    if (draft.sequence.get_list_bytes() < list_bytes) {
      draft.early_data.reset();
      draft.written_count = 0;
    }
  }
  draft.segments->range_ends[position.list_offset] = position.list_offset + header.get_list_bytes();
  return transfer;
}

void DraftTable::complete_draft(const DraftId& draft_id, const Header& header) {
  const auto entry = drafts_.find(draft_id);
  if (entry == drafts_.end()) return;
  Draft& draft = *entry->second;
  if (draft.segments && draft.segments->list_bytes <= header.get_list_bytes())
    draft.segments->is_complete = true;
  const double block_bytes = get_part_bytes(header.transaction_count, header.get_list_bytes());
  const double share = block_bytes / std::max<double>(block_bytes, draft.charged_bytes);
  producers_[draft.producer_key].part_bucket.return_tokens(
      from_seconds(share * to_seconds(draft.charged_duration)));
  draft.charged_duration = {};
  draft.charged_bytes = 0;
}

void DraftTable::release_complete_segments(TimePoint idle_time) {
  for (const auto& [draft_id, draft] : drafts_) {
    const SegmentSet* segments = draft->segments.get();
    if (segments != nullptr && segments->is_complete && segments->group &&
        std::ranges::all_of(draft->transfers, [&](const TransferPtr& transfer) {
          return transfer->progress_time <= idle_time;
        })) {
      release_parts(*draft);
    }
  }
}

SegmentSet* DraftTable::find_segments(const DraftId& draft_id) const {
  const auto entry = drafts_.find(draft_id);
  return entry == drafts_.end() ? nullptr : entry->second->segments.get();
}

bool DraftTable::belongs_to_segments(const DraftObject& object) const {
  return object.segment || find_segments(object.origin.compute_draft_id()) != nullptr;
}

TransferPtr DraftTable::abandon_draft(TimePoint now, const DraftOrigin& origin) {
  if (now < get_next_part_time(origin.authorization.producer_key, 0)) return nullptr;
  erase_draft(origin.compute_draft_id());
  return reserve_part(now, {origin}, 0);
}

TransferPtr DraftTable::reserve_delta(TimePoint now, const DraftObject& delta) {
  TokenBucket& bucket = producers_[delta.origin.authorization.producer_key].delta_bucket;
  if (bucket.get_debt(now) + kDeltaRefillDuration > kDraftRefillPeriod) return nullptr;
  bucket.take_tokens(now, kDeltaRefillDuration);
  TransferPtr transfer = add_transfer(now, delta);
  transfer->is_charged = true;
  return transfer;
}

void DraftTable::refund_delta(DraftTransfer& transfer) {
  const auto producer = producers_.find(transfer.get_producer_key());
  if (std::exchange(transfer.is_charged, false) && producer != producers_.end()) {
    producer->second.delta_bucket.return_tokens(kDeltaRefillDuration);
  }
}

void DraftTable::refund_unsavable_delta(const BlockId& block_id) {
  if (!has_disk_failure_) return;
  const auto is_charged_delta = [&](const DraftTransfer& transfer) {
    return transfer.is_charged && transfer.object.block_id == block_id;
  };
  for (const TransferPtr& transfer : find_transfers(is_charged_delta)) {
    transfer->is_charged = false;
    producers_[transfer->get_producer_key()].delta_bucket.return_tokens(kDeltaRefillDuration -
                                                                        kUnsavableDeltaCost);
  }
}

TransferPtr DraftTable::add_transfer(TimePoint now, const DraftObject& object) {
  const DraftOrigin& origin = object.origin;
  const DraftId draft_id = origin.compute_draft_id();
  std::shared_ptr<Draft>& draft = drafts_[draft_id];
  if (!draft)
    draft = std::make_shared<Draft>(Draft{origin.authorization.producer_key, origin.height});
  draft->update_time = now;
  return draft->transfers.emplace_back(
      std::make_shared<DraftTransfer>(DraftTransfer{object, draft_id, now, now}));
}

void DraftTable::attach_stream(DraftTransfer& transfer, const BlockId& object_id) {
  streamed_ids_.insert(object_id);
  transfer.object_id = object_id;
  transfer.stream = propagation_.create_stream_guard(object_id);
}

bool DraftTable::evict_draft(const PublicKey& producer_key, const DraftObject& part) {
  const DraftId excluded_id = part.origin.compute_draft_id();
  const bool is_segment = belongs_to_segments(part);
  std::optional<std::pair<TimePoint, DraftId>> oldest;
  for (const auto& [draft_id, draft] : drafts_) {
    if (draft->producer_key != producer_key || draft_id == excluded_id || draft->byte_count == 0 ||
        (draft->segments && !draft->segments->is_complete && !is_segment))
      continue;
    if (!oldest || draft->update_time < oldest->first) oldest.emplace(draft->update_time, draft_id);
  }
  if (oldest) erase_draft(oldest->second);
  return oldest.has_value();
}

void DraftTable::add_part(DraftTransfer& transfer, BlockPtr part, bool is_received) {
  const std::shared_ptr<Draft>& record = drafts_.at(transfer.draft_id);
  Draft& draft = *record;
  if (draft.segments && !draft.segments->group) {
    transfer.reservation = {};  // Its block is complete.
    return;
  }
  if (draft.parts.contains(transfer.object.first_index)) return;
  draft.parts[transfer.object.first_index] = {std::move(part), std::move(transfer.reservation)};
  while (draft.parts.contains(draft.sequence.get_transaction_count())) {
    draft.sequence.append_body(
        share_body(draft.parts.at(draft.sequence.get_transaction_count()).object));
  }
  if (draft.sequence.get_list_bytes() < kMinPreparedBytes) return;
  if (is_received && !draft.early_data)
    draft.early_data = early_writes_.create_data(/*is_background=*/!draft.segments);
  while (is_received && draft.written_count < draft.sequence.get_bodies().size()) {
    early_writes_.append_body(*draft.early_data,
                              draft.sequence.get_bodies()[draft.written_count++]);
  }
  prepare_parts(record);
}

void DraftTable::prepare_parts(const std::shared_ptr<Draft>& draft) {
  const TransactionSequence& sequence = draft->sequence;
  const std::size_t count = sequence.get_transaction_count();
  // Segments that are the whole block are contiguous already.
  const bool is_contiguous = draft->segments && !draft->segments->is_extension;
  if (is_contiguous || draft->is_preparing || sequence.get_prepared_count() == count) return;
  const std::uint64_t prepared_bytes = get_part_bytes(count, sequence.get_list_bytes());
  std::uint64_t total_bytes = prepared_bytes - draft->prepared_bytes;
  for (const auto& [draft_id, other] : drafts_) total_bytes += other->prepared_bytes;
  if (total_bytes > get_producer_limit()) return;
  draft->is_preparing = true;
  draft->prepared_bytes = prepared_bytes;
  auto run = [sequence, body = draft->prepared_body, is_modelled = is_modelled_] {
    if (!is_modelled) body->extend_body(sequence);
  };
  auto complete = [this, count, weak_draft = std::weak_ptr(draft)](TimePoint) {
    const std::shared_ptr<Draft> current_draft = weak_draft.lock();
    if (!current_draft || !current_draft->prepared_body) return;
    current_draft->is_preparing = false;
    current_draft->sequence.set_prepared_body(current_draft->prepared_body, count);
    prepare_parts(current_draft);
  };
  job_runner_.submit_job({JobKind::kComposeBlock,
                          get_extension_bytes(sequence, sequence.get_list_bytes(), count),
                          std::move(run), std::move(complete)});
}

void DraftTable::promote_parts(std::span<const DraftPrefix> prefixes) {
  for (const DraftPrefix& prefix : prefixes) {
    const auto entry = drafts_.find(prefix.draft_id);
    if (entry == drafts_.end()) continue;
    for (const TransferPtr& transfer : entry->second->transfers) {
      if (transfer->is_part_of(prefix)) propagation_.promote_stream(transfer->object_id);
    }
  }
}

void DraftTable::erase_transfer(const DraftTransfer& transfer) {
  std::erase_if(drafts_.at(transfer.draft_id)->transfers,
                [address = &transfer](const TransferPtr& other) { return other.get() == address; });
}

void DraftTable::release_block(const BlockId& block_id) {
  const auto is_delta = [&](const TransferPtr& transfer) {
    return transfer->object.block_id == block_id;
  };
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    const auto& [draft_id, draft] = *next++;
    if (std::erase_if(draft->transfers, is_delta) > 0 && draft->segments) erase_draft(draft_id);
  }
}

void DraftTable::erase_draft(const DraftId& draft_id) {
  const auto entry = drafts_.find(draft_id);
  if (entry == drafts_.end()) return;
  const std::shared_ptr<Draft> draft = std::move(drafts_.extract(entry).mapped());
  draft->transfers.clear();
  release_parts(*draft);
}

void DraftTable::release_parts(Draft& draft) {
  // Unmapping the buffers takes milliseconds, so a job gets their last references.
  std::vector<std::shared_ptr<const void>> buffers{draft.prepared_body};
  if (draft.segments) {
    buffers.push_back(std::move(draft.segments->group));
    draft.segments->part_user.reset();
    draft.segments->reservation = {};
    for (const TransferPtr& transfer : draft.transfers) {
      if (!transfer->assembly) transfer->reservation = {};
    }
  }
  for (auto& [first_index, part] : std::exchange(draft.parts, {})) {
    buffers.push_back(part.object);
    if (part.users.empty()) continue;
    const Header& header = part.object->header;
    retained_parts_.push_back(
        {nullptr,
         charge_bytes({&producers_[draft.producer_key].byte_count, &total_bytes_},
                      get_part_bytes(header.transaction_count, header.get_list_bytes())),
         std::move(part.users)});
  }
  draft.sequence = {};
  draft.prepared_body.reset();
  draft.prepared_bytes = 0;
  draft.early_data.reset();
  release_unused_parts();
  early_writes_.remove_unused_data();
  job_runner_.submit_job(
      {JobKind::kServeChunks, 0, [buffers = std::move(buffers)]() mutable { buffers.clear(); }});
}

void DraftTable::release_unused_parts() {
  std::erase_if(retained_parts_, [](const Part& part) {
    return std::ranges::all_of(part.users, [](const auto& user) { return user.expired(); });
  });
}

void DraftTable::expire_drafts(TimePoint now) {
  const auto is_recent_delta = [&](const TransferPtr& transfer) {
    return transfer->object.block_id && now - transfer->progress_time < kDeltaForwardingDuration;
  };
  // The producer's tip may rise twice before the links have carried the segments of a block.
  const auto is_streamed_segment = [&](const TransferPtr& transfer) {
    return transfer->object.segment && propagation_.has_stream(transfer->object_id);
  };
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    const auto& [draft_id, draft] = *next++;
    std::erase_if(draft->transfers, [&](const TransferPtr& transfer) {
      return has_transfer_expired(now, *transfer, propagation_);
    });
    const bool is_current = is_height_forwarded(draft->height) ||
                            std::ranges::any_of(draft->transfers, is_recent_delta) ||
                            std::ranges::any_of(draft->transfers, is_streamed_segment);
    if (!is_current || now - draft->update_time >= kDraftLifetime ||
        (draft->parts.empty() && draft->transfers.empty())) {
      erase_draft(draft_id);
    }
  }
  release_complete_segments(now - kDeltaForwardingDuration);
  release_unused_parts();
  std::erase_if(producers_, [&](const auto& entry) {
    const ProducerState& producer = entry.second;
    return producer.byte_count == 0 && producer.part_bucket.get_full_time() <= now &&
           producer.delta_bucket.get_full_time() <= now;
  });
}

std::vector<TransferPtr> DraftTable::find_transfers(
    const std::function<bool(const DraftTransfer&)>& predicate) const {
  std::vector<TransferPtr> transfers;
  for (const auto& [draft_id, draft] : drafts_) {
    for (const TransferPtr& transfer : draft->transfers) {
      if (predicate(*transfer)) transfers.push_back(transfer);
    }
  }
  return transfers;
}

bool DraftTable::is_foreign_draft(const DraftId& draft_id, const PublicKey& producer_key) const {
  const auto entry = drafts_.find(draft_id);
  return entry != drafts_.end() && entry->second->producer_key != producer_key;
}

std::size_t DraftTable::get_draft_count() const {
  return std::ranges::count_if(drafts_,
                               [](const auto& entry) { return entry.second->byte_count > 0; });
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
                                 const PartUserPtr& user, PoolSnapshot& snapshot,
                                 const DraftId& excluded_id) {
  const bool omits_segments = find_segments(excluded_id) != nullptr;
  for (const auto& [draft_id, draft] : drafts_) {
    if (draft->producer_key != producer_key || draft->height < height || draft_id == excluded_id ||
        (omits_segments && draft->segments)) {
      continue;
    }
    for (auto& [first_index, part] : draft->parts) {
      std::erase_if(part.users, [](const auto& other) { return other.expired(); });
      part.users.insert(user);
      snapshot.push_back(make_block_segment(part.object));
    }
  }
}

}  // namespace blockrelay
