#include "net/port_mapper.h"

#include <fmt/core.h>
#include <net/route.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <fstream>
#include <sstream>

#include "base/clock.h"
#include "crypto/random.h"
#include "net/pcp_message.h"
#include "net/socket.h"

namespace blockrelay {
namespace {

constexpr std::uint16_t kPcpServerPort = 5'351;
/// After a crash, the gateway refuses the next process's nonce for this long, but still forwards.
constexpr std::uint32_t kMappingLifetimeSeconds = 600;
/// The lower limit is that of RFC 6887. The upper one restores a mapping after the gateway's
/// restart.
constexpr Duration kMinMappingInterval = 4s, kMaxMappingInterval = 60s;
constexpr Duration kPcpResponseTimeout = 1s;

/// The kernel lists the route with the lowest metric first.
IpAddress find_default_gateway() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::istringstream fields(line);
    std::string interface, ignored;
    std::uint32_t destination = 0, gateway = 0, flags = 0, mask = 0;
    fields >> interface >> std::hex >> destination >> gateway >> flags >> ignored >> ignored >>
        ignored >> mask;
    if (fields && mask == 0 && (flags & RTF_GATEWAY)) return make_ipv4_address(ntohl(gateway));
  }
  throw std::runtime_error("the host has no default IPv4 gateway");
}

class PortMapper {
 public:
  PortMapper(const SocketAddress& listen_address, Logger& logger)
      : local_ip_address_(has_ipv4_address(listen_address) ? listen_address.ip_address
                                                           : make_ipv4_address(0)),
        logger_(logger) {
    request_.internal_port = request_.external_port = listen_address.port;
    fill_random_bytes(request_.nonce);
  }

  void run_until_stop(const std::stop_token& stop_token) {
    const std::stop_callback wake_thread(stop_token,
                                         [this] { eventfd_write(stop_event_.get(), 1); });
    for (Duration retry_interval = kMinMappingInterval; !stop_token.stop_requested();) {
      Duration interval = retry_interval;
      try {
        interval = renew_mappings();
        retry_interval = kMinMappingInterval;
      } catch (const std::exception& error) {
        if (!stop_token.stop_requested())
          report_outcome(LogSeverity::kWarning, "cannot map port", "reason", error.what());
        retry_interval = std::min(2 * retry_interval, kMaxMappingInterval);
      }
      wait_for_input(/*descriptor=*/-1, interval);
    }
    if (socket_) {
      for (const std::uint8_t protocol : {IPPROTO_UDP, IPPROTO_TCP})
        send_request(protocol, /*lifetime_s=*/0);
    }
  }

 private:
  /// Returns the time until the next renewal.
  Duration renew_mappings() {
    // The default route may have changed. A connected socket receives only from the gateway.
    sockaddr_storage gateway;
    const socklen_t address_bytes =
        to_native_address({find_default_gateway(), kPcpServerPort}, AF_INET, gateway);
    socket_.emplace(bind_socket("listen", {local_ip_address_}, SOCK_DGRAM));
    check_errno(connect(socket_->get(), reinterpret_cast<sockaddr*>(&gateway), address_bytes),
                "cannot reach the gateway");
    request_.client_ip_address = get_bound_address(*socket_).ip_address;

    const PcpMessage udp_mapping = request_mapping(IPPROTO_UDP);
    // Peers dial TCP at the UDP port's number.
    request_.external_port = udp_mapping.external_port;
    request_.external_ip_address = udp_mapping.external_ip_address;
    std::uint32_t lifetime_s = udp_mapping.lifetime_s;
    std::string outcome =
        format_socket_address({udp_mapping.external_ip_address, udp_mapping.external_port});
    try {
      const PcpMessage tcp_mapping = request_mapping(IPPROTO_TCP);
      lifetime_s = std::min<std::uint32_t>(lifetime_s, tcp_mapping.lifetime_s);
      if (tcp_mapping.external_port != udp_mapping.external_port)
        outcome += " (UDP only: TCP got another port)";
    } catch (const std::runtime_error& error) {
      outcome += fmt::format(" (UDP only: {})", error.what());
    }
    report_outcome(LogSeverity::kInfo, "port mapped", "address", outcome);
    return std::clamp<Duration>(lifetime_s * 500ms, kMinMappingInterval, kMaxMappingInterval);
  }

  PcpMessage request_mapping(std::uint8_t protocol) {
    send_request(protocol, kMappingLifetimeSeconds);
    PcpMessage request = request_;
    request.protocol = protocol;
    const TimePoint deadline = std::chrono::steady_clock::now() + kPcpResponseTimeout;
    while (wait_for_input(socket_->get(), deadline - std::chrono::steady_clock::now())) {
      std::array<std::uint8_t, sizeof(PcpMessage)> datagram;
      const std::size_t datagram_bytes =
          check_errno(recv(socket_->get(), datagram.data(), datagram.size(), MSG_DONTWAIT),
                      "the gateway does not support PCP");
      const auto response = parse_pcp_response(request, ByteSpan(datagram).first(datagram_bytes));
      if (!response) continue;
      if (response->result_code == 0) return *response;
      throw std::runtime_error(
          fmt::format("the gateway refuses with PCP result_code={}", response->result_code));
    }
    throw std::runtime_error("the gateway does not answer PCP requests");
  }

  /// A failure shows as a missing response.
  void send_request(std::uint8_t protocol, std::uint32_t lifetime_s) {
    PcpMessage request = request_;
    request.protocol = protocol;
    request.lifetime_s = lifetime_s;
    if (lifetime_s == 0) {
      request.external_port = 0;
      request.external_ip_address = make_ipv4_address(0);
    }
    send(socket_->get(), &request, sizeof request, MSG_DONTWAIT);
  }

  /// Returns false after timeout, or once the thread must stop.
  bool wait_for_input(int descriptor, Duration timeout) {
    pollfd requests[] = {{stop_event_.get(), POLLIN}, {descriptor, POLLIN}};
    return timeout > 0s && poll(requests, std::size(requests), timeout / 1ms) > 0 &&
           requests[0].revents == 0;
  }

  void report_outcome(LogSeverity severity, std::string_view message, const char* field_name,
                      const std::string& value) {
    if (std::exchange(last_outcome_, value) != value)
      logger_.write_log(severity, message, {{field_name, value}});
  }

  const IpAddress local_ip_address_;
  Logger& logger_;
  const UniqueDescriptor stop_event_{check_errno(eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::optional<UniqueDescriptor> socket_;
  PcpMessage request_;
  std::string last_outcome_;
};

}  // namespace

std::jthread start_port_mapper(const SocketAddress& listen_address, Logger& logger) {
  return std::jthread([mapper = std::make_unique<PortMapper>(listen_address, logger)](
                          const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "port mapper");
    mapper->run_until_stop(stop_token);
  });
}

}  // namespace blockrelay
