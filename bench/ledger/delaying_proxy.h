// Adds a round-trip time to the loopback link between one dialling node and its peer.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "base/bytes.h"
#include "base/clock.h"

namespace blockrelay {

class DelayingProxy {
 public:
  DelayingProxy(std::uint16_t server_port, Duration rtt)
      : server_(boost::asio::ip::address_v4::loopback(), server_port), delay_(rtt / 2) {
    socket_.set_option(boost::asio::socket_base::receive_buffer_size(8 << 20));
    receive_datagram();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~DelayingProxy() { context_.stop(); }

  std::uint16_t get_port() const { return socket_.local_endpoint().port(); }

 private:
  using Udp = boost::asio::ip::udp;

  void receive_datagram() {
    socket_.async_receive_from(
        boost::asio::buffer(buffer_), source_, [this](auto, std::size_t size) {
          if (source_ != server_) client_ = source_;
          const auto timer = std::make_shared<boost::asio::steady_timer>(context_, delay_);
          timer->async_wait([this, timer, datagram = Bytes(buffer_.data(), buffer_.data() + size),
                             target = source_ == server_ ? client_ : server_](auto) {
            socket_.send_to(boost::asio::buffer(datagram), target);
          });
          receive_datagram();
        });
  }

  Udp::endpoint server_, client_, source_;
  Duration delay_;
  boost::asio::io_context context_;
  Udp::socket socket_{context_, {server_.address(), 0}};
  std::array<std::uint8_t, 65'536> buffer_{};
  std::jthread thread_;
};

}  // namespace blockrelay
