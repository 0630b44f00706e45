// OpenSSL's configuration and callbacks.
#include <fmt/core.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/best_effort.h"
#include "base/input_error.h"
#include "crypto/signature.h"
#include "net/dtls_session.h"
#include "net/udp_socket.h"

namespace blockrelay {
namespace {

/// Bounds the reassembly buffer of a handshake message. A node's certificate has about 260 bytes.
constexpr long kMaxCertificateListBytes = 2048;

/// Only the public key has a meaning, so the other fields are constants.
std::shared_ptr<X509> create_certificate(const NodeKey& key) {
  std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509* x509 = certificate.get();
  X509_NAME* name = X509_get_subject_name(x509);
  const ByteSpan common_name = to_byte_span("blockrelay");
  check_openssl_result(
      X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, common_name.data(), common_name.size(),
                                 -1, 0) &&
          X509_set_issuer_name(x509, name) && ASN1_INTEGER_set(X509_get_serialNumber(x509), 1) &&
          ASN1_TIME_set(X509_getm_notBefore(x509), 0) &&
          ASN1_TIME_set_string(X509_getm_notAfter(x509), "99991231235959Z") &&
          X509_set_pubkey(x509, key.get()) && X509_sign(x509, key.get(), EVP_sha256()),
      "create the certificate");
  return certificate;
}

std::string format_protocol_name(const Hash& chain_id, int wire_version) {
  return fmt::format("blockrelay/{}/{}", wire_version, to_hex(chain_id));
}

/// OpenSSL has checked the syntax of list.
std::string quote_first_protocol(ByteSpan list) {
  return quote_text(std::string(list.begin() + 1, list.begin() + 1 + list[0]));
}

}  // namespace

struct DtlsCallbacks {
  static DtlsSession& get_session(BIO* bio) {
    return *static_cast<DtlsSession*>(BIO_get_data(bio));
  }
  static DtlsSession& get_session(SSL* ssl) { return get_session(SSL_get_rbio(ssl)); }

  static int read_record(BIO* bio, char* output, int output_bytes) {
    const ByteSpan record = std::exchange(get_session(bio).input_, {});
    BIO_clear_retry_flags(bio);
    if (record.empty() || std::cmp_greater(record.size(), output_bytes)) {
      BIO_set_retry_read(bio);
      return -1;
    }
    std::copy(record.begin(), record.end(), reinterpret_cast<std::uint8_t*>(output));
    return record.size();
  }

  static int write_datagram(BIO* bio, const char* input, int input_bytes) {
    const ByteSpan datagram = to_byte_span({input, static_cast<std::size_t>(input_bytes)});
    if (datagram.size() > kMaxUdpPayloadBytes) return -1;
    get_session(bio).send_datagram(datagram);
    return input_bytes;
  }

  static long control_bio(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH; }

  static bool compute_cookie(const DtlsSession& session, const Hash& secret,
                             unsigned char* cookie) {
    static_assert(std::has_unique_object_representations_v<SocketAddress>);
    return HMAC(EVP_sha256(), secret.data(), secret.size(),
                reinterpret_cast<const unsigned char*>(&session.path_.remote_address),
                sizeof(SocketAddress), cookie, nullptr) != nullptr;
  }

  static int generate_cookie(SSL* ssl, unsigned char* cookie, unsigned* cookie_bytes) {
    const DtlsSession& session = get_session(ssl);
    const std::lock_guard lock(session.context_.cookie_mutex_);
    *cookie_bytes = sizeof(Hash);
    return compute_cookie(session, session.context_.cookie_secrets_[0], cookie);
  }

  static int verify_cookie(SSL* ssl, const unsigned char* cookie, unsigned cookie_bytes) {
    const DtlsSession& session = get_session(ssl);
    const std::lock_guard lock(session.context_.cookie_mutex_);
    return std::ranges::any_of(session.context_.cookie_secrets_, [&](const Hash& secret) {
      Hash expected_cookie;
      return cookie_bytes == expected_cookie.size() &&
             compute_cookie(session, secret, expected_cookie.data()) &&
             CRYPTO_memcmp(cookie, expected_cookie.data(), cookie_bytes) == 0;
    });
  }

  /// Nothing else in a ServerHello shows which ClientHello it answers.
  static int generate_session_id(SSL* ssl, unsigned char* session_id, unsigned* session_id_bytes) {
    *session_id_bytes = SSL_get_client_random(ssl, session_id, *session_id_bytes);
    return 1;
  }

