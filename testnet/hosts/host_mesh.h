// Exchanges packets, clock samples and results with the other hosts of a run.
#pragma once

#include <shared_mutex>

#include "testnet/hosts/frame_connection.h"
#include "testnet/hosts/host_connector.h"
#include "testnet/hosts/shared_clock.h"

namespace blockrelay::testnet {

/// Thread safety: calls may be concurrent. Handlers run on the connections' threads.
class HostMesh {
 public:
  /// Returns once every host is connected and the clock is synchronised.
  explicit HostMesh(const HostOptions& options);

  const HostShare& get_share() const { return share_; }
  const SharedClock& get_clock() const { return clock_; }

  /// The batch leaves by the local time deadline.
  void send_packets(HostIndex host, ByteSpan batch, TimePoint deadline);
  /// Batches are dropped while there is no handler. Waits for calls of the previous one.
  void set_packet_handler(std::function<void(ByteSpan batch)> handler);

  /// A name may be used once for each host.
  void send_result(HostIndex host, const std::string& name, ByteSpan result);
  /// handler runs inside this call if the result has arrived already.
  void receive_result(HostIndex host, const std::string& name, std::function<void(Bytes)> handler);

  /// Throws std::runtime_error if a host has failed or is silent.
  void check_hosts();
  /// Waits until every host has called it, so that no result is lost. A host whose mesh is
  /// destroyed without this call has failed.
  void close_connections();

 private:
  struct Host {
    explicit Host(UniqueDescriptor socket) : connection(std::move(socket)) {}

    std::atomic<TimePoint> last_frame_time = std::chrono::steady_clock::now();
    std::atomic<bool> has_closed = false;
    FrameConnection connection;
  };
  using ResultKey = std::pair<HostIndex, std::string>;

  void handle_frame(HostIndex host, Host& state, HostFrame type, ByteSpan payload);
  void handle_result(HostIndex host, ByteSpan payload);
  void wait_until(const std::function<bool()>& condition);

  HostShare share_;
  SharedClock clock_;
  std::shared_mutex packet_handler_mutex_;
  std::function<void(ByteSpan)> packet_handler_;
  /// Guards the next three fields.
  std::mutex mutex_;
  std::map<ResultKey, Bytes> results_;
  std::map<ResultKey, std::function<void(Bytes)>> result_handlers_;
  std::string first_error_;
  std::map<HostIndex, Host> hosts_;
  std::jthread probe_thread_;
};

}  // namespace blockrelay::testnet
