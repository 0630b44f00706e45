#include "engine/admission_queue.h"

#include "engine/producer_budget.h"

namespace blockrelay {

bool AdmissionQueue::has_capacity(LinkId link_id) const {
  const auto link = links_.find(link_id);
  // Twice the blocks of one producer that a correct peer streams at a time.
  return link == links_.end() || link->second.lookup_count < 2 * ProducerBudget::kMaxBlockCount;
}

void AdmissionQueue::add_datagram(LinkId link_id, const BlockId& block_id, ByteSpan datagram) {
  Link& link = links_[link_id];
  ++link.lookup_count;
  auto handle_result = [this, &link, link_id, block_id, generation = link.generation,
                        bytes = Bytes(datagram.begin(), datagram.end())](
                           TimePoint now, const std::optional<std::set<BlockId>>& stored_ids) {
    --link.lookup_count;
    if (!stored_ids || link.generation != generation) return;
    lookup_result_.emplace(block_id, !stored_ids->empty());
    handler_(now, link_id, bytes);
    lookup_result_.reset();
  };
  reader_.find_stored_ids({block_id}, std::move(handle_result));
}

std::optional<bool> AdmissionQueue::find_lookup_result(const BlockId& block_id) const {
  if (!lookup_result_ || lookup_result_->first != block_id) return std::nullopt;
  return lookup_result_->second;
}

}  // namespace blockrelay