  static int select_protocol(SSL* ssl, const unsigned char** selection,
                             unsigned char* selection_bytes, const unsigned char* offer,
                             unsigned offer_bytes, void*) {
    DtlsSession& session = get_session(ssl);
    const Bytes& local_list = session.context_.protocol_list_;
    if (SSL_select_next_proto(const_cast<unsigned char**>(selection), selection_bytes,
                              local_list.data(), local_list.size(), offer,
                              offer_bytes) == OPENSSL_NPN_NEGOTIATED) {
      return SSL_TLSEXT_ERR_OK;
    }
    try_allocating([&] {
      session.close_reason_ =
          fmt::format("the peer has another chain or wire version: protocol={}, expected {}",
                      quote_first_protocol({offer, offer_bytes}), quote_first_protocol(local_list));
    });
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static WireVersion get_negotiated_version(SSL* ssl) {
    const DtlsContext& context = get_session(ssl).context_;
    const unsigned char* protocol = nullptr;
    unsigned protocol_bytes = 0;
    SSL_get0_alpn_selected(ssl, &protocol, &protocol_bytes);
    WireVersion version = context.offer_.max_version;
    for (ByteSpan list = context.protocol_list_; !list.empty(); list = list.subspan(1 + list[0])) {
      if (std::ranges::equal(list.subspan(1, list[0]), ByteSpan(protocol, protocol_bytes)))
        return version;
      --version;
    }
    throw InputError("the peer named no supported chain and wire version");
  }

  /// Replaces chain verification. OpenSSL still checks that the peer has the private key.
  static int verify_certificate(X509_STORE_CTX* store, void*) {
    auto* ssl =
        static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
    DtlsSession& session = get_session(ssl);
    try {
      session.wire_version_ = get_negotiated_version(ssl);
      const EVP_PKEY* key = X509_get0_pubkey(X509_STORE_CTX_get0_cert(store));
      if (key == nullptr || !is_p256_key(*key)) throw InputError("the peer's key is not P-256");
      session.peer_node_id_ = compute_node_id(*key);
      if (session.is_client() && session.expected_node_id_ != kAnyNodeId &&
          session.peer_node_id_ != session.expected_node_id_) {
        throw InputError(fmt::format("the peer has node_id={}, expected {}",
                                     to_hex(session.peer_node_id_),
                                     to_hex(*session.expected_node_id_)));
      }
      if (std::ranges::count(session.duplicate_node_ids_, session.peer_node_id_) == 0) return 1;
      session.has_duplicate_key_ = true;
      X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
      return 0;
    } catch (const std::exception& error) {
      // An exception that passed through OpenSSL would leak its allocations.
      try_allocating([&] { session.close_reason_ = error.what(); });
      X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
      return 0;
    }
  }
};

DtlsContext::DtlsContext(const NodeKey& key, const ProtocolOffer& offer,
                         DatagramSender send_datagram)
    : node_id_(compute_node_id(*key)),
      offer_(offer),
      send_datagram_(std::move(send_datagram)),
      bio_method_(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "blockrelay"), BIO_meth_free),
      ssl_context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  // A server selects the first of its own names that the client offers.
  for (int version = offer.max_version; version >= offer.min_version; --version) {
    const std::string name = format_protocol_name(offer.chain_id, version);
    protocol_list_.push_back(name.size());
    protocol_list_.insert(protocol_list_.end(), name.begin(), name.end());
  }
  for (Hash& secret : cookie_secrets_) fill_random_bytes(secret);
  check_openssl_result(bio_method_ && ssl_context_, "create the DTLS context");
  BIO_meth_set_read(bio_method_.get(), DtlsCallbacks::read_record);
  BIO_meth_set_write(bio_method_.get(), DtlsCallbacks::write_datagram);
  BIO_meth_set_ctrl(bio_method_.get(), DtlsCallbacks::control_bio);

  SSL_CTX* context = ssl_context_.get();
  check_openssl_result(SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION) &&
                           SSL_CTX_set_max_proto_version(context, DTLS1_2_VERSION) &&
                           SSL_CTX_set_cipher_list(context, "ECDHE-ECDSA-AES128-GCM-SHA256") &&
                           SSL_CTX_set1_groups_list(context, "P-256") &&
                           SSL_CTX_use_certificate(context, create_certificate(key).get()) &&
                           SSL_CTX_use_PrivateKey(context, key.get()),
                       "configure DTLS");
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // A server sends a session ID, but stores no session, so none can be resumed.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_SERVER | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_set_generate_session_id(context, DtlsCallbacks::generate_session_id);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, DtlsCallbacks::verify_certificate, nullptr);
  SSL_CTX_set_cookie_generate_cb(context, DtlsCallbacks::generate_cookie);
  SSL_CTX_set_cookie_verify_cb(context, DtlsCallbacks::verify_cookie);
  SSL_CTX_set_alpn_protos(context, protocol_list_.data(), protocol_list_.size());
  SSL_CTX_set_alpn_select_cb(context, DtlsCallbacks::select_protocol, nullptr);
}

void DtlsContext::renew_cookie_secret() {
  const std::lock_guard lock(cookie_mutex_);
  cookie_secrets_[1] = cookie_secrets_[0];
  fill_random_bytes(cookie_secrets_[0]);
}

}  // namespace blockrelay
