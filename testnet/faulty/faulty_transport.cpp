#include "testnet/faulty/faulty_transport.h"

#include "fetch/messages.h"
#include "propagation/message_type.h"
#include "testnet/baselines/baseline_messages.h"
#include "testnet/faulty/transport_decorator.h"

namespace blockrelay::testnet {
namespace {

SharedBytes invert_last_byte(ByteSpan bytes) {
  Bytes altered(bytes.begin(), bytes.end());
  altered.back() ^= 0xff;
  return share_bytes(std::move(altered));
}

class FaultyTransport final : public TransportDecorator {
 public:
  FaultyTransport(std::unique_ptr<Transport> inner, const std::atomic<NodeBehavior>& behavior,
                  std::atomic<std::uint64_t>& action_count)
      : TransportDecorator(std::move(inner)), behavior_(behavior), action_count_(action_count) {}

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    const NodeBehavior behavior = behavior_;
    if (behavior != NodeBehavior::kCorrect &&
        (is_fetch_data_message(message.bytes) ||
         BaselineMessage{message.bytes.front()} == BaselineMessage::kPart)) {
      ++action_count_;
      if (behavior == NodeBehavior::kWithhold) return;
      message = invert_last_byte(message.bytes);
    }
    TransportDecorator::send_message(link_id, channel, std::move(message));
  }

 private:
  bool poll_datagram(TimePoint now, DatagramClass datagram_class, const LinkSet& writable_links,
                     OutgoingDatagram& datagram) override {
    const NodeBehavior behavior = behavior_;
    while (TransportDecorator::poll_datagram(now, datagram_class, writable_links, datagram)) {
      if (behavior == NodeBehavior::kCorrect ||
          DatagramType{datagram.head.front()} != DatagramType::kSymbol) {
        return true;
      }
      ++action_count_;
      if (behavior == NodeBehavior::kCorruptSymbols) {
        datagram.tail = invert_last_byte(datagram.tail.bytes);
        return true;
      }
      datagram = {};
    }
    return false;
  }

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
