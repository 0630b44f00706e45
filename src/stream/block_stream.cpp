#include "stream/block_stream.h"

namespace blockrelay {

BlockStream::BlockStream(TimePoint now, const Options& options, SymbolSink* sink)
    : batch_cache_(options.batch_cache),
      counters_(options.counters),
      peer_history_(options.peer_history),
      sink_(sink),
      state_(now, options.handle, options.announcement, options.is_producer),
      forwarder_(state_, send_queue_, options.batch_cache, counters_),
      planner_(state_, send_queue_, options.transport, options.previous_need_fraction) {
  state_.announcement_latency = options.announcement_latency;
  if (sink_ == nullptr) {
    planner_.set_demand(now, std::nullopt);
  } else {
    sink_->start_stream(now, options.announcement.layout);
  }
}

void BlockStream::start_encoding(JobRunner& job_runner,
                                 const std::shared_ptr<const BlockEncoder>& encoder,
                                 const SigningKey& stream_key) {
  if (state_.announcement.sample_hash != Hash{}) state_.sample = share_bytes(encoder->get_sample());
  for (const StreamObject object : kStreamObjects) {
    generators_.try_emplace(object, job_runner, encoder, object, state_.announcement, stream_key,
                            std::bind_front(&BlockStream::add_generated_batches, this));
  }
}

void BlockStream::add_link(TimePoint now, LinkId link_id, const PrecomputedLink& precomputed) {
  StreamLink& link = state_.links.emplace_back(StreamLink{.link_id = link_id});
  link.has_timed_out = link.is_suspect = peer_history_.is_suspect(link_id);
  link.is_late = now > state_.start_time;
  links_by_id_.emplace(link_id, &link);
  planner_.add_link(now, link, precomputed);
}

void BlockStream::remove_link(TimePoint now, LinkId link_id) {
  const StreamLink* link = find_link(link_id);
  if (link == nullptr) return;
  planner_.remove_link(now, *link);
  send_queue_.remove_link(*link);
  links_by_id_.erase(link_id);
  state_.links.remove_if([&](const StreamLink& other) { return other.link_id == link_id; });
}

DatagramResult BlockStream::handle_datagrams(TimePoint now, LinkId link_id, DatagramRun run) {
  StreamLink* link = find_link(link_id);
  if (link == nullptr) return {};
  const auto& [tag, payload] = run.front();
  if (tag.type == DatagramType::kSymbol) return handle_symbols(now, *link, run);
  if (tag.type == DatagramType::kDescriptor) {
    const DatagramResult result = forwarder_.handle_descriptor(*link, run.front());
    if (result.is_new_descriptor) send_queue_.handle_new_descriptor();
    return result;
  }
  if (tag.type == DatagramType::kSample) {
    handle_sample(now, *link, payload);
    return {};
  }
  WireReader reader(payload);
  planner_.handle_status(now, *link, read_status(reader, state_.geometry));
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
  planner_.get_control_sender().schedule_samples();
  if (sink_ != nullptr) sink_->add_sample(now, sample);
}

DatagramResult BlockStream::handle_symbols(TimePoint now, StreamLink& link, DatagramRun run) {
  SymbolForwarder::NewSymbols new_symbols;
  const DatagramResult result = forwarder_.handle_symbols(now, link, run, new_symbols);
  for (const auto& [address, path_code] : new_symbols) {
    planner_.handle_new_symbol(now, link, get_stripe(address.substream), path_code);
    if (sink_ == nullptr) continue;
    sink_->add_symbol(now, get_object(address.substream), state_.geometry.get_symbol_index(address),
                      state_.symbols.share_symbol(address));
  }
  transferred_symbol_count_ += new_symbols.size();
  handle_demand_change(now);
  return result;
}

void BlockStream::add_full_batch(TimePoint now, std::uint32_t batch_index,
                                 std::shared_ptr<Batch> batch) {
  state_.symbols.add_batch(batch_index, std::move(batch));
  const SymbolAddress first = state_.geometry.get_batch_address(batch_index);
  for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot) {
    // Even a producer may have received some symbols, from its peers after a restart.
    const SymbolAddress address{first.substream, first.position + slot};
    if (!state_.symbols.has_symbol(address)) state_.symbols.mark_held(now, address);
  }
  send_queue_.update_symbol(first);
  send_queue_.handle_new_descriptor();
}

void BlockStream::add_generated_batches(TimePoint now, std::uint32_t batch_index,
                                        std::span<const std::shared_ptr<Batch>> batches) {
  for (const std::shared_ptr<Batch>& batch : batches) add_full_batch(now, batch_index++, batch);
  planner_.schedule_plan(now);
}

