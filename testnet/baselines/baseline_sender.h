// The side of a baseline node that announces and serves its blocks.
#pragma once

#include <deque>

#include "base/jobs.h"
#include "testnet/baselines/baseline_codec.h"
#include "testnet/baselines/transfer_queue.h"

namespace blockrelay::testnet {

class BaselineSender {
 public:
  /// first_payload is what a peer requests after an announcement: kFullBlock or kShortIds.
  BaselineSender(PayloadKind first_payload, std::shared_ptr<BaselineCodec> codec,
                 Transport& transport, JobRunner& job_runner);

  void add_peer(LinkId link_id) { peers_.push_back(link_id); }
  void remove_peer(LinkId link_id);
  /// Returns the peers in ascending order of their RTT.
  std::vector<LinkId> get_nearest_peers() const;
  void set_high_bandwidth(LinkId link_id, bool is_enabled) {
    high_bandwidth_links_[link_id] = is_enabled;
  }

  /// Ignores a block that it has already announced.
  void announce_block(const BlockPtr& block);
  void handle_announcement(LinkId link_id, const BlockId& block_id);
  /// Throws InputError if bitmap is malformed.
  void handle_request(LinkId link_id, const BlockId& block_id, PayloadKind kind, ByteSpan bitmap);
  void refill_transport(const LinkSet& writable_links) { queue_.refill_transport(writable_links); }

 private:
  struct RecentBlock {
    BlockId block_id{};
    /// The peers that have announced the block.
    LinkSet holders;
    /// Null until this node has the block.
    BlockPtr block;
    SharedBytes first_payload;
  };

  RecentBlock& get_recent_block(const BlockId& block_id);
  void encode_payload(const BlockPtr& block, PayloadKind kind, std::vector<std::uint32_t> indexes,
                      std::function<void(const SharedBytes&)> handle_payload);
  void send_announcements(const SignedHeader& header, const SharedBytes& first_payload);

  PayloadKind first_payload_;
  std::shared_ptr<BaselineCodec> codec_;
  Transport& transport_;
  JobRunner& job_runner_;
  TransferQueue queue_;
  std::vector<LinkId> peers_;
  LinkSet high_bandwidth_links_;
  std::deque<RecentBlock> recent_blocks_;
};

}  // namespace blockrelay::testnet
