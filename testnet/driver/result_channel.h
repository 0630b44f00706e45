// How the scenario drivers of several hosts tell each other what they have observed.
#pragma once

#include "base/bytes.h"
#include "testnet/hosts/host_share.h"

namespace blockrelay::testnet {

/// Each host sends a named result to another at most once. All methods and callbacks run on the
/// thread of the cluster's event loop.
class ResultChannel {
 public:
  virtual ~ResultChannel() = default;

  virtual void send_result(HostIndex host, const std::string& name, ByteSpan result) = 0;
  virtual void receive_result(HostIndex host, const std::string& name,
                              std::function<void(const Bytes&)> callback) = 0;
  /// For use outside the event loop. Throws if the run fails first.
  virtual Bytes wait_for_result(HostIndex host, const std::string& name) = 0;
  /// Waits until every host has received its last result.
  virtual void close_channel() = 0;
};

}  // namespace blockrelay::testnet
