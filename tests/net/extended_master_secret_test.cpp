#include <openssl/ssl.h>

#include "tests/net/dtls_endpoint_fixture.h"

namespace {

/// Applied to the next SSL_CTX, as a host's openssl.cnf could.
std::uint64_t next_context_options = 0;

}  // namespace

// NOLINTBEGIN: the linker's --wrap option defines these names.
extern "C" SSL_CTX* __real_SSL_CTX_new(const SSL_METHOD* method);
extern "C" SSL_CTX* __wrap_SSL_CTX_new(const SSL_METHOD* method) {
  SSL_CTX* const context = __real_SSL_CTX_new(method);
  SSL_CTX_set_options(context, std::exchange(next_context_options, 0));
  return context;
}
// NOLINTEND

namespace blockrelay {
namespace {

TEST_F(DtlsEndpointTest, RefusesAPeerWithoutTheExtendedMasterSecret) {
  for (const bool is_client : {false, true}) {
    SCOPED_TRACE(is_client ? "client" : "server");
    EndpointHost& host = start_host(1);
    next_context_options = SSL_OP_NO_EXTENDED_MASTER_SECRET;
    EndpointHost& peer = start_host(2);
    (is_client ? host : peer).dial_host(is_client ? peer : host);
    deliver_datagrams();
    EXPECT_EQ(host.link_up_count, 0U);
    EXPECT_EQ(host.endpoint.get_failed_handshake_count(), 1U);
  }
}

}  // namespace
}  // namespace blockrelay
