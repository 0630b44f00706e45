// The checks of a header's fields.
#pragma once

#include "diagnostics/engine_observer.h"
#include "index/block_index.h"
#include "index/producer_set.h"

namespace blockrelay {

/// A correct peer never sends a header that is refused for such a reason. The ledger's decisions
/// and budgets differ between correct nodes, and contents are unknown when a header is forwarded.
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

  /// Checks the chain and the height.
  std::optional<RefusalReason> check_format(const Header& header) const;
  /// Checks the producer set and the finalized height, which apply only to new blocks.
  std::optional<RefusalReason> check_policy(const Header& header) const;

  const Hash& get_chain_id() const { return chain_id_; }
  const ProducerSet& get_producers() const { return producers_; }
  void set_producers(ProducerSet producers) { producers_ = std::move(producers); }

 private:
  Hash chain_id_;
  ProducerSet producers_;
  const BlockIndex& index_;
};

}  // namespace blockrelay
