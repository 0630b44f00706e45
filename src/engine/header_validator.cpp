#include "engine/header_validator.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

constexpr std::size_t kMaxInvalidBlockCount = 4'096;

}  // namespace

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
    case RefusalReason::kProducerBudget:
      break;
  }
  return fmt::format("producer_key={} has too many blocks in progress",
                     to_hex(header.producer_key));
}

std::optional<RefusalReason> HeaderValidator::check_fields(
    const SignedHeader& signed_header) const {
  const Header& header = signed_header.header;
  if (header.chain_id != chain_id_) return RefusalReason::kWrongChain;
  if (header.height == 0 || header.height > kMaxHeight ||
      (header.height == 1 && header.parent_id != chain_id_)) {
    return RefusalReason::kInvalidHeight;
  }
  if (!producers_.contains_producer(header.producer_key, header.height) &&
      !index_.is_held(signed_header.block_id)) {
    return RefusalReason::kUnknownProducer;
  }
  if (invalid_blocks_.contains(signed_header.block_id)) return RefusalReason::kInvalidContents;
  return std::nullopt;
}

std::optional<RefusalReason> HeaderValidator::check_header(const SignedHeader& header) const {
  if (const auto reason = check_fields(header)) return reason;
  if (!verify_header_signature(header)) return RefusalReason::kInvalidSignature;
  return std::nullopt;
}

void HeaderValidator::record_invalid_contents(const BlockId& block_id) {
  if (!invalid_blocks_.insert(block_id).second) return;
  invalid_block_queue_.push_back(block_id);
  if (invalid_block_queue_.size() <= kMaxInvalidBlockCount) return;
  invalid_blocks_.erase(invalid_block_queue_.front());
  invalid_block_queue_.pop_front();
}

}  // namespace blockrelay
