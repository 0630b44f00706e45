// Which symbol leaves next.
#pragma once

#include "stream/stream_state.h"

namespace blockrelay {

/// kIdle flows get only the uplink that the kRegular flows of all current streams leave.
enum class FlowClass : std::uint8_t { kRegular, kIdle };
constexpr std::array kFlowClasses{FlowClass::kRegular, FlowClass::kIdle};

/// One substream on its way to one peer.
struct Flow {
  StreamLink* link;
  std::uint32_t substream;
  Subscription positions;
  /// Added to a symbol's nominal time within the stripe. The lowest sum is sent first.
  Duration rank_offset;
  FlowClass flow_class = FlowClass::kRegular;
};

/// Holds no data: the choice is made when the pacer can send, from the latest statuses. A symbol
/// crosses a link once unless it is lost or requested again, and always after its descriptor.
/// Complexity: O(links + substreams) per run of symbols.
class SendQueue {
 public:
  explicit SendQueue(StreamState& state) : state_(state) {}

  /// Replaces all flows. No two have the same link and substream.
  void set_flows(TimePoint now, std::span<const Flow> flows);
  void remove_link(const StreamLink& link);
  /// Call when a symbol becomes held, or when a link's transferred bit for it changes.
  void update_symbol(SymbolAddress address);
  /// Makes every symbol and descriptor eligible for the link again, unless some were sent too
  /// recently for the peer to have timed out. Rationale: a near peer could otherwise have the first
  /// symbols repeated continuously. If StreamState::has_lost_all_symbols, that covers all links.
  void handle_retry(TimePoint now, StreamLink& link);
  void handle_new_descriptor();
  void handle_symbol_loss(StreamLink& link, SymbolAddress address);
  void handle_descriptor_loss(StreamLink& link, std::uint32_t batch_index);

  struct SentRun {
    std::size_t datagram_count = 0;
    std::size_t symbol_count = 0;
    /// The sum over the symbols.
    Duration queue_time{};
  };
  /// Fills the first datagrams of run with the next symbols of one flow. Only the first datagram
  /// can be a descriptor.
  SentRun poll_run(TimePoint now, FlowClass flow_class, const LinkSet& writable_links,
                   std::span<OutgoingDatagram> run);
  /// Returns the rank of the symbol with which poll_run would start, if there is one.
  std::optional<Duration> find_next_rank(FlowClass flow_class, const LinkSet& writable_links);
  /// Returns the descriptor that the flow of the last run will need next, if it is known and
  /// unsent.
  bool poll_next_descriptor(OutgoingDatagram& datagram);
  /// Returns an upper bound of the number of symbols that are ready to leave.
  std::size_t count_queued_symbols() const;

 private:
  static constexpr std::uint32_t kNoPosition = UINT32_MAX;

  struct Entry : Flow {
    /// The lowest position that is held, requested and not transferred.
    std::uint32_t next_position = kNoPosition;
    /// That of next_position.
    Duration rank = Duration::max();
    TimePoint start_time;
    /// The body's next round whose descriptor this flow sends ahead of its symbols.
    std::uint32_t lead_round = 0;
    std::uint16_t group_index = 0;

    /// Equal ranks go by substream, so that no link waits for all flows of another.
    std::pair<Duration, std::uint32_t> get_order_key() const { return {rank, substream}; }
  };

  /// The flows of one link and FlowClass.
  struct Group {
    LinkId link_id;
    boost::container::static_vector<Entry*, kSubstreamCount> entries;
    /// The entry with the lowest rank, or nullptr if none has a next position.
    Entry* first_entry = nullptr;
    /// False only if no entry has an unsent lead descriptor.
    bool has_lead_descriptor = true;
  };

  struct ClassQueue {
    std::vector<Group> groups;
    /// False only if no group has a first entry or a lead descriptor.
    bool may_have_datagram = false;
  };

  ClassQueue& get_queue(FlowClass flow_class) { return queues_[std::size_t(flow_class)]; }
  /// Returns nullptr if the flow's link has no entry for its substream. The search starts at the
  /// substream's entry first_offset.
  const Entry* find_entry(const Flow& flow, std::size_t first_offset) const;
  void add_to_group(Entry& entry);
  void set_next_position(Entry& entry, std::uint32_t position);
  /// Returns nullptr if no writable link has a symbol to send.
  Entry* select_entry(ClassQueue& queue, const LinkSet& writable_links);
  /// Lead descriptors give holders the signatures of rounds that the producer has not sent yet.
  bool poll_lead_descriptor(Group& group, OutgoingDatagram& datagram);
  std::uint32_t get_lead_stride() const {
    return std::min(kLeadDescriptorStride, state_.geometry.stripe_count);
  }
  std::uint32_t find_next_position(const Flow& flow, std::uint32_t first_position) const;
  void write_symbol(const StreamLink& link, SymbolAddress address,
                    OutgoingDatagram& datagram) const;
  void write_descriptor(StreamLink& link, std::uint32_t batch_index, OutgoingDatagram& datagram);

  StreamState& state_;
  std::array<ClassQueue, kFlowClasses.size()> queues_;
  /// Sorted by substream; those of substream s are [offsets_[s], offsets_[s + 1]).
  std::vector<Entry> entries_;
  /// Lets set_flows reuse its allocation.
  std::vector<Entry> next_entries_;
  std::array<std::uint16_t, kSubstreamCount + 1> offsets_{};
  /// That of the last run, or nullptr.
  const Entry* run_entry_ = nullptr;
  std::uint32_t last_run_position_ = 0;
  std::vector<std::pair<StreamLink*, std::uint32_t>> lost_descriptors_;
};

}  // namespace blockrelay
