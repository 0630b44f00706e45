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
  next_entries_.resize(flows.size());
  for (const Flow& flow : flows) {
    const Entry* previous = find_entry(flow, cursors[flow.substream] - offsets[flow.substream]);
    next_entries_[cursors[flow.substream]++] = {
        {flow},
        previous != nullptr && previous->positions == flow.positions
            ? previous->next_position
            : find_next_position(flow, flow.positions.begin),
        Duration::max(),
        previous != nullptr ? previous->start_time : now,
        previous != nullptr ? previous->lead_round
                            : get_stripe(flow.substream) % get_lead_stride()};
  }
  entries_.swap(next_entries_);
  offsets_ = offsets;
  run_entry_ = nullptr;
  for (ClassQueue& queue : queues_) queue.groups.clear();
  for (const Flow& flow : flows) add_to_group(entries_[offsets[flow.substream]++]);
}

const SendQueue::Entry* SendQueue::find_entry(const Flow& flow, std::size_t first_offset) const {
  const std::size_t count = offsets_[flow.substream + 1] - offsets_[flow.substream];
  for (std::size_t step = 0; step < count; ++step) {
    const Entry& entry = entries_[offsets_[flow.substream] + (first_offset + step) % count];
    if (entry.link == flow.link) return &entry;
  }
  return nullptr;
}

void SendQueue::add_to_group(Entry& entry) {
  ClassQueue& queue = get_queue(entry.flow_class);
  // A link's flows are normally consecutive.
  const auto group =
      std::find_if(queue.groups.rbegin(), queue.groups.rend(),
                   [&](const Group& other) { return other.link_id == entry.link->link_id; });
  if (group == queue.groups.rend()) {
    entry.group_index = queue.groups.size();
    queue.groups.push_back({entry.link->link_id});
  } else {
    entry.group_index = queue.groups.rend() - group - 1;
  }
  queue.groups[entry.group_index].entries.push_back(&entry);
  queue.may_have_datagram = true;
  set_next_position(entry, entry.next_position);
}

void SendQueue::set_next_position(Entry& entry, std::uint32_t position) {
  const Duration previous_rank = entry.rank;
  entry.next_position = position;
  entry.rank = position == kNoPosition
                   ? Duration::max()
                   : state_.get_nominal_time({entry.substream, position}) + entry.rank_offset;
  ClassQueue& queue = get_queue(entry.flow_class);
  Group& group = queue.groups[entry.group_index];
  Entry*& first = group.first_entry;
  if (first == &entry && entry.rank > previous_rank) {
    first = std::ranges::min(group.entries, {}, &Entry::get_order_key);
  } else if (first == nullptr || entry.get_order_key() < first->get_order_key()) {
    first = &entry;
  }
  if (first->next_position == kNoPosition) first = nullptr;
  queue.may_have_datagram |= first != nullptr;
}

void SendQueue::handle_new_descriptor() {
  for (ClassQueue& queue : queues_) {
    for (Group& group : queue.groups) queue.may_have_datagram = group.has_lead_descriptor = true;
  }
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
    set_next_position(entry, find_next_position(entry, address.position));
  }
}

void SendQueue::handle_retry(TimePoint now, StreamLink& link) {
  if (now < link.last_send_time + std::max(2 * link.rtt, kDataTimeout)) return;
  // The other roots stop their retries as soon as this one's stripes reach them.
  const bool repeats_all_links = state_.has_lost_all_symbols();
  for (StreamLink& other : state_.links) {
    if (&other != &link && !repeats_all_links) continue;
    other.batches.visit_allocated_values(
        [](LinkBatch& batch) { batch = {.peer_descriptor = batch.peer_descriptor}; });
    other.retry_rank_offset = now - state_.precedence.turn_time;
  }
  // The next set_flows finds these entries changed.
  for (Entry& entry : entries_) {
    if (entry.link != &link && !repeats_all_links) continue;
    entry.positions = {};
    set_next_position(entry, kNoPosition);
  }
}

void SendQueue::handle_symbol_loss(StreamLink& link, SymbolAddress address) {
  link.batches[state_.geometry.get_batch_index(address)].transferred_mask &=
      ~(1U << address.get_batch_slot());
  update_symbol(address);
}

void SendQueue::handle_descriptor_loss(StreamLink& link, std::uint32_t batch_index) {
  link.batches[batch_index].is_descriptor_sent = false;
  if (!link.peer_status.is_complete || link.peer_status.subscribed != 0) {
    lost_descriptors_.emplace_back(&link, batch_index);
  }
}

