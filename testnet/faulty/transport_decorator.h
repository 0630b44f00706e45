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
  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id,
                WireVersion wire_version) override {
    inner_->add_link(now, link_id, subnet_id, wire_version);
  }
  void set_link_protocol(LinkId link_id, LinkProtocol protocol) override {
    inner_->set_link_protocol(link_id, protocol);
  }
  void set_link_provisional(LinkId link_id, bool is_provisional) override {
    inner_->set_link_provisional(link_id, is_provisional);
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
  bool is_downlink_saturated(TimePoint now) const override {
    return inner_->is_downlink_saturated(now);
  }
  std::optional<double> find_downlink_capacity(TimePoint now) const override {
    return inner_->find_downlink_capacity(now);
  }
  Duration get_bulk_duration() const override { return inner_->get_bulk_duration(); }
  void start_block() override { inner_->start_block(); }
  const HostLoad& get_host_load() const override { return inner_->get_host_load(); }
  void add_scheduling_delay(TimePoint now, Duration delay) override {
    inner_->add_scheduling_delay(now, delay);
  }
  void handle_packets(TimePoint now, TimePoint arrival_time, LinkId link_id,
                      std::span<const ByteSpan> packets) override {
    inner_->handle_packets(now, arrival_time, link_id, packets);
  }
  bool fill_batch(TimePoint now, PacketBatch& batch) override {
    return inner_->fill_batch(now, batch);
  }
  TimePoint get_next_deadline() const override { return inner_->get_next_deadline(); }
  bool is_deadline_exact() const override { return inner_->is_deadline_exact(); }
  void handle_backpressure() override { inner_->handle_backpressure(); }
  void charge_upload(TimePoint now, std::size_t wire_bytes) override {
    inner_->charge_upload(now, wire_bytes);
  }

 protected:
  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override {
    listener_->handle_message(now, link_id, message);
  }
  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override {
    listener_->handle_datagrams(now, link_id, datagrams);
  }
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override {
    listener_->handle_datagram_loss(now, link_id, tag);
  }
  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override {
    return listener_->poll_datagrams(now, datagram_class, writable_links, run);
  }
  /// Like poll_datagrams, but filter may alter each datagram, and drops it by returning false.
  std::size_t poll_filtered_datagrams(TimePoint now, DatagramClass datagram_class,
                                      const LinkSet& writable_links,
                                      std::span<OutgoingDatagram> run, auto filter) {
    while (const std::size_t count =
               listener_->poll_datagrams(now, datagram_class, writable_links, run)) {
      std::size_t kept_count = 0;
      for (std::size_t index = 0; index < count; ++index) {
        if (!filter(run[index])) {
          run[index] = {};
        } else if (kept_count++ != index) {
          std::swap(run[kept_count - 1], run[index]);
        }
      }
      if (kept_count > 0) return kept_count;
    }
    return 0;
  }

 private:
  std::unique_ptr<Transport> inner_;
  TransportListener* listener_ = nullptr;
};

}  // namespace blockrelay::testnet
