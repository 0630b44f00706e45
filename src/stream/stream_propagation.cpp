#include "stream/stream_propagation.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "block/list_segment.h"
#include "stream/block_series.h"
#include "stream/datagram_router.h"
#include "stream/parameters.h"
#include "stream/pool_sources.h"
#include "stream/preannouncements.h"
#include "stream/publish_queue.h"

namespace blockrelay {
namespace {

/// Also the minimum lifetime of a deferred datagram.
constexpr Duration kCleanupInterval = 1s;
/// The need estimate is the largest need among this many blocks.
constexpr std::size_t kNeedHistoryCount = 3;

bool continues_run(DatagramTag previous, DatagramTag tag) {
  return previous.type == DatagramType::kSymbol && tag.type == DatagramType::kSymbol &&
         tag.handle == previous.handle && tag.index > previous.index;
}

std::uint64_t get_height(const StreamEntry& entry) {
  return entry.stream->get_state().announcement.signed_header.header.height;
}

/// Creates, retains and discards the streams. A node takes part in one stream per block: the first
/// that is announced to it.
class StreamPropagation final : public Propagation {
 public:
  StreamPropagation(std::shared_ptr<BatchCache> batch_cache, bool uses_sorted_manifests,
                    Transport& transport, JobRunner& job_runner)
      : batch_cache_(batch_cache ? std::move(batch_cache) : std::make_shared<BatchCache>()),
        uses_sorted_manifests_(uses_sorted_manifests),
        transport_(transport),
        job_runner_(job_runner) {}

  void set_producer_context(ProducerContext context) override {
    get_pool_transaction_count_ = context.get_pool_transaction_count;
    find_block_age_ = context.find_block_age;
    is_producer_ = context.is_producer;
    preannouncements_.set_context(context);
    trees_.set_context(std::move(context));
  }

  void add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group) override {
    router_.add_link(link_id);
    peer_history_.add_link(link_id, network_group);
    trees_.add_link(now, link_id);
    preannouncements_.add_link(link_id);
    for (StreamEntry& entry : streams_.get_entries()) {
      // Announcing a stalled stream would restart it on the nodes that have released it, for ever.
      if (!entry.finish_time && !entry.stream->get_demand().is_completion_expected(now)) continue;
      if (can_carry_stream(link_id, *entry.stream)) entry.stream->add_link(now, link_id);
    }
  }

  void remove_peer(TimePoint now, LinkId link_id) override {
    router_.remove_link(link_id);
    std::vector<const StreamState*> unrecorded_states;
    for (const StreamEntry& entry : streams_.get_entries()) {
      const StreamState& state = entry.stream->get_state();
      if (!entry.is_recorded && !state.is_background) unrecorded_states.push_back(&state);
    }
    peer_history_.remove_link(link_id, unrecorded_states);
    trees_.remove_link(now, link_id);
    preannouncements_.remove_link(now, link_id);
    for (StreamEntry& entry : streams_.get_entries()) entry.stream->remove_link(now, link_id);
  }

  void give_notice(TimePoint now, const TurnNotice& notice) override {
    trees_.give_notice(now, notice);
  }

  void preannounce_block(TimePoint now, const SignedHeader& header,
                         const SigningKey& stream_key) override {
    // The roots would be chosen among only some of the peers.
    if (trees_.has_own_trees(now, header.header.producer_key) || !should_stream_segments()) return;
    preannouncements_.start_producer(now, header, stream_key);
  }

  void publish_block(TimePoint now, BlockPtr block, const SigningKey& stream_key) override {
    if (block->header.transaction_count == 0) return start_producer(now, *block, {}, stream_key);
    publishes_.add_object(block, stream_key);
    const auto encoder = std::make_shared<std::optional<BlockEncoder>>();
    const ReceiverProfile receivers{get_pool_transaction_count_(),
                                    uses_sorted_manifests_ || is_segment(block->header)};
    job_runner_.submit_job({.kind = JobKind::kBuildManifest,
                            .byte_count = block->header.get_list_bytes(),
                            .run = [=] { encoder->emplace(block, receivers); },
                            .complete =
                                [this, encoder, block_id = block->block_id](TimePoint time) {
                                  if (auto* publish = publishes_.find_object(block_id))
                                    publish->encoder = {encoder, &**encoder};
                                  start_due_publishes(time);
                                }});
  }

