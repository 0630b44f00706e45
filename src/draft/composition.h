// Builds a block's body from transactions that are hashed already.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "block/block.h"

namespace blockrelay {

using BodyPtr = std::shared_ptr<const BlockBody>;

inline BodyPtr share_body(const BlockPtr& block) { return {block, &block->body}; }

/// Consecutive transactions of a TransactionSequence.
struct TransactionRun {
  std::uint32_t first_index = 0;
  std::uint32_t count = 0;

  bool operator==(const TransactionRun&) const = default;
};

/// Extends the last run if it ends at index, and otherwise starts one.
void append_to_runs(std::vector<TransactionRun>& runs, std::size_t index);

class PreparedBody;

/// The concatenation of several bodies. A copy shares them, so a job can take one.
class TransactionSequence {
 public:
  /// Receives the transactions [begin, end) of body.
  using SliceVisitor =
      std::function<void(const BlockBody& body, std::size_t begin, std::size_t end)>;

  void append_body(BodyPtr body);
  /// Appends the bodies of other that start below transaction_count.
  void append_sequence(const TransactionSequence& other, std::size_t transaction_count);

  std::size_t get_transaction_count() const { return first_indexes_.back(); }
  std::size_t get_list_bytes() const { return list_offsets_.back(); }
  /// Returns the position of a transaction, or of the end, in the concatenated lists.
  std::size_t get_list_offset(std::size_t index) const;
  const std::vector<BodyPtr>& get_bodies() const { return bodies_; }
  TransactionRun get_whole_run() const;
  /// Throws InputError if run exceeds the sequence.
  void visit_run(const TransactionRun& run, const SliceVisitor& visitor) const;
  /// Returns true if the transactions from first_index on start with ids.
  bool has_ids_at(std::size_t first_index, std::span<const Hash> ids) const;

  /// Lets compose_body start from prepared, which has or will have the first transaction_count
  /// transactions of this sequence.
  void set_prepared_body(std::shared_ptr<PreparedBody> prepared, std::size_t transaction_count);
  const std::shared_ptr<PreparedBody>& get_prepared_body() const { return prepared_body_; }
  std::size_t get_prepared_count() const { return prepared_count_; }

 private:
  std::size_t find_body_index(std::size_t index) const;

  std::vector<BodyPtr> bodies_;
  // Each has one entry per body, followed by the total.
  std::vector<std::size_t> first_indexes_{0};
  std::vector<std::size_t> list_offsets_{0};
  std::shared_ptr<PreparedBody> prepared_body_;
  std::size_t prepared_count_ = 0;
};

/// A contiguous, hashed copy of the start of a growing sequence. The first block that extends the
/// sequence takes it, and then copies and hashes only its own end. Thread safety: any thread.
class PreparedBody {
 public:
  /// Appends the transactions of sequence that are new. Does nothing after take_body or a failed
  /// allocation.
  void extend_body(const TransactionSequence& sequence);
  std::optional<BlockBody> take_body();

 private:
  std::mutex mutex_;
  std::optional<BlockBody> body_ = BlockBody();
};

/// Concatenates the runs of sequence, on several cores if they are large. The chunk roots derive
/// from IDs that this node computed from the bytes. Received segments are not copied.
/// Throws InputError if a run exceeds sequence, or the result exceeds max_list_bytes or a limit of
/// a block.
BlockBody compose_body(const TransactionSequence& sequence, std::span<const TransactionRun> runs,
                       std::size_t max_list_bytes = kMaxListBytes);
/// Returns the first prefix_count transactions of remainder, all of draft, and the rest of
/// remainder. Throws InputError as compose_body does.
BlockBody concatenate_body(TransactionSequence draft, BlockBody remainder,
                           std::size_t prefix_count = 0);

/// Returns the byte_count of a JobKind::kComposeBlock that copies and hashes this much. Hashing an
/// ID and finding a run each take as long as copying about 100 bytes (journal/drafts.md).
constexpr std::size_t get_composition_bytes(std::size_t list_bytes, std::size_t transaction_count,
                                            std::size_t run_count = 1) {
  return list_bytes + 100 * (transaction_count + run_count);
}
/// The same for a block with these totals that starts with all of draft.
std::size_t get_extension_bytes(const TransactionSequence& draft, std::size_t list_bytes,
                                std::size_t transaction_count);

}  // namespace blockrelay
