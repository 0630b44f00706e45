#include "testnet/baselines/baseline_sender.h"

namespace blockrelay::testnet {
namespace {

/// Peers fetch older blocks.
constexpr std::size_t kMaxServedBlockCount = 16;

}  // namespace

BaselineSender::BaselineSender(PayloadKind first_payload, std::shared_ptr<BaselineCodec> codec,
                               Transport& transport, JobRunner& job_runner)
    : first_payload_(first_payload),
      codec_(std::move(codec)),
      transport_(transport),
      job_runner_(job_runner),
      queue_(transport) {}

void BaselineSender::remove_peer(LinkId link_id) {
  std::erase(peers_, link_id);
  high_bandwidth_links_.reset(link_id);
  for (RecentBlock& recent : recent_blocks_) recent.holders.reset(link_id);
  queue_.cancel_transfers(link_id);
}

std::vector<LinkId> BaselineSender::get_nearest_peers() const {
  std::vector<LinkId> peers = peers_;
  std::ranges::stable_sort(
      peers, {}, [&](LinkId link_id) { return transport_.get_link_statistics(link_id).min_rtt; });
  return peers;
}

void BaselineSender::announce_block(const BlockPtr& block) {
  if (std::exchange(get_recent_block(block->block_id).block, block)) return;
  encode_payload(block, first_payload_, {}, [this, block](const SharedBytes& payload) {
    send_announcements(*block, payload);
  });
}

void BaselineSender::send_announcements(const SignedHeader& header,
                                        const SharedBytes& first_payload) {
  RecentBlock& recent = get_recent_block(header.block_id);
  recent.first_payload = first_payload;
  for (const LinkId link_id : get_nearest_peers()) {
    const bool is_pushing = high_bandwidth_links_[link_id] && !recent.holders[link_id];
    Bytes message{static_cast<std::uint8_t>(BaselineMessage::kAnnouncement), is_pushing};
    WireWriter writer(message);
    write_signed_header(writer, header);
    transport_.send_message(link_id, Channel::kControl, share_bytes(std::move(message)));
    if (is_pushing) queue_.add_transfer({link_id, header.block_id, first_payload_, first_payload});
  }
}

void BaselineSender::handle_announcement(LinkId link_id, const BlockId& block_id) {
  get_recent_block(block_id).holders.set(link_id);
  queue_.cancel_transfers(link_id, block_id);
}

void BaselineSender::handle_request(LinkId link_id, const BlockId& block_id, PayloadKind kind,
                                    ByteSpan bitmap) {
  const auto recent = std::ranges::find(recent_blocks_, block_id, &RecentBlock::block_id);
  if (recent == recent_blocks_.end() || !recent->block) return;
  if (kind != PayloadKind::kTransactions) {
    return queue_.add_transfer({link_id, block_id, first_payload_, recent->first_payload});
  }
  encode_payload(recent->block, kind,
                 decode_index_bitmap(bitmap, recent->block->header.transaction_count),
                 [=, this](const SharedBytes& payload) {
                   if (std::ranges::count(peers_, link_id) == 0) return;
                   queue_.add_transfer({link_id, block_id, kind, payload});
                 });
}

BaselineSender::RecentBlock& BaselineSender::get_recent_block(const BlockId& block_id) {
  const auto recent = std::ranges::find(recent_blocks_, block_id, &RecentBlock::block_id);
  if (recent != recent_blocks_.end()) return *recent;
  if (recent_blocks_.size() == kMaxServedBlockCount) recent_blocks_.pop_front();
  return recent_blocks_.emplace_back(RecentBlock{.block_id = block_id});
}

void BaselineSender::encode_payload(const BlockPtr& block, PayloadKind kind,
                                    std::vector<std::uint32_t> indexes,
                                    std::function<void(const SharedBytes&)> handle_payload) {
  const Header& header = block->header;
  Job job{.kind = kind == PayloadKind::kShortIds ? JobKind::kBuildManifest : JobKind::kServeChunks,
          .byte_count = header.get_list_bytes()};
  if (kind == PayloadKind::kTransactions) {
    job.byte_count = job.byte_count * indexes.size() / std::max(1u, header.transaction_count);
  }
  const auto payload = std::make_shared<SharedBytes>();
  job.run = [payload, codec = codec_, block, kind, indexes = std::move(indexes)] {
    *payload = codec->encode_payload(*block, kind, indexes);
  };
  job.complete = [payload, handle = std::move(handle_payload)](TimePoint) { handle(*payload); };
  job_runner_.submit_job(std::move(job));
}

}  // namespace blockrelay::testnet
