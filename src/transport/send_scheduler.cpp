#include "transport/send_scheduler.h"

#include <utility>

namespace blockrelay {
namespace {

/// Bulk messages and demoted links get what priority packets leave of one fifth of a contended
/// uplink. More would speed up a peer's catch-up during a block, and let a flood slow that block.
constexpr std::int64_t kDataBytesPerOtherByte = 4;
/// Draft parts get 1/16 of the uplink that they share with bulk messages. More would slow a fetched
/// block, and less would let one peer's catch-up stall their streams.
constexpr std::int64_t kBulkBytesPerDraftByte = 15;
/// Lets control messages exceed an in-flight limit that other traffic has reached.
constexpr std::size_t kControlWindowBytes = 32 * kMaxWireBytes;

}  // namespace

void SendScheduler::update_link(TimePoint now, LinkId link_id) {
  const TransportLink& link = *links_.at(link_id);
  congestion_.set_responsive(link_id, link.is_responsive());
  open_links_.set(link_id);
  writable_links_[link_id] = link.can_send_data(now);
  due_links_[link_id] = link.is_packet_due(now);
  control_links_[link_id] = link.get_sender(Channel::kControl).has_sendable_fragment() &&
                            link.has_window_space(kControlWindowBytes);
  bulk_links_[link_id] =
      link.get_sender(Channel::kBulk).has_sendable_fragment() && writable_links_[link_id];
  link_deadline_ = std::min(link_deadline_, link.get_next_deadline(now));
}

void SendScheduler::update_all_links(TimePoint now) {
  link_deadline_ = kNoDeadline;
  links_.visit_entries([&](LinkId link_id, const auto&) { update_link(now, link_id); });
}

void SendScheduler::remove_link(LinkId link_id) {
  for (LinkSet* links :
       {&open_links_, &writable_links_, &due_links_, &control_links_, &bulk_links_}) {
    links->reset(link_id);
  }
}

bool SendScheduler::fill_batch(TimePoint now, PacketBatch& batch) {
  now_ = now;
  batch_ = &batch;
  shares_.refill_budgets(now);
  congestion_.start_batch(now);
  bool has_train_packet = false;
  while (now >= congestion_.get_release_time()) {
    // Trailing datagrams can add two packets to a run.
    if (batch.get_free_count() < kMaxRunLength + 2) return true;
    const std::optional<RunClass> run_class = add_run();
    if (!run_class) {
      congestion_.mark_idle();
      break;
    }
    finish_run(*run_class);
    has_train_packet |= run_class == RunClass::kTrain;
  }
  // The next call's time tells the probe when its packets had left.
  return has_train_packet;
}

std::optional<SendScheduler::RunClass> SendScheduler::add_run() {
  if (congestion_.is_sending_train() && add_train_packet()) return RunClass::kTrain;
  const LinkSet& exhausted_links = shares_.get_exhausted_links();
  const LinkSet& bulk_exhausted_links = shares_.get_bulk_exhausted_links();
  const auto run_class =
      add_run_for_links(open_links_ & ~exhausted_links, bulk_links_ & ~bulk_exhausted_links);
  if (run_class || (exhausted_links | bulk_exhausted_links).none()) return run_class;
  return add_run_for_links(exhausted_links, bulk_links_ & bulk_exhausted_links);
}

std::optional<SendScheduler::RunClass> SendScheduler::add_run_for_links(const LinkSet& links,
                                                                        const LinkSet& bulk_links) {
  if (add_priority_run(links & ~shares_.get_demoted_links())) return RunClass::kPriority;
  if (add_train_packet()) return RunClass::kTrain;
  const bool is_background_due = data_credit_bytes_ <= 0;
  std::optional<RunClass> run_class;
  if (is_background_due) run_class = add_background_run(links, bulk_links);
  if (!run_class) run_class = add_data_run(links & writable_links_);
  if (!run_class && !is_background_due) run_class = add_background_run(links, bulk_links);
  return run_class;
}

bool SendScheduler::add_train_packet() {
  const auto train_packet = congestion_.poll_train_packet(now_);
  if (!train_packet) return false;
  start_packet(links_.get_link_id(train_packet->link_index), kMaxPacketBytes)
      .append_train_padding(train_packet->is_last, *open_packet_);
  return true;
}

bool SendScheduler::add_priority_run(const LinkSet& links) {
  if (const LinkSet candidates = links & control_links_; candidates.any()) {
    previous_control_link_id_ = find_next_link(candidates, previous_control_link_id_);
    add_fragment_packet(previous_control_link_id_, Channel::kControl);
  } else if (const auto urgent = poll_datagrams(DatagramClass::kUrgent, links, 1);
             !urgent.empty()) {
    add_datagram_packet(urgent.front());
  } else {
    if ((links & due_links_).none()) return false;
    previous_due_link_id_ = find_next_link(links & due_links_, previous_due_link_id_);
    open_packet(previous_due_link_id_).start_due_packet(now_, *open_packet_);
    return true;
  }
  if (!shares_.get_demoted_links()[open_packet_->link_id]) append_datagrams(DatagramClass::kUrgent);
  return true;
}

std::optional<SendScheduler::RunClass> SendScheduler::add_data_run(const LinkSet& links) {
  // bulk_links_ includes the exhausted links, so drafts cannot confine a fetch to its fair share.
  const bool is_bulk_due = bulk_credit_bytes_ > 0 && bulk_links_.any();
  const auto run = poll_datagrams(is_bulk_due ? DatagramClass::kBlockData : DatagramClass::kData,
                                  links, get_run_length(links));
  if (run.empty()) return std::nullopt;
  is_run_share_exempt_ = std::exchange(run.front().is_share_exempt, false);
  for (OutgoingDatagram& datagram : run) add_datagram_packet(datagram);
  append_datagrams(DatagramClass::kTrailing);
  return is_bulk_due ? RunClass::kBlockData : RunClass::kData;
}

std::optional<SendScheduler::RunClass> SendScheduler::add_background_run(
    const LinkSet& links, const LinkSet& bulk_links) {
  const LinkSet demoted_links = links & shares_.get_demoted_links();
  LinkId& link_id = previous_background_link_id_;
  for (LinkSet candidates = bulk_links | demoted_links; candidates.any();
       candidates.reset(link_id)) {
    link_id = find_next_link(candidates, link_id);
    if (demoted_links[link_id] && add_priority_run(LinkSet().set(link_id))) {
      return RunClass::kDemoted;
    }
    if (!bulk_links[link_id]) continue;
    const MessageSender& sender = links_.at(link_id)->get_sender(Channel::kBulk);
    for (std::size_t count = get_run_length(LinkSet().set(link_id));
         count > 0 && sender.has_sendable_fragment(); --count) {
      add_fragment_packet(link_id, Channel::kBulk);
    }
    return RunClass::kBulk;
  }
  return std::nullopt;
}

TransportLink& SendScheduler::open_packet(LinkId link_id) {
  if (open_packet_ != nullptr) finish_packet();
  TransportLink& link = *links_.at(link_id);
  link.set_grant(congestion_.get_grant(now_));
  open_packet_ = &batch_->add_packet(link_id);
  return link;
}

TransportLink& SendScheduler::start_packet(LinkId link_id, std::size_t first_frame_bytes) {
  TransportLink& link = open_packet(link_id);
  link.start_packet(now_, first_frame_bytes, *open_packet_);
  return link;
}

void SendScheduler::finish_packet() {
  const LinkId link_id = open_packet_->link_id;
  TransportLink& link = *links_.at(link_id);
  SentPacket& packet = link.finish_packet(now_, congestion_.get_min_tail_ping_delay(),
                                          *std::exchange(open_packet_, nullptr));
  congestion_.add_sent_packet(link_id, packet, link.get_statistics().min_rtt);
  run_bytes_ += packet.wire_bytes;
}

void SendScheduler::add_fragment_packet(LinkId link_id, Channel channel) {
  start_packet(link_id, get_frame_bytes(links_.at(link_id)->get_sender(channel).peek_fragment()))
      .append_fragments(channel, *open_packet_);
}

void SendScheduler::add_datagram_packet(OutgoingDatagram& datagram) {
  start_packet(datagram.link_id, get_frame_bytes(make_datagram_header(datagram)))
      .append_datagram(datagram, *open_packet_);
}

void SendScheduler::append_datagrams(DatagramClass datagram_class) {
  const LinkId link_id = open_packet_->link_id;
  // A data packet is full, so trailing datagrams need one packet to fill and one to overflow into.
  for (int packet_count = datagram_class == DatagramClass::kTrailing ? 2 : 1; packet_count > 0;) {
    const auto datagrams = poll_datagrams(datagram_class, LinkSet().set(link_id), 1);
    if (datagrams.empty()) return;
    if (links_.at(link_id)->append_datagram(datagrams.front(), *open_packet_)) continue;
    add_datagram_packet(datagrams.front());
    --packet_count;
  }
}

std::span<OutgoingDatagram> SendScheduler::poll_datagrams(DatagramClass datagram_class,
                                                          const LinkSet& links,
                                                          std::size_t max_count) {
  if (links.none() || max_count == 0) return {};
  auto run = std::span(datagrams_).first(max_count);
  run = run.first(listener_->poll_datagrams(now_, datagram_class, links, run));
  for (const OutgoingDatagram& datagram : run) {
    BLOCKRELAY_CHECK(make_datagram_header(datagram).payload_bytes <= kMaxDatagramBytes);
    BLOCKRELAY_CHECK(links[datagram.link_id] && datagram.link_id == run.front().link_id);
  }
  return run;
}

void SendScheduler::finish_run(RunClass run_class) {
  const LinkId link_id = open_packet_->link_id;
  finish_packet();
  const std::int64_t wire_bytes = std::exchange(run_bytes_, 0);
  if (run_class != RunClass::kTrain) {
    const Duration duration = from_seconds(wire_bytes / congestion_.get_pacing_rate());
    auto output_class = FairShares::OutputClass::kRegular;
    if (run_class == RunClass::kPriority) output_class = FairShares::OutputClass::kPriority;
    if (run_class == RunClass::kBulk) output_class = FairShares::OutputClass::kBulk;
    if (!std::exchange(is_run_share_exempt_, false))
      shares_.charge_output(now_, link_id, duration, output_class);
    const bool is_data = run_class == RunClass::kData || run_class == RunClass::kBlockData;
    data_credit_bytes_ += (is_data ? -1 : kDataBytesPerOtherByte) * wire_bytes;
    const std::int64_t max_run_bytes = kMaxRunLength * kMaxWireBytes;
    // Neither kind saves up for more than one run of the other.
    data_credit_bytes_ =
        std::clamp(data_credit_bytes_, -max_run_bytes, kDataBytesPerOtherByte * max_run_bytes);
    if (run_class == RunClass::kData) {
      bulk_credit_bytes_ = kBulkBytesPerDraftByte * wire_bytes;
    } else if (run_class == RunClass::kBulk) {
      bulk_credit_bytes_ -= wire_bytes;
      bulk_duration_ += duration;
    }
  }
  update_link(now_, link_id);
  ping_nearest_link(congestion_.get_ping_candidates());
}

void SendScheduler::ping_nearest_link(const LinkSet& links) {
  if (links.none()) return;
  std::pair<Duration, LinkId> nearest{Duration::max(), 0};
  links.visit_indexes([&](std::size_t index) {
    const LinkId link_id = links_.get_link_id(index);
    nearest = std::min(nearest, {links_.at(link_id)->get_statistics().min_rtt, link_id});
  });
  links_.at(nearest.second)->request_ping();
  update_link(now_, nearest.second);
}

}  // namespace blockrelay
