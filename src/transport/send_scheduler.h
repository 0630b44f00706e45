// Chooses a node's packets at the moment at which the pacer can send them.
#pragma once

#include "transport/congestion_control.h"
#include "transport/fair_shares.h"
#include "transport/link.h"

namespace blockrelay {

/// Makes one choice for each run, which is consecutive packets of one link. All of a data run's
/// packets but the last have one size, so the kernel handles it as one message. The priorities are:
/// 1. control messages, urgent datagrams and acknowledgements;
/// 2. trains;
/// 3. data datagrams, and with a smaller share bulk messages and the links that FairShares demotes.
///    The data datagrams outside kBlockData get only a small share beside bulk messages.
class SendScheduler {
 public:
  /// The arguments must outlive this object.
  SendScheduler(const LinkMap<std::unique_ptr<TransportLink>>& links, CongestionControl& congestion,
                FairShares& shares)
      : links_(links), congestion_(congestion), shares_(shares) {}

  void set_listener(TransportListener& listener) { listener_ = &listener; }
  /// Call after adding or changing a link.
  void update_link(TimePoint now, LinkId link_id);
  /// Also forgets the deadlines that have passed.
  void update_all_links(TimePoint now);
  void remove_link(LinkId link_id);

  /// Appends packets while the pacer allows. The result is that of Transport::fill_batch.
  bool fill_batch(TimePoint now, PacketBatch& batch);
  /// Returns at most the earliest deadline of any link.
  TimePoint get_link_deadline() const { return link_deadline_; }
  Duration get_bulk_duration() const { return bulk_duration_; }

 private:
  enum class RunClass { kTrain, kPriority, kData, kBlockData, kBulk, kDemoted };

  /// A longer run would cost the kernel hardly less per packet, and make other links wait longer.
  static constexpr std::size_t kMaxRunLength = 16;

  LinkId find_next_link(const LinkSet& links, LinkId previous_id) const {
    return links_.get_link_id(links.find_next_index(get_link_index(previous_id)));
  }
  std::size_t get_run_length(const LinkSet& links) const {
    return std::min(congestion_.get_run_length(links), kMaxRunLength);
  }

  // Each of these adds one run, or returns false or std::nullopt.
  std::optional<RunClass> add_run();
  /// bulk_links replaces links for bulk messages, and is a subset of bulk_links_.
  std::optional<RunClass> add_run_for_links(const LinkSet& links, const LinkSet& bulk_links);
  bool add_train_packet();
  bool add_priority_run(const LinkSet& links);
  std::optional<RunClass> add_data_run(const LinkSet& links);
  std::optional<RunClass> add_background_run(const LinkSet& links, const LinkSet& bulk_links);

  /// Finishes the run's previous packet, if any.
  TransportLink& open_packet(LinkId link_id);
  TransportLink& start_packet(LinkId link_id, std::size_t first_frame_bytes);
  void finish_packet();
  void add_fragment_packet(LinkId link_id, Channel channel);
  void add_datagram_packet(OutgoingDatagram& datagram);
  /// Fills the open packet. A datagram that does not fit starts one more packet.
  void append_datagrams(DatagramClass datagram_class);
  std::span<OutgoingDatagram> poll_datagrams(DatagramClass datagram_class, const LinkSet& links,
                                             std::size_t max_count);
  void finish_run(RunClass run_class);
  void ping_nearest_link(const LinkSet& links);

  const LinkMap<std::unique_ptr<TransportLink>>& links_;
  CongestionControl& congestion_;
  FairShares& shares_;
  TransportListener* listener_ = nullptr;
  TimePoint link_deadline_ = kNoDeadline;
  LinkSet open_links_;
  LinkSet writable_links_;
  LinkSet due_links_;
  /// The links that can send a fragment of each channel.
  LinkSet control_links_;
  LinkSet bulk_links_;
  LinkId previous_due_link_id_ = 0;
  LinkId previous_control_link_id_ = 0;
  LinkId previous_background_link_id_ = 0;
  /// The data that may precede the next background run.
  std::int64_t data_credit_bytes_ = 0;
  /// The bulk bytes that may precede the next kData run.
  std::int64_t bulk_credit_bytes_ = 0;
  Duration bulk_duration_{};

  // These are valid during fill_batch.
  TimePoint now_;
  PacketBatch* batch_ = nullptr;
  OutgoingPacket* open_packet_ = nullptr;
  std::size_t run_bytes_ = 0;
  bool is_run_share_exempt_ = false;
  /// Empty between runs.
  std::array<OutgoingDatagram, kMaxRunLength> datagrams_;
};

}  // namespace blockrelay
