#include "testnet/baselines/baseline_receiver.h"

namespace blockrelay::testnet {
namespace {

// A request may wait behind 11 transfers at 50 Mbit/s, of 2.5 MB or of 32 MB each.
constexpr Duration kCompactBlockTimeout = 5s;
constexpr Duration kFullBlockTimeout = 65s;

}  // namespace

BaselineReceiver::BaselineReceiver(PayloadKind first_payload, std::shared_ptr<BaselineCodec> codec,
                                   PushAction push_action, Transport& transport,
                                   JobRunner& job_runner)
    : first_payload_(first_payload),
      codec_(std::move(codec)),
      push_action_(std::move(push_action)),
      transport_(transport),
      job_runner_(job_runner) {}

void BaselineReceiver::handle_announcement(TimePoint now, LinkId link_id,
                                           const SignedHeader& header, bool is_pushing) {
  const Download initial{.header = header, .source = link_id, .progress_time = now};
  Download& download = downloads_.try_emplace(header.block_id, initial).first->second;
  if (!download.is_admitted)
    return push_action_(Propagation::AdmitHeader{link_id, header, Bytes{is_pushing}});
  // A push may be queued behind other transfers, so it does not replace the one request.
  if (!is_pushing) request_first_payload(download, link_id);
}

void BaselineReceiver::handle_admission(const Propagation::AdmitHeader& request,
                                        Admission admission) {
  const auto entry = downloads_.find(request.header.block_id);
  if (entry == downloads_.end()) return;
  if (admission != Admission::kAssembling) return remove_block(request.header.block_id);
  Download& download = entry->second;
  download.is_admitted = true;
  if (download.block)
    return push_action_(Propagation::SubmitBlock{std::exchange(download.block, {})});
  if (request.context == Bytes{/*is_pushing=*/false})
    request_first_payload(download, request.link_id);
}

void BaselineReceiver::request_first_payload(Download& download, LinkId link_id) {
  if (download.stage != Stage::kAnnounced) return;
  download.stage = Stage::kRequested;
  download.source = link_id;
  send_request(download, first_payload_);
}

void BaselineReceiver::handle_transfer(TimePoint now, LinkId link_id, const BlockId& block_id,
                                       PayloadKind kind, std::size_t payload_bytes) {
  transfers_[link_id] = {.block_id = block_id, .kind = kind, .remaining_bytes = payload_bytes};
  if (codec_->reads_payloads()) transfers_[link_id].payload.reserve(payload_bytes);
  handle_part(now, link_id, {});
}

void BaselineReceiver::handle_part(TimePoint now, LinkId link_id, ByteSpan part) {
  IncomingTransfer& transfer = transfers_[link_id];
  transfer.remaining_bytes -= check_range("part_bytes", part.size(), 0, transfer.remaining_bytes);
  if (codec_->reads_payloads()) WireWriter(transfer.payload).write_bytes(part);
  Download* download = find_waiting_download(link_id, transfer);
  if (download) download->progress_time = now;
  if (transfer.remaining_bytes > 0) return;
  if (download) {
    download->source = link_id;
    start_decoding(*download, transfer.kind, std::move(transfer.payload));
  }
  transfers_.erase(link_id);
}

void BaselineReceiver::remove_peer(LinkId link_id) {
  transfers_.erase(link_id);
  for (auto& [block_id, download] : downloads_) {
    if (download.source == link_id) download.stage = Stage::kFailed;
  }
}

bool BaselineReceiver::is_supplying_block(TimePoint now, const BlockId& block_id) const {
  const auto entry = downloads_.find(block_id);
  const Duration timeout =
      first_payload_ == PayloadKind::kFullBlock ? kFullBlockTimeout : kCompactBlockTimeout;
  return entry != downloads_.end() && entry->second.stage != Stage::kFailed &&
         now < entry->second.progress_time + timeout;
}

BaselineReceiver::Download* BaselineReceiver::find_waiting_download(
    LinkId link_id, const IncomingTransfer& transfer) {
  const auto entry = downloads_.find(transfer.block_id);
  if (entry == downloads_.end()) return nullptr;
  Download& download = entry->second;
  const bool is_waiting =
      transfer.kind == PayloadKind::kTransactions
          ? download.stage == Stage::kAwaitingTransactions && download.source == link_id
          : download.stage <= Stage::kRequested;
  return is_waiting ? &download : nullptr;
}

BaselineReceiver::DecodeResult BaselineReceiver::decode_payload(BaselineDecoder& decoder,
                                                                PayloadKind kind,
                                                                ByteSpan payload) {
  try {
    if (kind == PayloadKind::kFullBlock) return {.block = decoder.decode_full_block(payload)};
    if (kind == PayloadKind::kTransactions) return {.block = decoder.complete_block(payload)};
    DecodeResult result{.missing_indexes = decoder.match_short_ids(payload)};
    if (result.missing_indexes.empty()) result.block = decoder.complete_block({});
    return result;
  } catch (const InputError&) {
    return {};  // The cause may be a short ID collision, so the peer is not blamed.
  }
}

void BaselineReceiver::start_decoding(Download& download, PayloadKind kind, Bytes payload) {
  download.stage = Stage::kDecoding;
  if (!download.decoder) download.decoder = codec_->create_decoder(download.header);
  const auto result = std::make_shared<DecodeResult>();
  Job job{.kind = kind == PayloadKind::kFullBlock  ? JobKind::kHashBlock
                  : kind == PayloadKind::kShortIds ? JobKind::kMatchPool
                                                   : JobKind::kRecoverBlock,
          .byte_count = download.header.header.get_list_bytes()};
  job.run = [result, decoder = download.decoder, kind, payload = std::move(payload)] {
    *result = decode_payload(*decoder, kind, payload);
  };
  job.complete = [this, result, block_id = download.header.block_id](TimePoint) {
    const auto entry = downloads_.find(block_id);
    if (entry == downloads_.end() || entry->second.stage != Stage::kDecoding) return;
    finish_decoding(entry->second, *result);
  };
  job_runner_.submit_job(std::move(job));
}

void BaselineReceiver::finish_decoding(Download& download, const DecodeResult& result) {
  if (!result.missing_indexes.empty()) {
    download.stage = Stage::kAwaitingTransactions;
    const std::size_t transaction_count = download.header.header.transaction_count;
    return send_request(download, PayloadKind::kTransactions,
                        encode_index_bitmap(result.missing_indexes, transaction_count));
  }
  // The engine may have released the block during a long transfer.
  if (result.block) {
    download.block = result.block;
    return push_action_(Propagation::AdmitHeader{download.source, download.header});
  }
  download.stage = Stage::kFailed;
}

void BaselineReceiver::send_request(const Download& download, PayloadKind kind, ByteSpan bitmap) {
  Bytes message = start_payload_message(BaselineMessage::kRequest, download.header.block_id, kind);
  WireWriter(message).write_bytes(bitmap);
  transport_.send_message(download.source, Channel::kControl, share_bytes(std::move(message)));
}

}  // namespace blockrelay::testnet
