// Spreads this node's drafts, and the blocks that use them.
#pragma once

#include "base/action_queue.h"
#include "draft/draft_table.h"

namespace blockrelay {

/// Pass a block, a part or a delta to Propagation::publish_block.
struct StartStream {
  BlockPtr object;
  const SigningKey* stream_key = nullptr;
  /// Also call Propagation::promote_stream.
  bool is_promoted = false;
};

/// No delta supplies the block, so stream it in segments or whole.
struct UndraftedBlock {
  BlockPtr block;
  const SigningKey* stream_key = nullptr;
};

/// A draft at the moment from which segments continue it.
struct SegmentBase {
  DraftOrigin origin;
  /// The stream key of origin.
  const SigningKey* key = nullptr;
  /// Empty if the segments are the whole block.
  TransactionSequence transactions;
};

/// Appends are collected into parts, so that the cost for the network does not depend on how often
/// the ledger appends. Transactions that are in no part yet when the block is published travel in
/// its delta.
class DraftSender : public ActionQueue<StartStream, UndraftedBlock> {
 public:
  DraftSender(DraftTable& table, const Transport& transport, JobRunner& job_runner)
      : table_(table), transport_(transport), job_runner_(job_runner) {}

  // As in Engine. The caller has checked origin. key is its stream key, and outlives this object.
  DraftId create_draft(TimePoint now, const DraftOrigin& origin, const SigningKey& key);
  std::size_t append_to_draft(TimePoint now, const DraftId& draft_id, std::size_t first_index,
                              BodyPtr body);
  void delete_draft(TimePoint now, const DraftId& draft_id);
  TransactionSequence get_draft(const DraftId& draft_id) const;

  /// Streams the block's delta if the drafts supply enough of it, and otherwise reports an
  /// UndraftedBlock. Ignores the drafts whose first part precedes connect_time, because most peers
  /// lack that part.
  void stream_block(const BlockPtr& block, const SigningKey& stream_key, TimePoint connect_time,
                    bool can_stream_segments);
  /// Returns true if the list that starts with first_segment will probably get a delta.
  bool expects_delta(const ListSegment& first_segment, TimePoint connect_time) const;
  /// Returns nothing unless segments of a block at height can continue the draft at once.
  std::optional<SegmentBase> find_segment_base(TimePoint now, const DraftId& draft_id,
                                               std::uint64_t height, TimePoint connect_time) const;
  /// Segments continue the draft, so its remaining appends are sent now, and no later ones.
  void close_draft(TimePoint now, const DraftId& draft_id);
  /// Cancels a stream_block whose jobs are still running.
  void cancel_block(const BlockId& block_id) { encoded_block_ids_.erase(block_id); }
  bool is_encoding_block(const BlockId& block_id) const {
    return encoded_block_ids_.contains(block_id);
  }

  /// Sends the parts that are due.
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  /// Also abandons the deleted drafts that are due.
  void expire_drafts(TimePoint now);
  /// Lets a higher draft reclaim those that block contains. Call for every published block.
  void mark_published_drafts(const Block& block);

 private:
  struct Draft {
    DraftOrigin origin;
    const SigningKey* key = nullptr;
    TimePoint append_time;
    /// The parts so far, followed by the appends in pending.
    TransactionSequence parts;
    TransactionSequence pending;
    /// When each part's stream started.
    std::vector<TimePoint> start_times;
    /// Transport::get_bulk_duration at each of start_times.
    std::vector<Duration> bulk_durations;
    TimePoint last_part_time = kDistantPast;
    /// A job is building a part.
    bool is_building = false;
    /// A block has used the draft, or a limit has refused a part, so no further part is useful.
    bool is_suspended = false;
    /// See close_draft.
    bool is_closed = false;
    /// When a block's delta last used the draft.
    std::optional<TimePoint> use_time;
    /// A published block at origin.height or above starts with all of the draft's transactions,
    /// whether or not it has a delta. No part of an open draft is sent meanwhile.
    bool is_published = false;

    /// The draft is kept only so that its publish request can be repeated, and a draft at height
    /// may take its slot or its memory.
    bool is_reclaimable(std::uint64_t height) const {
      return (is_published || (use_time && is_suspended)) && origin.height < height;
    }
  };

  /// A deleted draft whose parts other nodes still have.
  struct DeletedDraft {
    DraftOrigin origin;
    const SigningKey* key = nullptr;
    TimePoint abandon_time;
  };

  struct DeltaPlan {
    BlockPtr block;
    const SigningKey* stream_key = nullptr;
    std::map<DraftId, DraftOrigin> origins;
    std::vector<DraftPrefix> prefixes;
    TransactionSequence drafts;
    PartTraffic traffic;
    bool can_stream_segments = false;
  };

  void erase_expired_drafts(TimePoint now);
  /// Erases one draft in favor of a new one at origin, or throws ConflictError.
  void free_draft_slot(const DraftOrigin& origin);
  void abandon_deleted_drafts(TimePoint now);
  PartTraffic estimate_traffic(TimePoint now) const;
  void build_delta(const DeltaPlan& plan, std::size_t job_bytes);
  /// Reports an UndraftedBlock if delta is null, or if one of its drafts has ended meanwhile.
  void send_delta(TimePoint now, const DeltaPlan& plan, const BlockPtr& delta);
  const Draft& find_draft(const DraftId& draft_id) const;
  /// Returns the parts that a block can assume the peers to have, or null if there are none.
  const TransactionSequence* find_spread_parts(const DraftId& draft_id,
                                               TimePoint connect_time) const;
  TimePoint get_next_part_time(const Draft& draft) const;
  void build_part(TimePoint now, const DraftId& draft_id, Draft& draft);
  void send_part(TimePoint now, const DraftId& draft_id, const TransferPtr& transfer,
                 const BlockPtr& part, std::size_t append_count);
  void start_stream(DraftTransfer& transfer, const BlockPtr& object, const SigningKey& key,
                    bool is_promoted = false);

  DraftTable& table_;
  const Transport& transport_;
  JobRunner& job_runner_;
  std::map<DraftId, Draft> drafts_;
  std::vector<DeletedDraft> deleted_drafts_;
  /// The blocks whose deltas are being encoded.
  std::set<BlockId> encoded_block_ids_;
};

}  // namespace blockrelay
