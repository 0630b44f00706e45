#include "fetch/block_download.h"

#include "fetch/reply_payload.h"

namespace blockrelay {
namespace {

/// The time for which a peer is not asked for a block that it has announced and refused.
constexpr Duration kRefusalBackoff = 1s;
/// Approximates the framing of a request and its reply.
constexpr std::size_t kRequestOverheadBytes = 64;

}  // namespace

BlockDownload::BlockDownload(BlockAssembly& assembly, std::uint64_t seed)
    : assembly_(assembly),
      chunk_count_(get_chunk_count(get_header().transaction_count)),
      random_(seed) {}

bool BlockDownload::is_holder(LinkId link_id) const {
  const auto entry = sources_.find(link_id);
  return entry != sources_.end() && entry->second.verified_chunks.all();
}

bool BlockDownload::has_pool_data(LinkId link_id) const {
  const Source& source = sources_.at(link_id);
  return source.has_pool_match || source.verified_chunks.all();
}

std::optional<LinkId> BlockDownload::find_sole_holder() const {
  std::optional<LinkId> holder;
  for (const auto& [link_id, source] : sources_) {
    if (source.verified_chunks.all() && std::exchange(holder, link_id)) return std::nullopt;
  }
  return holder;
}

void BlockDownload::start_fetch(TimePoint now, FetchMode mode) {
  is_fetching_ = true;
  first_match_time_ = std::min(first_match_time_, now);
  matches_.start_fetch(now, mode == FetchMode::kMatched);
  allocate_chunk_sets();
}

void BlockDownload::start_pool_fetch() {
  if (is_started()) return;
  const SymbolDemand demand = assembly_.get_symbol_demand();
  is_pool_useless_ =
      demand.phase == SymbolDemand::Phase::kAwaitingManifest && demand.is_pool_useless();
  allocate_chunk_sets();
}

void BlockDownload::allocate_chunk_sets() {
  requestable_chunks_.resize(chunk_count_);
  pool_chunks_.resize(chunk_count_);
  started_chunks_.resize(chunk_count_);
  for (std::size_t index = 0; index < chunk_count_; ++index) update_chunk(index);
}

void BlockDownload::add_holder(LinkId link_id) {
  Source& source = get_source(link_id);
  source.verified_chunks.set();
  source.resume_time = kDistantPast;
}

bool BlockDownload::add_announcement(TimePoint now, LinkId link_id,
                                     const ChunkAnnouncement& announcement) {
  Source& source = get_source(link_id);
  const std::size_t previous_count = source.verified_chunks.count();
  for (const auto& [begin, end] : announcement.verified_ranges) {
    if (end <= chunk_count_) source.verified_chunks.set(begin, end - begin, true);
  }
  const bool is_match_new =
      announcement.has_pool_match && !std::exchange(source.has_pool_match, true);
  if (source.use == SourceUse::kPool) first_match_time_ = std::min(first_match_time_, now);
  return is_match_new || source.verified_chunks.count() > previous_count;
}

void BlockDownload::assume_holder(LinkId link_id) {
  if (std::ranges::any_of(sources_, [this](const auto& entry) { return is_holder(entry.first); })) {
    get_source(link_id).is_assumed_holder = true;
  }
}

void BlockDownload::handle_refusal(TimePoint now, LinkId link_id, const FetchRequest& request) {
  Source& source = get_source(link_id);
  source.is_assumed_holder = false;
  if (request.kind == RequestKind::kPoolTransactions) source.resume_time = now + kRefusalBackoff;
  if (!source.has_announced(request)) return;
  // Short IDs are optional.
  if (request.kind == RequestKind::kShortIds) matches_.skip_chunk(request.chunk_index);
  if (request.kind == RequestKind::kChunkRoots || request.kind == RequestKind::kTransactions) {
    source.resume_time = now + kRefusalBackoff;
  }
}

void BlockDownload::update_chunk(std::size_t chunk_index) {
  if (requestable_chunks_.empty()) return;
  const ChunkStatus status = assembly_.get_chunk_status(chunk_index);
  const ChunkClaims claims = get_claims(chunk_index);
  if (is_fetching_) matches_.update_chunk(chunk_index, status);
  const bool waits_for_match = is_fetching_
                                   ? claims.has_short_id_claim || matches_.is_collected(chunk_index)
                                   : !status.has_short_ids && !is_pool_useless_;
  const bool is_waiting =
      waits_for_match || (status.needs_single_source && claims.transactions.any());
  const ChunkMask requestable = is_waiting ? ChunkMask() : status.missing & ~claims.transactions;
  requestable_chunks_[chunk_index] = requestable.any();
  pool_chunks_[chunk_index] =
      !status.needs_single_source && (requestable & ~claims.pool_replies).any();
}

std::optional<FetchRequest> BlockDownload::select_request(TimePoint now, LinkId link_id,
                                                          std::size_t target_reply_bytes,
                                                          bool may_wait) {
  const Source* usable_source = find_usable_source(now, link_id);
  if (usable_source == nullptr) return std::nullopt;
  const Source& source = *usable_source;
  if (!has_chunk_roots_claim_ && assembly_.get_chunk_roots().empty() &&
      source.verified_chunks.any()) {
    return FetchRequest{.block_id = assembly_.get_header().block_id,
                        .kind = RequestKind::kChunkRoots};
  }
  // A running pool match is about to supply most of what is missing now.
  if (requestable_chunks_.none() ||
      (assembly_.get_symbol_demand().phase == SymbolDemand::Phase::kMatching &&
       !is_pool_useless_)) {
    return std::nullopt;
  }
  ChunkSet chunks =
      source.is_assumed_holder ? requestable_chunks_ : requestable_chunks_ & source.verified_chunks;
  RequestKind kind = RequestKind::kTransactions;
  if (is_fetching_ && chunks.intersects(matches_.get_needed_chunks())) {
    chunks &= matches_.get_needed_chunks();
    kind = RequestKind::kShortIds;
  } else if (chunks.intersects(pool_chunks_)) {
    chunks &= pool_chunks_;
  } else if (pool_chunks_.any() && can_use_pool(source, may_wait)) {
    chunks = is_fetching_ ? pool_chunks_ - matches_.get_needed_chunks() : pool_chunks_;
    kind = RequestKind::kPoolTransactions;
  } else if (!is_fetching_) {
    return std::nullopt;  // The stream's symbols replace what the pools have lacked.
  }
  if (chunks.none()) return std::nullopt;
  return build_chunk_request(kind, choose_chunk(chunks, source), target_reply_bytes);
}

// Once one peer has matched, those that follow soon announce it in time, and the others would only
// hold claims.
bool BlockDownload::can_use_pool(const Source& source, bool may_wait) const {
  return source.use == SourceUse::kPool &&
         (source.has_pool_match ||
          (may_wait && first_match_time_ == kNoDeadline && source.verified_chunks.none()));
}

const BlockDownload::Source* BlockDownload::find_usable_source(TimePoint now,
                                                               LinkId link_id) const {
  const auto entry = sources_.find(link_id);
  if (entry == sources_.end() || now < entry->second.resume_time) return nullptr;
  return is_fetching_ || entry->second.use != SourceUse::kLastResort ? &entry->second : nullptr;
}

FetchRequest BlockDownload::adapt_request(LinkId link_id, FetchRequest request) const {
  if (request.mask.none()) return request;
  const Source& source = sources_.at(link_id);
  request.kind = source.is_assumed_holder || source.has_announced(request)
                     ? RequestKind::kTransactions
                     : RequestKind::kPoolTransactions;
  return request;
}

void BlockDownload::record_pool_reply(const FetchRequest& request) {
  claims_[request.chunk_index].pool_replies |= request.mask;
}

std::size_t BlockDownload::choose_chunk(const ChunkSet& chunks, const Source& source) {
  ChunkSet rare_chunks = chunks;
  for (const auto& [link_id, other] : sources_) {
    if (&other != &source && !other.verified_chunks.all()) rare_chunks -= other.verified_chunks;
  }
  const ChunkSet& candidates = rare_chunks.any() ? rare_chunks : chunks;
  // Only a whole chunk can be verified and passed on.
  if (candidates.intersects(started_chunks_)) return (candidates & started_chunks_).find_first();
  std::size_t chunk_index = candidates.find_first();
  for (std::size_t skip_count = random_() % candidates.count(); skip_count > 0; --skip_count) {
    chunk_index = candidates.find_next(chunk_index);
  }
  return chunk_index;
}

bool BlockDownload::can_answer_request(TimePoint now, LinkId link_id,
                                       const FetchRequest& request) const {
  const Source* source = find_usable_source(now, link_id);
  if (source == nullptr) return false;
  return source->is_assumed_holder || source->has_announced(request) ||
         (request.kind == RequestKind::kPoolTransactions &&
          can_use_pool(*source, /*may_wait=*/false));
}

bool BlockDownload::needs_reply(const FetchRequest& request) const {
  if (request.kind == RequestKind::kChunkRoots) return assembly_.get_chunk_roots().empty();
  if (request.kind == RequestKind::kShortIds)
    return matches_.get_needed_chunks()[request.chunk_index];
  return (assembly_.get_chunk_status(request.chunk_index).missing & request.mask).any();
}

std::size_t BlockDownload::estimate_reply_bytes(const FetchRequest& request) const {
  const Header& header = get_header();
  return kRequestOverheadBytes +
         (request.mask.any()
              ? header.transaction_bytes * request.mask.count() / header.transaction_count
              : get_max_payload_bytes(header, request));
}

bool BlockDownload::claim_request(const FetchRequest& request) {
  const ChunkClaims claims = get_claims(request.chunk_index);
  if (request.kind == RequestKind::kChunkRoots
          ? has_chunk_roots_claim_
          : claims.has_short_id_claim || (claims.transactions & request.mask).any()) {
    return false;
  }
  set_claim(request, true);
  return true;
}

void BlockDownload::release_request(const FetchRequest& request) { set_claim(request, false); }

void BlockDownload::add_short_ids(TimePoint now, FetchedShortIds reply) {
  matches_.add_reply(now, std::move(reply));
  match_due_replies(now);
}

void BlockDownload::handle_timeout(TimePoint now) {
  if (!is_fetching_) return;
  match_due_replies(now);
  matches_.plan_next_pass(now, requestable_chunks_ - started_chunks_,
                          std::exchange(has_recent_request_, false));
}

void BlockDownload::match_due_replies(TimePoint now) {
  for (const std::size_t index : matches_.match_due_replies(now)) update_chunk(index);
}

BlockDownload::Source& BlockDownload::get_source(LinkId link_id) {
  const auto [entry, is_new] = sources_.try_emplace(link_id);
  if (is_new) entry->second.verified_chunks.resize(chunk_count_);
  return entry->second;
}

BlockDownload::ChunkClaims BlockDownload::get_claims(std::size_t chunk_index) const {
  const auto entry = claims_.find(chunk_index);
  return entry == claims_.end() ? ChunkClaims() : entry->second;
}

void BlockDownload::set_claim(const FetchRequest& request, bool is_claimed) {
  ChunkClaims& claims = claims_[request.chunk_index];
  if (request.kind == RequestKind::kChunkRoots) {
    has_chunk_roots_claim_ = is_claimed;
  } else if (request.kind == RequestKind::kShortIds) {
    claims.has_short_id_claim = is_claimed;
  } else if (is_claimed) {
    claims.transactions |= request.mask;
    started_chunks_.set(request.chunk_index);
    has_recent_request_ = true;
  } else {
    claims.transactions &= ~request.mask;
  }
  update_chunk(request.chunk_index);
}

FetchRequest BlockDownload::build_chunk_request(RequestKind kind, std::size_t chunk_index,
                                                std::size_t target_reply_bytes) const {
  FetchRequest request{.block_id = assembly_.get_header().block_id,
                       .kind = kind,
                       .chunk_index = static_cast<std::uint32_t>(chunk_index)};
  const ChunkStatus status = assembly_.get_chunk_status(chunk_index);
  const ChunkClaims claims = get_claims(chunk_index);
  const Header& header = get_header();
  if (kind == RequestKind::kShortIds) return request;
  if (status.needs_single_source) {
    request.mask = get_full_chunk_mask(header.transaction_count, chunk_index);
  } else {
    const std::size_t max_count =
        divide_rounding_up(target_reply_bytes * header.transaction_count, header.get_list_bytes());
    std::size_t count = 0;
    ChunkMask candidates = status.missing & ~claims.transactions;
    if (kind == RequestKind::kPoolTransactions) candidates &= ~claims.pool_replies;
    visit_set_bits(candidates,
                   [&](std::size_t index) { request.mask[index] = count++ < max_count; });
  }
  return request;
}

}  // namespace blockrelay
