#include "testnet/faulty/faulty_transport.h"

#include <set>

#include "fetch/messages.h"
#include "propagation/message_type.h"
#include "stream/tree_message.h"
#include "testnet/baselines/baseline_messages.h"
#include "testnet/faulty/claim_forger.h"
#include "testnet/faulty/request_flooder.h"
#include "testnet/faulty/transport_decorator.h"

namespace blockrelay::testnet {
namespace {

SharedBytes invert_last_byte(ByteSpan bytes) {
  Bytes altered(bytes.begin(), bytes.end());
  altered.back() ^= 0xff;
  return share_bytes(std::move(altered));
}

bool alters_block_data(NodeBehavior behavior) {
  return behavior != NodeBehavior::kCorrect && behavior != NodeBehavior::kFlood;
}

class FaultyTransport final : public TransportDecorator {
 public:
  FaultyTransport(std::unique_ptr<Transport> inner, const std::atomic<NodeBehavior>& behavior,
                  std::atomic<std::uint64_t>& action_count)
      : TransportDecorator(std::move(inner)), behavior_(behavior), action_count_(action_count) {}

  void remove_link(LinkId link_id) override {
    forger_.remove_link(link_id);
    flooder_.remove_link(link_id);
    TransportDecorator::remove_link(link_id);
  }

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    const NodeBehavior behavior = behavior_;
    if (continues_withheld_reply(link_id, message.bytes, behavior)) return;
    if (alters_block_data(behavior) &&
        (is_fetch_data_message(message.bytes) ||
         BaselineMessage{message.bytes.front()} == BaselineMessage::kPart)) {
      ++action_count_;
      if (behavior != NodeBehavior::kCorruptSymbols) return;
      message = invert_last_byte(message.bytes);
    }
    if (is_tree_message(message.bytes)) message = forger_.alter_tree_message(link_id, message);
    if (!flooder_.filter_sent_message(link_id, message.bytes)) return;
    TransportDecorator::send_message(link_id, channel, std::move(message));
  }

  bool fill_batch(TimePoint now, PacketBatch& batch) override {
    const NodeBehavior behavior = behavior_;
    for (auto& [link_id, message] : forger_.poll_tree_messages(behavior)) {
      if (makes_false_claims(behavior)) ++action_count_;
      TransportDecorator::send_message(link_id, Channel::kControl, std::move(message));
    }
    if (behavior == NodeBehavior::kFlood) {
      flooder_.set_target_block(forger_.get_latest_header());
      for (auto& [link_id, request] : flooder_.poll_requests(now, *this)) {
        ++action_count_;
        TransportDecorator::send_message(link_id, Channel::kControl, std::move(request));
      }
    } else {
      for (auto& [link_id, message] : flooder_.poll_engine_messages()) {
        TransportDecorator::send_message(link_id, Channel::kControl, std::move(message));
      }
    }
    const bool is_full = TransportDecorator::fill_batch(now, batch);
    if (makes_false_claims(behavior)) std::ranges::for_each(batch.get_packets(), understate_rtt);
    return is_full;
  }

  TimePoint get_next_deadline() const override {
    return std::min(TransportDecorator::get_next_deadline(),
                    behavior_ == NodeBehavior::kFlood ? flooder_.get_next_deadline() : kNoDeadline);
  }

 private:
  /// The rest of a reply is withheld even after the fault has ended, because it would be malformed.
  bool continues_withheld_reply(LinkId link_id, ByteSpan message, NodeBehavior behavior) {
    const bool is_withholding = behavior == NodeBehavior::kWithhold || makes_false_claims(behavior);
    if (!is_fetch_data_message(message)) return false;
    if (!is_withholding && withheld_replies_.empty()) return false;
    const auto part = std::get<FetchReplyPart>(parse_fetch_message(message));
    if (is_withholding) withheld_replies_.emplace(link_id, part.request_id);
    return !is_withholding && withheld_replies_.contains({link_id, part.request_id});
  }

  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    if (!flooder_.filter_received_message(link_id, message)) return;
    TransportDecorator::handle_message(now, link_id, message);
  }

  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override {
    const NodeBehavior behavior = behavior_;
    const auto filter = [&](OutgoingDatagram& datagram) {
      if (DatagramType{datagram.head.front()} != DatagramType::kSymbol) {
        if (forger_.alter_datagram(behavior, datagram)) ++action_count_;
        return true;
      }
      if (!alters_block_data(behavior) || forger_.should_deliver_symbol(behavior, datagram)) {
        return true;
      }
      ++action_count_;
      if (behavior == NodeBehavior::kCorruptSymbols) {
        datagram.tail = invert_last_byte(datagram.tail.bytes);
        return true;
      }
      return false;
    };
    return poll_filtered_datagrams(now, datagram_class, writable_links, run, filter);
  }

  ClaimForger forger_;
  RequestFlooder flooder_;
  std::set<std::pair<LinkId, std::uint64_t>> withheld_replies_;
  const std::atomic<NodeBehavior>& behavior_;
  std::atomic<std::uint64_t>& action_count_;
};

}  // namespace

std::unique_ptr<Transport> create_faulty_transport(std::unique_ptr<Transport> inner,
                                                   const std::atomic<NodeBehavior>& behavior,
                                                   std::atomic<std::uint64_t>& action_count) {
  return std::make_unique<FaultyTransport>(std::move(inner), behavior, action_count);
}

}  // namespace blockrelay::testnet
