// The checks that a header must pass.
#pragma once

#include <list>

#include "engine/engine_observer.h"
#include "index/block_index.h"
#include "index/producer_set.h"

namespace blockrelay {

/// No chain reaches this height, and a store may keep heights as signed integers.
constexpr std::uint64_t kMaxHeight = INT64_MAX;

/// A correct peer never sends a header that is refused for such a reason. Producer sets and budgets
/// differ between correct nodes, and contents are unknown when a header is forwarded.
constexpr bool is_sender_faulty(RefusalReason reason) {
  return reason == RefusalReason::kWrongChain || reason == RefusalReason::kInvalidHeight ||
         reason == RefusalReason::kInvalidSignature;
}

/// Returns an error message that names the field and its value.
std::string describe_refusal(const SignedHeader& header, RefusalReason reason);

class HeaderValidator {
 public:
  HeaderValidator(const Hash& chain_id, ProducerSet producers, const BlockIndex& index)
      : chain_id_(chain_id), producers_(std::move(producers)), index_(index) {}

  /// Performs every check except the costly one of the signature. A held block is exempt from the
  /// producer set, so that it can be repaired after its producer has left.
  std::optional<RefusalReason> check_fields(const SignedHeader& header) const;
  std::optional<RefusalReason> check_header(const SignedHeader& header) const;
  /// Refuses the block from now on. Only the latest such blocks are remembered; a forgotten one
  /// costs another download.
  void record_invalid_contents(const BlockId& block_id);

  const Hash& get_chain_id() const { return chain_id_; }
  const ProducerSet& get_producers() const { return producers_; }
  void set_producers(ProducerSet producers) { producers_ = std::move(producers); }

 private:
  Hash chain_id_;
  ProducerSet producers_;
  const BlockIndex& index_;
  std::set<BlockId> invalid_blocks_;
  /// The same blocks, oldest first.
  std::list<BlockId> invalid_block_queue_;
};

}  // namespace blockrelay
