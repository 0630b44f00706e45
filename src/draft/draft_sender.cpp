#include "draft/draft_sender.h"

#include <fmt/core.h>

#include <algorithm>

#include "index/decision_result.h"

namespace blockrelay {
namespace {

/// A shorter interval leaves fewer transactions for the delta, but each part costs every node a
/// pool match and the fixed bytes of a stream (journal/drafts.md).
constexpr Duration kMinPartInterval = 400ms;
/// Each append has its own mapping until it is in a part, and a process may have 65,530 mappings.
constexpr std::size_t kMaxPendingAppendCount = 4'096;
/// Parts do not all take equally long, so the sender keeps this far inside the receivers' limits.
constexpr Duration kPartRateMargin = 2s;
/// Abandoning a draft ends the transfers of its deltas, so it waits this long after the last one.
constexpr Duration kUsedDraftRetention = 10s;
/// Comparing IDs takes about as long as a JobKind::kBuildManifest of their size, and searching for
/// them this many times as long (journal/drafts.md).
constexpr std::size_t kSearchCostFactor = 30;
/// A large block needs runs of this length from its drafts. With shorter ones, its receivers would
/// copy and write all of it after the delta, whereas segments overlap that work.
constexpr std::size_t kMinLargeBlockRunLength = 64;

std::uint64_t get_sequence_bytes(const TransactionSequence& sequence) {
  const std::uint64_t overhead_bytes = DraftTable::get_part_bytes(0, 0);
  return DraftTable::get_part_bytes(sequence.get_transaction_count(), sequence.get_list_bytes()) +
         sequence.get_bodies().size() * overhead_bytes - overhead_bytes;
}

}  // namespace

DraftId DraftSender::create_draft(TimePoint now, const DraftOrigin& origin, const SigningKey& key) {
  if (table_.get_producer_limit() == 0) throw ConflictError("max_draft_bytes=0 disables drafts");
  erase_expired_drafts(now);
  if (drafts_.size() >= kMaxDraftCount) free_draft_slot(origin);
  return drafts_.emplace(origin.compute_draft_id(), Draft{origin, &key, now}).first->first;
}

void DraftSender::free_draft_slot(const DraftOrigin& origin) {
  // Repeating a creation whose response was lost leaves an empty draft that no client can name.
  const auto is_superseded = [&](const Draft& draft) {
    const auto has_same_request = [&](const DraftOrigin& other) {
      return other.height == draft.origin.height && other.stream_key == draft.origin.stream_key &&
             other.authorization.producer_key == draft.origin.authorization.producer_key;
    };
    const auto is_later_repetition = [&](const auto& entry) {
      return entry.second.append_time > draft.append_time && has_same_request(entry.second.origin);
    };
    return draft.parts.get_bodies().empty() && draft.pending.get_bodies().empty() &&
           (has_same_request(origin) || std::ranges::any_of(drafts_, is_later_repetition));
  };
  const auto get_eviction_time = [&](const auto& entry) {
    const Draft& draft = entry.second;
    return is_superseded(draft) || draft.is_reclaimable(origin.height) ? draft.append_time
                                                                       : kNoDeadline;
  };
  const auto oldest = std::ranges::min_element(drafts_, {}, get_eviction_time);
  if (get_eviction_time(*oldest) == kNoDeadline) {
    throw ConflictError(fmt::format("draft_count={} is the limit; delete a draft", drafts_.size()));
  }
  drafts_.erase(oldest);
}

std::size_t DraftSender::append_to_draft(TimePoint now, const DraftId& draft_id,
                                         std::size_t first_index, BodyPtr body) {
  const std::size_t count = find_draft(draft_id).parts.get_transaction_count() +
                            find_draft(draft_id).pending.get_transaction_count();
  if (first_index != count) {
    if (get_draft(draft_id).has_ids_at(first_index, body->transaction_ids)) return count;
    throw ConflictError(fmt::format(
        "first_index={} is not the draft's transaction_count={}, and the request repeats no append",
        first_index, count));
  }
  Draft& draft = drafts_.at(draft_id);
  // Parts also travel on links of wire version 2.
  const std::size_t new_count = check_range(
      "transaction_count", count + body->get_transaction_count(), 0, kMaxVersion2TransactionCount);
  const std::size_t list_bytes =
      draft.parts.get_list_bytes() + draft.pending.get_list_bytes() + body->get_list().size();
  check_range("transaction_bytes", list_bytes - kLengthPrefixBytes * new_count, 0,
              kMaxVersion2BlockBytes);
  std::uint64_t total_bytes =
      DraftTable::get_part_bytes(body->get_transaction_count(), body->get_list().size());
  std::uint64_t reclaimable_bytes = 0;
  for (const auto& [other_id, other] : drafts_) {
    (other.is_reclaimable(draft.origin.height) ? reclaimable_bytes : total_bytes) +=
        get_sequence_bytes(other.parts) + get_sequence_bytes(other.pending);
  }
  if (total_bytes > table_.get_producer_limit()) {
    throw ConflictError(
        fmt::format("this node's drafts would take {} bytes, more than half of max_draft_bytes={}",
                    total_bytes, 2 * table_.get_producer_limit()));
  }
  if (draft.pending.get_bodies().size() >= kMaxPendingAppendCount) {
    throw ConflictError(
        fmt::format("{} appends are waiting to be sent; append more transactions per request",
                    kMaxPendingAppendCount));
  }
  if (total_bytes + reclaimable_bytes > table_.get_producer_limit()) {
    std::erase_if(drafts_, [&](const auto& entry) {
      return entry.second.is_reclaimable(draft.origin.height);
    });
  }
  draft.append_time = now;
  if (new_count > count) {
    draft.is_published = false;
    draft.is_suspended |= draft.is_closed;
  }
  draft.pending.append_body(std::move(body));
  handle_timeout(now);
  return new_count;
}

void DraftSender::delete_draft(TimePoint now, const DraftId& draft_id) {
  const Draft& draft = find_draft(draft_id);
  // A closed draft ends with its segments.
  if (!draft.start_times.empty() && !draft.is_closed) {
    deleted_drafts_.push_back(
        {draft.origin, draft.key, draft.use_time ? *draft.use_time + kUsedDraftRetention : now});
  }
  drafts_.erase(draft_id);
  abandon_deleted_drafts(now);
}

void DraftSender::abandon_deleted_drafts(TimePoint now) {
  std::erase_if(deleted_drafts_, [&](const DeletedDraft& draft) {
    if (now < draft.abandon_time) return false;
    if (!table_.is_height_current(draft.origin.height) ||
        now - draft.abandon_time >= kDraftLifetime)
      return true;
    // Null at the limit of the part rate.
    const TransferPtr transfer = table_.abandon_draft(now, draft.origin);
    if (transfer)
      start_stream(*transfer, make_draft_object({}, {draft.origin}, *draft.key), *draft.key);
    return transfer != nullptr;
  });
}

TransactionSequence DraftSender::get_draft(const DraftId& draft_id) const {
  const Draft& draft = find_draft(draft_id);
  TransactionSequence sequence = draft.parts;
  sequence.append_sequence(draft.pending, kMaxTransactionCount);
  if (const auto* spread_parts = table_.find_sequence(draft_id)) {
    sequence.set_prepared_body(spread_parts->get_prepared_body(),
                               spread_parts->get_prepared_count());
  }
  return sequence;
}

const TransactionSequence* DraftSender::find_spread_parts(const DraftId& draft_id,
                                                          TimePoint connect_time) const {
  const Draft& draft = drafts_.at(draft_id);
  const TransactionSequence* sequence = table_.find_sequence(draft_id);
  const bool is_spread = sequence != nullptr && sequence->get_transaction_count() > 0 &&
                         !draft.start_times.empty() && draft.start_times[0] >= connect_time;
  return is_spread && !draft.is_closed ? sequence : nullptr;
}

void DraftSender::stream_block(const BlockPtr& block, const SigningKey& stream_key,
                               TimePoint connect_time, bool can_stream_segments) {
  std::vector<DraftPrefix> prefixes;
  bool is_extension = false;
  for (const auto& [draft_id, draft] : drafts_) {
    const TransactionSequence* sequence = find_spread_parts(draft_id, connect_time);
    if (sequence == nullptr || draft.key != &stream_key ||
        draft.origin.authorization.producer_key != block->header.producer_key) {
      continue;
    }
    const std::size_t count = sequence->get_transaction_count();
    // A draft that is most of the block, and probably its start, spares the search in the others.
    const std::span<const Hash> ids = block->body.transaction_ids;
    is_extension = count <= ids.size() && 2 * count > ids.size() &&
                   sequence->has_ids_at(count - 1, ids.subspan(count - 1, 1));
    if (is_extension) prefixes.clear();
    prefixes.push_back({draft_id, count});
    if (is_extension) break;
  }
  DeltaPlan plan{
      block, &stream_key,        {}, prefixes, table_.concatenate_prefixes(prefixes).value(),
      {},    can_stream_segments};
  if (!is_delta_useful(plan.drafts.get_list_bytes(), block->header.get_list_bytes(),
                       can_stream_segments))
    return push_action(UndraftedBlock{block, &stream_key});
  for (const auto& [draft_id, draft] : drafts_) plan.origins[draft_id] = draft.origin;
  const std::size_t id_bytes = plan.drafts.get_transaction_count() * sizeof(Hash);
  encoded_block_ids_.insert(block->block_id);
  const auto is_useful = std::make_shared<bool>();
  auto run = [=] {
    const bool is_large =
        can_stream_segments && block->header.get_list_bytes() > kMaxWholeListBytes;
    *is_useful = is_extension ||
                 has_sampled_run(plan.drafts, block->body, is_large ? kMinLargeBlockRunLength : 1);
  };
  auto complete = [=, this](TimePoint now) mutable {
    if (!*is_useful) return send_delta(now, plan, nullptr);
    plan.traffic = estimate_traffic(now);
    build_delta(plan, is_extension ? id_bytes : kSearchCostFactor * id_bytes);
  };
  job_runner_.submit_job(
      {JobKind::kBuildManifest, is_extension ? 0 : id_bytes, std::move(run), std::move(complete)});
}

bool DraftSender::expects_delta(const ListSegment& first_segment, TimePoint connect_time) const {
  TransactionSequence parts;
  for (const auto& [draft_id, draft] : drafts_) {
    const TransactionSequence* sequence = find_spread_parts(draft_id, connect_time);
    if (sequence != nullptr && !draft.is_published && !draft.use_time)
      parts.append_sequence(*sequence, kMaxTransactionCount);
  }
  return is_delta_useful(parts.get_list_bytes(), first_segment.position.list_bytes,
                         /*can_stream_segments=*/true) &&
         has_sampled_run(parts, first_segment.body, kMinLargeBlockRunLength);
}

std::optional<SegmentBase> DraftSender::find_segment_base(TimePoint now, const DraftId& draft_id,
                                                          std::uint64_t height,
                                                          TimePoint connect_time) const {
  const auto entry = drafts_.find(draft_id);
  if (entry == drafts_.end()) return std::nullopt;
  const Draft& draft = entry->second;
  const TransactionSequence* spread_parts = find_spread_parts(draft_id, connect_time);
  const std::size_t spread_count =
      spread_parts != nullptr ? spread_parts->get_transaction_count() : 0;
  const TransactionSequence& pending = draft.pending;
  const TimePoint part_time = table_.get_next_part_time(
      draft.origin.authorization.producer_key,
      DraftTable::get_part_bytes(pending.get_transaction_count(), pending.get_list_bytes()));
  if (draft.origin.height != height || draft.is_closed || draft.is_suspended ||
      draft.is_published || spread_count != draft.parts.get_transaction_count() ||
      pending.get_list_bytes() > kMaxWholeListBytes || part_time + kPartRateMargin > now) {
    return std::nullopt;
  }
  return SegmentBase{draft.origin, draft.key, get_draft(draft_id)};
}

void DraftSender::close_draft(TimePoint now, const DraftId& draft_id) {
  Draft& draft = drafts_.at(draft_id);
  draft.is_closed = true;
  draft.last_part_time = kDistantPast;
  table_.promote_parts(std::array{DraftPrefix{draft_id, draft.parts.get_transaction_count()}});
  handle_timeout(now);
}

void DraftSender::mark_published_drafts(const Block& block) {
  const std::span<const Hash> ids = block.body.transaction_ids;
  for (auto& [draft_id, draft] : drafts_) {
    const std::size_t sent_count = draft.parts.get_transaction_count();
    const std::size_t count = sent_count + draft.pending.get_transaction_count();
    draft.is_published |= count > 0 && count <= ids.size() &&
                          draft.origin.height <= block.header.height &&
                          draft.origin.authorization.producer_key == block.header.producer_key &&
                          draft.parts.has_ids_at(0, ids.first(sent_count)) &&
                          draft.pending.has_ids_at(0, ids.first(count).subspan(sent_count));
  }
}

PartTraffic DraftSender::estimate_traffic(TimePoint now) const {
  std::multimap<TimePoint, const BlockBody*> bodies;
  for (const auto& [draft_id, draft] : drafts_) {
    for (std::size_t index = 0; const BodyPtr& body : draft.parts.get_bodies()) {
      // A part yields to bulk messages, as if it had started after them.
      const Duration delay = transport_.get_bulk_duration() - draft.bulk_durations[index];
      bodies.emplace(std::min(now, draft.start_times[index++] + delay), body.get());
    }
  }
  std::vector<SentPart> parts;
  parts.reserve(bodies.size());
  for (const auto& [start_time, body] : bodies)
    parts.push_back({start_time, body->get_list().size()});
  PartTraffic traffic;
  auto entry = bodies.begin();
  for (const std::size_t byte_count :
       estimate_pending_bytes(now, parts, transport_.get_uplink_rate())) {
    if (byte_count > 0) traffic.pending_bytes[entry->second] = byte_count;
    ++entry;
  }
  const auto is_arriving_part = [](const DraftTransfer& transfer) {
    return transfer.assembly && !transfer.object.block_id;
  };
  std::set<PublicKey> producers;
  for (const TransferPtr& transfer : table_.find_transfers(is_arriving_part))
    producers.insert(transfer->get_producer_key());
  traffic.other_producer_count = producers.size();
  return traffic;
}

void DraftSender::build_delta(const DeltaPlan& plan, std::size_t job_bytes) {
  const auto object = std::make_shared<BlockPtr>();
  auto run = [object, plan, key = *plan.stream_key] {
    try {
      if (std::optional<BlockBody> delta = encode_delta(plan.block, plan.prefixes, plan.drafts,
                                                        plan.traffic, plan.can_stream_segments)) {
        const DraftOrigin& origin =
            plan.origins.at(parse_delta_descriptor(*delta).prefixes[0].draft_id);
        *object = make_draft_object(std::move(*delta), {origin, 0, plan.block->block_id}, key);
      }
    } catch (const std::bad_alloc&) {
      // The block is streamed without its drafts.
    }
  };
  auto complete = [this, object, plan](TimePoint now) { send_delta(now, plan, *object); };
  job_runner_.submit_job({JobKind::kBuildManifest, job_bytes, std::move(run), std::move(complete)});
}

void DraftSender::send_delta(TimePoint now, const DeltaPlan& plan, const BlockPtr& delta) {
  if (encoded_block_ids_.erase(plan.block->block_id) == 0) return;
  const auto prefixes =
      delta ? parse_delta_descriptor(delta->body).prefixes : std::vector<DraftPrefix>();
  if (!delta || !table_.concatenate_prefixes(prefixes)) {
    return push_action(UndraftedBlock{plan.block, plan.stream_key});
  }
  for (const DraftPrefix& prefix : prefixes) {
    const auto draft = drafts_.find(prefix.draft_id);
    if (draft == drafts_.end()) continue;
    draft->second.use_time = now;
    draft->second.is_suspended |= draft->second.origin.height <= plan.block->header.height;
  }
  table_.promote_parts(prefixes);
  const TransferPtr transfer = table_.add_transfer(now, parse_draft_object(delta->header));
  table_.complete_draft(transfer->draft_id, plan.block->header);
  start_stream(*transfer, delta, *plan.stream_key);
}

void DraftSender::start_stream(DraftTransfer& transfer, const BlockPtr& object,
                               const SigningKey& key, bool is_promoted) {
  table_.attach_stream(transfer, object->block_id);
  push_action(StartStream{object, &key, is_promoted});
}

void DraftSender::handle_timeout(TimePoint now) {
  for (auto& [draft_id, draft] : drafts_) {
    if (now >= get_next_part_time(draft)) build_part(now, draft_id, draft);
  }
}

TimePoint DraftSender::get_next_deadline() const {
  TimePoint deadline = kNoDeadline;
  for (const auto& [draft_id, draft] : drafts_)
    deadline = std::min(deadline, get_next_part_time(draft));
  return deadline;
}

void DraftSender::expire_drafts(TimePoint now) {
  erase_expired_drafts(now);
  abandon_deleted_drafts(now);
}

void DraftSender::erase_expired_drafts(TimePoint now) {
  std::erase_if(drafts_, [&](const auto& entry) {
    const Draft& draft = entry.second;
    return now - draft.append_time >= kDraftLifetime ||
           !table_.is_height_current(draft.origin.height);
  });
}

const DraftSender::Draft& DraftSender::find_draft(const DraftId& draft_id) const {
  const auto entry = drafts_.find(draft_id);
  // expire_drafts may not have run since the tip changed.
  if (entry != drafts_.end() && table_.is_height_current(entry->second.origin.height)) {
    return entry->second;
  }
  throw UnknownDraftError(fmt::format("draft_id={} is unknown or has expired", to_hex(draft_id)));
}

TimePoint DraftSender::get_next_part_time(const Draft& draft) const {
  const TransactionSequence& pending = draft.pending;
  if (draft.is_building || draft.is_suspended || (draft.is_published && !draft.is_closed) ||
      pending.get_bodies().empty())
    return kNoDeadline;
  const std::uint64_t part_bytes =
      DraftTable::get_part_bytes(pending.get_transaction_count(), pending.get_list_bytes());
  return std::max(draft.last_part_time + kMinPartInterval,
                  table_.get_next_part_time(draft.origin.authorization.producer_key, part_bytes) +
                      kPartRateMargin);
}

void DraftSender::build_part(TimePoint now, const DraftId& draft_id, Draft& draft) {
  const TransactionSequence& pending = draft.pending;
  const TransferPtr transfer = table_.reserve_part(
      now, {draft.origin, draft.parts.get_transaction_count()},
      DraftTable::get_part_bytes(pending.get_transaction_count(), pending.get_list_bytes()));
  draft.is_suspended = !transfer;
  if (draft.is_suspended) return;
  draft.is_building = true;
  draft.last_part_time = now;
  const auto part = std::make_shared<BlockPtr>();
  auto run = [part, pending, key = *draft.key, object = transfer->object] {
    try {
      *part = make_draft_object(concatenate_body(pending, {}), object, key);
    } catch (const std::bad_alloc&) {
      // The transactions stay pending.
    }
  };
  auto complete = [this, part, draft_id, weak_transfer = std::weak_ptr(transfer),
                   append_count = pending.get_bodies().size()](TimePoint time) {
    send_part(time, draft_id, weak_transfer.lock(), *part, append_count);
  };
  job_runner_.submit_job(
      {JobKind::kComposeBlock,
       get_composition_bytes(pending.get_list_bytes(), pending.get_transaction_count()),
       std::move(run), std::move(complete)});
}

void DraftSender::send_part(TimePoint now, const DraftId& draft_id, const TransferPtr& transfer,
                            const BlockPtr& part, std::size_t append_count) {
  const auto entry = drafts_.find(draft_id);
  if (entry != drafts_.end()) {
    entry->second.is_building = false;
    entry->second.is_suspended |= !part || !transfer;
  }
  if (!transfer) return;
  if (entry == drafts_.end() || entry->second.is_suspended) return table_.erase_transfer(*transfer);
  Draft& draft = entry->second;
  table_.add_part(*transfer, part, /*is_received=*/false);
  draft.parts.append_body(share_body(part));
  draft.start_times.push_back(now);
  draft.bulk_durations.push_back(transport_.get_bulk_duration());
  const TransactionSequence appends = std::exchange(draft.pending, {});
  for (const BodyPtr& body : std::span(appends.get_bodies()).subspan(append_count)) {
    draft.pending.append_body(body);
  }
  start_stream(*transfer, part, *draft.key, /*is_promoted=*/draft.is_closed);
}

}  // namespace blockrelay