  bool should_stream_segments() const override {
    // The other peers have to fetch the block.
    constexpr double kMinSegmentPeerShare = 7.0 / 8;
    double peer_count = 0, segment_peer_count = 0;
    router_.visit_links([&](LinkId link_id) {
      ++peer_count;
      segment_peer_count += can_carry_segments(link_id);
    });
    return peer_count > 0 && segment_peer_count >= kMinSegmentPeerShare * peer_count;
  }

  void handle_admission(TimePoint now, const AdmitHeader& request,
                        const AdmissionResult& result) override {
    WireReader reader(request.context);
    const DatagramTag tag = read_datagram_prefix(reader);
    if (router_.find_stream(request.link_id, tag.handle) != nullptr) return;
    const Announcement announcement = read_announcement(reader);
    if (const Header& header = request.header.header;
        result.admission == Admission::kRefused && is_producer_ &&
        !is_producer_(header.producer_key, header.height)) {
      return router_.postpone_refusal(now, request.link_id, tag.handle);
    }
    if (result.admission == Admission::kAssembling &&
        !streams_.find_entry(request.header.block_id)) {
      AnnouncementIndex index = AnnouncementIndex::decode_index(tag.index);
      index.latency += transport_.get_link_statistics(request.link_id).min_rtt / 2;
      join_stream(now, announcement, result, index);
    }
    bind_announced_handle(now, request.link_id, tag.handle, announcement);
  }

  void handle_demand_change(TimePoint now, const BlockId& block_id) override {
    if (const StreamEntry* entry = streams_.find_entry(block_id))
      entry->stream->handle_demand_change(now);
  }

  void handle_verified_block(TimePoint now, const BlockPtr& block) override {
    StreamEntry* entry = streams_.find_entry(block->block_id);
    if (entry == nullptr) return;
    BlockStream& stream = *entry->stream;
    stream.handle_verified_block(now);
    stream.enable_regeneration(now, job_runner_, block);
    const auto need = stream.get_demand().get_measured_need();
    // The needs of a seal, and of segments that a competitor has supplied, predict no other.
    const bool is_seal = std::ranges::any_of(streams_.get_entries(), [&](const StreamEntry& other) {
      return stream.get_state().is_seal_of(other.stream->get_state());
    });
    if (need && !is_background_stream(block->header) && !is_seal &&
        !(stream.get_state().segment && stream.get_state().precedence.has_preceding_competitor)) {
      need_fractions_.push_back(1.0 * *need / stream.get_state().geometry.row_counts.body);
      if (need_fractions_.size() > kNeedHistoryCount) need_fractions_.pop_front();
    }
    entry->finish_time = now;
    discard_old_streams(now);
  }

  void handle_saved_block(TimePoint /*now*/, const BlockPtr& /*block*/) override {}

  void release_block(const BlockId& block_id) override {
    publishes_.remove_object(block_id);
    if (const StreamEntry* entry = streams_.find_entry(block_id)) discard_stream(*entry);
  }

  void promote_stream(const BlockId& block_id) override {
    if (auto* publish = publishes_.find_object(block_id)) publish->is_promoted = true;
    if (StreamEntry* entry = streams_.find_entry(block_id)) streams_.promote_entry(*entry);
  }

  TimePoint get_progress_time(const BlockId& block_id) const override {
    const StreamEntry* entry = streams_.find_entry(block_id);
    return entry == nullptr ? kDistantPast : entry->stream->get_demand().get_last_progress_time();
  }

  std::size_t get_stream_count() const override {
    return streams_.get_entries().size() +
           std::ranges::count_if(publishes_.get_objects(), [&](const auto& pending) {
             return streams_.find_entry(pending.object->block_id) == nullptr;
           });
  }

  bool is_stream_starting(const BlockId& block_id) const override {
    return std::ranges::any_of(publishes_.get_objects(), [&](const auto& pending) {
      return pending.object->block_id == block_id;
    });
  }

  bool has_stream(const BlockId& block_id) const override {
    return is_stream_starting(block_id) || streams_.find_entry(block_id) != nullptr;
  }

