// Remembers the addresses for which the node's NAT may have a mapping.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "peers/connector.h"

namespace blockrelay {

/// Passes every call on, and records its destination.
class ContactLog final : public Connector {
 public:
  explicit ContactLog(Connector& connector) : connector_(connector) {}

  /// Call regularly. An address is remembered for 2 to 4 minutes, which most NATs do not exceed.
  void advance_time(TimePoint now) {
    now_ = now;
    std::erase_if(attempts_,
                  [&](const Attempt& attempt) { return now - attempt.time > kAttemptLifetime; });
    if (now < rotation_time_) return;
    rotation_time_ = now + 2min;
    previous_contacts_ = std::exchange(contacts_, {});
  }
  void add_contact(const AddressRecord& address) {
    contacts_.emplace(address.ip_address, address.port);
  }
  bool contains_contact(const IpAddress& ip_address, std::uint16_t port) const {
    return contacts_.contains({ip_address, port}) ||
           previous_contacts_.contains({ip_address, port});
  }

  /// An attempt is a recent packet that has not led to a link. A Linux NAT without a firewall
  /// reserves the port at which it arrived. If its node then sends to this one, that flow and all
  /// later ones get another port, which the node does not know.
  struct Attempt {
    AddressRecord address;
    TimePoint time;
  };
  /// The latest is last.
  const std::vector<Attempt>& get_attempts() const { return attempts_; }
  void remove_attempt(const AddressRecord& address) {
    std::erase_if(attempts_, [&](const Attempt& attempt) { return attempt.address == address; });
  }

  void dial_peer(const PeerAddress& address) override {
    if (const auto ip_address = parse_ip_address(address.host))
      add_attempt({address.node_id, *ip_address, address.port});
    connector_.dial_peer(address);
  }
  void punch_hole(const AddressRecord& address, int ttl) override {
    add_attempt(address);
    connector_.punch_hole(address, ttl);
  }
  void send_probe(const AddressRecord& address) override {
    add_attempt(address);
    connector_.send_probe(address);
  }
  void close_link(LinkId link_id) override { connector_.close_link(link_id); }

 private:
  /// Linux keeps a flow without a reply for 30 s, and a dial sends for a few seconds.
  static constexpr Duration kAttemptLifetime = 35s;

  void add_attempt(const AddressRecord& address) {
    add_contact(address);
    remove_attempt(address);
    attempts_.push_back({address, now_});
  }

  Connector& connector_;
  TimePoint now_;
  std::vector<Attempt> attempts_;
  std::set<std::pair<IpAddress, std::uint16_t>> contacts_, previous_contacts_;
  TimePoint rotation_time_ = kDistantPast;
};

}  // namespace blockrelay
