// Everything that a node has in memory for one block.
#pragma once

#include "diagnostics/engine_observer.h"
#include "index/block_writer.h"

namespace blockrelay {

/// Owns the block's resources, including those that other components store. Each belongs to certain
/// states, and BlockTracker::set_state releases it when the record leaves them:
///
///   assembly, fetch, early write, share of a ProducerBudget    kAssembling
///   block, share of the unsaved bytes                          kSaving
///   streams, entry in the BlockCache, audit sample             kAssembling and all later states
struct BlockRecord {
  enum class State : std::uint8_t { kMissing, kDelayed, kAssembling, kSaving, kVerified, kHeld };
  static constexpr std::size_t kStateCount = 6;
  /// What an assembling block is charged for.
  enum class Reservation : std::uint8_t {
    kNone,       ///< It is announced, and has only symbols.
    kAwaited,    ///< The same, and its match or fetch waits for memory.
    kAnnounced,  ///< The whole block, in the budget of announced blocks.
    kDownload,   ///< The whole block, in the budget of downloads.
  };

  /// Has the header, and the times of the latest attempt.
  BlockSummary summary;
  State state = State::kMissing;
  std::vector<LinkId> holders;
  /// The node has held the block before, so the producer set and finality do not apply.
  bool is_lost = false;
  /// A producer that has built on the block and is not limited. start_downloads sets it.
  std::optional<PublicKey> descendant_producer;
  /// An attempt with the current holders has failed at this time.
  std::optional<TimePoint> stall_time;
  int stall_count = 0;

  // kAssembling.
  /// The producer or the descendant's producer, whose limits have admitted this attempt.
  PublicKey charged_producer{};
  Reservation reservation = Reservation::kNone;
  /// The block has no reservation, and must be fetched from its holders.
  bool awaits_download = false;
  /// The stream was supplying the block, or its parent, at poll_time.
  bool is_supplied = false;
  /// The last poll_time at which that held for the parent, unless its stream has failed since.
  TimePoint parent_supply_time = kDistantPast;
  /// The received symbols as of poll_time, until the block has a reservation.
  std::size_t symbol_bytes = 0;
  /// The latest supply, fetched data, completed job or new holder, plus the time since then during
  /// which the block has waited behind other fetches.
  TimePoint progress_time;
  TimePoint poll_time;
  std::unique_ptr<BlockAssembly> assembly;
  EarlyOffer early_offer;

  // kSaving.
  /// Null once a decision has excluded the block, which also releases its streams and cache entry.
  /// Also set in kVerified while the block keeps its reservation.
  BlockPtr block;

  const Header& get_header() const { return summary.header.header; }
  const BlockId& get_block_id() const { return summary.header.block_id; }
  BlockReference get_reference() const { return get_block_reference(summary.header); }
  bool has_reservation() const { return reservation >= Reservation::kAnnounced; }
  /// Returns true if the current attempt has fetched data, or has verified the block.
  bool has_data() const {
    return state > State::kAssembling ||
           (state == State::kAssembling && summary.first_fetched_time);
  }
  LinkSet get_holder_set() const {
    LinkSet links;
    for (const LinkId link_id : holders) links.set(link_id);
    return links;
  }
};

}  // namespace blockrelay