  bool is_supplying_block(TimePoint now, const BlockId& block_id) const override {
    const StreamEntry* entry = streams_.find_entry(block_id);
    // A finished stream has no sink, so it cannot supply a block that is needed a second time.
    if (entry == nullptr || entry->finish_time) return false;
    // Streams that do not wait share the links equally, so none counts as much faster than this
    // one.
    const DemandTracker& demand = entry->stream->get_demand();
    double other_symbol_rate = 0;
    for (const StreamEntry& other : streams_.get_entries()) {
      if (&other == entry || other.finish_time) continue;
      const double rate = other.stream->get_demand().get_symbol_rate();
      const StreamState& state = other.stream->get_state();
      // The members of a series take turns without waiting.
      const bool is_same_series =
          state.is_segment_of_same_list(entry->stream->get_state()) && state.segment->series_height;
      other_symbol_rate += is_same_series ? rate : std::min(rate, 2 * demand.get_symbol_rate());
    }
    return demand.is_completion_expected(now, other_symbol_rate);
  }

  bool requires_fetch(const BlockId& block_id) const override {
    const StreamEntry* entry = streams_.find_entry(block_id);
    return entry != nullptr && entry->stream->get_demand().requires_fetch();
  }

  LinkSet poll_pool_sources(const BlockId& block_id) override {
    StreamEntry* entry = streams_.find_entry(block_id);
    if (entry == nullptr || entry->finish_time) return {};
    // Competitors take turns until the first is complete, and can supply the common transactions.
    bool has_competitor = false, is_competitor_using_pools = false;
    for (const StreamEntry& other : streams_.get_entries()) {
      if (&other == entry || get_height(other) != get_height(*entry)) continue;
      has_competitor |= other.finish_time.has_value();
      is_competitor_using_pools |= other.uses_pools;
    }
    if (is_competitor_using_pools && !has_competitor) return {};
    const LinkSet links =
        find_pool_sources(entry->stream->get_state(), entry->stream->get_demand());
    entry->uses_pools |= links.any();
    return links;
  }

  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    trees_.handle_message(now, link_id, message);
  }

  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override {
    boost::container::static_vector<StreamDatagram, kBatchSymbolCount> run;
    const auto route_run = [&] {
      if (run.empty()) return;
      if (!router_.route_datagrams(now, link_id, {run.data(), run.size()})) schedule_cleanup(now);
      run.clear();
    };
    for (const ByteSpan datagram : datagrams) {
      WireReader reader(datagram);
      const DatagramTag tag = read_datagram_prefix(reader);
      if (!run.empty() && (run.size() == run.capacity() || !continues_run(run.back().tag, tag))) {
        route_run();
      }
      if (tag.type == DatagramType::kAnnouncement) {
        handle_announcement(now, link_id, datagram);
      } else if (tag.type == DatagramType::kRefusal) {
        reader.expect_end();
        if (auto* stream = streams_.find_stream(tag.handle)) stream->remove_link(now, link_id);
      } else if (const StreamDatagram parsed{tag, reader.get_remainder()};
                 tag.type != DatagramType::kStatus ||
                 !preannouncements_.handle_status(now, link_id, parsed)) {
        run.push_back(parsed);
      }
    }
    route_run();
  }

  void handle_datagram_loss(TimePoint /*now*/, LinkId link_id, std::uint64_t tag_bits) override {
    const auto tag = std::bit_cast<DatagramTag>(tag_bits);
    if (tag.type == DatagramType::kRefusal) {
      // The node may have joined the stream since.
      if (!router_.find_stream(link_id, tag.handle)) router_.queue_refusal(link_id, tag.handle);
    } else if (BlockStream* stream = streams_.find_stream(tag.handle)) {
      stream->handle_loss(link_id, tag);
    } else {
      preannouncements_.handle_loss(link_id, tag);
    }
  }

  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override {
    if (is_data_class(datagram_class)) {
      return streams_.poll_data(now, datagram_class, writable_links, run);
    }
    if (datagram_class != DatagramClass::kTrailing &&
        preannouncements_.poll_control(now, writable_links, run.front()))
      return 1;
    const bool has_datagram = datagram_class == DatagramClass::kTrailing
                                  ? streams_.poll_trailing(now, writable_links, run.front())
                                  : streams_.poll_control(now, writable_links, run.front()) ||
                                        router_.poll_refusal(writable_links, run.front());
    if (has_datagram) append_block_age(now, run.front());
    return has_datagram;
  }

