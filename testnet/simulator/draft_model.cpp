#include "testnet/simulator/draft_model.h"

namespace blockrelay::testnet {
namespace {

std::uint64_t get_origin_key(const Hash& id) {
  return WireReader(id).read_integer<std::uint64_t>("id");
}

}  // namespace

void DraftModel::add_transactions(const WorkloadBlockPtr& block, const BlockBody& body,
                                  std::span<const std::uint32_t> indexes) {
  blocks_.insert(block);
  for (std::size_t index = 0; index < body.get_transaction_count(); ++index) {
    origins_[get_origin_key(body.transaction_ids[index])] = {
        block.get(), indexes.empty() ? index : indexes[index]};
  }
}

WorkloadBlockPtr DraftModel::describe_object(const BlockBody& object) const {
  const auto result = std::make_shared<WorkloadBlock>();
  result->offsets.assign(object.offsets.begin(), object.offsets.end());
  for (const Hash& id : object.transaction_ids) {
    const auto entry = origins_.find(get_origin_key(id));
    if (entry == origins_.end()) break;
    const auto [block, index] = entry->second;
    result->ordinal = block->ordinal;
    result->keys.push_back(block->keys[index]);
    result->is_recent.push_back(!block->is_recent.empty() && block->is_recent[index]);
  }
  return result;
}

}  // namespace blockrelay::testnet
