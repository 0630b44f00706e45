// The sending side of acknowledgements: decides which packets were delivered and which were lost.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "transport/delay_estimator.h"
#include "transport/packet_format.h"
#include "transport/sent_packet.h"

namespace blockrelay {

struct SentFrame {
  FrameType type = FrameType::kPadding;
  /// A datagram's tag or a fragment's sequence number.
  std::uint64_t identifier = 0;
  bool is_lost = false;
};

/// A packet is lost once a later packet has been acknowledged and its own acknowledgement is
/// overdue. Rationale: a time threshold tolerates any depth of reordering, and a peer that stalls
/// causes no retransmission.
class LossDetector {
 public:
  std::uint64_t get_next_packet_number() const { return first_packet_number_ + records_.size(); }
  /// Records a frame of the packet that the next add_packet call completes.
  void add_frame(const SentFrame& frame) { pending_frames_.push_back(frame); }
  bool has_pending_frames() const { return !pending_frames_.empty(); }
  /// The result is valid until the next non-const call.
  SentPacket& add_packet(const SentPacket& packet);

  /// Returns true if ack covers a new packet. Throws InputError if it covers an unsent packet.
  bool handle_ack(TimePoint now, TimePoint arrival_time, const Acknowledgement& ack,
                  AckReport& report);
  void detect_losses(TimePoint now, AckReport& report);
  /// Declares packets lost after seconds without any acknowledgement, which bounds the history.
  void expire_packets(TimePoint now, AckReport& report);
  /// The frames other than datagrams whose outcome has become known. The caller clears the list.
  std::vector<SentFrame>& get_resolved_frames() { return resolved_frames_; }

  /// Returns when detect_losses must be called.
  TimePoint get_loss_deadline() const { return loss_deadline_; }
  std::size_t get_in_flight_bytes() const { return in_flight_bytes_; }
  const RttEstimator& get_rtt_estimator() const { return rtt_estimator_; }

 private:
  struct Record {
    SentPacket packet;
    boost::container::small_vector<SentFrame, 1> frames;
    bool is_resolved = false;
  };

  void measure_reordering(std::uint64_t packet_number, Duration one_way_delay);
  void resolve_record(Record& record, const PacketOutcome& outcome, AckReport& report);
  /// Declares the packets below end_number that were sent by max_send_time lost, and removes the
  /// resolved prefix of the history.
  void trim_history(std::uint64_t end_number, TimePoint max_send_time, AckReport& report);

  std::vector<SentFrame> resolved_frames_;
  std::deque<Record> records_;
  decltype(Record::frames) pending_frames_;
  std::uint64_t first_packet_number_ = 0;
  std::uint64_t acknowledged_end_number_ = 0;
  std::size_t in_flight_bytes_ = 0;
  TimePoint loss_deadline_ = kNoDeadline;
  std::uint64_t largest_arrival_number_ = 0;
  Duration largest_arrival_delay_{};
  /// The most that a packet's delay has recently exceeded that of a packet that overtook it.
  Duration reordering_time_{};
  RttEstimator rtt_estimator_;
  RecentMinimum min_one_way_delay_;
};

}  // namespace blockrelay
