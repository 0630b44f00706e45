#include "bridge/rejection_tracker.h"

#include "block/body_builder.h"
#include "bridge/conditions.h"
#include "bridge/copy_check.h"

namespace blockrelay {

void RejectionTracker::add_delivery(const RelayBlock& block) {
  deliveries_[block.height][block.block_id].parent_id = block.parent_id;
}

void RejectionTracker::remove_deliveries(std::uint64_t below_height) {
  deliveries_.erase(deliveries_.begin(), deliveries_.lower_bound(below_height));
}

void RejectionTracker::reject_block(const RelayBlock& block, const std::string& reason,
                                    const std::string& refused_id) {
  deliveries_[block.height][block.block_id] = {block.parent_id, refused_id};
  context_.relay.reject_block(block.block_id);
  context_.logger.write_log(LogSeverity::kWarning, "rejected",
                            {{"block_id", block.block_id}, {"reason", reason}});
}

bool RejectionTracker::undo_rejections(std::uint64_t height) {
  const auto is_rejected = [&](const std::string& block_id) {
    return context_.relay.find_read_error(block_id) == "block_rejected";
  };
  const std::string native_id = context_.node.get_block_id(context_.options.base_height + height);
  bool has_undone = false;
  for (auto& [block_id, delivery] : deliveries_[height]) {
    if (delivery.refused_id.value_or(native_id) != native_id || delivery.compared_id == native_id ||
        !is_rejected(block_id) || is_rejected(delivery.parent_id)) {
      continue;
    }
    if (!delivery.refused_id &&
        !compute_copy_ids(height, delivery.parent_id, native_id).contains(block_id)) {
      delivery.compared_id = native_id;
      context_.logger.write_log(
          LogSeverity::kInfo, "kept the rejection of",
          {{"block_id", block_id},
           {"remedy", "run `blockrelay reject --undo` if it is a copy of " + native_id}});
    } else if (context_.relay.try_undo_rejection(block_id)) {
      context_.logger.write_log(LogSeverity::kInfo, "undid the rejection of",
                                {{"block_id", block_id}});
      has_undone = true;
    }
  }
  return has_undone;
}

std::set<std::string> RejectionTracker::compute_copy_ids(std::uint64_t height,
                                                         const std::string& parent_id,
                                                         const std::string& native_id) const {
  Header header{.chain_id = parse_hex_array<32>("chain_id", context_.relay.get_status().chain_id),
                .height = height,
                .parent_id = parse_hex_array<32>("parent_id", parent_id),
                .extra = parse_hex("native_id", native_id)};
  try {
    const NativeBlock block = read_complete_block(context_.node, native_id);
    set_header_commitment(header, build_block_body(block.build_transaction_list()));
  } catch (const ChainBlockedError&) {
    return {};
  }
  std::set<std::string> block_ids;
  const nlohmann::json producers = context_.relay.request_json({.target = "/v1/producers"});
  for (const nlohmann::json& producer : producers.at("producers")) {
    // A relay that signs a block uses its producer key as the stream_key.
    header.producer_key = header.stream_key = parse_hex_array<32>("key", producer.value("key", ""));
    block_ids.insert(to_hex(compute_sha256({serialize_header(header)})));
  }
  return block_ids;
}

}  // namespace blockrelay
