#include "index/delivery_order.h"

namespace blockrelay {
namespace {

/// Bounds the memory of a commit, however many blocks wait for one ancestor. A batch has at least
/// two blocks, because the checkpoint may be among them.
constexpr std::size_t kBatchSizePerCapacity = 4;

class CommitPlanner {
 public:
  CommitPlanner(BlockStore& store, const CommitRequest& request)
      : store_(store), request_(request) {}

  CommitPlan create_plan() && {
    plan_.discarded_ids = request_.discarded_ids;
    plan_.headers = request_.due_headers;
    // Only an earlier release, or a recovery, can have held a block before its parent's
    // header.
    plan_.has_rejected_blocks =
        request_.has_waiting_blocks && store_.get_totals().max_refused_height > 0 &&
        std::ranges::any_of(plan_.headers, [this](const SignedHeader& header) {
          return !store_.find_waiting_children(header.block_id, 1).empty();
        });
    std::vector<const CommitRequest::WrittenBlock*> new_blocks;
    for (const CommitRequest::WrittenBlock& block : request_.blocks) {
      const auto& [header, block_id, signature] = block.header;
      const auto entry = block.requires_lookup ? store_.find_entry(block_id) : std::nullopt;
      if (entry && entry->availability == Availability::kStored) continue;
      if (entry ? entry->availability != Availability::kAbsent
                : request_.refused_ids.contains(block_id)) {
        plan_.discarded_ids.push_back(block_id);
        continue;
      }
      new_blocks.push_back(&block);
      plan_.headers.push_back(block.header);
      plan_.events.push_back({BlockState::kHeld, block_id, header.parent_id, header.height});
      new_children_.emplace(header.parent_id, get_block_reference(block.header));
    }
    if (request_.are_deliveries_due) resolve_due_blocks();
    for (const CommitRequest::WrittenBlock* block : new_blocks) {
      const BlockId& parent_id = block->header.header.parent_id;
      const auto height =
          block->parent_height ? block->parent_height : find_delivered_height(parent_id);
      if (height) resolve_child({*height, parent_id}, get_block_reference(block->header));
    }
    // Breadth-first search, during which events grows.
    for (std::size_t index = 0; index < plan_.events.size(); ++index) {
      const BlockEvent event = plan_.events[index];
      if (event.type == BlockState::kDelivered) resolve_children({event.height, event.block_id});
    }
    return std::move(plan_);
  }

 private:
  std::optional<std::uint64_t> find_delivered_height(const BlockId& block_id) {
    const std::optional<StoredBlock> block = store_.find_entry(block_id);
    const bool is_rejected = block && block->availability == Availability::kRejected;
    plan_.has_rejected_blocks |= is_rejected;
    if (!block || is_rejected || block->state != BlockState::kDelivered) return std::nullopt;
    return block->height;
  }

  void resolve_due_blocks() {
    resolve_children(request_.checkpoint);
    const std::vector<StoredBlock> blocks = store_.find_due_blocks(request_.batch_size);
    plan_.are_deliveries_due |= blocks.size() == request_.batch_size;
    for (const StoredBlock& block : blocks) {
      resolve_child({find_delivered_height(block.parent_id).value(), block.parent_id},
                    {block.height, block.block_id});
    }
  }

  void resolve_children(const BlockReference& parent) {
    if (waiting_child_count_ >= request_.batch_size) {
      plan_.are_deliveries_due = true;
    } else if (request_.has_waiting_blocks) {
      const auto children = store_.find_waiting_children(parent.block_id, request_.batch_size);
      waiting_child_count_ += children.size();
      plan_.are_deliveries_due |= children.size() == request_.batch_size;
      for (const StoredBlock& child : children) {
        resolve_child(parent, {child.height, child.block_id});
      }
    }
    for (auto [entry, end] = new_children_.equal_range(parent.block_id); entry != end; ++entry) {
      resolve_child(parent, entry->second);
    }
  }

  void resolve_child(const BlockReference& parent, const BlockReference& child) {
    // An event for the checkpoint would follow those of its descendants.
    if (child == request_.checkpoint || !resolved_ids_.insert(child.block_id).second) return;
    const bool is_valid = child.height == parent.height + 1;
    plan_.events.push_back({is_valid ? BlockState::kDelivered : BlockState::kInvalid,
                            child.block_id, parent.block_id, child.height});
  }

  BlockStore& store_;
  const CommitRequest& request_;
  CommitPlan plan_;
  std::multimap<BlockId, BlockReference> new_children_;
  std::set<BlockId> resolved_ids_;
  std::size_t waiting_child_count_ = 0;
};

}  // namespace

CommitRequest::CommitRequest(const BlockIndex& index, std::span<const SignedHeader> written_headers)
    : event_sequence(index.get_view().event_sequence),
      checkpoint(index.get_checkpoint()),
      has_waiting_blocks(index.get_totals().waiting_count > 0),
      are_deliveries_due(index.are_deliveries_due()),
      batch_size(kBatchSizePerCapacity * index.get_capacity()) {
  for (const SignedHeader& header : written_headers) {
    const Presence presence = index.get_presence(header);
    if (presence == Presence::kObsolete) {
      discarded_ids.push_back(header.block_id);
    } else {
      blocks.push_back({header, presence != Presence::kNew,
                        index.find_delivered_height(header.header.parent_id)});
    }
  }
}

CommitPlan plan_commit(BlockStore& store, const CommitRequest& request) {
  return CommitPlanner(store, request).create_plan();
}

std::vector<BlockEvent> find_new_events(BlockStore& store, const CommitPlan& plan,
                                        std::uint64_t event_sequence) {
  std::vector<BlockEvent> events = plan.events;
  std::erase_if(events, [&](const BlockEvent& event) {
    const StoredBlock entry = store.find_entry(event.block_id).value_or(StoredBlock());
    const bool is_held = event.type == BlockState::kHeld;
    return (is_held ? entry.held_sequence : entry.outcome_sequence) <= event_sequence;
  });
  return events;
}

CommitResult execute_commit(BlockStore& store, const CommitPlan& plan,
                            std::uint64_t event_sequence) {
  for (const BlockId& block_id : plan.discarded_ids) store.discard_block(block_id);
  if (!plan.events.empty() || !plan.headers.empty()) store.append_events(plan.events, plan.headers);
  const IndexTotals totals = store.get_totals();
  const bool are_all_new = totals.event_sequence == event_sequence + plan.events.size();
  return {are_all_new ? plan.events : find_new_events(store, plan, event_sequence), totals};
}

}  // namespace blockrelay
