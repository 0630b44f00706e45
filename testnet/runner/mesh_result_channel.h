// Passes the results of other hosts to the event loop.
#pragma once

#include <future>

#include "testnet/driver/cluster.h"
#include "testnet/driver/result_channel.h"
#include "testnet/hosts/host_mesh.h"

namespace blockrelay::testnet {

class MeshResultChannel final : public ResultChannel {
 public:
  /// A shorter interval notices a failure sooner, and reads /proc more often.
  static constexpr Duration kFailureCheckInterval = 50ms;

  /// post_task is called on any thread. check_failure throws if the run has failed.
  MeshResultChannel(HostMesh& mesh, std::function<void(Cluster::Task)> post_task,
                    Cluster::Task check_failure)
      : mesh_(mesh), post_task_(std::move(post_task)), check_failure_(std::move(check_failure)) {}

  void send_result(HostIndex host, const std::string& name, ByteSpan result) override {
    mesh_.send_result(host, name, result);
  }

  void receive_result(HostIndex host, const std::string& name,
                      Cluster::Callback<Bytes> callback) override {
    mesh_.receive_result(host, name, [post_task = post_task_, callback](Bytes result) {
      post_task(std::bind_front(callback, std::move(result)));
    });
  }

  Bytes wait_for_result(HostIndex host, const std::string& name) override {
    const auto promise = std::make_shared<std::promise<Bytes>>();
    std::future<Bytes> future = promise->get_future();
    mesh_.receive_result(host, name,
                         [promise](Bytes result) { promise->set_value(std::move(result)); });
    while (future.wait_for(kFailureCheckInterval) != std::future_status::ready) check_failure_();
    return future.get();
  }

  void close_channel() override { mesh_.close_connections(); }

 private:
  HostMesh& mesh_;
  std::function<void(Cluster::Task)> post_task_;
  Cluster::Task check_failure_;
};

}  // namespace blockrelay::testnet
