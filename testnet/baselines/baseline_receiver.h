// The side of a baseline node that requests and rebuilds blocks.
#pragma once

#include <map>

#include "propagation/propagation.h"
#include "testnet/baselines/baseline_codec.h"

namespace blockrelay::testnet {

/// Requests each block from its first announcer, and the missing transactions from the peer whose
/// short IDs arrived first. After a timeout or a wrong payload, it leaves the block to the fetch.
class BaselineReceiver {
 public:
  using PushAction = std::function<void(Propagation::Action)>;

  /// first_payload is what to request after an announcement: kFullBlock or kShortIds.
  BaselineReceiver(PayloadKind first_payload, std::shared_ptr<BaselineCodec> codec,
                   PushAction push_action, Transport& transport, JobRunner& job_runner);

  void handle_announcement(TimePoint now, LinkId link_id, const SignedHeader& header,
                           bool is_pushing);
  void handle_admission(const Propagation::AdmitHeader& request, Admission admission);
  void handle_transfer(TimePoint now, LinkId link_id, const BlockId& block_id, PayloadKind kind,
                       std::size_t payload_bytes);
  /// Throws InputError if part exceeds the link's transfer.
  void handle_part(TimePoint now, LinkId link_id, ByteSpan part);

  void remove_peer(LinkId link_id);
  void remove_block(const BlockId& block_id) { downloads_.erase(block_id); }
  bool is_supplying_block(TimePoint now, const BlockId& block_id) const;

 private:
  enum class Stage { kAnnounced, kRequested, kDecoding, kAwaitingTransactions, kFailed };

  struct Download {
    SignedHeader header;
    Stage stage = Stage::kAnnounced;
    LinkId source = 0;
    TimePoint progress_time;
    std::shared_ptr<BaselineDecoder> decoder;
    bool is_admitted = false;
    /// Set from the end of decoding until the block is submitted.
    BlockPtr block;
  };
  struct IncomingTransfer {
    BlockId block_id{};
    PayloadKind kind = PayloadKind::kFullBlock;
    std::size_t remaining_bytes = 0;
    Bytes payload;
  };
  /// Both fields are empty if the payload was wrong.
  struct DecodeResult {
    BlockPtr block;
    std::vector<std::uint32_t> missing_indexes;
  };

  static DecodeResult decode_payload(BaselineDecoder& decoder, PayloadKind kind, ByteSpan payload);
  /// Returns null unless a download is waiting for transfer.
  Download* find_waiting_download(LinkId link_id, const IncomingTransfer& transfer);
  void request_first_payload(Download& download, LinkId link_id);
  void start_decoding(Download& download, PayloadKind kind, Bytes payload);
  void finish_decoding(Download& download, const DecodeResult& result);
  void send_request(const Download& download, PayloadKind kind, ByteSpan bitmap = {});

  PayloadKind first_payload_;
  std::shared_ptr<BaselineCodec> codec_;
  PushAction push_action_;
  Transport& transport_;
  JobRunner& job_runner_;
  std::map<BlockId, Download> downloads_;
  std::map<LinkId, IncomingTransfer> transfers_;
};

}  // namespace blockrelay::testnet
