// One DTLS 1.2 association, on top of OpenSSL.
#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "net/dtls_record.h"
#include "net/node_key.h"
#include "net/packet_cipher.h"
#include "net/socket_address.h"
#include "transport/transport.h"

struct bio_method_st;

namespace blockrelay {

/// ALPN carries blockrelay/VERSION/CHAIN_ID for each version of the range, the highest first.
struct ProtocolOffer {
  Hash chain_id{};
  WireVersion min_version = kMinWireVersion, max_version = kMaxWireVersion;
};

/// The state that all sessions of a node share. Thread safety: one thread, with its sessions,
/// except for DtlsSession::compute_handshake_step.
class DtlsContext {
 public:
  using DatagramSender = std::function<void(const NetworkPath& path, ByteSpan datagram)>;

  /// Both ends must offer the same chain and a common version.
  /// send_datagram receives at most kMaxUdpPayloadBytes, and must not call back into a session.
  DtlsContext(const NodeKey& key, const ProtocolOffer& offer, DatagramSender send_datagram);

  /// A cookie is accepted until the second call after it was issued.
  void renew_cookie_secret();

  const NodeId& get_node_id() const { return node_id_; }
  void send_datagram(const NetworkPath& path, ByteSpan datagram) const {
    send_datagram_(path, datagram);
  }

 private:
  friend class DtlsSession;
  friend struct DtlsCallbacks;

  NodeId node_id_;
  ProtocolOffer offer_;
  /// The ALPN form of the offer: the length and the text of each name.
  Bytes protocol_list_;
  DatagramSender send_datagram_;
  mutable std::mutex cookie_mutex_;
  /// The current secret, then the previous one.
  std::array<Hash, 2> cookie_secrets_{};
  std::shared_ptr<bio_method_st> bio_method_;
  std::shared_ptr<SSL_CTX> ssl_context_;
};

class DtlsSession {
 public:
  enum class State { kHandshaking, kEstablished, kClosed };

  /// OpenSSL keeps up to 100 encrypted records that precede their key, each in a 16 KiB buffer.
  static constexpr std::size_t kMaxEarlyRecordCount = 8;

  /// With expected_node_id, which may be kAnyNodeId, this is a client, which sends its first flight
  /// at once. Otherwise it is a server, which starts with accept_client_hello. context must outlive
  /// this object.
  DtlsSession(const DtlsContext& context, const NetworkPath& path,
              const std::optional<NodeId>& expected_node_id);
  DtlsSession(const DtlsSession&) = delete;

  /// Returns true if record has the cookie of its source address; continue with an empty step.
  /// Otherwise replies with that cookie and keeps no state, so the session can serve any next call.
  bool accept_client_hello(const NetworkPath& path, ByteSpan record);
  /// Returns false for a record that must belong to another handshake with the same address.
  /// Rationale: records do not name their handshake, and OpenSSL would buffer and use this one.
  /// Also applies kMaxEarlyRecordCount.
  bool is_record_expected(const DtlsRecord& record) const;
  /// Returns whether record replaces this client's cookie, as it does after the server's restart.
  bool is_cookie_outdated(const DtlsRecord& record) const;
  /// Advances the handshake. Unlike all other functions, it may run on another thread, during which
  /// only is_client, get_path, get_peer_node_id and is_unanswered_dial may be called on a client.
  /// A HelloVerifyRequest, which is cheap, changes the last of these. Returns the datagrams to
  /// send.
  std::vector<Bytes> compute_handshake_step(const DtlsRecord& record);
  /// Returns an empty span unless record is new and authentic. See PacketCipher.
  ByteSpan decrypt_packet(MutableByteSpan record);
  void encrypt_packet(MutableByteSpan record,
                      DtlsContentType content_type = DtlsContentType::kPacket);
  /// These two look only at the unauthenticated sequence number.
  bool is_sequence_plausible(ByteSpan record) const {
    return std::cmp_less_equal(std::abs(packet_cipher_->get_sequence_gap(record)),
                               PacketCipher::kReplayWindowSize);
  }
  bool is_sequence_newest(ByteSpan record) const {
    return packet_cipher_->get_sequence_gap(record) >= 0;
  }
  /// Takes an established session's other records: alerts and repeated handshake messages.
  void handle_ssl_record(ByteSpan record);
  void send_close_notify();
  /// The handshake refuses a peer with one of node_ids, and tells it that its key is in use.
  void set_duplicate_node_ids(std::vector<NodeId> node_ids) {
    duplicate_node_ids_ = std::move(node_ids);
  }
  /// Returns whether a recently sent packet, or during the handshake a Finished message, ends with
  /// suffix.
  bool has_sent_record(const RecordSuffix& suffix) const;

