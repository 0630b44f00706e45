#include "peers/peer_auditor.h"

#include <algorithm>
#include <map>

#include "fetch/reply_payload.h"

namespace blockrelay {
namespace {

/// One request per second must try every sample well within PeerAudit::kTimeout.
constexpr std::size_t kMaxAuditSampleCount = 4;
constexpr std::size_t kMaxSampleCountPerProducer = 2;
/// An unanswered request is then replaced. A shorter time would cancel a slow peer's reply.
constexpr Duration kAuditRequestTimeout = 30s;

}  // namespace

void PeerAudit::mark_passed() {
  start_time = kNoDeadline;
  has_ever_passed = true;
  request_count = 0;
}

void PeerAuditor::add_block(const BlockPtr& block) {
  if (block->body.get_transaction_count() == 0) return;
  auto candidates = std::exchange(samples_, {});
  candidates.push_back(std::make_shared<const AuditSample>(create_sample(block)));
  std::ranges::stable_sort(candidates, std::greater(), &AuditSample::height);
  std::map<PublicKey, std::size_t> counts_by_producer;
  for (const auto& sample : candidates) {
    if (samples_.size() < kMaxAuditSampleCount &&
        ++counts_by_producer[sample->producer_key] <= kMaxSampleCountPerProducer) {
      samples_.push_back(sample);
    }
  }
}

void PeerAuditor::remove_block(const BlockId& block_id) {
  std::erase_if(samples_, [&](const auto& sample) { return sample->request.block_id == block_id; });
}

AuditSample PeerAuditor::create_sample(const BlockPtr& block) {
  // A peer of wire version 2 bans the sender of a higher chunk_index.
  const std::size_t index =
      random_() % std::min(block->body.get_transaction_count(), kMaxVersion2TransactionCount);
  FetchRequest request{next_request_id_++, block->block_id, RequestKind::kShortIds,
                       static_cast<std::uint32_t>(index / kChunkTransactionCount)};
  // The short IDs of its chunk replace a transaction that may not fit into one reply part.
  if (block->body.get_transaction(index).size() <= kReplyPartBytes / 2) {
    request.kind = RequestKind::kTransactions;
    request.mask.set(index % kChunkTransactionCount);
  }
  return {block->header.height, block->header.producer_key, request,
          build_chunk_payload(request, get_block_chunk(block, request.chunk_index)).take_part()};
}

void PeerAuditor::start_audit(TimePoint now, PeerAudit& audit) const {
  if (!samples_.empty()) audit.start_time = std::min(audit.start_time, now);
}

void PeerAuditor::advance_audit(TimePoint now, LinkId link_id, PeerAudit& audit) {
  if (!audit.is_running()) return;
  const auto send_message = [&](const FetchMessage& message) {
    transport_.send_message(link_id, Channel::kControl, serialize_fetch_message(message));
  };
  if (audit.requested_sample) {
    if (now - audit.request_time < kAuditRequestTimeout) return;
    send_message(FetchCancellation{audit.requested_sample->request.request_id});
  }
  audit.requested_sample = samples_[audit.request_count++ % samples_.size()];
  audit.request_time = now;
  send_message(audit.requested_sample->request);
}

bool PeerAuditor::handle_reply(PeerAudit& audit, ByteSpan message) {
  if (!audit.requested_sample) return false;
  FetchMessage reply = parse_fetch_message(message);
  if (const auto* refusal = std::get_if<FetchRefusal>(&reply)) {
    reply = FetchReplyPart{.request_id = refusal->request_id};
  }
  const auto* part = std::get_if<FetchReplyPart>(&reply);
  if (!part || part->request_id != audit.requested_sample->request.request_id) return false;
  if (std::ranges::equal(part->payload, audit.requested_sample->expected_payload))
    audit.mark_passed();
  audit.requested_sample.reset();
  return true;
}

}  // namespace blockrelay
