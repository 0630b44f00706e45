#include "testnet/baselines/store_and_forward.h"

#include "testnet/baselines/baseline_receiver.h"
#include "testnet/baselines/baseline_sender.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kHighBandwidthPeerCount = 3;
/// A new link has an RTT sample by then.
constexpr Duration kPeerSelectionDelay = 1s;

class StoreAndForward final : public Propagation {
 public:
  StoreAndForward(PayloadKind first_payload, const std::shared_ptr<BaselineCodec>& codec,
                  Transport& transport, JobRunner& job_runner)
      : is_compact_(first_payload == PayloadKind::kShortIds),
        transport_(transport),
        sender_(first_payload, codec, transport, job_runner),
        receiver_(
            first_payload, codec, [this](Action action) { push_action(std::move(action)); },
            transport, job_runner) {}

  void add_peer(TimePoint now, LinkId link_id, std::uint64_t /*network_group*/) override {
    sender_.add_peer(link_id);
    if (is_compact_) selection_time_ = now + kPeerSelectionDelay;
  }

  void remove_peer(TimePoint now, LinkId link_id) override {
    sender_.remove_peer(link_id);
    receiver_.remove_peer(link_id);
    if (selected_links_[link_id]) selection_time_ = now;
    selected_links_.reset(link_id);
  }

  void publish_block(TimePoint, BlockPtr block, const SigningKey&) override {
    receiver_.remove_block(block->block_id);
    sender_.announce_block(block);
  }

  void handle_verified_block(TimePoint, const BlockPtr& block) override {
    receiver_.remove_block(block->block_id);
    if (is_compact_) sender_.announce_block(block);
  }

  void handle_saved_block(TimePoint, const BlockPtr& block) override {
    receiver_.remove_block(block->block_id);
    sender_.announce_block(block);
  }

  void handle_admission(TimePoint, const AdmitHeader& request,
                        const AdmissionResult& result) override {
    receiver_.handle_admission(request, result.admission);
  }

  bool is_supplying_block(TimePoint now, const BlockId& block_id) const override {
    return receiver_.is_supplying_block(now, block_id);
  }

  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    WireReader reader(message);
    const BaselineMessage type{reader.read_integer<std::uint8_t>("message_type")};
    switch (type) {
      case BaselineMessage::kHighBandwidth:
        return sender_.set_high_bandwidth(link_id, reader.read_varint("is_enabled", 1));
      case BaselineMessage::kAnnouncement:
        return handle_announcement(now, link_id, reader);
      case BaselineMessage::kRequest:
      case BaselineMessage::kTransfer:
        return handle_payload_message(now, link_id, type, reader);
      case BaselineMessage::kPart:
        return receiver_.handle_part(now, link_id, reader.get_remainder());
    }
    throw InputError("message_type=" + std::to_string(message.front()) + " is unknown");
  }

  std::size_t poll_datagrams(TimePoint, DatagramClass datagram_class, const LinkSet& writable_links,
                             std::span<OutgoingDatagram>) override {
    if (is_data_class(datagram_class)) sender_.refill_transport(writable_links);
    return 0;
  }

  void handle_timeout(TimePoint now) override {
    if (now < selection_time_) return;
    selection_time_ = kNoDeadline;
    select_high_bandwidth_peers();
  }

  TimePoint get_next_deadline() const override { return selection_time_; }
  const PropagationCounters& get_counters() const override { return counters_; }

  // A baseline has no symbols, and its download outlives the engine's reconstruction.
  void handle_demand_change(TimePoint, const BlockId&) override {}
  void release_block(const BlockId&) override {}
  void handle_datagrams(TimePoint, LinkId, std::span<const ByteSpan>) override {}
  void handle_datagram_loss(TimePoint, LinkId, std::uint64_t) override {}

 private:
  void handle_announcement(TimePoint now, LinkId link_id, WireReader& reader) {
    const bool is_pushing = reader.read_varint("is_pushing", 1);
    const SignedHeader header = read_signed_header(reader);
    sender_.handle_announcement(link_id, header.block_id);
    receiver_.handle_announcement(now, link_id, header, is_pushing);
  }

  void handle_payload_message(TimePoint now, LinkId link_id, BaselineMessage type,
                              WireReader& reader) {
    const BlockId block_id = reader.read_array<sizeof(BlockId)>("block_id");
    const auto kind = static_cast<PayloadKind>(
        reader.read_varint("payload_kind", static_cast<std::uint8_t>(PayloadKind::kTransactions)));
    if (type == BaselineMessage::kRequest) {
      return sender_.handle_request(link_id, block_id, kind, reader.get_remainder());
    }
    const std::size_t payload_bytes = reader.read_varint("payload_bytes", kMaxListBytes);
    receiver_.handle_transfer(now, link_id, block_id, kind, payload_bytes);
  }

  void select_high_bandwidth_peers() {
    std::size_t rank = 0;
    for (const LinkId link_id : sender_.get_nearest_peers()) {
      const bool is_selected = rank++ < kHighBandwidthPeerCount;
      if (selected_links_[link_id] == is_selected) continue;
      selected_links_[link_id] = is_selected;
      Bytes message{static_cast<std::uint8_t>(BaselineMessage::kHighBandwidth), is_selected};
      transport_.send_message(link_id, Channel::kControl, share_bytes(std::move(message)));
    }
  }

  bool is_compact_;
  Transport& transport_;
  BaselineSender sender_;
  BaselineReceiver receiver_;
  LinkSet selected_links_;
  TimePoint selection_time_ = kNoDeadline;
  PropagationCounters counters_;
};

}  // namespace

std::optional<Baseline> parse_baseline(std::string_view protocol) {
  if (protocol == "rateless") return std::nullopt;
  if (protocol == "compact") return Baseline::kCompact;
  if (protocol == "full") return Baseline::kFull;
  throw InputError("protocol=" + quote_text(protocol) + " must be rateless, compact or full");
}

PropagationFactory create_baseline_factory(Baseline baseline,
                                           std::shared_ptr<BaselineCodec> codec) {
  const PayloadKind first_payload =
      baseline == Baseline::kCompact ? PayloadKind::kShortIds : PayloadKind::kFullBlock;
  return [first_payload, codec = std::move(codec)](Transport& transport, JobRunner& job_runner) {
    return std::make_unique<StoreAndForward>(first_payload, codec, transport, job_runner);
  };
}

}  // namespace blockrelay::testnet
