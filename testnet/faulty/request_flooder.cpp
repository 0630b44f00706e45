#include "testnet/faulty/request_flooder.h"

#include "fetch/messages.h"
#include "peers/peer_message.h"
#include "propagation/message_type.h"
#include "sync/sync_messages.h"

namespace blockrelay::testnet {
namespace {

constexpr Duration kFloodInterval = 1ms;
constexpr int kFloodRepeatCount = 4;
/// More unsent requests would only wait for the link.
constexpr std::size_t kMaxUnsentFloodBytes = 8 << 10;
/// Above every request ID and subscription ID of an engine.
constexpr std::uint64_t kFirstFloodId = 1 << 27;

}  // namespace

void RequestFlooder::set_target_block(const SignedHeader& header) {
  if (header.header.transaction_count == 0) return;
  block_id_ = header.block_id;
  transaction_count_ = header.header.transaction_count;
}

bool RequestFlooder::filter_sent_message(LinkId link_id, ByteSpan message) {
  if (get_message_group(message.front()) != MessageGroup::kSync ||
      !std::holds_alternative<GetHeadersMessage>(parse_sync_message(message))) {
    return true;
  }
  Link& link = links_[link_id];
  link.has_engine_header_request = !link.has_flood_header_request;
  return link.has_engine_header_request;
}

bool RequestFlooder::filter_received_message(LinkId link_id, ByteSpan message) {
  if (message.empty()) return true;
  Link& link = links_[link_id];
  const MessageGroup group = get_message_group(message.front());
  if (group == MessageGroup::kSync) {
    link.is_established = true;
    if (!std::holds_alternative<HeadersMessage>(parse_sync_message(message))) return true;
    link.has_engine_header_request = false;
    return !std::exchange(link.has_flood_header_request, false);
  }
  if (group != MessageGroup::kFetch || request_count_ == 0) return true;
  const FetchMessage reply = parse_fetch_message(message);
  const auto* part = std::get_if<FetchReplyPart>(&reply);
  const auto* refusal = std::get_if<FetchRefusal>(&reply);
  if (part == nullptr && refusal == nullptr) return true;
  const std::uint64_t request_id = part != nullptr ? part->request_id : refusal->request_id;
  if (request_id < kFirstFloodId) return true;
  if (refusal != nullptr || part->is_last) --link.outstanding_fetch_count;
  return false;
}

std::vector<std::pair<LinkId, SharedBytes>> RequestFlooder::poll_requests(
    TimePoint now, const Transport& transport) {
  std::vector<std::pair<LinkId, SharedBytes>> requests;
  if (now < deadline_) return requests;
  deadline_ = now + kFloodInterval;
  for (auto& [link_id, link] : links_) {
    if (!link.is_established ||
        transport.get_unsent_bytes(link_id, Channel::kControl) > kMaxUnsentFloodBytes) {
      continue;
    }
    for (int repeat_index = 0; repeat_index < kFloodRepeatCount; ++repeat_index) {
      for (SharedBytes& request : make_requests(link)) {
        requests.emplace_back(link_id, std::move(request));
      }
    }
  }
  return requests;
}

std::vector<SharedBytes> RequestFlooder::make_requests(Link& link) {
  const std::uint64_t request_id = kFirstFloodId + ++request_count_;
  std::vector<SharedBytes> requests{
      serialize_sync_message(SubscribeLogMessage{request_id}),
      share_bytes(serialize_peer_message({})),
      serialize_fetch_message(FetchInterest{block_id_, InterestLevel::kChunks}),
      serialize_fetch_message(FetchCancellation{kFirstFloodId})};
  if (!link.has_engine_header_request && !std::exchange(link.has_flood_header_request, true)) {
    requests.push_back(serialize_sync_message(
        GetHeadersMessage{std::vector<BlockId>(kMaxRequestedHeaderCount, block_id_)}));
  }
  // The rest of the limit is left to the node's engine.
  if (link.outstanding_fetch_count < kMaxOutstandingRequestCount / 4) {
    ++link.outstanding_fetch_count;
    const std::uint32_t chunk_index = request_id % get_chunk_count(transaction_count_);
    requests.push_back(serialize_fetch_message(
        FetchRequest{request_id, block_id_, RequestKind::kTransactions, chunk_index,
                     get_full_chunk_mask(transaction_count_, chunk_index)}));
  }
  return requests;
}

}  // namespace blockrelay::testnet
