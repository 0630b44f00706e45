#include "sync/catch_up_coordinator.h"

#include <algorithm>

namespace blockrelay {

void CatchUpCoordinator::remove_peer(LinkId link_id) {
  peers_.erase(link_id);
  if (echo_.parent_link == link_id) initiate_echo();
}

void CatchUpCoordinator::handle_message(LinkId link_id, const LogEntriesMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (message.subscription_id == kStatusSubscriptionId) {
    peer.next_status = decode_catch_up_status(message);
    return;
  }
  peer.is_ready = message.sync_depth == kMaxSyncDepth;
  if (peer.is_ready) peer.next_status.reset();
  peer.status = peer.next_status;
}

void CatchUpCoordinator::update_echo(bool is_synchronised) {
  for (const auto& [link_id, peer] : peers_) {
    if (peer.status && peer.status->echo_id > echo_.id) echo_ = {peer.status->echo_id, link_id};
  }
  const auto has_answered = [this](const auto& entry) {
    const std::optional<CatchUpStatus>& status = entry.second.status;
    return !status || (status->echo_id == echo_.id && (!status->is_child || status->is_complete));
  };
  if (is_synchronised && std::ranges::all_of(peers_, has_answered)) echo_.is_complete = true;
}

bool CatchUpCoordinator::has_terminated() const {
  return echo_.parent_link ? peers_.at(*echo_.parent_link).is_ready : echo_.is_complete;
}

LinkSet CatchUpCoordinator::get_ready_links() const {
  LinkSet links;
  for (const auto& [link_id, peer] : peers_) links.set(link_id, peer.is_ready);
  return links;
}

LinkSet CatchUpCoordinator::get_pending_links() const {
  LinkSet links;
  for (const auto& [link_id, peer] : peers_) {
    links.set(link_id, !peer.is_ready && !(peer.status && peer.status->is_redundant));
  }
  return links;
}

std::map<LinkId, CatchUpStatus> CatchUpCoordinator::list_statuses(
    const LinkSet& complete_holders) const {
  const LinkSet pending_links = get_pending_links();
  std::map<LinkId, CatchUpStatus> statuses;
  for (const auto& [link_id, peer] : peers_) {
    const bool is_other_peer_pending = (pending_links & ~LinkSet().set(link_id)).any();
    statuses[link_id] = {.echo_id = echo_.id,
                         .is_child = echo_.parent_link == link_id,
                         .is_complete = echo_.parent_link == link_id && echo_.is_complete,
                         .is_redundant = complete_holders[link_id] && !is_other_peer_pending};
  }
  return statuses;
}

}  // namespace blockrelay
