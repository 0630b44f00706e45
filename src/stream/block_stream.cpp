#include "stream/block_stream.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

BlockStream::BlockStream(TimePoint now, const Options& options, SymbolSink* sink,
                         DistributorFactory create_distributor)
    : transport_(options.transport),
      batch_cache_(options.batch_cache),
      counters_(options.counters),
      peer_history_(options.peer_history),
      sink_(sink),
      tick_deadline_(now + kTickInterval),
      state_(now, options.handle, options.announcement),
      demand_(state_, options.previous_need_fraction),
      distributor_(create_distributor(state_)) {
  state_.is_background = is_background_stream(options.announcement.signed_header.header);
  state_.announcement_latency = options.announcement_latency;
  if (sink_ == nullptr) {
    demand_.clear_demand();
  } else {
    sink_->start_stream(now, options.announcement.layout);
  }
  state_.update_rates(transport_.get_uplink_rate());
  demand_.update_limits(now);
}

BlockStream::BlockStream(TimePoint now, const Options& options, SymbolSink* sink)
    : BlockStream(now, options, sink, create_relay_distributor) {}

BlockStream::BlockStream(TimePoint now, const Options& options, JobRunner& job_runner,
                         std::shared_ptr<const BlockEncoder> encoder, const SigningKey& stream_key)
    : BlockStream(now, options, nullptr, create_producer_distributor) {
  state_.is_producer = true;
  if (options.announcement.sample_hash != Hash{})
    state_.sample = share_bytes(encoder->get_sample());
  for (const StreamObject object : kStreamObjects) {
    generators_.try_emplace(object, job_runner, encoder, object, options.announcement, stream_key,
                            std::bind_front(&BlockStream::add_generated_batches, this));
  }
  update_flows(now);
}

void BlockStream::add_link(TimePoint now, LinkId link_id, const StandingLink& standing) {
  const Duration rtt = transport_.get_link_statistics(link_id).min_rtt;
  const auto successor =
      std::ranges::find_if(state_.links, [&](const StreamLink& link) { return link.rtt > rtt; });
  StreamLink& link =
      *state_.links.insert(successor, {.link_id = link_id,
                                       .rtt = rtt,
                                       .has_timed_out = peer_history_.is_suspect(link_id),
                                       .is_late = now > state_.start_time,
                                       .status_deadline = now});
  links_by_id_.emplace(link_id, &link);
  link.offered = link.peer_status.subscribed = standing.child_stripes;
  link.peer_status.routed = standing.peer_routed;
  visit_stripes(standing.parent_stripes, [&](std::uint32_t stripe) {
    parents_.set_standing_parent(
        now, stripe, link, standing.paths[stripe].latency_ms * 1ms - state_.announcement_latency);
  });
  control_.schedule_announcement(link);
  schedule_tick(now);
}

void BlockStream::remove_link(TimePoint now, LinkId link_id) {
  const StreamLink* link = find_link(link_id);
  if (link == nullptr) return;
  parents_.remove_link(*link);
  send_queue_.remove_link(*link);
  links_by_id_.erase(link_id);
  state_.links.remove_if([&](const StreamLink& other) { return other.link_id == link_id; });
  schedule_tick(now);
}

DatagramResult BlockStream::handle_datagrams(TimePoint now, LinkId link_id, DatagramRun run) {
  StreamLink* link = find_link(link_id);
  if (link == nullptr) return {};
  const auto& [tag, payload] = run.front();
  if (tag.type == DatagramType::kSymbol) return handle_symbols(now, *link, run);
  if (tag.type == DatagramType::kDescriptor)
    return forwarder_.handle_descriptor(*link, run.front());
  if (tag.type == DatagramType::kSample) {
    handle_sample(now, *link, payload);
    return {};
  }
  WireReader reader(payload);
  handle_status(now, *link, read_status(reader, state_.geometry));
  reader.expect_end();
  return {};
}

void BlockStream::handle_sample(TimePoint now, StreamLink& link, ByteSpan sample) {
  link.is_sample_pending = false;
  // The stream ID omits sample_hash, so a correct relay may have been announced another one.
  if (!state_.sample.bytes.empty() || sample.size() > kSymbolBytes ||
      compute_sha256({sample}) != state_.announcement.sample_hash)
    return;
  state_.sample = share_bytes(Bytes(sample.begin(), sample.end()));
  control_.schedule_samples();
  if (sink_ != nullptr) sink_->add_sample(now, sample);
}

