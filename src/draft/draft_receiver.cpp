#include "draft/draft_receiver.h"

#include <fmt/core.h>

#include <algorithm>

namespace blockrelay {
namespace {

// Per producer. Higher limits tolerate longer delays of the parts and longer bursts of blocks, and
// give a faulty producer more streams. Two deltas are at most what two blocks may take.
constexpr std::ptrdiff_t kMaxPartTransferCount = 64;
constexpr std::ptrdiff_t kMaxDeltaTransferCount = 2;
/// A fetch moves the short IDs of the whole block, which are larger than a delta, so a slow delta
/// gets this long after its last progress. A longer wait delays a block whose delta has failed.
constexpr Duration kDeltaFetchDelay = 750ms;
/// A received delta is overdue after this time. A shorter timeout starts fetches for parts that are
/// only late. With a longer one, the DraftTable may erase the delta of an outdated draft first.
constexpr Duration kCompositionTimeout = 2s;
/// Bounds the wait for a delta's parts to this multiple of the block's own transfer. A lower
/// factor starts more fetches that a composition overtakes.
constexpr std::uint64_t kMaxAwaitedBytesFactor = 2;

bool has_received_delta(const DraftTransfer& transfer) { return transfer.delta.has_value(); }

/// Returns false if the delta's streamed parts are much larger than its block. The producer has
/// then assumed that they have arrived, but a relay's fetches may have delayed them.
bool should_await_parts(const DraftTable& table, const ReceivedDelta& delta) {
  const auto is_used = [&](const DraftTransfer& part) {
    return std::ranges::any_of(delta.descriptor.prefixes,
                               std::bind_front(&DraftTransfer::is_part_of, &part));
  };
  std::uint64_t part_bytes = 0;
  for (const TransferPtr& part : table.find_transfers(is_used)) part_bytes += part->list_bytes;
  return part_bytes <= kMaxAwaitedBytesFactor * delta.descriptor.header.header.get_list_bytes();
}

}  // namespace

AdmissionResult DraftReceiver::admit_object(TimePoint now, const SignedHeader& signed_header) {
  const Header& header = signed_header.header;
  const BlockId& object_id = signed_header.block_id;
  DraftTable& table = dependencies_.table;
  const auto assembling = table.find_transfers([&](const DraftTransfer& transfer) {
    return transfer.assembly && transfer.object_id == object_id &&
           transfer.assembly->get_header().signature == signed_header.signature;
  });
  if (!assembling.empty()) return {Admission::kAssembling, assembling[0]->assembly.get()};
  const DraftObject object = parse_draft_object(header);
  // Each object gets one attempt, so no peer can make a producer pay for it twice.
  if (table.has_streamed_object(object_id) ||
      (object.block_id && dependencies_.index.is_held(*object.block_id))) {
    return {Admission::kComplete};
  }
  if (!dependencies_.producers.contains_producer(header.producer_key, header.height) ||
      !table.is_height_forwarded(header.height) || !has_transfer_capacity(object)) {
    return {Admission::kRefused};
  }
  if (!verify_draft_object(signed_header, dependencies_.chain_id)) {
    throw InputError("the draft object with ID " + to_hex(object_id) + " has an invalid signature");
  }
  const TransferPtr transfer = reserve_transfer(now, object, header);
  if (!transfer) return {Admission::kRefused};

  transfer->list_bytes = header.get_list_bytes();
  table.attach_stream(*transfer, object_id);
  if (object.segment) dependencies_.cache.evict_large_blocks(header.height);
  try {
    transfer->assembly =
        dependencies_.create_assembly(signed_header, create_context(transfer, header));
  } catch (const std::bad_alloc&) {
    table.erase_transfer(*transfer);
    return {Admission::kRefused};
  }
  return {Admission::kAssembling, transfer->assembly.get()};
}

AssemblyContext DraftReceiver::create_context(const TransferPtr& transfer, const Header& header) {
  AssemblyContext context{
      &dependencies_.job_runner, dependencies_.get_pool_snapshot,
      [this, owner = std::weak_ptr(transfer)](TimePoint time, const AssemblyUpdate& update) {
        handle_update(time, TransferPtr(owner), update);
      }};
  if (transfer->object.block_id) {
    // A seal has no transaction of the block, so a scan of the pool would find nothing.
    if (dependencies_.table.belongs_to_segments(transfer->object))
      context.get_known_transactions = [] { return PoolSnapshot(); };
    return context;
  }
  const DraftObject& object = transfer->object;
  PartUserPtr user = std::make_shared<PartUser>();
  if (object.segment) {
    const SegmentSet& segments = *dependencies_.table.find_segments(transfer->draft_id);
    context.segment = {segments.group, object.segment->list_offset,
                       object.first_index - object.drafted_count};
    user = segments.part_user;
  }
  // A rebuilt draft repeats the transactions of its predecessor, and segments those of any draft.
  context.get_known_transactions = [this, header, draft_id = transfer->draft_id, user] {
    PoolSnapshot snapshot = dependencies_.get_pool_snapshot();
    dependencies_.table.append_segments(header.producer_key, header.height, user, snapshot,
                                        draft_id);
    if (is_segment(header)) dependencies_.cache.append_blocks(header.height, snapshot);
    return snapshot;
  };
  return context;
}

bool DraftReceiver::has_transfer_capacity(const DraftObject& object) const {
  const auto transfers = dependencies_.table.find_transfers([&](const DraftTransfer& other) {
    return other.is_in_progress() &&
           other.object.block_id.has_value() == object.block_id.has_value() &&
           other.get_producer_key() == object.origin.authorization.producer_key;
  });
  return std::ssize(transfers) < (object.block_id ? kMaxDeltaTransferCount : kMaxPartTransferCount);
}

TransferPtr DraftReceiver::reserve_transfer(TimePoint now, const DraftObject& object,
                                            const Header& header) {
  DraftTable& table = dependencies_.table;
  if (object.block_id) return table.reserve_delta(now, object);
  if (object.segment) return table.reserve_segment(now, object, header);
  if (header.transaction_count == 0) return table.abandon_draft(now, object.origin);
  return table.reserve_part(
      now, object, DraftTable::get_part_bytes(header.transaction_count, header.get_list_bytes()));
}

void DraftReceiver::handle_update(TimePoint now, const TransferPtr& transfer,
                                  const AssemblyUpdate& update) {
  if (update.is_out_of_memory || !update.invalid_reason.empty()) {
    if (update.is_out_of_memory || !transfer->object.block_id)
      return dependencies_.table.erase_transfer(*transfer);
    return discard_invalid_delta(*transfer, update.invalid_reason);
  }
  transfer->progress_time = now;
  const BlockPtr object = update.block;
  if (!object) {
    return dependencies_.propagation.handle_demand_change(now, transfer->object_id);
  }

  dependencies_.propagation.handle_verified_block(now, object);
  const AssemblyStatistics statistics =
      std::exchange(transfer->assembly, nullptr)->get_statistics();
  if (transfer->object.block_id) {
    add_delta(*transfer, object, statistics);
  } else if (object->header.transaction_count > 0) {
    if (transfer->object.segment)
      dependencies_.table.find_segments(transfer->draft_id)->add_statistics(statistics);
    add_part(*transfer, object);
  }
  start_compositions();
  if (transfer->delta) promote_awaited_parts();
}

void DraftReceiver::add_part(DraftTransfer& transfer, const BlockPtr& object) {
  const TransactionSequence& sequence = *dependencies_.table.find_sequence(transfer.draft_id);
  const std::size_t previous_count = sequence.get_transaction_count();
  dependencies_.table.add_part(transfer, object, /*is_received=*/true);
  if (sequence.get_transaction_count() == previous_count) return;
  push_action(DraftProgress{transfer.draft_id, transfer.object.origin.height,
                            transfer.get_producer_key(), sequence.get_transaction_count()});
}

void DraftReceiver::promote_awaited_parts() {
  const auto continues_draft = [](const DraftTransfer& transfer) {
    return transfer.assembly && transfer.object.segment && transfer.object.drafted_count > 0;
  };
  for (const TransferPtr& segment : dependencies_.table.find_transfers(continues_draft)) {
    dependencies_.table.promote_parts(
        std::array{DraftPrefix{segment->draft_id, segment->object.drafted_count}});
  }
  for (const TransferPtr& transfer : dependencies_.table.find_transfers(has_received_delta)) {
    if (!should_await_parts(dependencies_.table, *transfer->delta)) continue;
    dependencies_.table.promote_parts(transfer->delta->descriptor.prefixes);
  }
}

void DraftReceiver::add_delta(DraftTransfer& transfer, const BlockPtr& object,
                              const AssemblyStatistics& statistics) {
  try {
    transfer.delta = {object, parse_delta_descriptor(object->body), statistics};
  } catch (const InputError& error) {
    return discard_invalid_delta(transfer, error.what());
  }
  const SignedHeader header = transfer.delta->descriptor.header;
  if (header.block_id != transfer.object.block_id ||
      header.header.producer_key != transfer.get_producer_key()) {
    return discard_invalid_delta(
        transfer, fmt::format("the descriptor has block_id={} and producer_key={}",
                              to_hex(header.block_id), to_hex(header.header.producer_key)));
  }
  transfer.block_header = header.header;
  if (dependencies_.index.is_held(header.block_id)) resolve_block(header.block_id);
}

void DraftReceiver::discard_invalid_delta(const DraftTransfer& transfer, std::string reason) {
  push_action(InvalidDelta{transfer.object, std::move(reason)});
  dependencies_.table.erase_transfer(transfer);
}

void DraftReceiver::start_compositions() {
  DraftTable& table = dependencies_.table;
  for (const TransferPtr& transfer : table.find_transfers(has_received_delta)) {
    if (composing_producers_.contains(transfer->get_producer_key())) continue;
    const std::vector<DraftPrefix>& prefixes = transfer->delta->descriptor.prefixes;
    // A composition consumes the prepared copy and the early write of a draft.
    const auto foreign = std::ranges::find_if(prefixes, [&](const DraftPrefix& prefix) {
      return table.is_foreign_draft(prefix.draft_id, transfer->get_producer_key());
    });
    if (foreign != prefixes.end()) {
      discard_invalid_delta(*transfer, fmt::format("draft_id={} belongs to another producer",
                                                   to_hex(foreign->draft_id)));
    } else if (!dependencies_.would_admit(transfer->delta->descriptor.header)) {
      transfer->delta.reset();
      push_action(UnadmittedDelta{*transfer->object.block_id});
    } else if (auto drafts = table.concatenate_prefixes(prefixes)) {
      start_composition(transfer, std::move(*drafts));
    }
  }
}

void DraftReceiver::start_composition(const TransferPtr& transfer, TransactionSequence drafts) {
  const DeltaDescriptor& descriptor = transfer->delta->descriptor;
  const Header& header = descriptor.header.header;
  transfer->delta->is_composing = true;
  composing_producers_.insert(header.producer_key);
  const auto result = std::make_shared<ComposedBlock>(
      ComposedBlock{nullptr, transfer->start_time, transfer->delta->statistics});
  const SegmentSet* segments = dependencies_.table.find_segments(transfer->draft_id);
  if (segments != nullptr) {
    result->start_time = segments->start_time;
    result->statistics = segments->statistics;
  }
  if (dependencies_.find_modelled_block) {
    result->block = dependencies_.find_modelled_block(descriptor.header.block_id);
  }
  if (!descriptor.prefixes.empty()) {
    result->early_data = dependencies_.table.find_early_data(descriptor.prefixes[0].draft_id);
  }
  const std::size_t byte_count =
      segments != nullptr && !segments->is_extension ? header.transaction_count * sizeof(Hash)
      : descriptor.run_word_count <= 2
          ? get_extension_bytes(drafts, header.get_list_bytes(), header.transaction_count)
          : get_composition_bytes(header.get_list_bytes(), header.transaction_count,
                                  descriptor.run_word_count);
  const auto failure = std::make_shared<InvalidDelta>(InvalidDelta{transfer->object});
  auto run = [result, failure, delta = share_body(transfer->delta->object),
              drafts = std::move(drafts)] {
    try {
      if (!result->block) result->block = decode_delta(delta, drafts);
      if (result->early_data)
        result->extents = list_draft_extents(*delta, drafts, result->block->body);
    } catch (const InputError& error) {
      failure->reason = error.what();  // This says nothing about the block.
    } catch (const std::bad_alloc&) {
      // The fetch of the block reports the lack of memory.
    }
  };
  auto complete = [this, result, failure, weak_transfer = std::weak_ptr(transfer)](TimePoint) {
    composing_producers_.erase(failure->delta.origin.authorization.producer_key);
    if (const TransferPtr owner = weak_transfer.lock()) {
      owner->delta.reset();
      if (result->block) {
        dependencies_.table.complete_draft(owner->draft_id, owner->block_header);
      } else {
        dependencies_.table.erase_transfer(*owner);
      }
    }
    if (result->block) push_action(std::move(*result));
    if (!failure->reason.empty()) push_action(std::move(*failure));
    start_compositions();
  };
  dependencies_.job_runner.submit_job(
      {JobKind::kComposeBlock, byte_count, std::move(run), std::move(complete)});
}

void DraftReceiver::run_maintenance(TimePoint now) {
  const auto has_assembly = [](const DraftTransfer& transfer) {
    return transfer.assembly != nullptr;
  };
  for (const TransferPtr& transfer : dependencies_.table.find_transfers(has_assembly)) {
    if (is_arriving(now, *transfer)) {
      transfer->progress_time = now;
    } else if (!transfer->object.block_id) {
      // A part that yields to its sender's bulk messages is too slow for is_arriving.
      transfer->progress_time =
          std::max(transfer->progress_time,
                   dependencies_.propagation.get_progress_time(transfer->object_id));
    }
  }
  for (const TransferPtr& transfer : dependencies_.table.find_transfers(has_received_delta)) {
    if (dependencies_.table.belongs_to_segments(transfer->object) &&
        are_parts_arriving(now, *transfer->delta)) {
      transfer->progress_time = now;
    }
    if (!transfer->delta->is_composing && now - transfer->progress_time >= kCompositionTimeout) {
      push_action(OverdueDelta{transfer->delta->descriptor.header});
    }
  }
}

void DraftReceiver::resolve_block(const BlockId& block_id) {
  const auto is_verified_delta = [&](const DraftTransfer& transfer) {
    return transfer.object.block_id == block_id && !transfer.assembly;
  };
  for (const TransferPtr& transfer : dependencies_.table.find_transfers(is_verified_delta)) {
    transfer->delta.reset();
    if (!dependencies_.index.is_held(block_id)) continue;
    dependencies_.table.refund_delta(*transfer);
    dependencies_.table.complete_draft(transfer->draft_id, transfer->block_header);
  }
}

bool DraftReceiver::is_arriving(TimePoint now, const DraftTransfer& transfer) const {
  return transfer.assembly && dependencies_.propagation.is_supplying_block(now, transfer.object_id);
}

bool DraftReceiver::is_part_arriving(TimePoint now, const DraftPrefix& prefix) const {
  const auto requires_fetch = [&](const DraftTransfer& part) {
    return part.is_part_of(prefix) && dependencies_.propagation.requires_fetch(part.object_id);
  };
  const bool may_compose = dependencies_.table.find_transfers(requires_fetch).empty();
  const auto is_awaited = [&](const DraftTransfer& part) {
    if (!part.is_part_of(prefix)) return false;
    // A slow segment, or a gap before the next, costs less than the short IDs of the whole block.
    const TimePoint progress_time =
        std::max(part.progress_time, dependencies_.propagation.get_progress_time(part.object_id));
    return is_arriving(now, part) ||
           (may_compose && part.object.segment && now - progress_time < kDeltaFetchDelay);
  };
  return !dependencies_.table.find_transfers(is_awaited).empty();
}

bool DraftReceiver::are_parts_arriving(TimePoint now, const ReceivedDelta& delta) const {
  return should_await_parts(dependencies_.table, delta) &&
         std::ranges::any_of(delta.descriptor.prefixes,
                             std::bind_front(&DraftReceiver::is_part_arriving, this, now));
}

bool DraftReceiver::is_supplying_block(TimePoint now, const SignedHeader& header) const {
  const auto is_supplying = [&](const DraftTransfer& transfer) {
    if (transfer.object.block_id != header.block_id ||
        transfer.get_producer_key() != header.header.producer_key) {
      return false;
    }
    if (transfer.assembly) {
      return now - transfer.progress_time < kDeltaFetchDelay || is_arriving(now, transfer) ||
             (dependencies_.table.belongs_to_segments(transfer.object) &&
              is_part_arriving(now, {transfer.draft_id, kMaxTransactionCount}));
    }
    return transfer.delta &&
           (transfer.delta->is_composing || are_parts_arriving(now, *transfer.delta));
  };
  return !dependencies_.table.find_transfers(is_supplying).empty();
}

void DraftReceiver::append_segments(const Header& header, const PartUserPtr& user,
                                    PoolSnapshot& snapshot) {
  dependencies_.table.append_segments(header.producer_key, header.height, user, snapshot);
  const auto has_delta = [&](const DraftTransfer& transfer) {
    return transfer.delta && transfer.get_producer_key() == header.producer_key;
  };
  for (const TransferPtr& transfer : dependencies_.table.find_transfers(has_delta)) {
    snapshot.push_back(make_block_segment(transfer->delta->object));
  }
}

}  // namespace blockrelay
