// The components' calls to the engine, in the order in which a block causes them.
#include "engine/node_engine.h"

namespace blockrelay {
namespace {

/// A new peer announces the streams that it has retained within this time.
constexpr Duration kRetainedStreamPeriod = 1s;

}  // namespace

Admission NodeEngine::admit_header(TimePoint now, LinkId link_id, const SignedHeader& header) {
  const std::optional<bool> is_stored = admission_queue_.find_lookup_result(header.block_id);
  if (is_stored.value_or(false) || reader_.find_cached_block(header.block_id) ||
      !index_.needs_block(get_block_reference(header))) {
    return Admission::kComplete;
  }
  if (const BlockAssembly* assembly = assemblies_.find_assembly(header.block_id)) {
    // The block ID does not cover the signature, and the caller may forward this copy.
    const bool is_valid =
        assembly->get_header().signature == header.signature || check_header(now, link_id, header);
    return is_valid ? Admission::kAssembling : Admission::kRefused;
  }
  if (!assemblies_.get_budget(BlockOrigin::kPropagation).has_capacity(header.header)) {
    reporter_.report_refusal(now, header, RefusalReason::kProducerBudget);
    return Admission::kRefused;
  }
  if (!check_header(now, link_id, header)) return Admission::kRefused;
  if (!is_stored.has_value() && index_.requires_lookup(header)) {
    return admission_queue_.has_capacity(link_id) ? Admission::kDeferred : Admission::kRefused;
  }
  cache_.evict_grandparent(header.header);
  assemblies_.start_assembly(now, header, BlockOrigin::kPropagation);
  cached_deadline_.reset();
  return Admission::kAssembling;
}

void NodeEngine::defer_datagram(LinkId link_id, const BlockId& block_id, ByteSpan datagram) {
  admission_queue_.add_datagram(link_id, block_id, datagram);
}

void NodeEngine::handle_deferred_datagram(TimePoint now, LinkId link_id, ByteSpan datagram) {
  try {
    handle_datagram(now, link_id, datagram);
  } catch (const InputError& error) {
    handle_faulty_packet(now, link_id, error.what());
  }
}

// Nodes that share one holder but no link can exchange chunks only through their other peers.
void NodeEngine::handle_relayed_header(TimePoint now, LinkId link_id, const SignedHeader& header) {
  // The download window decides about blocks that a peer holds, and about a catch-up.
  const bool is_left_to_window =
      missing_blocks_.find_block(header.block_id) != nullptr ||
      (readiness_.is_catching_up() && !missing_blocks_.get_blocks().empty());
  if (is_left_to_window || is_block_in_progress(header.block_id) ||
      !index_.needs_block(get_block_reference(header)) || index_.requires_lookup(header) ||
      !saves_.has_capacity(header.header) || !assemblies_.accepts_relayed_header(header) ||
      !check_header(now, link_id, header)) {
    return;
  }
  assemblies_.start_relayed_assembly(now, header);
}

// A retained stream has only the symbols that a good pool needs. For any other pool they are wasted
// bytes that also delay the fetch (journal/catch-up.md). At height 1, no pool has been tried yet.
bool NodeEngine::prefers_fetch(TimePoint now, LinkId link_id, const Header& header) const {
  return header.height > 1 && !assemblies_.is_pool_effective() &&
         now - links_.get_links().at(link_id).connect_time < kRetainedStreamPeriod;
}

bool NodeEngine::check_header(TimePoint now, LinkId link_id, const SignedHeader& header) {
  const auto reason = validator_.check_header(header);
  if (!reason) return true;
  reporter_.report_refusal(now, header, *reason);
  if (is_sender_faulty(*reason)) ban_peer(now, link_id, describe_refusal(header, *reason));
  return false;
}

void NodeEngine::ban_peer(TimePoint now, LinkId link_id, std::string_view reason) {
  links_.ban_peer(now, link_id, reason);
  cached_deadline_.reset();
}

const SignedHeader* NodeEngine::find_checked_header(const BlockId& block_id) {
  const BlockAssembly* assembly = assemblies_.find_assembly(block_id);
  const SignedHeader* header =
      assembly != nullptr ? &assembly->get_header() : reader_.find_cached_block(block_id).get();
  // A cached block may precede a change of the producer set.
  return header != nullptr && !validator_.check_fields(*header) ? header : nullptr;
}

bool NodeEngine::is_block_in_progress(const BlockId& block_id) const {
  return assemblies_.find_assembly(block_id) != nullptr || saves_.find_unsaved_block(block_id);
}

void NodeEngine::handle_holder(TimePoint now, LinkId link_id, const SignedHeader& header) {
  assemblies_.add_holder(now, header.block_id, link_id);
}

void NodeEngine::handle_absent_block(const BlockId& block_id) {
  publisher_.handle_absent_block(block_id);
}

SymbolSink& NodeEngine::get_symbol_sink(const BlockId& block_id) {
  return *assemblies_.get_entries().at(block_id).assembly;
}

PoolSnapshot NodeEngine::get_known_transactions(const Header& header) {
  PoolSnapshot snapshot = get_pool_snapshot_ ? get_pool_snapshot_() : PoolSnapshot();
  cache_.append_competitors(header, snapshot);
  return snapshot;
}

void NodeEngine::handle_stalled_block(TimePoint now, const BlockId& block_id) {
  if (const MissingBlock* missing = missing_blocks_.find_block(block_id)) {
    missing_blocks_.record_stall(now, block_id);
    // Its holders may have pruned it.
    sync_client_.query_block(get_block_reference(missing->header), missing->holders);
  }
  request_sync_update(now);
}

void NodeEngine::handle_invalid_block(TimePoint now, const SignedHeader& header) {
  validator_.record_invalid_contents(header.block_id);
  reporter_.report_refusal(now, header, RefusalReason::kInvalidContents);
  sync_client_.resolve_block(header.block_id);
  request_sync_update(now);
}

void NodeEngine::submit_verified_block(TimePoint now, BlockPtr block) {
  assemblies_.submit_verified_block(now, block);
}

void NodeEngine::handle_verified_block(TimePoint now, const BlockPtr& block, BlockSummary summary) {
  // Without capacity the block stays missing, and is fetched again when the disk has recovered.
  if (saves_.has_capacity(block->header)) saves_.save_block(block, std::move(summary));
  cache_.add_block(block);
  request_sync_update(now);
}

void NodeEngine::handle_saved_block(TimePoint now, const BlockPtr& block, bool is_repair) {
  if (!is_repair) {
    propagation_->handle_saved_block(now, block);
    sync_server_.send_pending_replies();
  }
  sync_client_.resolve_block(block->block_id);
  request_sync_update(now);
}

BlockPtr NodeEngine::find_cached_block(const BlockId& block_id) const {
  return reader_.find_cached_block(block_id);
}

bool NodeEngine::may_have_block(const BlockId& block_id) const {
  return reader_.may_have_block(block_id);
}

void NodeEngine::run_fetch_actions(TimePoint now) {
  while (const auto action = fetcher_.poll_action()) {
    if (const auto* roots = std::get_if<Fetcher::ReadChunkRoots>(&*action)) {
      reader_.read_chunk_roots(roots->block_id,
                               [this, read = *roots](TimePoint time, std::vector<Hash> result) {
                                 fetcher_.handle_chunk_roots_read(time, read, std::move(result));
                                 run_fetch_actions(time);
                               });
    } else if (const auto* chunk = std::get_if<Fetcher::ReadChunk>(&*action)) {
      reader_.read_chunk(chunk->block_id, chunk->chunk_index,
                         [this, read = *chunk](TimePoint time, Bytes result) {
                           fetcher_.handle_chunk_read(time, read, std::move(result));
                           run_fetch_actions(time);
                         });
    } else if (const auto* relayed = std::get_if<Fetcher::RelayedHeader>(&*action)) {
      handle_relayed_header(now, relayed->link_id, relayed->header);
    } else if (const auto* ban = std::get_if<Fetcher::BanPeer>(&*action)) {
      ban_peer(now, ban->link_id, ban->reason);
    }
  }
}

}  // namespace blockrelay
