#include "engine/publisher.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

/// Covers reconnection after a restart. A peer that connects later fetches the block.
constexpr Duration kLatestBlockQueryDuration = 5s;
/// With the length prefix. Only the budget of the offers depends on it.
constexpr std::size_t kNominalEntryBytes = 217;

}  // namespace

Publisher::Publisher(const EngineConfig& config, const BlockIndex& index,
                     const HeaderValidator& validator, BlockReader& reader)
    : producer_key_(config.producer_key),
      stream_key_(config.stream_key),
      index_(index),
      validator_(validator),
      reader_(reader) {}

SignedHeader Publisher::complete_header(Header header, const IndexLookups& lookups) const {
  if (!producer_key_) {
    throw ConflictError("the node has no producer_key, so it accepts only signed headers");
  }
  header.chain_id = validator_.get_chain_id();
  header.height = get_child_height(header.parent_id, lookups);
  header.producer_key = header.stream_key = producer_key_->get_public_key();
  return sign_header(std::move(header), *producer_key_);
}

Presence Publisher::check_header(const SignedHeader& signed_header,
                                 const IndexLookups& lookups) const {
  const Header& header = signed_header.header;
  const Presence presence = index_.get_presence(signed_header, lookups);
  if (presence == Presence::kUnknown) throw LookupRequired(signed_header.block_id);
  if (!verify_header_signature(signed_header)) {
    throw InputError(describe_refusal(signed_header, RefusalReason::kInvalidSignature));
  }
  if (presence == Presence::kStored || presence == Presence::kLost) return presence;
  std::optional<RefusalReason> reason = validator_.check_format(header);
  if (!reason) reason = validator_.check_policy(header);
  if (presence == Presence::kRejected) reason = RefusalReason::kRejected;
  if (reason) {
    const std::string message = describe_refusal(signed_header, *reason);
    if (reason == RefusalReason::kRejected || reason == RefusalReason::kFinalizedHeight) {
      throw ConflictError(message);
    }
    throw InputError(message);
  }
  const std::uint64_t expected_height = get_child_height(header.parent_id, lookups);
  if (header.height != expected_height) {
    throw InputError(fmt::format("height={} must be {}, the parent's height plus 1", header.height,
                                 expected_height));
  }
  if (presence == Presence::kObsolete) {
    throw ConflictError(
        fmt::format("height={} is pruned or is not above the checkpoint", header.height));
  }
  return presence;
}

DraftOrigin Publisher::make_draft_origin(
    std::uint64_t height, const std::optional<DraftAuthorization>& authorization) const {
  const std::optional<SigningKey>& key = authorization ? stream_key_ : producer_key_;
  if (!key) throw ConflictError("the node has no producer_key, so a draft needs a signature");
  const Hash& chain_id = validator_.get_chain_id();
  const DraftOrigin origin{height,
                           authorization
                               ? *authorization
                               : authorize_draft(*key, chain_id, height, key->get_public_key()),
                           key->get_public_key()};
  const SignedHeader header{{.height = height, .producer_key = origin.authorization.producer_key}};
  if (const auto reason = validator_.check_policy(header.header)) {
    throw InputError(describe_refusal(header, *reason));
  }
  if (origin.verify_authorization(chain_id)) return origin;
  throw InputError(fmt::format("signature={} does not authorize stream_key={} at height={}",
                               to_hex(origin.authorization.signature), to_hex(origin.stream_key),
                               height));
}

DraftOrigin Publisher::make_header_origin(const SignedHeader& header, std::uint64_t height) const {
  if (const auto reason = validator_.check_policy(header.header)) {
    throw InputError(describe_refusal(header, *reason));
  }
  const auto authorization = make_header_authorization(header);
  if (authorization && find_stream_key(header.header.stream_key) != nullptr) {
    DraftOrigin origin{height, *authorization, header.header.stream_key};
    if (origin.verify_authorization(validator_.get_chain_id())) return origin;
  }
  throw InputError(fmt::format("block_id={} authorizes no segments of this node at height={}",
                               to_hex(header.block_id), height));
}

std::optional<SignedHeader> Publisher::make_preannounced_header(std::uint64_t height,
                                                                std::size_t list_bytes) const {
  if (!producer_key_) return std::nullopt;
  const auto transaction_count = static_cast<std::uint32_t>(list_bytes / kNominalEntryBytes);
  const Header header{.chain_id = kPreannouncementChainId,
                      .height = height,
                      .transaction_count = transaction_count,
                      .transaction_bytes = list_bytes - kLengthPrefixBytes * transaction_count,
                      .producer_key = producer_key_->get_public_key(),
                      .stream_key = producer_key_->get_public_key()};
  if (validator_.check_policy(header)) return std::nullopt;
  return sign_header(header, *producer_key_);
}

void Publisher::load_latest_block(const BlockId& latest_block_id) {
  reader_.read_header(latest_block_id, [this](TimePoint now, std::optional<SignedHeader> header) {
    if (!header || find_stream_key(header->header.stream_key) == nullptr) return;
    latest_header_ = std::move(header);
    query_deadline_ = now + kLatestBlockQueryDuration;
  });
}

std::optional<BlockReference> Publisher::poll_latest_block(TimePoint now) {
  if (now >= query_deadline_) latest_header_.reset();
  if (!latest_header_) return std::nullopt;
  return get_block_reference(*latest_header_);
}

void Publisher::handle_absent_block(const BlockId& block_id,
                                    BlockReader::Callback<BlockPtr> stream_block) {
  if (!latest_header_ || latest_header_->block_id != block_id) return;
  reader_.read_block(*latest_header_, std::move(stream_block));
  latest_header_.reset();
}

const SigningKey* Publisher::find_stream_key(const PublicKey& public_key) const {
  for (const std::optional<SigningKey>* key : {&producer_key_, &stream_key_}) {
    if (*key && (*key)->get_public_key() == public_key) return &**key;
  }
  return nullptr;
}

std::uint64_t Publisher::get_child_height(const BlockId& parent_id,
                                          const IndexLookups& lookups) const {
  if (const auto height = index_.find_delivered_height(parent_id)) return *height + 1;
  if (index_.requires_lookup(parent_id)) {
    if (!lookups.contains(parent_id)) throw LookupRequired(parent_id);
    const std::optional<StoredBlock>& parent = lookups.at(parent_id);
    if (parent && parent->availability == Availability::kRejected) {
      throw ConflictError(fmt::format("parent={} is rejected", to_hex(parent_id)));
    }
    if (parent && index_.get_view().get_state(*parent) == BlockState::kDelivered) {
      return parent->height + 1;
    }
  }
  throw ConflictError(fmt::format("parent={} is not delivered", to_hex(parent_id)));
}

}  // namespace blockrelay
