#include "fetch/service_budget.h"

namespace blockrelay {
namespace {

/// In bytes per second. A peer that catches up with a full pool has each chunk read for few reply
/// bytes, so these trade its speed (four nominal blocks per second and holder, or two beyond the
/// TransactionIdCache) against the load that a flood causes.
constexpr double kPeerWorkRate = 192 << 20;
constexpr double kGroupWorkRate = 2 * kPeerWorkRate;
/// Lets one nominal block pass without delay.
constexpr Duration kMaxWorkDebt = 500ms;
/// These trade the disk's parallelism against the delay of other peers' reads and the node's
/// writes.
constexpr std::size_t kMaxPeerReadCount = 4;
constexpr std::size_t kMaxGroupReadCount = 8;
constexpr std::size_t kMaxNodeReadCount = 16;

}  // namespace

void ServiceBudget::add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group) {
  peers_.emplace(link_id).network_group = network_group;
  ++groups_[network_group].link_count;
  std::erase_if(groups_, [&](const auto& entry) {
    const GroupAccount& group = entry.second;
    return group.link_count == 0 && group.running_read_count == 0 &&
           group.bucket.get_full_time() <= now;
  });
}

void ServiceBudget::remove_peer(LinkId link_id) {
  --groups_.at(peers_.at(link_id).network_group).link_count;
  peers_.erase(link_id);
}

bool ServiceBudget::may_work(TimePoint now, LinkId link_id) const {
  const PeerAccount& peer = peers_.at(link_id);
  // The subnet's limit applies later to a peer with less debt, which a neighbour cannot starve.
  const Duration peer_debt = peer.bucket.get_debt(now);
  return peer_debt < kMaxWorkDebt &&
         groups_.at(peer.network_group).bucket.get_debt(now) + peer_debt < 2 * kMaxWorkDebt;
}

void ServiceBudget::charge_work(TimePoint now, LinkId link_id, std::size_t byte_count) {
  PeerAccount& peer = peers_.at(link_id);
  peer.bucket.take_tokens(now, from_seconds(byte_count / kPeerWorkRate));
  groups_.at(peer.network_group).bucket.take_tokens(now, from_seconds(byte_count / kGroupWorkRate));
}

void ServiceBudget::refund_work(LinkId link_id, std::size_t sent_bytes) {
  PeerAccount& peer = peers_.at(link_id);
  peer.bucket.return_tokens(from_seconds(sent_bytes / kPeerWorkRate));
  groups_.at(peer.network_group).bucket.return_tokens(from_seconds(sent_bytes / kGroupWorkRate));
}

std::optional<ServiceBudget::ReadOwner> ServiceBudget::start_read(LinkId link_id) {
  PeerAccount& peer = peers_.at(link_id);
  Account& group = groups_.at(peer.network_group);
  if (peer.running_read_count >= kMaxPeerReadCount ||
      group.running_read_count >= kMaxGroupReadCount || running_read_count_ >= kMaxNodeReadCount) {
    return std::nullopt;
  }
  ++peer.running_read_count;
  ++group.running_read_count;
  ++running_read_count_;
  peer.last_read_number = group.last_read_number = ++started_read_count_;
  return ReadOwner{link_id, peer.network_group};
}

void ServiceBudget::finish_read(TimePoint now, const ReadOwner& owner, std::size_t work_bytes) {
  Account& group = groups_.at(owner.network_group);
  if (peers_.contains(owner.link_id)) {
    --peers_.at(owner.link_id).running_read_count;
    peers_.at(owner.link_id).bucket.take_tokens(now, from_seconds(work_bytes / kPeerWorkRate));
  }
  --group.running_read_count;
  group.bucket.take_tokens(now, from_seconds(work_bytes / kGroupWorkRate));
  --running_read_count_;
}

std::pair<std::uint64_t, std::uint64_t> ServiceBudget::get_service_order(LinkId link_id) const {
  const PeerAccount& peer = peers_.at(link_id);
  return {groups_.at(peer.network_group).last_read_number, peer.last_read_number};
}

}  // namespace blockrelay