SendQueue::SentRun SendQueue::poll_run(TimePoint now, FlowClass flow_class,
                                       const LinkSet& writable_links,
                                       std::span<OutgoingDatagram> run) {
  run_entry_ = nullptr;
  for (auto loss = lost_descriptors_.begin(); loss != lost_descriptors_.end(); ++loss) {
    if (!writable_links[loss->first->link_id]) continue;
    write_descriptor(*loss->first, loss->second, run.front());
    lost_descriptors_.erase(loss);
    return {.datagram_count = 1};
  }
  ClassQueue& queue = get_queue(flow_class);
  if (!queue.may_have_datagram) return {};
  Entry* entry = select_entry(queue, writable_links);
  if (entry == nullptr || get_object(entry->substream) == StreamObject::kBody) {
    for (Group& group : queue.groups) {
      if (group.has_lead_descriptor && writable_links[group.link_id] &&
          poll_lead_descriptor(group, run.front()))
        return {.datagram_count = 1};
    }
  }
  if (entry == nullptr) return {};

  SentRun sent;
  StreamLink& link = *entry->link;
  while (sent.datagram_count < run.size() && entry->next_position != kNoPosition) {
    const SymbolAddress address{entry->substream, entry->next_position};
    const std::uint32_t batch_index = state_.geometry.get_batch_index(address);
    LinkBatch& batch = link.batches[batch_index];
    if (!batch.is_descriptor_sent) {
      if (sent.datagram_count > 0) break;
      write_descriptor(link, batch_index, run[sent.datagram_count++]);
      continue;
    }
    write_symbol(link, address, run[sent.datagram_count++]);
    batch.transferred_mask |= 1U << address.get_batch_slot();
    link.last_send_time = now;
    set_next_position(*entry, find_next_position(*entry, address.position + 1));
    ++sent.symbol_count;
    sent.queue_time += now - std::max(entry->start_time, state_.symbols.get_arrival_time(address));
    run_entry_ = entry;
    last_run_position_ = address.position;
  }
  return sent;
}

std::optional<Duration> SendQueue::find_next_rank(FlowClass flow_class,
                                                  const LinkSet& writable_links) {
  for (const auto& [link, batch_index] : lost_descriptors_) {
    if (writable_links[link->link_id]) return Duration::min();
  }
  ClassQueue& queue = get_queue(flow_class);
  const Entry* entry = queue.may_have_datagram ? select_entry(queue, writable_links) : nullptr;
  return entry == nullptr ? std::nullopt : std::optional(entry->rank);
}

bool SendQueue::poll_lead_descriptor(Group& group, OutgoingDatagram& datagram) {
  const StreamGeometry& geometry = state_.geometry;
  // Holders regenerate no further.
  const std::uint32_t round_count =
      state_.uses_regeneration()
          ? divide_rounding_up(state_.max_position_counts.body, kBatchSymbolCount)
          : 0;
  for (Entry* entry : group.entries) {
    if (get_object(entry->substream) != StreamObject::kBody || entry->positions.end == 0) continue;
    for (; entry->lead_round < round_count; entry->lead_round += get_lead_stride()) {
      const std::uint32_t position = entry->lead_round * kBatchSymbolCount;
      const std::uint32_t batch_index = geometry.get_batch_index({entry->substream, position});
      if (position + kBatchSymbolCount <= entry->positions.begin) continue;
      if (state_.symbols.find_batch(batch_index) == nullptr) break;
      if (entry->link->batches[batch_index].is_descriptor_sent) continue;
      write_descriptor(*entry->link, batch_index, datagram);
      return true;
    }
  }
  group.has_lead_descriptor = false;
  return false;
}

bool SendQueue::poll_next_descriptor(OutgoingDatagram& datagram) {
  const Entry* entry = std::exchange(run_entry_, nullptr);
  const std::uint32_t position = (last_run_position_ / kBatchSymbolCount + 1) * kBatchSymbolCount;
  if (entry == nullptr || position >= entry->positions.end) return false;
  const std::uint32_t batch_index = state_.geometry.get_batch_index({entry->substream, position});
  if (state_.symbols.find_batch(batch_index) == nullptr ||
      entry->link->batches[batch_index].is_descriptor_sent) {
    return false;
  }
  write_descriptor(*entry->link, batch_index, datagram);
  return true;
}

SendQueue::Entry* SendQueue::select_entry(ClassQueue& queue, const LinkSet& writable_links) {
  queue.may_have_datagram = false;
  Entry* best = nullptr;
  for (const Group& group : queue.groups) {
    queue.may_have_datagram |=
        group.first_entry != nullptr || (group.has_lead_descriptor && state_.uses_regeneration());
    if (group.first_entry == nullptr || !writable_links[group.link_id]) continue;
    if (best == nullptr || group.first_entry->get_order_key() < best->get_order_key())
      best = group.first_entry;
  }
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

void SendQueue::write_symbol(const StreamLink& link, SymbolAddress address,
                             OutgoingDatagram& datagram) const {
  begin_datagram(
      datagram, link.link_id,
      {state_.handle, state_.geometry.get_symbol_number(address), DatagramType::kSymbol});
  const Duration path_latency = state_.path_latencies[get_stripe(address.substream)];
  datagram.head.push_back(state_.is_producer ? 0 : encode_path_latency(path_latency));
  datagram.tail = state_.symbols.share_symbol(address);
}

void SendQueue::write_descriptor(StreamLink& link, std::uint32_t batch_index,
                                 OutgoingDatagram& datagram) {
  link.batches[batch_index].is_descriptor_sent = true;
  begin_datagram(datagram, link.link_id, {state_.handle, batch_index, DatagramType::kDescriptor})
      .write_bytes(state_.symbols.find_batch(batch_index)->get_descriptor());
}

}  // namespace blockrelay
