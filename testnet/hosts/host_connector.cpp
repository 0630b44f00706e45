#include "testnet/hosts/host_connector.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <charconv>
#include <thread>

#include "base/input_error.h"

namespace blockrelay::testnet {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kRedialInterval = 100ms;
/// A connection that sends nothing delays the other hosts by this long.
constexpr Duration kHelloTimeout = 5s;
constexpr std::uint64_t kHelloMagic = 0x3174656e74736574;  // "testnet1"

/// The first bytes in each direction.
struct HostHello {
  std::uint64_t magic = 0;
  std::uint64_t host_index = 0;
  decltype(HostOptions::run_fingerprint) run_fingerprint{};
};

class HostConnector {
 public:
  explicit HostConnector(const HostOptions& options)
      : options_(options), deadline_(std::chrono::steady_clock::now() + options.connect_timeout) {}

  /// Each host dials the lower indexes, and accepts the higher ones.
  std::map<HostIndex, UniqueDescriptor> connect_hosts() && {
    for (HostIndex host = 0; host < options_.addresses.size(); ++host) resolve_host(host);
    tcp::acceptor acceptor = open_acceptor();
    for (HostIndex host = 0; host < options_.host_index; ++host) dial_host(host);
    while (sockets_.size() + 1 < options_.addresses.size()) accept_host(acceptor);
    std::map<HostIndex, UniqueDescriptor> descriptors;
    for (auto& [host, socket] : sockets_) {
      if (host < options_.host_index && read_hello(socket, deadline_) != host) {
        throw std::runtime_error(
            fmt::format("{} did not answer as host {}", options_.addresses[host], host));
      }
      socket.set_option(tcp::no_delay(true));
      socket.native_non_blocking(false);
      descriptors.try_emplace(host, socket.release());
    }
    return descriptors;
  }

 private:
  tcp::resolver::results_type resolve_host(HostIndex host) {
    const std::string& address = options_.addresses[host];
    const std::size_t separator = address.rfind(':');
    const std::string_view port_text = std::string_view(address).substr(separator + 1);
    std::uint16_t port = 0;
    if (std::from_chars(port_text.begin(), port_text.end(), port).ptr != port_text.end() ||
        port == 0 || separator == 0 || separator == std::string::npos) {
      throw InputError("--hosts entry " + quote_text(address) +
                       " must be HOST:PORT, with a port from 1 to 65535");
    }
    std::string name =
        address.starts_with('[') ? address.substr(1, separator - 2) : address.substr(0, separator);
    if (host == options_.host_index && !options_.listen_host.empty()) name = options_.listen_host;
    boost::system::error_code error;
    auto endpoints = tcp::resolver(context_).resolve(name, port_text, error);
    if (error) throw InputError("cannot resolve " + quote_text(name) + ": " + error.message());
    return endpoints;
  }

  tcp::acceptor open_acceptor() {
    const tcp::endpoint endpoint = *resolve_host(options_.host_index).begin();
    try {
      return {context_, endpoint};
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(fmt::format("cannot listen on {} port {}: {}",
                                           endpoint.address().to_string(), endpoint.port(),
                                           error.code().message()));
    }
  }

  /// Runs the operation that start_operation begins on object, and cancels it at deadline.
  boost::system::error_code run_operation(auto& object, TimePoint deadline,
                                          const auto& start_operation) {
    boost::system::error_code result;
    start_operation([&](const boost::system::error_code& error, auto&&...) { result = error; });
    context_.restart();
    context_.run_until(deadline);
    if (context_.stopped()) return result;
    object.close();
    context_.run();
    return asio::error::timed_out;
  }

  void dial_host(HostIndex host) {
    const auto endpoints = resolve_host(host);
    tcp::socket socket(context_);
    const auto start_connect = [&](auto handler) {
      asio::async_connect(socket, endpoints, handler);
    };
    while (const auto error = run_operation(socket, deadline_, start_connect)) {
      std::this_thread::sleep_for(kRedialInterval);
      if (std::chrono::steady_clock::now() < deadline_) continue;
      throw std::runtime_error(fmt::format("cannot connect to host {} at {} within {} s: {}", host,
                                           options_.addresses[host], options_.connect_timeout / 1s,
                                           error.message()));
    }
    write_hello(socket);
    sockets_.emplace(host, std::move(socket));
  }

  void accept_host(tcp::acceptor& acceptor) {
    tcp::socket socket(context_);
    if (const auto error = run_operation(
            acceptor, deadline_, [&](auto handler) { acceptor.async_accept(socket, handler); })) {
      auto hosts = HostShare{options_.host_index, options_.addresses.size()}.list_other_hosts();
      std::erase_if(hosts, [&](HostIndex host) { return sockets_.contains(host); });
      throw std::runtime_error(fmt::format("host(s) {} did not connect within {} s: {}",
                                           fmt::join(hosts, ", "), options_.connect_timeout / 1s,
                                           error.message()));
    }
    write_hello(socket);
    const std::optional<HostIndex> host =
        read_hello(socket, std::chrono::steady_clock::now() + kHelloTimeout);
    if (host &&
        (*host <= options_.host_index || !sockets_.emplace(*host, std::move(socket)).second)) {
      throw InputError(fmt::format("two hosts have --host-index {}", *host));
    }
  }

  void write_hello(tcp::socket& socket) const {
    const HostHello hello{kHelloMagic, options_.host_index, options_.run_fingerprint};
    boost::system::error_code ignored_error;  // read_hello fails too.
    asio::write(socket, asio::buffer(&hello, sizeof(hello)), ignored_error);
  }

  /// Returns std::nullopt if the other side is not a testnet.
  std::optional<HostIndex> read_hello(tcp::socket& socket, TimePoint deadline) {
    HostHello hello;
    const auto start_read = [&](auto handler) {
      asio::async_read(socket, asio::buffer(&hello, sizeof(hello)), handler);
    };
    if (run_operation(socket, deadline, start_read) || hello.magic != kHelloMagic)
      return std::nullopt;
    if (hello.run_fingerprint != options_.run_fingerprint) {
      throw InputError(
          fmt::format("host {} has a different scenario, --set, --protocol, "
                      "--observation-timeout-s or --hosts",
                      hello.host_index));
    }
    return check_range("host_index", hello.host_index, 0, options_.addresses.size() - 1);
  }

  const HostOptions& options_;
  TimePoint deadline_;
  asio::io_context context_;
  std::map<HostIndex, tcp::socket> sockets_;
};

}  // namespace

std::map<HostIndex, UniqueDescriptor> connect_hosts(const HostOptions& options) {
  if (options.addresses.empty()) return {};
  check_range("host_index", options.host_index, 0, options.addresses.size() - 1);
  return HostConnector(options).connect_hosts();
}

}  // namespace blockrelay::testnet
