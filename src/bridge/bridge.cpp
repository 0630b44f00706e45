#include "bridge/bridge.h"

#include <fmt/core.h>

#include <thread>

#include "base/server_sent_events.h"
#include "bridge/block_repairer.h"
#include "bridge/chain_exchange.h"
#include "daemon/log_writer.h"

namespace blockrelay {
namespace {

class Bridge {
 public:
  explicit Bridge(const BridgeOptions& options) : options_(options) {
    if (!options.peer) return;
    peer_.emplace(
        *options.peer, mirror_, logger_,
        NodePeer::Listener{std::bind_front(&EarlyPublisher::is_block_needed, &early_publisher_),
                           std::bind_front(&EarlyPublisher::publish_block, &early_publisher_)});
  }

  [[noreturn]] void run_threads() {
    // A long poll such as waitfornewblock would occupy one of the node's few RPC threads.
    constexpr Duration kNodePollInterval = 50ms;
    constexpr Duration kPoolInterval = 1s, kRepairInterval = 2s;
    RpcClient chain_node(options_.rpc), repair_node(options_.rpc);
    ChainExchange exchange({options_, logger_, relay_, chain_node}, mirror_,
                           peer_ ? &*peer_ : nullptr, early_publisher_);
    BlockRepairer repairer({options_, logger_, relay_, repair_node});
    start_thread(kPoolInterval, [&](RpcClient& node) { update_pool(node); });
    start_thread(kRepairInterval, [&](RpcClient&) { repairer.repair_blocks(); });
    start_thread(0s, [&](RpcClient&) { follow_deliveries(exchange); });
    if (peer_) start_thread(0s, [&](RpcClient& node) { peer_->run_connection(node); });
    if (options_.is_publishing) {
      start_thread(kNodePollInterval, [&, best_id = std::string()](RpcClient& node) mutable {
        if (const std::string id = node.get_best_id(); std::exchange(best_id, id) != id)
          exchange.notify_best_block();
      });
    }
    repeat_step(0s, [&] { exchange.exchange_blocks(); });
  }

 private:
  void start_thread(Duration interval, std::function<void(RpcClient&)> run_step) {
    std::thread([this, interval, run_step = std::move(run_step)] {
      RpcClient node(options_.rpc);
      repeat_step(interval, [&] { run_step(node); });
    }).detach();
  }

  [[noreturn]] void repeat_step(Duration interval, const std::function<void()>& run_step) {
    constexpr Duration kRetryInterval = 500ms;
    for (ConditionLog log;;) {
      std::optional<std::string> reason;
      try {
        run_step();
      } catch (const CredentialsError& error) {
        exit_with_error(error);
      } catch (const std::exception& error) {
        reason = error.what();
      }
      log.report_condition(logger_, "retrying after an error", reason);
      std::this_thread::sleep_for(reason ? kRetryInterval : interval);
    }
  }

  [[noreturn]] void exit_with_error(const std::exception& error) {
    exit_mutex_.lock();  // Only one thread reports.
    log_writer_.flush_lines();
    fmt::print(stderr, "blockrelay-bitcoin-bridge: {}\n", error.what());
    std::_Exit(EXIT_FAILURE);
  }

  void update_pool(RpcClient& node) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    mirror_.update_pool(node);
    // Listing a large pool holds the node's lock, which its validation needs too.
    std::this_thread::sleep_for(
        std::min<Duration>(2 * (std::chrono::steady_clock::now() - start_time), 2s));
  }

  void follow_deliveries(ChainExchange& exchange) const {
    const std::uint64_t from_height = get_replay_height(relay_.get_status().head_height);
    ServerSentEventParser parser;
    relay_.stream_response({.target = fmt::format("/v1/events?from_height={}", from_height)},
                           [&](std::string_view part) {
                             for (const ServerSentEvent& event : parser.parse_part(part)) {
                               if (event.type != "delivered") continue;
                               const nlohmann::json data = nlohmann::json::parse(event.data);
                               exchange.notify_delivery(
                                   {data.at("block_id"), data.at("parent_id"), data.at("height")});
                             }
                           });
    throw std::runtime_error("the relay has closed the event stream");
  }

  const BridgeOptions& options_;
  const LogWriter log_writer_{LogFormat::kText};
  const Logger logger_{log_writer_.get_sink()};
  const RelayClient relay_{options_.relay};
  PoolMirror mirror_{relay_};
  EarlyPublisher early_publisher_{options_, logger_, relay_};
  std::optional<NodePeer> peer_;
  std::mutex exit_mutex_;
};

}  // namespace

void run_bridge(const BridgeOptions& options) { Bridge(options).run_threads(); }

}  // namespace blockrelay