void BlockStream::handle_status(TimePoint now, StreamLink& link, const StreamStatus& status) {
  if (status.sequence_number <= link.peer_status.sequence_number) return;
  const std::uint32_t previous_retry_count = link.peer_status.retry_count;
  link.peer_status = status;
  link.peer_status.retry_count = std::max(status.retry_count, previous_retry_count);
  if (status.retry_count > previous_retry_count) send_queue_.handle_retry(now, link);
  parents_.handle_offers(now, link);
  plan_deadline_ = now;
  schedule_tick(now);
}

DatagramResult BlockStream::handle_symbols(TimePoint now, StreamLink& link, DatagramRun run) {
  StripeMask started_stripes = state_.symbols.get_nonempty_stripes();
  SymbolForwarder::NewSymbols new_symbols;
  const DatagramResult result = forwarder_.handle_symbols(now, link, run, new_symbols);
  if (new_symbols.empty()) return result;
  link.delivered_symbol_count += new_symbols.size();
  demand_.handle_new_symbol(now);
  for (const auto& [address, path_code] : new_symbols) {
    const std::uint32_t stripe = get_stripe(address.substream);
    state_.last_symbol_times[stripe] = now;
    if (!has_stripe(started_stripes, stripe)) {
      started_stripes |= 1U << stripe;
      state_.path_latencies[stripe] = decode_path_latency(path_code, link.rtt);
      parents_.handle_first_symbol(now, link, stripe);
      plan_deadline_ = now;
    }
    if (sink_ == nullptr) continue;
    sink_->add_symbol(now, get_object(address.substream), state_.geometry.get_symbol_index(address),
                      state_.symbols.share_symbol(address));
  }
  handle_demand_change(now);
  schedule_tick(now);
  return result;
}

void BlockStream::add_generated_batches(TimePoint now, std::uint32_t batch_index,
                                        std::span<const std::shared_ptr<Batch>> batches) {
  for (const std::shared_ptr<Batch>& batch : batches) {
    state_.symbols.add_batch(batch_index, batch);
    const SymbolAddress first = state_.geometry.get_batch_address(batch_index);
    for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot) {
      // A restarted producer may have received its own symbols from its peers.
      const SymbolAddress address{first.substream, first.position + slot};
      if (!state_.symbols.has_symbol(address)) state_.symbols.mark_held(now, address);
    }
    send_queue_.update_symbol(first);
    ++batch_index;
  }
  update_flows(now);
  schedule_tick(now);
}

void BlockStream::handle_loss(TimePoint now, LinkId link_id, DatagramTag tag) {
  StreamLink* link = find_link(link_id);
  if (link == nullptr) return;
  if (tag.type == DatagramType::kAnnouncement) {
    control_.schedule_announcement(*link);
  } else if (tag.type == DatagramType::kSample) {
    link->is_sample_pending = !link->peer_status.is_complete;
    control_.schedule_samples();
  } else if (tag.type == DatagramType::kStatus) {
    state_.schedule_status(now, *link);
  } else if (tag.type == DatagramType::kDescriptor) {
    send_queue_.handle_descriptor_loss(*link, tag.index);
  } else {
    send_queue_.handle_symbol_loss(*link, state_.geometry.get_address(tag.index));
  }
}

void BlockStream::handle_demand_change(TimePoint now) {
  if (sink_ == nullptr) return;
  const SymbolDemand demand = sink_->get_symbol_demand();
  demand_.set_demand(now, demand);
  if (std::exchange(phase_, demand.phase) != demand.phase) handle_phase_change(now);
}

void BlockStream::handle_verified_block(TimePoint now, const BlockPtr& block,
                                        JobRunner& job_runner) {
  regenerator_.emplace(state_, batch_cache_, job_runner, block,
                       [this](TimePoint time, std::uint32_t batch_index) {
                         send_queue_.update_symbol(state_.geometry.get_batch_address(batch_index));
                         plan_deadline_ = time;
                         schedule_tick(time);
                       });
  sink_ = nullptr;
  demand_.clear_demand();
  handle_phase_change(now);
}

