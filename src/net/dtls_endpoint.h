// All DTLS sessions of a node.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/logger.h"
#include "net/dtls_record.h"
#include "net/dtls_session.h"
#include "net/handshake_budget.h"
#include "peers/connector.h"

namespace blockrelay {

/// Routes records to sessions by remote address, and turns completed handshakes into links.
/// - An address has at most one link and one handshake. The link survives until the handshake
///   completes. Rationale: a restarted peer reconnects at once, and a forged record changes
///   nothing.
/// - A node ID has at most one link. A new link replaces the old one, unless that is alive and the
///   ID has just changed its address twice. Rationale: two nodes with one key would replace each
///   other's links for ever.
/// - A new handshake replaces a link before its keys reach their usage limit. Whichever end starts
///   it, a link that replaces one with the same node ID and address keeps its direction.
/// - If both nodes dial, the one with the lower node ID stays the client, unless its dial is
///   still unanswered.
/// - A dial starts again if the server shows that it has lost the handshake.
/// - On a link of wire version 3, a record from an unknown address is accepted if one of the links'
///   keys authenticates it. The link moves there once that address has answered a challenge.
///   Rationale: otherwise a peer could direct the link's traffic at any host.
/// - The end that has dialled over TCP challenges the same port over UDP from time to time, and an
///   answer moves the link there. No link moves to TCP.
/// - While an address does not answer, a dial is also tried from a temporary port. Rationale: a
///   router may forward the flow from the listening port to a host that no longer exists, for as
///   long as dials keep its connection-tracking entry alive.
/// - If several node IDs are dialled at one address, the certificate that fails one dial selects
///   the next. Rationale: an outdated ID must not occupy the address's only handshake.
/// - Application data without a session is answered with an unknown-session alert, which starts a
///   handshake. The alert is not authenticated, so it must quote a recently sent record, and an
///   authentic packet within kLostSessionTimeout cancels it.
/// Thread safety: one thread.
class DtlsEndpoint {
 public:
  /// Beyond half of this count, each subnet may have only one pending inbound handshake.
  static constexpr std::size_t kMaxInboundHandshakeCount = 256;
  /// A dial has this long to be answered, and as long again to complete, so a client expires before
  /// its server. The value is below the 3.9 s after which OpenSSL abandons a flight.
  static constexpr Duration kHandshakeTimeout = 3'800ms;
  /// No inbound handshake starts while a step has waited this long for the executor. Rationale: a
  /// longer queue would make every handshake time out after it has cost its computation.
  static constexpr Duration kMaxStepDelay = 150ms;
  /// Dials that are at most 1 s apart therefore leave no interval without a ClientHello.
  static constexpr Duration kDialRenewalAge = 2'500ms;
  /// Exceeds the time by which a running peer delays its acknowledgement of the quoted record.
  static constexpr Duration kLostSessionTimeout = 80ms;
  /// Two nodes' dials count as simultaneous within this interval.
  static constexpr Duration kSimultaneousDialInterval = 1s;

  /// The silence of an address after which dials also use a temporary port, and their interval.
  static constexpr Duration kTemporaryPortInterval = 10s;

  /// Two keepalive intervals and a round trip. A longer one delays a node that has really moved.
  static constexpr Duration kLiveLinkTimeout = 2'500ms;
  /// Exceeds the redial interval of a peer that has lost its link.
  static constexpr Duration kAddressChangeInterval = 60s;
  /// A cookie proves its address for one to two intervals.
  static constexpr Duration kCookieRenewalInterval = 5min;
  /// RFC 9325, section 4.4, permits 2^24.5 records for each AES-GCM key.
  static constexpr std::uint64_t kMaxKeyUseCount = 1 << 24;

  /// Calls run on any thread, and then complete on the endpoint's thread. Neither may run after the
  /// endpoint's end.
  using HandshakeExecutor =
      std::function<void(std::function<void()> run, std::function<void(TimePoint now)> complete)>;

  /// The references must outlive this object.
  DtlsEndpoint(DtlsContext& context, LinkListener& listener, Logger& logger,
               HandshakeExecutor execute_step, std::uint64_t max_key_use_count = kMaxKeyUseCount)
      : context_(context),
        listener_(listener),
        logger_(logger),
        execute_step_(std::move(execute_step)),
        max_key_use_count_(max_key_use_count) {}

