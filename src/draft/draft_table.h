// The drafts that a node has received or spread, and their limits.
#pragma once

#include <map>
#include <set>

#include "base/jobs.h"
#include "base/token_bucket.h"
#include "draft/draft_transfer.h"
#include "draft/segment_set.h"
#include "index/block_index.h"
#include "index/early_write_queue.h"
#include "index/recent_ids.h"
#include "pool/pool_snapshot.h"
#include "propagation/propagation.h"

namespace blockrelay {

/// Twice the block interval. A longer lifetime tolerates a longer pause of a builder, and keeps the
/// memory of a crashed one.
constexpr Duration kDraftLifetime = 120s;
/// An own draft's height may exceed the tip's by this much. A larger value tolerates more lag
/// between nodes, and keeps an authorization usable for longer.
constexpr std::uint64_t kMaxDraftHeightLead = 16;
/// A higher count tolerates a longer burst of blocks on a slow disk, and lets a faulty producer
/// waste more compositions.
constexpr int kMaxWastedDeltaCount = 4;

/// Has one record per draft, which owns its parts, transfers, early write, prepared copy and
/// reservations. erase_draft is the only way in which a draft ends.
///
/// Every node applies the same rules to a producer's parts, its own included, so a producer knows
/// which of its parts the other nodes have kept.
/// - A producer's drafts may take half of max_bytes, and its parts may add as much per minute.
///   A block returns the rate of as many bytes as it has, because its own admission limits it.
/// - Beyond that share, its least recently extended other draft is evicted. Beyond max_bytes, that
///   of the producer with the most bytes is, unless that is the sender. Rationale: faulty producers
///   can displace only drafts that are larger than their own.
/// - A producer may send kMaxWastedDeltaCount deltas per minute that yield no saved block. The
///   admission of blocks limits the others.
/// - A draft ends kDraftLifetime after its last part or delta, or once the tip is above its height.
///   A part that a PartUser still has remains charged to its producer.
/// - The segments of a list are parts whose first reserves the whole list. Their draft stands for a
///   block from then on, so its limit is at least kDefaultMaxDraftBytes, all of which one producer
///   may take, and only another such draft evicts it.
/// As soon as the preceding parts are there, a part is added to its draft's PreparedBody, and a
/// received one is written to disk. The prepared copies may take another half of max_bytes.
class DraftTable {
 public:
  /// is_modelled skips the copying and hashing; see EngineDependencies::find_modelled_block.
  DraftTable(const BlockIndex& index, EarlyWriteQueue& early_writes, Propagation& propagation,
             JobRunner& job_runner, std::uint64_t max_bytes, bool is_modelled = false)
      : index_(index),
        early_writes_(early_writes),
        propagation_(propagation),
        job_runner_(job_runner),
        max_bytes_(max_bytes),
        is_modelled_(is_modelled) {}

  /// Returns the memory that one part is charged.
  static std::uint64_t get_part_bytes(std::size_t transaction_count, std::size_t list_bytes);
  std::uint64_t get_producer_limit() const { return max_bytes_ / 2; }
  /// For this node's own drafts.
  bool is_height_current(std::uint64_t height) const;
  /// For all drafts that this node keeps and forwards.
  bool is_height_forwarded(std::uint64_t height) const { return height >= index_.get_tip().height; }
  /// See refund_unsavable_delta.
  void set_disk_failure(bool has_disk_failure) { has_disk_failure_ = has_disk_failure; }
  /// Returns the earliest time at which reserve_part accepts a part of part_bytes from the
  /// producer.
  TimePoint get_next_part_time(const PublicKey& producer_key, std::uint64_t part_bytes,
                               bool is_segment = false) const;

  /// Charges a part before its transfer. Returns null if it exceeds a limit.
  [[nodiscard]] TransferPtr reserve_part(TimePoint now, const DraftObject& part,
                                         std::uint64_t part_bytes);
  /// Like reserve_part, and also returns null unless SegmentSet::can_add_range holds.
  [[nodiscard]] TransferPtr reserve_segment(TimePoint now, const DraftObject& segment,
                                            const Header& header);
  /// The block of header has used the draft. Returns its share of the producer's rate, and lets the
  /// segments be released unless they exceed the block.
  void complete_draft(const DraftId& draft_id, const Header& header);
  /// Returns null unless the draft has had a segment.
  SegmentSet* find_segments(const DraftId& draft_id) const;
  /// Returns true for a segment, and for any object of a draft that has one.
  bool belongs_to_segments(const DraftObject& object) const;
  /// Erases the draft, and returns the transfer of the empty part that says so. Returns null if
  /// that part exceeds a limit.
  [[nodiscard]] TransferPtr abandon_draft(TimePoint now, const DraftOrigin& origin);
  /// Charges a received delta. Returns null if it exceeds a limit.
  [[nodiscard]] TransferPtr reserve_delta(TimePoint now, const DraftObject& delta);
  /// The delta's block is saved.
  void refund_delta(DraftTransfer& transfer);
  /// The block is composed and verified. This refunds most of its delta if no save can succeed.
  void refund_unsavable_delta(const BlockId& block_id);
  /// Charges nothing. Creates the draft's record if there is none.
  TransferPtr add_transfer(TimePoint now, const DraftObject& object);
  /// Makes transfer the owner of the stream of object_id.
  void attach_stream(DraftTransfer& transfer, const BlockId& object_id);
  /// Moves the part and its reservation to its draft, unless that has a part at its first_index.
  void add_part(DraftTransfer& transfer, BlockPtr part, bool is_received);
  /// Calls Propagation::promote_stream for the parts to which a delta refers.
  void promote_parts(std::span<const DraftPrefix> prefixes);

