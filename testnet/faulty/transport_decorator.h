// A base class for observing or altering what passes between the protocol and its transport.
#pragma once

#include "transport/transport.h"

namespace blockrelay::testnet {

/// Forwards every call unchanged, in both directions.
class TransportDecorator : public Transport, protected TransportListener {
 public:
  explicit TransportDecorator(std::unique_ptr<Transport> inner) : inner_(std::move(inner)) {}

  void set_listener(TransportListener& listener) override {
    listener_ = &listener;
    inner_->set_listener(*this);
  }
  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id) override {
    inner_->add_link(now, link_id, subnet_id);
  }
  void remove_link(LinkId link_id) override { inner_->remove_link(link_id); }
  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    inner_->send_message(link_id, channel, std::move(message));
  }
  std::size_t get_queued_bytes(LinkId link_id, Channel channel) const override {
    return inner_->get_queued_bytes(link_id, channel);
  }
  std::size_t get_unsent_bytes(LinkId link_id, Channel channel) const override {
    return inner_->get_unsent_bytes(link_id, channel);
  }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return inner_->get_link_statistics(link_id);
  }
  double get_uplink_rate() const override { return inner_->get_uplink_rate(); }
  void handle_packet(TimePoint now, TimePoint arrival_time, LinkId link_id,
                     ByteSpan packet) override {
    inner_->handle_packet(now, arrival_time, link_id, packet);
  }
  bool poll_packet(TimePoint now, OutgoingPacket& packet) override {
    return inner_->poll_packet(now, packet);
  }
  TimePoint get_next_deadline() const override { return inner_->get_next_deadline(); }
  void handle_backpressure(TimePoint now) override { inner_->handle_backpressure(now); }

 protected:
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    listener_->handle_message(now, link_id, message);
  }
  void handle_datagram(TimePoint now, LinkId link_id, ByteSpan datagram) override {
    listener_->handle_datagram(now, link_id, datagram);
  }
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override {
    listener_->handle_datagram_loss(now, link_id, tag);
  }
  bool poll_datagram(TimePoint now, DatagramClass datagram_class, const LinkSet& writable_links,
                     OutgoingDatagram& datagram) override {
    return listener_->poll_datagram(now, datagram_class, writable_links, datagram);
  }

 private:
  std::unique_ptr<Transport> inner_;
  TransportListener* listener_ = nullptr;
};

}  // namespace blockrelay::testnet