  /// Returns true if node_id has a link. For kAnyNodeId, returns true if a link's node is known to
  /// have the host and port of address, over either protocol. A dial would replace that link.
  bool is_connected(const SocketAddress& address, const NodeId& node_id) const;
  /// Does nothing if is_connected. If address has a pending handshake other than an unanswered dial
  /// of at least kDialRenewalAge, dials only if that finds node_id unexpectedly.
  void dial_peer(TimePoint now, const SocketAddress& address, const NodeId& node_id);
  /// Notifies the peer. Ignores an unused link_id.
  void close_link(LinkId link_id);
  void close_all_links();
  bool is_link_open(LinkId link_id) const;
  bool has_link(const SocketAddress& address) const { return find_link(address).has_value(); }
  /// Ends the link and the handshake of a TCP address.
  void handle_connection_close(const SocketAddress& address);
  /// Returns true if a link or an answered handshake has NetworkPath::has_temporary_port.
  bool is_temporary_port_used() const;
  /// The next three functions require an open link.
  WireVersion get_wire_version(LinkId link_id) const {
    return get_open_link(link_id).session->get_wire_version();
  }
  const NetworkPath& get_path(LinkId link_id) const {
    return get_open_link(link_id).session->get_path();
  }
  /// See PacketCipher::encrypt_packet. The caller sends record as one datagram.
  void encrypt_packet(LinkId link_id, MutableByteSpan record);

  /// Decrypts the datagrams in place, and passes consecutive packets to the listener together.
  void handle_datagrams(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                        std::span<const MutableByteSpan> datagrams);
  void handle_datagram(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                       Bytes datagram) {
    handle_datagrams(now, arrival_time, path, std::array{MutableByteSpan(datagram)});
  }
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

  std::size_t get_pending_handshake_count() const { return handshakes_.size(); }
  /// Excludes the dials that were never answered.
  std::uint64_t get_failed_handshake_count() const { return failed_handshake_count_; }
  std::uint64_t get_duplicate_key_count() const { return duplicate_key_count_; }

 private:
  /// Exceeds a flight and the first packets that follow it.
  static constexpr std::size_t kMaxWaitingRecordCount = 32;

  struct HandshakeStep {
    TimePoint start_time;
    Bytes record;
    std::vector<Bytes> flight;
    /// Those that have arrived from the same address during the step.
    std::vector<std::tuple<TimePoint, NetworkPath, Bytes>> waiting_records;
  };
  struct Handshake {
    std::unique_ptr<DtlsSession> session;
    TimePoint start_time;
    /// A handshake that restores a lost session keeps the direction of that session's link.
    bool is_outbound = false;
    /// The time from which this dial gives way to the peer's simultaneous dial.
    TimePoint yield_time = kNoDeadline;
    bool was_answered = false;
    /// Until this expires, the executor uses session.
    std::weak_ptr<HandshakeStep> running_step;
    /// The IDs whose dials this handshake has suppressed.
    std::set<NodeId> waiting_node_ids;
  };
  struct Link {
    std::unique_ptr<DtlsSession> session;
    TimePoint start_time;
    bool is_outbound = false;
    LinkId link_id = 0;
    /// Set if an unknown-session alert has arrived since the last authentic packet.
    TimePoint redial_time = kNoDeadline;
    TimePoint last_packet_time = start_time;
    /// Consecutive replacements from another address, each within kAddressChangeInterval.
    int address_change_count = 0;
    /// The UDP form of the addresses at which dials of kAnyNodeId have reached this node.
    std::set<SocketAddress> seed_addresses;
    /// The key use count at which the next attempt to renew the keys starts.
    std::uint64_t renewal_use_count = 0;
    /// The path that has been challenged with path_nonce.
    std::optional<NetworkPath> new_path;
    std::array<std::uint8_t, 8> path_nonce{};
    TimePoint next_challenge_time = kDistantPast;
    TimePoint udp_attempt_time = start_time;
  };