  void handle_timeout(TimePoint now) override {
    streams_.update_order(now);
    for (StreamEntry& entry : streams_.get_entries()) entry.stream->handle_timeout(now);
    trees_.handle_timeout(now);
    preannouncements_.handle_timeout(now);
    router_.handle_timeout(now);
    if (now >= publishes_.get_next_deadline()) start_due_publishes(now);
    if (now < cleanup_deadline_) return;
    record_finished_streams(now);
    discard_old_streams(now);
    cleanup_deadline_ = kNoDeadline;
    if (router_.expire_deferred_datagrams(now - kCleanupInterval) ||
        !streams_.get_entries().empty()) {
      schedule_cleanup(now);
    }
  }

  TimePoint get_next_deadline() const override {
    return std::min({cleanup_deadline_, trees_.get_next_deadline(), publishes_.get_next_deadline(),
                     streams_.get_next_deadline(), preannouncements_.get_next_deadline(),
                     router_.get_next_deadline()});
  }

  const PropagationCounters& get_counters() const override { return counters_; }

 private:
  std::optional<double> find_need_fraction() const {
    if (need_fractions_.empty()) return std::nullopt;
    return std::ranges::max(need_fractions_);
  }

  std::unique_ptr<BlockStream> create_stream(TimePoint now, const Announcement& announcement,
                                             Duration announcement_latency, SymbolSink* sink) {
    const bool is_producer = sink == nullptr && announcement.layout.manifest_bytes > 0;
    return std::make_unique<BlockStream>(
        now,
        BlockStream::Options{next_handle_++, announcement, transport_, *batch_cache_, counters_,
                             peer_history_, find_need_fraction(), announcement_latency,
                             is_producer},
        sink);
  }

  /// sink is null at the producer, and for a block without transactions.
  StreamEntry& add_stream(TimePoint now, const Announcement& announcement,
                          Duration announcement_latency, SymbolSink* sink) {
    std::unique_ptr<BlockStream> stream =
        create_stream(now, announcement, announcement_latency, sink);
    series_.add_stream(stream->get_state(), find_need_fraction().value_or(kNominalNeedFraction),
                       is_series_member(now, announcement, stream->get_state().is_producer));
    const Header& header = announcement.signed_header.header;
    router_.visit_links([&](LinkId link_id) {
      if (!can_carry_stream(link_id, *stream)) return;
      stream->add_link(now, link_id,
                       announcement.uses_precomputed_trees
                           ? trees_.get_link(header.producer_key, link_id)
                           : trees_.get_link_without_trees(link_id));
    });
    preannouncements_.transfer_routes(now, *stream);
    if (!is_background_stream(header)) trees_.handle_stream_start(now, header.height);
    schedule_cleanup(now);
    return streams_.add_stream(std::move(stream));
  }

  bool is_series_member(TimePoint now, const Announcement& announcement, bool is_producer) const {
    bool is_member = series_.is_member(now, announcement, is_producer);
    router_.visit_links([&](LinkId link_id) { is_member &= can_carry_segments(link_id); });
    return is_member;
  }

  bool can_carry_segments(LinkId link_id) const {
    return transport_.get_link_statistics(link_id).wire_version >= kMinSegmentWireVersion;
  }

  bool can_carry_stream(LinkId link_id, const BlockStream& stream) const {
    // A status of a series has the paths of a segment's.
    if (stream.get_state().segment && !can_carry_segments(link_id)) return false;
    return is_header_supported(stream.get_state().announcement.signed_header.header,
                               transport_.get_link_statistics(link_id).wire_version);
  }

