#include "draft/draft_receiver.h"

#include <algorithm>

namespace blockrelay {
namespace {

// Per producer. Higher limits tolerate longer delays of the parts and longer bursts of blocks, and
// give a faulty producer more streams. Two deltas are at most what two blocks may take.
constexpr std::ptrdiff_t kMaxPartTransferCount = 32;
constexpr std::ptrdiff_t kMaxDeltaTransferCount = 2;
/// As for a block. A longer timeout lets a part wait behind more blocks.
constexpr Duration kTransferStallTimeout = 10s;
/// A fetch moves the short IDs of the whole block, which are larger than a delta, so a slow delta
/// gets this long after its last progress. A longer wait delays a block whose delta has failed.
constexpr Duration kDeltaFetchDelay = 750ms;

}  // namespace

AdmissionResult DraftReceiver::admit_object(TimePoint now, const SignedHeader& signed_header) {
  const Header& header = signed_header.header;
  const BlockId& object_id = signed_header.block_id;
  if (const auto entry = transfers_.find(object_id); entry != transfers_.end()) {
    BlockAssembly* assembly = entry->second.assembly.get();
    if (assembly != nullptr && assembly->get_header().signature == signed_header.signature) {
      return {Admission::kAssembling, assembly};
    }
  }
  const DraftObject object = parse_draft_object(header);
  DraftTable& table = dependencies_.table;
  if (admitted_ids_.contains(object_id) ||
      (object.block_id && dependencies_.index.is_held(*object.block_id))) {
    return {Admission::kComplete};
  }
  if (!dependencies_.producers.contains_producer(header.producer_key, header.height) ||
      !table.is_height_current(header.height) || !has_transfer_capacity(object)) {
    return {Admission::kRefused};
  }
  if (!verify_draft_object(signed_header, dependencies_.chain_id)) {
    throw InputError("the draft object with ID " + to_hex(object_id) + " has an invalid signature");
  }
  const std::uint64_t part_bytes =
      DraftTable::get_part_bytes(header.transaction_count, header.get_list_bytes());
  if (!object.block_id && !table.reserve_part(now, object.origin, part_bytes)) {
    return {Admission::kRefused};
  }

  admitted_ids_.insert(object_id);
  Transfer transfer{object, object.origin.compute_draft_id(), now, now};
  // A rebuilt draft repeats the transactions of its predecessor.
  const auto get_known_transactions = [this, header, draft_id = transfer.draft_id] {
    PoolSnapshot snapshot = dependencies_.get_pool_snapshot();
    dependencies_.table.append_segments(header.producer_key, header.height, snapshot, draft_id);
    return snapshot;
  };
  try {
    transfer.assembly = dependencies_.create_assembly(
        signed_header, {&dependencies_.job_runner,
                        object.block_id ? dependencies_.get_pool_snapshot : get_known_transactions,
                        [this, object_id](TimePoint time, const AssemblyUpdate& update) {
                          handle_update(time, object_id, update);
                        }});
  } catch (const std::bad_alloc&) {
    return {Admission::kRefused};
  }
  return {Admission::kAssembling, (transfers_[object_id] = std::move(transfer)).assembly.get()};
}

bool DraftReceiver::has_transfer_capacity(const DraftObject& object) const {
  const auto count = std::ranges::count_if(transfers_, [&](const auto& entry) {
    const DraftObject& other = entry.second.object;
    return other.block_id.has_value() == object.block_id.has_value() &&
           other.origin.authorization.producer_key == object.origin.authorization.producer_key;
  });
  return count < (object.block_id ? kMaxDeltaTransferCount : kMaxPartTransferCount);
}

void DraftReceiver::handle_update(TimePoint now, BlockId object_id, const AssemblyUpdate& update) {
  if (update.is_out_of_memory || !update.invalid_reason.empty())
    return release_transfer(now, object_id);
  Transfer& transfer = transfers_.at(object_id);
  transfer.progress_time = now;
  const BlockPtr object = update.block;
  if (!object) return dependencies_.propagation.handle_demand_change(now, object_id);

  dependencies_.propagation.handle_verified_block(now, object);
  transfer.statistics = std::exchange(transfer.assembly, nullptr)->get_statistics();
  if (!transfer.object.block_id) {
    dependencies_.table.add_part(transfer.draft_id, transfer.object.first_index, object,
                                 /*is_received=*/true);
  } else {
    try {
      transfer.descriptor = parse_delta_descriptor(object->body);
      const SignedHeader& header = transfer.descriptor.header;
      if (header.block_id == transfer.object.block_id &&
          header.header.producer_key == object->header.producer_key) {
        transfer.delta = object;
      }
    } catch (const InputError&) {
      // Only the producer is at fault, because a relay forwards a delta before it can read it.
    }
  }
  if (!transfer.delta) transfers_.erase(object_id);
  start_compositions();
}

void DraftReceiver::start_compositions() {
  for (auto& [object_id, transfer] : transfers_) {
    if (!transfer.delta || composing_producers_.contains(transfer.delta->header.producer_key))
      continue;
    if (auto drafts = dependencies_.table.concatenate_prefixes(transfer.descriptor.prefixes)) {
      start_composition(object_id, transfer, std::move(*drafts));
    }
  }
}

void DraftReceiver::start_composition(const BlockId& object_id, Transfer& transfer,
                                      TransactionSequence drafts) {
  const DeltaDescriptor& descriptor = transfer.descriptor;
  const Header& header = descriptor.header.header;
  transfer.is_composing = true;
  composing_producers_.insert(header.producer_key);
  const auto result = std::make_shared<ComposedBlock>(
      ComposedBlock{nullptr, transfer.start_time, transfer.statistics});
  if (dependencies_.find_modelled_block) {
    result->block = dependencies_.find_modelled_block(descriptor.header.block_id);
  }
  if (!descriptor.prefixes.empty()) {
    result->early_data = dependencies_.table.find_early_data(descriptor.prefixes[0].draft_id);
  }
  const std::size_t byte_count =
      descriptor.run_word_count <= 2
          ? get_extension_bytes(drafts, header.get_list_bytes(), header.transaction_count)
          : get_composition_bytes(header.get_list_bytes(), header.transaction_count,
                                  descriptor.run_word_count);
  auto run = [result, delta = share_body(transfer.delta), drafts = std::move(drafts)] {
    try {
      if (!result->block) result->block = decode_delta(delta, drafts);
      if (result->early_data)
        result->extents = list_draft_extents(*delta, drafts, result->block->body);
    } catch (const InputError&) {
      // The delta is false, which says nothing about the block.
    } catch (const std::bad_alloc&) {
      // The fetch of the block reports the lack of memory.
    }
  };
  auto complete = [this, object_id, result, producer_key = header.producer_key](TimePoint) {
    composing_producers_.erase(producer_key);
    transfers_.erase(object_id);
    if (result->block) push_action(std::move(*result));
    start_compositions();
  };
  dependencies_.job_runner.submit_job(
      {JobKind::kComposeBlock, byte_count, std::move(run), std::move(complete)});
}

void DraftReceiver::run_maintenance(TimePoint now) {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    auto& [object_id, transfer] = *next++;
    if (transfer.assembly && dependencies_.propagation.is_supplying_block(now, object_id)) {
      transfer.progress_time = now;
    }
    if (now - transfer.progress_time >= kTransferStallTimeout ||
        now - transfer.start_time >= kDraftLifetime) {
      release_transfer(now, object_id);
    }
  }
}

