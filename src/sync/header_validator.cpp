#include "sync/header_validator.h"

#include <fmt/core.h>

namespace blockrelay {

std::string describe_refusal(const SignedHeader& signed_header, RefusalReason reason) {
  const Header& header = signed_header.header;
  switch (reason) {
    case RefusalReason::kWrongChain:
      return fmt::format("chain_id={} is not this node's chain", to_hex(header.chain_id));
    case RefusalReason::kInvalidHeight:
      return fmt::format("height={} is invalid with parent_id={}", header.height,
                         to_hex(header.parent_id));
    case RefusalReason::kUnknownProducer:
      return fmt::format("producer_key={} is not in the producer set at height={}",
                         to_hex(header.producer_key), header.height);
    case RefusalReason::kInvalidSignature:
      return fmt::format("signature={} is invalid for block_id={}", to_hex(signed_header.signature),
                         to_hex(signed_header.block_id));
    case RefusalReason::kInvalidContents:
      return fmt::format("the transactions of block_id={} contradict its header",
                         to_hex(signed_header.block_id));
    case RefusalReason::kFinalizedHeight:
      return fmt::format("height={} is not above finalized_height", header.height);
    case RefusalReason::kRejected:
      return fmt::format("block_id={} or an ancestor is rejected", to_hex(signed_header.block_id));
    case RefusalReason::kStorageBudget:
      return fmt::format(
          "block_id={} is delayed, because the blocks of producer_key={} fill the disk faster than "
          "max_producer_bytes_per_s; if they are invalid, revoke the key with last_height in PUT "
          "/v1/producers, which drops the delayed blocks, and reject the lowest invalid block that "
          "is held; otherwise wait, free disk space, or raise that limit",
          to_hex(signed_header.block_id), to_hex(header.producer_key));
    case RefusalReason::kProducerBudget:
      break;
  }
  return fmt::format("producer_key={} has too many blocks in progress",
                     to_hex(header.producer_key));
}

std::optional<RefusalReason> HeaderValidator::check_format(const Header& header) const {
  if (header.chain_id != chain_id_) return RefusalReason::kWrongChain;
  if (header.height == 0 || header.height > kMaxHeight ||
      (header.height == 1 && header.parent_id != chain_id_)) {
    return RefusalReason::kInvalidHeight;
  }
  return std::nullopt;
}

std::optional<RefusalReason> HeaderValidator::check_policy(const Header& header) const {
  if (!producers_.contains_producer(header.producer_key, header.height)) {
    return RefusalReason::kUnknownProducer;
  }
  if (header.height <= index_.get_finalized_height()) return RefusalReason::kFinalizedHeight;
  return std::nullopt;
}

}  // namespace blockrelay
