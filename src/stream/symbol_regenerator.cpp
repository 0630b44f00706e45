#include "stream/symbol_regenerator.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {
namespace {

/// Bounds the memory of one pass to 10 MB, and its hashing on the event loop to about 4 ms.
constexpr std::uint32_t kMaxPassRoundCount = 16;

std::uint32_t count_started_rounds(const StreamState& state, StreamObject object) {
  std::uint32_t frontier = 0;
  visit_stripes(state.geometry.get_all_stripes(), [&](std::uint32_t stripe) {
    frontier = std::max(frontier, state.symbols.get_frontier(get_substream(object, stripe)));
  });
  return divide_rounding_up(frontier, kBatchSymbolCount);
}

}  // namespace

struct SymbolRegenerator::Pass {
  BlockPtr block;
  StreamLayout layout;
  StreamGeometry geometry;
  Hash stream_id;
  StreamObject object;
  /// By the round's index within the object; not empty.
  std::map<std::uint32_t, Signature> signatures;
  /// The result, by batch index.
  std::map<std::uint32_t, std::shared_ptr<Batch>> batches;

  void encode_batches() {
    const BlockEncoder encoder(std::move(block), layout);
    if (encoder.get_layout() != layout) return;
    const std::uint32_t begin_round = signatures.begin()->first;
    const std::size_t round_bytes = geometry.get_round_symbol_count() * kSymbolBytes;
    PageBuffer symbols =
        PageBuffer::allocate_recycled((signatures.rbegin()->first + 1 - begin_round) * round_bytes);
    encoder.encode_object(object, std::size_t{begin_round} * geometry.get_round_symbol_count(),
                          symbols.get_span());
    for (const auto& entry : signatures) {
      const std::uint32_t round = geometry.get_first_round(object) + entry.first;
      std::uint32_t batch_index = round * geometry.stripe_count;
      for (auto& batch : Batch::build_round(
               stream_id, round,
               symbols.get_span().subspan((entry.first - begin_round) * round_bytes, round_bytes),
               [&](ByteSpan) { return entry.second; })) {
        batches[batch_index++] = std::move(batch);
      }
    }
  }
};

SymbolRegenerator::SymbolRegenerator(StreamState& state, BatchCache& batch_cache,
                                     JobRunner& job_runner, std::weak_ptr<const Block> block,
                                     BatchHandler handle_batch)
    : state_(state),
      batch_cache_(batch_cache),
      job_runner_(job_runner),
      block_(std::move(block)),
      handle_batch_(std::make_shared<BatchHandler>(std::move(handle_batch))) {}

TimePoint SymbolRegenerator::serve_subscribers(TimePoint now) {
  TimePoint next_deadline = kNoDeadline;
  for (const StreamObject object : kStreamObjects) {
    const TimePoint deadline = find_pass_deadline(object);
    if (deadline <= now) {
      start_pass(object);
    } else {
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  return next_deadline;
}

TimePoint SymbolRegenerator::find_pass_deadline(StreamObject object) const {
  const std::uint32_t round_count = count_started_rounds(state_, object);
  if (pass_count_ >= kMaxRegenerationCount || round_count <= finished_round_counts_[object])
    return kNoDeadline;
  TimePoint deadline = kNoDeadline;
  for (const StreamLink& link : state_.links) {
    const StreamStatus& status = link.peer_status;
    if (status.is_complete || link.has_timed_out) continue;
    std::uint32_t held_count = 0;
    bool is_unserved = status.retry_count > 0;
    visit_stripes(state_.geometry.get_all_stripes(), [&](std::uint32_t stripe) {
      const std::uint32_t substream = get_substream(object, stripe);
      held_count += status.held_counts[substream];
      is_unserved |= status.subscriptions[substream].end > state_.symbols.get_held_count(substream);
    });
    const ObjectCounts needs{state_.geometry.row_counts.manifest,
                             status.required_body_symbol_count};
    if (!is_unserved || held_count >= needs[object]) continue;
    // By then the peer's status reflects everything that this node has sent.
    deadline = std::min(deadline, std::max(link.last_send_time + link.rtt,
                                           std::ranges::max(state_.last_symbol_times)) +
                                      kRegenerationDelay);
  }
  return deadline;
}

void SymbolRegenerator::start_pass(StreamObject object) {
  const StreamGeometry& geometry = state_.geometry;
  const auto pass = std::make_shared<Pass>(
      Pass{block_.lock(), state_.announcement.layout, geometry, state_.stream_id, object});
  std::uint32_t& round = finished_round_counts_[object];
  for (std::uint32_t end_round = count_started_rounds(state_, object); round < end_round; ++round) {
    const Batch* known_batch = nullptr;
    bool is_whole = true;
    visit_stripes(geometry.get_all_stripes(), [&](std::uint32_t stripe) {
      const std::uint32_t batch_index =
          geometry.get_batch_index({get_substream(object, stripe), round * kBatchSymbolCount});
      if (const Batch* batch = state_.symbols.find_batch(batch_index)) known_batch = batch;
      is_whole &= state_.symbols.get_held_mask(batch_index) == UINT16_MAX;
    });
    if (known_batch == nullptr || is_whole) continue;
    pass->signatures[round] = known_batch->get_signature();
    end_round = std::min(end_round, round + kMaxPassRoundCount);
  }
  if (!pass->block || pass->signatures.empty()) return;
  ++pass_count_;
  job_runner_.submit_job(
      {.kind = JobKind::kEncodeSymbols,
       // Building the manifest and hashing the symbols cost about as much as encoding the body.
       .byte_count = (geometry.row_counts.body + geometry.row_counts[object]) * kSymbolBytes,
       .run = [pass] { pass->encode_batches(); },
       .complete =
           [this, handler = std::weak_ptr(handle_batch_), pass](TimePoint now) {
             if (handler.expired()) return;
             for (const auto& [batch_index, batch] : pass->batches)
               store_batch(now, batch_index, *batch);
           }});
}

// A faulty producer may have signed other symbols, so these pass the same checks as a peer's.
void SymbolRegenerator::store_batch(TimePoint now, std::uint32_t batch_index,
                                    const Batch& regenerated) {
  const StreamGeometry& geometry = state_.geometry;
  if (state_.symbols.find_batch(batch_index) == nullptr) {
    auto batch = batch_cache_.verify_descriptor(
        state_.announcement.signed_header.header.stream_key, state_.stream_id,
        batch_index / geometry.stripe_count, batch_index % geometry.stripe_count,
        regenerated.get_descriptor());
    if (!batch) return;
    state_.symbols.add_batch(batch_index, std::move(batch));
  }
  Batch& batch = *state_.symbols.find_batch(batch_index);
  SymbolAddress address = geometry.get_batch_address(batch_index);
  for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot, ++address.position) {
    if (!state_.symbols.has_symbol(address) &&
        batch.authenticate_symbol(state_.stream_id, slot, regenerated.get_symbol(slot))) {
      state_.symbols.mark_held(now, address);
    }
  }
  (*handle_batch_)(now, batch_index);
}

}  // namespace blockrelay
