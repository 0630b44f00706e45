#include "stream/send_queue.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "stream/parameters.h"

namespace blockrelay {

void SendQueue::set_flows(TimePoint now, std::span<const Flow> flows) {
  std::array<std::uint16_t, kSubstreamCount + 1> offsets{};
  for (const Flow& flow : flows) ++offsets[flow.substream + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  auto cursors = offsets;
  std::vector<Entry> entries(flows.size());
  for (const Flow& flow : flows) {
    const auto end = entries_.begin() + offsets_[flow.substream + 1];
    const auto previous = std::find_if(entries_.begin() + offsets_[flow.substream], end,
                                       [&](const Entry& entry) { return entry.link == flow.link; });
    const bool is_unchanged = previous != end && previous->positions == flow.positions;
    entries[cursors[flow.substream]++] = {
        flow, flow.link->link_id,
        is_unchanged ? previous->next_position : find_next_position(flow, flow.positions.begin),
        previous != end ? previous->start_time : now};
  }
  entries_ = std::move(entries);
  offsets_ = offsets;
  has_ready_entry_ = true;
  remaining_run_count_ = 0;
}

void SendQueue::remove_link(const StreamLink& link) {
  std::erase_if(lost_descriptors_, [&](const auto& loss) { return loss.first == &link; });
  std::vector<Flow> flows;
  std::copy_if(entries_.begin(), entries_.end(), std::back_inserter(flows),
               [&](const Entry& entry) { return entry.link != &link; });
  set_flows(state_.start_time, flows);
}

void SendQueue::update_symbol(SymbolAddress address) {
  for (std::size_t index = offsets_[address.substream]; index < offsets_[address.substream + 1];
       ++index) {
    Entry& entry = entries_[index];
    if (address.position > entry.next_position) continue;
    entry.next_position = find_next_position(entry, address.position);
    has_ready_entry_ |= entry.next_position != kNoPosition;
  }
}

void SendQueue::handle_retry(TimePoint now, StreamLink& link) {
  if (now < link.last_send_time + std::max(2 * link.rtt, kDataTimeout)) return;
  link.batches.visit_allocated_values(
      [](LinkBatch& batch) { batch = {.peer_descriptor = batch.peer_descriptor}; });
  link.retry_rank_offset = now - state_.start_time;
  // The next set_flows finds these entries changed.
  for (Entry& entry : entries_) {
    if (entry.link != &link) continue;
    entry.positions = {};
    entry.next_position = kNoPosition;
  }
}

void SendQueue::handle_symbol_loss(StreamLink& link, SymbolAddress address) {
  link.batches[state_.geometry.get_batch_index(address)].transferred_mask &=
      ~(1U << (address.position % kBatchSymbolCount));
  update_symbol(address);
}

void SendQueue::handle_descriptor_loss(StreamLink& link, std::uint32_t batch_index) {
  link.batches[batch_index].is_descriptor_sent = false;
  if (!link.peer_status.is_complete || link.peer_status.subscribed != 0) {
    lost_descriptors_.emplace_back(&link, batch_index);
  }
}

std::optional<SendQueue::SentDatagram> SendQueue::poll_datagram(TimePoint now,
                                                                const LinkSet& writable_links,
                                                                OutgoingDatagram& datagram) {
  for (auto loss = lost_descriptors_.begin(); loss != lost_descriptors_.end(); ++loss) {
    if (!writable_links[loss->first->link_id]) continue;
    write_descriptor(*loss->first, loss->second, datagram);
    lost_descriptors_.erase(loss);
    return SentDatagram{};
  }
  Entry* best = select_entry(writable_links);
  if (best == nullptr) return std::nullopt;

  const SymbolAddress address{best->substream, best->next_position};
  const std::uint32_t batch_index = state_.geometry.get_batch_index(address);
  LinkBatch& batch = best->link->batches[batch_index];
  if (!batch.is_descriptor_sent) {
    write_descriptor(*best->link, batch_index, datagram);
    return SentDatagram{};
  }
  begin_datagram(
      datagram, best->link_id,
      {state_.handle, state_.geometry.get_symbol_number(address), DatagramType::kSymbol});
  datagram.head.push_back(
      state_.is_producer
          ? 0
          : encode_path_latency(state_.path_latencies[get_stripe(address.substream)]));
  datagram.tail = state_.symbols.share_symbol(address);
  batch.transferred_mask |= 1U << (address.position % kBatchSymbolCount);
  best->link->last_send_time = now;
  best->next_position = find_next_position(*best, address.position + 1);
  return SentDatagram{true,
                      now - std::max(best->start_time, state_.symbols.get_arrival_time(address))};
}

SendQueue::Entry* SendQueue::select_entry(const LinkSet& writable_links) {
  if (remaining_run_count_ > 0) {
    --remaining_run_count_;
    Entry& entry = entries_[run_index_];
    if (entry.next_position != kNoPosition && writable_links[entry.link_id]) return &entry;
  }
  if (!std::exchange(has_ready_entry_, false)) return nullptr;

  Entry* best = nullptr;
  Duration best_rank = Duration::max();
  for (Entry& entry : entries_) {
    if (entry.next_position == kNoPosition) continue;
    has_ready_entry_ = true;
    const Duration rank =
        state_.get_nominal_time({entry.substream, entry.next_position}) + entry.rank_offset;
    if (rank >= best_rank || !writable_links[entry.link_id]) continue;
    best = &entry;
    best_rank = rank;
  }
  if (best == nullptr) return nullptr;
  run_index_ = best - entries_.data();
  remaining_run_count_ = std::min<double>(
      state_.uplink_rate * to_seconds(kRunDuration) / kSymbolWireBytes, kBatchSymbolCount);
  return best;
}

std::size_t SendQueue::count_queued_symbols() const {
  std::size_t symbol_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.next_position == kNoPosition) continue;
    symbol_count += std::min(entry.positions.end, state_.symbols.get_frontier(entry.substream)) -
                    entry.next_position;
  }
  return symbol_count;
}

std::uint32_t SendQueue::find_next_position(const Flow& flow, std::uint32_t first_position) const {
  const std::uint32_t end =
      std::min(flow.positions.end, state_.symbols.get_frontier(flow.substream));
  for (std::uint32_t position = std::max(first_position, flow.positions.begin); position < end;) {
    const std::uint32_t batch_index = state_.geometry.get_batch_index({flow.substream, position});
    const std::uint32_t slot = position % kBatchSymbolCount;
    std::uint32_t unsent_mask = state_.symbols.get_held_mask(batch_index);
    if (unsent_mask != 0) unsent_mask &= ~flow.link->batches[batch_index].transferred_mask;
    unsent_mask >>= slot;
    if (unsent_mask == 0) {
      position += kBatchSymbolCount - slot;
      continue;
    }
    position += std::countr_zero(unsent_mask);
    if (flow.positions.contains(position)) return position;
    ++position;
  }
  return kNoPosition;
}

void SendQueue::write_descriptor(StreamLink& link, std::uint32_t batch_index,
                                 OutgoingDatagram& datagram) {
  link.batches[batch_index].is_descriptor_sent = true;
  begin_datagram(datagram, link.link_id, {state_.handle, batch_index, DatagramType::kDescriptor})
      .write_bytes(state_.symbols.find_batch(batch_index)->get_descriptor());
}

}  // namespace blockrelay
