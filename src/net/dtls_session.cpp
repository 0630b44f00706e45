#include "net/dtls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/time.h>

#include <algorithm>

#include "net/udp_socket.h"

namespace blockrelay {
namespace {

/// The interval is constant, so that a link returns soon after an outage. OpenSSL abandons a flight
/// after 12 retransmissions, which bounds their cost.
unsigned get_retransmission_interval_us(SSL*, unsigned) { return 300'000; }

}  // namespace

DtlsSession::DtlsSession(const DtlsContext& context, const NetworkPath& path,
                         const std::optional<NodeId>& expected_node_id)
    : context_(context),
      path_(path),
      expected_node_id_(expected_node_id),
      ssl_(SSL_new(context.ssl_context_.get()), SSL_free) {
  BIO* bio = ssl_ ? BIO_new(context.bio_method_.get()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mtu(ssl_.get(), kMaxUdpPayloadBytes);
  DTLS_set_timer_cb(ssl_.get(), get_retransmission_interval_us);
  if (is_client()) handle_ssl_failure(SSL_connect(ssl_.get()));
}

bool DtlsSession::accept_client_hello(const NetworkPath& path, ByteSpan record) {
  path_ = path;
  input_ = record;
  const std::unique_ptr<BIO_ADDR, void (*)(BIO_ADDR*)> address(BIO_ADDR_new(), BIO_ADDR_free);
  if (!address) throw std::bad_alloc();
  const bool has_cookie = DTLSv1_listen(ssl_.get(), address.get()) > 0;
  ERR_clear_error();
  return has_cookie;
}

bool DtlsSession::is_record_expected(const DtlsRecord& record) const {
  using enum DtlsHandshakeType;
  BLOCKRELAY_CHECK(state_ == State::kHandshaking);
  if (record.handshake_type == kHelloVerifyRequest) return is_unanswered_dial();
  if (is_unanswered_dial()) return false;
  if (record.is_encrypted && early_record_count_ == kMaxEarlyRecordCount) return false;
  if (record.echoed_client_random) return record.echoed_client_random == get_client_random();
  return !is_client() || has_server_hello_ || record.handshake_type == kServerHello ||
         (record.content_type == DtlsContentType::kAlert && !record.is_encrypted);
}

bool DtlsSession::is_cookie_outdated(const DtlsRecord& record) const {
  return record.handshake_type == DtlsHandshakeType::kHelloVerifyRequest && cookie_suffix_ &&
         !has_server_hello_ && cookie_suffix_ != get_record_suffix(record.bytes);
}

std::vector<Bytes> DtlsSession::compute_handshake_step(const DtlsRecord& record) {
  BLOCKRELAY_CHECK(state_ == State::kHandshaking);
  flight_.emplace();
  Bytes renumbered_record;
  input_ = record.bytes;
  if (record.handshake_type == DtlsHandshakeType::kHelloVerifyRequest) {
    cookie_suffix_ = get_record_suffix(record.bytes);
    // The record repeats the sequence number of its ClientHello, which may be an earlier dial's.
    // That number would mark a record of the server's next flight as replayed.
    renumbered_record = copy_with_zero_sequence_number(record);
    input_ = renumbered_record;
  }
  has_server_hello_ |= record.handshake_type == DtlsHandshakeType::kServerHello;
  early_record_count_ += record.is_encrypted;
  const int result = SSL_do_handshake(ssl_.get());
  input_ = {};
  if (result <= 0) {
    handle_ssl_failure(result);
  } else if (SSL_get_extms_support(ssl_.get()) != 1) {
    // The keys would not be bound to the certificates. OpenSSL reports this only at the end.
    send_close_notify();
    state_ = State::kClosed;
    close_reason_ = "the handshake lacks the extended master secret (RFC 7627)";
  } else {
    state_ = State::kEstablished;
    sent_suffixes_ = {};
    export_packet_keys();
  }
  return *std::exchange(flight_, std::nullopt);
}

void DtlsSession::export_packet_keys() {
  constexpr std::string_view kLabel = "EXPERIMENTAL blockrelay packet keys";
  std::array<PacketCipher::Key, 2> keys;  // The server's, then the client's.
  try {
    check_openssl_result(
        SSL_export_keying_material(ssl_.get(), reinterpret_cast<std::uint8_t*>(&keys), sizeof keys,
                                   kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1,
        "export the packet keys");
    packet_cipher_.emplace(keys[is_client()], keys[!is_client()], wire_version_);
  } catch (const std::exception& error) {
    state_ = State::kClosed;
    close_reason_ = error.what();
  }
  OPENSSL_cleanse(&keys, sizeof keys);
}

ByteSpan DtlsSession::decrypt_packet(MutableByteSpan record) {
  const bool is_too_long =
      record.size() > get_record_header_bytes(wire_version_) + kMaxPacketBytes + kRecordTagBytes;
  const ByteSpan packet = is_too_long ? ByteSpan() : packet_cipher_->decrypt_record(record);
  ++(packet.empty() ? rejected_record_count_ : key_use_count_);
  return packet;
}

void DtlsSession::encrypt_packet(MutableByteSpan record, DtlsContentType content_type) {
  ++key_use_count_;
  packet_cipher_->encrypt_packet(record, content_type);
  record_sent_suffix(record);
}

void DtlsSession::handle_ssl_record(ByteSpan record) {
  ++rejected_record_count_;
  input_ = record;
  std::array<std::uint8_t, kMaxUdpPayloadBytes> ignored_data;
  const int result = SSL_read(ssl_.get(), ignored_data.data(), ignored_data.size());
  input_ = {};
  if (result <= 0) handle_ssl_failure(result);
}

void DtlsSession::handle_ssl_failure(int result) {
  // A discarded record can leave an error in the queue, which SSL_get_error would report as fatal.
  const std::string reason = take_openssl_error();
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  state_ = State::kClosed;
  has_duplicate_key_ |= is_client() && reason.ends_with("certificate revoked");
  if (close_reason_.empty()) close_reason_ = reason;
  if (close_reason_.ends_with("no application protocol")) {
    close_reason_ = "the peer has another chain or wire version";
  }
}

void DtlsSession::send_close_notify() {
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void DtlsSession::send_datagram(ByteSpan datagram) {
  if (is_unanswered_dial()) client_hello_.assign(datagram.begin(), datagram.end());
  if (flight_) {
    flight_->emplace_back(datagram.begin(), datagram.end());
  } else {
    context_.send_datagram(path_, datagram);
  }
  while (const auto record = take_dtls_record(datagram)) {
    const DtlsContentType quotable_type = state_ == State::kHandshaking
                                              ? DtlsContentType::kHandshake
                                              : DtlsContentType::kApplicationData;
    if (record->is_encrypted && record->content_type == quotable_type) {
      record_sent_suffix(record->bytes);
    }
  }
}

void DtlsSession::record_sent_suffix(ByteSpan record) {
  sent_suffixes_[encrypted_record_count_++ % sent_suffixes_.size()] = get_record_suffix(record);
}

bool DtlsSession::has_sent_record(const RecordSuffix& suffix) const {
  return std::count(sent_suffixes_.begin(), sent_suffixes_.end(), suffix) > 0;
}

TimePoint DtlsSession::get_retransmission_time(TimePoint now) const {
  timeval timeout;
  if (DTLSv1_get_timeout(ssl_.get(), &timeout) != 1) return kNoDeadline;
  return now + std::chrono::seconds(timeout.tv_sec) + std::chrono::microseconds(timeout.tv_usec);
}

void DtlsSession::retransmit_expired_flight() {
  if (DTLSv1_handle_timeout(ssl_.get()) >= 0) return;
  state_ = State::kClosed;
  close_reason_ = take_openssl_error();
}

Hash DtlsSession::get_client_random() const {
  Hash random{};
  SSL_get_client_random(ssl_.get(), random.data(), random.size());
  return random;
}

}  // namespace blockrelay