void BlockStream::handle_phase_change(TimePoint now) {
  demand_.update_limits(now);
  control_.schedule_changed_statuses(now);
  schedule_tick(now);
}

void BlockStream::handle_timeout(TimePoint now) {
  if (now >= tick_deadline_) run_tick(now);
  if (now >= plan_deadline_) update_flows(now);
  control_.handle_timeout(now);
}

void BlockStream::schedule_tick(TimePoint now) {
  tick_deadline_ = std::min(tick_deadline_, now + state_.timer_scale_factor * kTickInterval);
}

void BlockStream::run_tick(TimePoint now) {
  state_.overload_end_time = std::min(transport_.get_host_load().get_overload_end_time(),
                                      state_.start_time + kMaxOverloadedStreamDuration);
  for (StreamLink& link : state_.links) {
    link.rtt = transport_.get_link_statistics(link.link_id).min_rtt;
  }
  if (!std::ranges::is_sorted(state_.links, {}, &StreamLink::rtt)) {
    state_.links.sort([](const auto& first, const auto& second) { return first.rtt < second.rtt; });
  }
  state_.update_rates(transport_.get_uplink_rate());
  demand_.update_limits(now);
  parents_.handle_tick(now);
  if (demand_.is_complete() && state_.are_most_peers_complete())
    stale_time_ = std::min(stale_time_, now + kStaleDelay);
  update_flows(now);
  const bool has_unreported_change = control_.schedule_changed_statuses(now);
  const bool is_producing = state_.is_producer && !is_stale(now) &&
                            std::ranges::any_of(state_.links, [](const StreamLink& link) {
                              return !link.peer_status.is_complete;
                            });
  tick_deadline_ = kNoDeadline;
  if (has_unreported_change || is_producing || !demand_.is_complete()) schedule_tick(now);
}

void BlockStream::update_flows(TimePoint now) {
  plan_deadline_ = regenerator_ ? regenerator_->serve_subscribers(now) : kNoDeadline;
  const std::size_t queued_symbol_count = send_queue_.count_queued_symbols();
  control_.set_queued_symbol_count(queued_symbol_count);
  std::vector<Flow> flows = distributor_->plan_flows(now, queued_symbol_count);
  std::erase_if(flows, [](const Flow& flow) {
    return flow.link->is_late && flow.link->peer_status.sequence_number == 0;
  });
  send_queue_.set_flows(now, flows);
  // A generator covers the subscriptions, but stays at most kGeneratorLead ahead of the uplink.
  for (auto& [object, generator] : generators_) {
    std::uint32_t position_count = state_.expected_position_counts[object];
    for (const Flow& flow : flows) {
      if (get_object(flow.substream) != object) continue;
      position_count = std::max(position_count,
                                std::min(flow.positions.end, state_.max_position_counts[object]));
    }
    const double sendable_count = state_.uplink_rate / kSymbolWireBytes *
                                  to_seconds(now - state_.start_time + kGeneratorLead);
    generator.request_positions(
        std::min<double>(position_count, 1 + sendable_count / state_.geometry.stripe_count));
  }
}

std::size_t BlockStream::poll_data(TimePoint now, const LinkSet& writable_links,
                                   std::span<OutgoingDatagram> run) {
  const SendQueue::SentRun sent = send_queue_.poll_run(now, writable_links, run);
  counters_.sent_symbol_count += sent.symbol_count;
  counters_.uplink_queue_time += sent.queue_time;
  return sent.datagram_count;
}

bool BlockStream::poll_trailing(TimePoint now, LinkId link_id, OutgoingDatagram& datagram) {
  if (send_queue_.poll_next_descriptor(datagram)) return true;
  StreamLink& link = *links_by_id_.at(link_id);
  if (link.status_deadline == kNoDeadline) return false;
  control_.advance_status(now, link);
  return control_.poll_datagram(now, LinkSet().set(link_id), datagram);
}

std::size_t BlockStream::get_retained_bytes() const {
  const std::size_t encoder_row_count = state_.is_producer ? state_.geometry.row_counts.body : 0;
  return (state_.symbols.get_object_counts().get_sum() + encoder_row_count) * kSymbolBytes;
}

}  // namespace blockrelay