  bool should_use_trees(TimePoint now, const Announcement& announcement) const {
    // Later segments have time for offers, which follow the uplinks' actual load.
    const Header& header = announcement.signed_header.header;
    if (is_segment(header) && read_segment_extent(header).first_index > 0) return false;
    const StreamGeometry geometry = compute_geometry(announcement);
    // Without a history, the geometric mean of the nominal need and the whole body errs least.
    const double need_fraction =
        need_fractions_.empty() ? std::sqrt(kNominalNeedFraction) : need_fractions_.back();
    const double byte_count = kSymbolWireBytes * (geometry.row_counts.manifest +
                                                  need_fraction * geometry.row_counts.body);
    // Only a stream that every node can send to all of its peers, with its surplus, is flooded.
    constexpr double kFloodedCopyCount = 10 * kMaxSurplusFactor;
    return geometry.stripe_count == kMaxStripeCount &&
           trees_.has_own_trees(now, announcement.signed_header.header.producer_key) &&
           (is_background_stream(announcement.signed_header.header) ||
            kFloodedCopyCount * byte_count >
                trees_.get_mean_uplink_rate() * to_seconds(kMinStreamDuration));
  }

  void start_due_publishes(TimePoint now) {
    while (const std::optional<PublishQueue::Publish> publish = publishes_.poll_object(now)) {
      start_producer(now, *publish->object, publish->encoder, publish->stream_key);
      if (publish->is_promoted) promote_stream(publish->object->block_id);
    }
  }

  /// encoder is null for a block without transactions.
  void start_producer(TimePoint now, const SignedHeader& header,
                      const std::shared_ptr<const BlockEncoder>& encoder,
                      const SigningKey& stream_key) {
    // After a restart, peers may have announced this node's own interrupted stream to it.
    release_block(header.block_id);
    if (!is_background_stream(header.header)) transport_.start_block();
    Announcement announcement{header, encoder ? encoder->get_layout() : StreamLayout{},
                              to_kilobytes_per_second(transport_.get_uplink_rate())};
    if (compute_geometry(announcement).row_counts.body >= kMinSampledRowCount) {
      announcement.sample_hash = compute_sha256({encoder->get_sample()});
    }
    announcement.uses_precomputed_trees =
        should_use_trees(now, announcement) &&
        !is_series_member(now, announcement, /*is_producer=*/true);
    sign_announcement(announcement, stream_key);
    StreamEntry& entry = add_stream(now, announcement, 0ms, /*sink=*/nullptr);
    if (encoder) entry.stream->start_encoding(job_runner_, encoder, stream_key);
    entry.finish_time = now;
    trees_.handle_own_stream(now, header.header.producer_key, header.header.height);
    discard_old_streams(now);
  }

  /// Changes only an announcement. It gets the age at the last moment, so every wait counts.
  void append_block_age(TimePoint now, OutgoingDatagram& datagram) const {
    const auto tag = std::bit_cast<DatagramTag>(datagram.tag);
    if (tag.type != DatagramType::kAnnouncement || !find_block_age_ ||
        transport_.get_link_statistics(datagram.link_id).wire_version < kMinAgeWireVersion) {
      return;
    }
    const Announcement& announcement = streams_.find_stream(tag.handle)->get_state().announcement;
    WireWriter writer(datagram.head);
    if (const auto age = find_block_age_(announcement.signed_header))
      write_block_age(writer, now, *age);
  }

  void handle_announcement(TimePoint now, LinkId link_id, ByteSpan datagram) {
    WireReader reader(datagram);
    const DatagramTag tag = read_datagram_prefix(reader);
    if (router_.find_stream(link_id, tag.handle) != nullptr) return;
    const Announcement announcement = read_announcement(reader);
    if (announcement.code == AnnouncedCode::kPreannouncement) {
      reader.expect_end();
      return preannouncements_.handle_announcement(now, link_id, tag, announcement);
    }
    std::optional<BlockAge> age;
    if (const LinkStatistics link = transport_.get_link_statistics(link_id);
        link.wire_version >= kMinAgeWireVersion && !reader.is_empty()) {
      age = read_block_age(reader, link.last_arrival_time - link.claimed_rtt / 2);
    }
    reader.expect_end();
    const SignedHeader& header = announcement.signed_header;
    if (streams_.find_entry(header.block_id) == nullptr) {
      return push_action(
          AdmitHeader{link_id, header, Bytes(datagram.begin(), datagram.end()), age});
    }
    bind_announced_handle(now, link_id, tag.handle, announcement);
  }