  /// OpenSSL times its retransmissions with the wall clock.
  TimePoint get_retransmission_time(TimePoint now) const;
  void retransmit_expired_flight();

  State get_state() const { return state_; }
  bool is_client() const { return expected_node_id_.has_value(); }
  const NetworkPath& get_path() const { return path_; }
  void set_path(const NetworkPath& path) { path_ = path; }
  /// Requires an unanswered dial.
  ByteSpan get_client_hello() const { return client_hello_; }
  /// Authenticated once established. Until then, a client returns the expected ID.
  const NodeId& get_peer_node_id() const {
    return is_client() ? *expected_node_id_ : peer_node_id_;
  }
  /// Requires an established session.
  WireVersion get_wire_version() const { return wire_version_; }
  /// Makes get_peer_node_id return the presented ID. Requires an established session.
  void pin_peer_node_id() {
    if (is_client()) expected_node_id_ = peer_node_id_;
  }
  /// Returns the ID in the peer's certificate, or zeros. It is unauthenticated until established.
  const NodeId& get_presented_node_id() const { return peer_node_id_; }
  /// Returns the number of records that the keys have protected. A rejected record counts as 1/16,
  /// because RFC 9325 permits 2^28 of those.
  std::uint64_t get_key_use_count() const { return key_use_count_ + rejected_record_count_ / 16; }
  /// Returns whether either end refused the handshake because two nodes share a key.
  bool has_duplicate_key() const { return has_duplicate_key_; }
  /// Returns the ClientHello's random value, which identifies the handshake.
  Hash get_client_random() const;
  /// Explains the state kClosed.
  const std::string& get_close_reason() const { return close_reason_; }
  bool is_unanswered_dial() const { return is_client() && !cookie_suffix_; }

 private:
  friend struct DtlsCallbacks;

  void send_datagram(ByteSpan datagram);
  void export_packet_keys();
  void record_sent_suffix(ByteSpan record);
  void handle_ssl_failure(int result);

  const DtlsContext& context_;
  NetworkPath path_;
  std::optional<NodeId> expected_node_id_;
  NodeId peer_node_id_{};
  WireVersion wire_version_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  /// The record that OpenSSL reads next.
  ByteSpan input_;
  /// Collects the output of compute_handshake_step.
  std::optional<std::vector<Bytes>> flight_;
  /// Replaces libssl for application data. Present once established.
  std::optional<PacketCipher> packet_cipher_;
  /// A ring buffer. It can be small, because a sender stops when its packets are not acknowledged.
  std::array<std::optional<RecordSuffix>, 16> sent_suffixes_;
  std::size_t encrypted_record_count_ = 0;
  State state_ = State::kHandshaking;
  /// These two are a client's progress. The first is the end of its HelloVerifyRequest.
  std::optional<RecordSuffix> cookie_suffix_;
  bool has_server_hello_ = false;
  Bytes client_hello_;
  std::size_t early_record_count_ = 0;
  std::uint64_t key_use_count_ = 0;
  std::uint64_t rejected_record_count_ = 0;
  std::vector<NodeId> duplicate_node_ids_;
  bool has_duplicate_key_ = false;
  std::string close_reason_;
};

}  // namespace blockrelay
