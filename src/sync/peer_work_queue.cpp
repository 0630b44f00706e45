#include "sync/peer_work_queue.h"

namespace blockrelay {
namespace {

/// The inverse of a group's share of one core. A larger share speeds up a catch-up of tiny blocks
/// from one peer beyond about 800 blocks per second, and lets fewer subnets occupy a core.
constexpr int kWorkShareDivisor = 10;
/// The bucket holds this much time's tokens: enough for a few full log pages without a wait.
constexpr Duration kWorkBurstDuration = 500ms;

}  // namespace

bool PeerWorkQueue::Group::charge_cost(TimePoint now, Duration cost) {
  if (bucket.get_debt(now) > kWorkBurstDuration) return false;
  bucket.take_tokens(now, kWorkShareDivisor * cost);
  return true;
}

void PeerWorkQueue::add_peer(LinkId link_id, std::uint64_t network_group) {
  peers_.emplace(link_id, std::make_shared<Peer>(Peer{network_group}));
}

void PeerWorkQueue::remove_peer(TimePoint now, LinkId link_id) {
  Group& group = groups_[peers_.at(link_id)->network_group];
  peers_.erase(link_id);
  group.tasks.remove_if([](const Task& task) { return task.peer.expired(); });
  std::erase_if(groups_, [&](const auto& entry) {
    return entry.second.tasks.empty() && entry.second.bucket.get_full_time() <= now;
  });
}

void PeerWorkQueue::submit_operation(TimePoint now, LinkId link_id, Duration cost,
                                     StoreOperation operation) {
  const std::shared_ptr<const Peer>& peer = peers_.at(link_id);
  Group& group = groups_[peer->network_group];
  group.tasks.push_back({peer, cost, std::move(operation)});
  start_tasks(now, group);
}

bool PeerWorkQueue::charge_cost(TimePoint now, LinkId link_id, Duration cost) {
  Group& group = groups_[peers_.at(link_id)->network_group];
  return group.tasks.empty() && group.charge_cost(now, cost);
}

void PeerWorkQueue::handle_timeout(TimePoint now) {
  if (now < deadline_) return;
  deadline_ = kNoDeadline;
  for (auto& [network_group, group] : groups_) start_tasks(now, group);
}

void PeerWorkQueue::start_tasks(TimePoint now, Group& group) {
  while (!group.tasks.empty() && group.charge_cost(now, group.tasks.front().cost)) {
    Task task = std::move(group.tasks.front());
    group.tasks.pop_front();
    auto complete = [peer = task.peer, complete_task = std::move(task.operation.complete)](
                        TimePoint completion_time, const StoreResult& result) {
      if (!peer.expired()) complete_task(completion_time, result);
    };
    store_.submit_operation(JobKind::kReadBlock, task.cost / kIndexRowCost * sizeof(StoredBlock),
                            {std::move(task.operation.run), std::move(complete)});
  }
  if (group.tasks.empty()) return;
  deadline_ = std::min(deadline_, group.bucket.get_full_time() - kWorkBurstDuration);
}

}  // namespace blockrelay
