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
  if (get_message_group(message.front()) != MessageGroup::kSync) return true;
  const auto parsed = parse_sync_message(message);
  Link& link = links_[link_id];
  if (const auto* subscription = std::get_if<SubscribeLogMessage>(&parsed)) {
    link.subscription = *subscription;
    link.replacement_id = link.used_credit = link.withheld_credit = 0;
    link.is_replacement_confirmed = false;
  } else if (const auto* credit = std::get_if<LogCreditMessage>(&parsed)) {
    link.used_credit -= credit->entry_count;
    if (link.replacement_id == 0 && link.withheld_credit == 0) return true;
    link.withheld_credit += credit->entry_count;
    return false;
  } else if (const auto* request = std::get_if<GetHeadersMessage>(&parsed)) {
    link.has_engine_header_request = !link.has_flood_header_request;
    if (link.has_flood_header_request) link.withheld_header_request = *request;
    return link.has_engine_header_request;
  }
  return true;
}

void RequestFlooder::record_log_entries(Link& link, const LogEntriesMessage& message) {
  if (message.subscription_id == link.subscription.subscription_id) {
    link.subscription.cursor = message.cursor;
    link.used_credit += message.entries.size();
  } else if (link.replacement_id != 0 && message.subscription_id >= link.replacement_id) {
    link.is_replacement_confirmed = true;
  }
}

bool RequestFlooder::filter_received_message(LinkId link_id, ByteSpan message) {
  if (message.empty()) return true;
  Link& link = links_[link_id];
  const MessageGroup group = get_message_group(message.front());
  if (group == MessageGroup::kSync) {
    link.is_established = true;
    const auto parsed = parse_sync_message(message);
    if (const auto* entries = std::get_if<LogEntriesMessage>(&parsed))
      record_log_entries(link, *entries);
    if (!std::holds_alternative<HeadersMessage>(parsed)) return true;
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
  if (refusal != nullptr || part->is_last) link.outstanding_fetch_ids.erase(request_id);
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

std::vector<std::pair<LinkId, SharedBytes>> RequestFlooder::poll_engine_messages() {
  std::vector<std::pair<LinkId, SharedBytes>> messages;
  if (request_count_ == 0) return messages;
  for (auto& [link_id, link] : links_) {
    for (const std::uint64_t request_id : std::exchange(link.outstanding_fetch_ids, {})) {
      messages.emplace_back(link_id, serialize_fetch_message(FetchCancellation{request_id}));
    }
    if (std::exchange(link.is_replacement_confirmed, false)) {
      link.replacement_id = 0;
      link.withheld_credit = -static_cast<std::ptrdiff_t>(link.used_credit);
      messages.emplace_back(link_id, serialize_sync_message(link.subscription));
    }
    if (link.replacement_id == 0 && link.withheld_credit > 0) {
      const std::size_t entry_count = std::exchange(link.withheld_credit, 0);
      messages.emplace_back(link_id, serialize_sync_message(LogCreditMessage{entry_count}));
    }
    if (link.withheld_header_request && !link.has_flood_header_request) {
      link.has_engine_header_request = true;
      messages.emplace_back(link_id, serialize_sync_message(*link.withheld_header_request));
      link.withheld_header_request.reset();
    }
  }
  return messages;
}

std::vector<SharedBytes> RequestFlooder::make_requests(Link& link) {
  const std::uint64_t request_id = kFirstFloodId + ++request_count_;
  if (link.replacement_id == 0) link.replacement_id = request_id;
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
  if (link.outstanding_fetch_ids.size() < kMaxOutstandingRequestCount / 4) {
    link.outstanding_fetch_ids.insert(request_id);
    const std::uint32_t chunk_index = request_id % get_chunk_count(transaction_count_);
    requests.push_back(serialize_fetch_message(
        FetchRequest{request_id, block_id_, RequestKind::kTransactions, chunk_index,
                     get_full_chunk_mask(transaction_count_, chunk_index)}));
  }
  return requests;
}

}  // namespace blockrelay::testnet
