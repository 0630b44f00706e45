#include <gtest/gtest.h>
#include <netinet/in.h>

#include "api/http_exchange.h"
#include "net/socket.h"

namespace blockrelay {
namespace {

TEST(HttpExchange, AcceptedLargeBodyGetsALargeSocketBufferAndIsReadWithoutDelay) {
  const UniqueDescriptor listener =
      listen_on_tcp_socket("listen", {make_ipv4_address(INADDR_LOOPBACK)});
  sockaddr_storage address;
  const socklen_t address_bytes = to_native_address(get_bound_address(listener), AF_INET, address);
  const UniqueDescriptor client(check_errno(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  check_errno(connect(client.get(), reinterpret_cast<sockaddr*>(&address), address_bytes),
              "connect");
  const std::string_view request = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 33000000\r\n\r\n";
  check_errno(send(client.get(), request.data(), request.size(), 0), "send");
  const UniqueDescriptor server(check_errno(accept(listener.get(), nullptr, nullptr), "accept"));
  const auto read_option = [&](int option) {
    int value = 0;
    socklen_t value_bytes = sizeof value;
    check_errno(getsockopt(server.get(), SOL_SOCKET, option, &value, &value_bytes), "getsockopt");
    return value;
  };
  const auto connection = create_server_connection(server);
  HttpExchange exchange(*connection);
  exchange.read_head();
  const int initial_bytes = read_option(SO_RCVBUF);
  exchange.accept_body(1 << 30);
  EXPECT_GT(read_option(SO_RCVBUF), initial_bytes);
  EXPECT_EQ(read_option(SO_RCVLOWAT), 1);
}

}  // namespace
}  // namespace blockrelay