// A delta that is still arriving continues, because other nodes receive it through this one.
void DraftReceiver::resolve_block(const BlockId& block_id) {
  std::erase_if(transfers_, [&](const auto& entry) {
    return entry.second.delta && entry.second.object.block_id == block_id;
  });
}

void DraftReceiver::release_transfer(TimePoint now, BlockId object_id) {
  if (transfers_.at(object_id).assembly) dependencies_.propagation.release_block(object_id);
  transfers_.erase(object_id);
}

bool DraftReceiver::is_supplying_block(TimePoint now, const SignedHeader& header) const {
  const auto is_arriving = [&](const auto& entry) {
    return entry.second.assembly && dependencies_.propagation.is_supplying_block(now, entry.first);
  };
  return std::ranges::any_of(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    if (transfer.object.block_id != header.block_id ||
        transfer.object.origin.authorization.producer_key != header.header.producer_key) {
      return false;
    }
    if (transfer.assembly && now - transfer.progress_time < kDeltaFetchDelay) return true;
    const auto is_awaited_part = [&](const auto& other) {
      const Transfer& part = other.second;
      return !part.object.block_id && is_arriving(other) &&
             std::ranges::any_of(transfer.descriptor.prefixes, [&](const DraftPrefix& prefix) {
               return prefix.draft_id == part.draft_id &&
                      part.object.first_index < prefix.transaction_count;
             });
    };
    return transfer.is_composing || is_arriving(entry) ||
           std::ranges::any_of(transfers_, is_awaited_part);
  });
}

void DraftReceiver::append_segments(const Header& header, PoolSnapshot& snapshot) const {
  dependencies_.table.append_segments(header.producer_key, header.height, snapshot);
  for (const auto& [object_id, transfer] : transfers_) {
    if (!transfer.delta || transfer.delta->header.producer_key != header.producer_key) continue;
    snapshot.push_back(make_block_segment(transfer.delta));
  }
}

}  // namespace blockrelay