  void erase_transfer(const DraftTransfer& transfer);
  /// Erases the transfers of the block's deltas, sent or received.
  void release_block(const BlockId& block_id);
  void erase_draft(const DraftId& draft_id);
  /// Also erases the transfers that have stalled, or whose streams are no longer useful.
  void expire_drafts(TimePoint now);

  /// Returns true if attach_stream was called for object_id, even if that transfer has ended.
  bool has_streamed_object(const BlockId& object_id) const {
    return streamed_ids_.contains(object_id);
  }
  std::vector<TransferPtr> find_transfers(
      const std::function<bool(const DraftTransfer&)>& predicate) const;
  /// Returns true if the draft exists and is not that of producer_key.
  bool is_foreign_draft(const DraftId& draft_id, const PublicKey& producer_key) const;
  /// Returns the parts up to the first gap, or null for an unknown draft.
  const TransactionSequence* find_sequence(const DraftId& draft_id) const;
  /// Returns the written parts of a received draft, or null.
  EarlyDataPtr find_early_data(const DraftId& draft_id) const;
  /// Returns nothing if a part is missing.
  std::optional<TransactionSequence> concatenate_prefixes(
      std::span<const DraftPrefix> prefixes) const;
  /// Appends the parts of the producer's drafts from height on, except those of excluded_id. If
  /// that draft has segments, those of other lists are omitted too, since they belong to other
  /// blocks.
  void append_segments(const PublicKey& producer_key, std::uint64_t height, const PartUserPtr& user,
                       PoolSnapshot& snapshot, const DraftId& excluded_id = {});
  /// Counts the drafts that have or expect a part.
  std::size_t get_draft_count() const;
  std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  struct Part {
    BlockPtr object;
    ReleaseGuard reservation;
    std::set<std::weak_ptr<const PartUser>, std::owner_less<>> users;
  };

  struct Draft {
    PublicKey producer_key{};
    std::uint64_t height = 0;
    std::uint64_t byte_count = 0;
    /// What the parts since the last block have taken of the producer's rate, and for how many
    /// bytes.
    Duration charged_duration{};
    std::uint64_t charged_bytes = 0;
    TimePoint update_time;
    std::vector<TransferPtr> transfers;
    /// By first_index.
    std::map<std::size_t, Part> parts;
    TransactionSequence sequence;
    /// Has the lists of the first written_count bodies of sequence.
    EarlyDataPtr early_data;
    std::size_t written_count = 0;
    std::shared_ptr<PreparedBody> prepared_body = std::make_shared<PreparedBody>();
    std::uint64_t prepared_bytes = 0;
    bool is_preparing = false;
    std::unique_ptr<SegmentSet> segments;
  };

  struct ProducerState {
    std::uint64_t byte_count = 0;
    TokenBucket part_bucket;
    TokenBucket delta_bucket;
  };

  std::uint64_t get_total_limit(bool is_segment) const;
  std::uint64_t get_producer_limit(bool is_segment) const;
  Duration get_refill_duration(std::uint64_t part_bytes, bool is_segment) const;
  /// Evicts drafts until part_bytes fit. Returns false if they cannot.
  bool free_memory(const DraftObject& part, std::uint64_t part_bytes);
  /// Returns false if the producer has no draft that part may evict.
  bool evict_draft(const PublicKey& producer_key, const DraftObject& part);
  ReleaseGuard charge_draft(Draft& draft, std::uint64_t byte_count);
  /// Leaves the draft only its transfers.
  void release_parts(Draft& draft);
  /// Releases the segments that blocks have used, and that have been idle since idle_time.
  void release_complete_segments(TimePoint idle_time);
  void release_unused_parts();
  void prepare_parts(const std::shared_ptr<Draft>& draft);

  const BlockIndex& index_;
  EarlyWriteQueue& early_writes_;
  Propagation& propagation_;
  JobRunner& job_runner_;
  std::uint64_t max_bytes_;
  bool is_modelled_;
  bool has_disk_failure_ = false;
  std::uint64_t total_bytes_ = 0;
  RecentIds streamed_ids_;
  std::map<PublicKey, ProducerState> producers_;
  // These two are last, because the reservations refer to the other members.
  /// The parts of erased drafts that still have a user, without their objects.
  std::list<Part> retained_parts_;
  std::map<DraftId, std::shared_ptr<Draft>> drafts_;
};

}  // namespace blockrelay