void BlockStream::enable_regeneration(TimePoint now, JobRunner& job_runner, const BlockPtr& block) {
  if (state_.is_producer || !state_.uses_regeneration() || regenerator_) return;
  regenerator_
      .emplace(state_, job_runner, block, get_demand().get_measured_need().value_or(0),
               std::bind_front(&BlockStream::add_regenerated_batches, this))
      .start_pass_if_needed(now);
}

void BlockStream::add_regenerated_batches(TimePoint now, std::uint32_t batch_index,
                                          const SymbolRegenerator::Batches& batches) {
  if (batches.empty()) return;
  const std::uint32_t stripe_count = state_.geometry.stripe_count;
  for (const std::shared_ptr<Batch>& batch : batches) {
    const Batch* known_batch = state_.symbols.find_batch(batch_index);
    // A faulty producer can sign two descriptors, and peers may have been sent the known one.
    if (known_batch == nullptr || known_batch->get_descriptor() == batch->get_descriptor()) {
      add_full_batch(now, batch_index,
                     batch_cache_.share_full_batch(state_.stream_id, batch_index / stripe_count,
                                                   batch_index % stripe_count, batch));
    }
    ++batch_index;
  }
  state_.regenerated_position_count =
      state_.geometry.get_batch_address(batch_index - 1).position + kBatchSymbolCount;
  planner_.handle_regeneration(now);
}

void BlockStream::handle_loss(LinkId link_id, DatagramTag tag) {
  StreamLink* link = find_link(link_id);
  if (link == nullptr) return;
  ControlSender& control = planner_.get_control_sender();
  if (tag.type == DatagramType::kAnnouncement) {
    control.schedule_announcement(*link);
  } else if (tag.type == DatagramType::kSample) {
    link->is_sample_pending = !link->peer_status.is_complete;
    control.schedule_samples();
  } else if (tag.type == DatagramType::kStatus) {
    control.schedule_status(*link);
  } else if (tag.type == DatagramType::kDescriptor) {
    send_queue_.handle_descriptor_loss(*link, tag.index);
  } else {
    send_queue_.handle_symbol_loss(*link, state_.geometry.get_address(tag.index));
  }
}

void BlockStream::handle_demand_change(TimePoint now) {
  if (sink_ != nullptr) planner_.set_demand(now, sink_->get_symbol_demand());
}

void BlockStream::handle_verified_block(TimePoint now) {
  sink_ = nullptr;
  planner_.set_demand(now, std::nullopt);
  // A competitor's match may be waiting for the next update of the StreamOrder.
  planner_.schedule_plan(now);
}

void BlockStream::set_precedence(const Precedence& precedence) {
  state_.precedence = precedence;
  if (sink_ != nullptr) sink_->postpone_match(precedence.awaits_competitor);
}

void BlockStream::handle_timeout(TimePoint now) {
  if (now < get_next_deadline()) return;
  planner_.handle_timeout(now);
  if (regenerator_) regenerator_->start_pass_if_needed(now);
  for (auto& [object, generator] : generators_) {
    generator.request_positions(planner_.count_requested_positions(now, object));
  }
}

std::size_t BlockStream::poll_data(TimePoint now, FlowClass flow_class,
                                   const LinkSet& writable_links, std::span<OutgoingDatagram> run) {
  const SendQueue::SentRun sent = send_queue_.poll_run(now, flow_class, writable_links, run);
  if (state_.is_producer && flow_class == FlowClass::kRegular)
    transferred_symbol_count_ += sent.symbol_count;
  if (sent.datagram_count > 0) {
    last_send_time_ = now;
    StreamLink& link = *links_by_id_.at(run.front().link_id);
    link.sent_symbol_count += sent.symbol_count;
    // A series outlasts any link's credit. A root of many stripes would then wait behind the other
    // roots' surplus symbols, and time out (journal/capacity.md).
    run.front().is_share_exempt = state_.is_producer && state_.segment &&
                                  state_.segment->series_height &&
                                  std::popcount(link.offered) <= kFairStripeCount;
  }
  counters_.sent_symbol_count += sent.symbol_count;
  counters_.uplink_queue_time += sent.queue_time;
  return sent.datagram_count;
}

bool BlockStream::poll_trailing(TimePoint now, LinkId link_id, OutgoingDatagram& datagram) {
  return send_queue_.poll_next_descriptor(datagram) ||
         planner_.get_control_sender().poll_early_status(now, *links_by_id_.at(link_id), datagram);
}

std::size_t BlockStream::get_retained_bytes() const {
  const std::size_t encoder_row_count = state_.is_producer ? state_.geometry.row_counts.body : 0;
  return (state_.symbols.get_object_counts().get_sum() + encoder_row_count) * kSymbolBytes;
}

}  // namespace blockrelay