  /// Refuses the handle unless the node takes part in the announced stream.
  void bind_announced_handle(TimePoint now, LinkId link_id, StreamHandle handle,
                             const Announcement& announcement) {
    const StreamEntry* entry = streams_.find_entry(announcement.signed_header.block_id);
    if (entry == nullptr || !can_carry_stream(link_id, *entry->stream) ||
        entry->stream->get_state().stream_id != compute_stream_id(announcement) ||
        !router_.bind_handle(link_id, handle, *entry->stream)) {
      return router_.queue_refusal(link_id, handle);
    }
    if (!entry->stream->has_link(link_id)) entry->stream->add_link(now, link_id);
    router_.retry_deferred_datagrams(now, link_id);
  }

  /// Does nothing if the admitted block is better fetched.
  void join_stream(TimePoint now, const Announcement& announcement, const AdmissionResult& result,
                   AnnouncementIndex index) {
    const SignedHeader& header = announcement.signed_header;
    if (!verify_announcement(announcement)) {
      throw InputError("announcement of block_id=" + to_hex(header.block_id) +
                       " has an invalid signature");
    }
    if (announcement.code != AnnouncedCode::kReedSolomon) return;
    const bool is_empty = header.header.transaction_count == 0;
    if (!is_empty && index.is_retained && result.prefers_fetch) return;
    if (!index.is_retained && !is_background_stream(header.header)) transport_.start_block();
    add_stream(now, announcement, index.latency, is_empty ? nullptr : result.sink);
    discard_old_streams(now);
  }

  void schedule_cleanup(TimePoint now) {
    cleanup_deadline_ = std::min(cleanup_deadline_, now + kCleanupInterval);
  }

  void record_finished_streams(TimePoint now) {
    for (StreamEntry& entry : streams_.get_entries()) {
      // A correct peer leaves a background stream waiting for any block.
      if (entry.stream->get_state().is_background) continue;
      if (!entry.finish_time || now < *entry.finish_time + kCleanupInterval ||
          std::exchange(entry.is_recorded, true)) {
        continue;
      }
      for (const LinkId link_id : peer_history_.record_stream(entry.stream->get_state())) {
        push_action(CreditPeer{link_id});
      }
      trees_.refresh_trees(now);
    }
  }

  void discard_old_streams(TimePoint now) {
    while (const StreamEntry* entry = streams_.find_expired_entry(now)) discard_stream(*entry);
  }

  void discard_stream(const StreamEntry& entry) {
    router_.remove_stream(*entry.stream);
    streams_.remove_entry(entry);
    if (streams_.get_entries().empty()) batch_cache_->remove_expired_entries();
  }

  const std::shared_ptr<BatchCache> batch_cache_;
  const bool uses_sorted_manifests_;
  Transport& transport_;
  JobRunner& job_runner_;
  PropagationCounters counters_;
  PeerHistory peer_history_{[this](LinkId link_id) {
    return transport_.get_link_statistics(link_id).protocol == LinkProtocol::kInboundTcp;
  }};
  PrecomputedTrees trees_{transport_, peer_history_};
  StreamTable streams_;
  PublishQueue publishes_{streams_};
  BlockSeries series_{streams_};
  Preannouncements preannouncements_{transport_, trees_, streams_,
                                     std::bind_front(&StreamPropagation::create_stream, this)};
  StreamHandle next_handle_ = 0;
  DatagramRouter router_{counters_};
  decltype(ProducerContext::find_block_age) find_block_age_;
  decltype(ProducerContext::is_producer) is_producer_;
  std::function<std::size_t()> get_pool_transaction_count_ = [] { return 0; };
  std::deque<double> need_fractions_;
  TimePoint cleanup_deadline_ = kNoDeadline;
};

}  // namespace

PropagationFactory create_stream_factory(std::shared_ptr<BatchCache> batch_cache,
                                         bool uses_sorted_manifests) {
  return [batch_cache = std::move(batch_cache), uses_sorted_manifests](Transport& transport,
                                                                       JobRunner& job_runner) {
    return std::make_unique<StreamPropagation>(batch_cache, uses_sorted_manifests, transport,
                                               job_runner);
  };
}

}  // namespace blockrelay