  void handle_unknown_session_alert(TimePoint now, const SocketAddress& address,
                                    const RecordSuffix& suffix);
  /// Returns true if the record must wait for a handshake step, and keeps a copy.
  bool defer_record(TimePoint arrival_time, const NetworkPath& path, ByteSpan record);
  void handle_packet_record(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                            MutableByteSpan record);
  /// Returns false unless record belongs to a link that has another address.
  bool handle_moved_record(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                           ByteSpan record);
  void challenge_path(TimePoint now, Link& link, const NetworkPath& path);
  /// Returns the time of the link's next attempt.
  TimePoint try_udp_path(TimePoint now, Link& link);
  void handle_path_message(Link& link, const NetworkPath& path, ByteSpan message);
  void send_path_message(Link& link, const NetworkPath& path, std::uint8_t type, ByteSpan nonce);
  void deliver_packets(TimePoint arrival_time);
  void route_ssl_record(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                        const DtlsRecord& record);
  const Link& get_open_link(LinkId link_id) const;
  /// Schedules a timeout if the keys are due for renewal.
  void check_key_use(const Link& link);
  void renew_expired_cookie_secrets(TimePoint now);
  std::vector<NodeId> find_duplicate_node_ids(TimePoint now,
                                              const SocketAddress& new_address) const;
  bool has_answered_dial(TimePoint now, const NodeId& node_id) const;
  /// Starts the handshakes that restore or renew links. Returns the next deadline.
  TimePoint redial_due_links(TimePoint now);
  void handle_client_hello(TimePoint now, const NetworkPath& path, const DtlsRecord& record);
  bool admit_handshake(TimePoint now, const SocketAddress& address);
  void start_handshake(TimePoint now, std::unique_ptr<DtlsSession> session, bool is_outbound);
  void try_temporary_port(TimePoint now, const DtlsSession& session);
  void restart_dial(Handshake& handshake);
  void start_waiting_dial(TimePoint now, const Handshake& failed_handshake);
  /// Returns false if no handshake expects the record.
  bool handle_handshake_record(TimePoint now, const NetworkPath& path, const DtlsRecord& record);
  void advance_handshake(TimePoint now, const SocketAddress& address, const DtlsRecord& record);
  void complete_handshake_step(TimePoint now, const SocketAddress& address,
                               const HandshakeStep& step);
  void report_handshake_failure(const DtlsSession& session);
  void add_link(TimePoint now, std::unique_ptr<DtlsSession> session, bool is_outbound);
  std::unique_ptr<DtlsSession> remove_link(LinkId link_id);
  /// Removes the link and reports its end.
  void end_link(LinkId link_id, std::string reason);
  std::optional<LinkId> find_link(const SocketAddress& address) const;
  std::optional<LinkId> find_link(const NodeId& node_id) const;

  DtlsContext& context_;
  LinkListener& listener_;
  Logger& logger_;
  HandshakeExecutor execute_step_;
  const std::uint64_t max_key_use_count_;
  HandshakeBudget handshake_budget_;
  TokenBucket trial_budget_;
  TimePoint cookie_renewal_time_ = kDistantPast;
  std::array<Link, kMaxLinkCount> links_;
  /// A linear search of a dozen entries touches fewer cache lines than a tree.
  std::vector<std::pair<SocketAddress, LinkId>> link_ids_;
  /// The decrypted packets that the listener has not received yet, and their link.
  std::vector<ByteSpan> packets_;
  LinkId packet_link_id_ = 0;
  std::map<SocketAddress, Handshake> handshakes_;
  struct SilentAddress {
    TimePoint next_attempt_time, last_dial_time;
  };
  /// The addresses that have not answered their recent dials.
  std::map<SocketAddress, SilentAddress> silent_addresses_;
  /// Those of the latest inbound handshakes. A late duplicate must not start a second session,
  /// which would receive the client's reply to the first.
  std::deque<Hash> admitted_client_randoms_;
  /// Answers every ClientHello until one has a valid cookie.
  std::unique_ptr<DtlsSession> listening_session_;
  TimePoint next_deadline_ = kNoDeadline;
  std::uint64_t failed_handshake_count_ = 0;
  std::uint64_t duplicate_key_count_ = 0;
};

}  // namespace blockrelay
