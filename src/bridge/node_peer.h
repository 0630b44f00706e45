// A high-bandwidth BIP 152 peer of the node. It only saves time: whatever it fails to exchange then
// crosses the RPC interface.
#pragma once

#include <condition_variable>

#include "base/file_descriptor.h"
#include "base/logger.h"
#include "bridge/compact_block.h"
#include "bridge/pool_mirror.h"

namespace blockrelay {

struct PeerOptions {
  HostPort address;
  /// The first bytes of each message on the node's network.
  std::array<std::uint8_t, 4> magic{};
};

/// Thread safety: one thread calls run_connection, and any thread the other functions.
class NodePeer {
 public:
  /// These run on the connection's thread, for the blocks that the node announces.
  struct Listener {
    /// Only the header and the coinbase of the block are known.
    std::function<bool(const NativeBlock& block)> is_block_needed;
    /// The block's commitments are unchecked. start_time is when it was announced.
    std::function<void(const NativeBlock& block, TimePoint start_time)> handle_block;
  };

  /// mirror and logger must outlive this object.
  NodePeer(PeerOptions options, const PoolMirror& mirror, const Logger& logger, Listener listener)
      : options_(std::move(options)),
        mirror_(mirror),
        logger_(logger),
        listener_(std::move(listener)) {}

  /// Connects and handles messages, until it throws the reason for the connection's end.
  [[noreturn]] void run_connection(RpcClient& node);

  bool is_connected() const;
  /// The node announces a block at once only to a peer that has its parent's header.
  void report_best_block(const std::string& native_id);
  /// Returns when the node has processed or ignored block, or the connection has ended. The result
  /// is when the announcement had been sent.
  TimePoint submit_block(const std::shared_ptr<const NativeBlock>& block);
  /// Returns true if native_id is the latest block that the node has announced.
  bool was_announced(const std::string& native_id) const;

 private:
  void receive_messages(const UniqueDescriptor& socket);
  void handle_message(std::string_view command, ByteSpan payload);
  void handle_compact_block(ByteSpan payload);
  /// Throws if the bridge lacks the block. The node would otherwise wait for it for minutes.
  std::shared_ptr<const NativeBlock> get_requested_block(ByteSpan block_hash);
  /// Does nothing without a connection, and ends one that fails.
  void send_message(std::string_view command, ByteSpan payload = {});

  const PeerOptions options_;
  const PoolMirror& mirror_;
  const Logger& logger_;
  const Listener listener_;
  // These belong to the connection's thread.
  std::uint64_t services_ = 0;
  std::optional<AnnouncedBlock> announced_block_;
  TimePoint announcement_time_;

  std::mutex send_mutex_;
  /// Null without a connection.
  const UniqueDescriptor* socket_ = nullptr;

  /// Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  bool is_connected_ = false;
  std::string reported_id_, announced_id_;
  std::shared_ptr<const NativeBlock> submitted_block_;
  /// The node has requested a part of submitted_block_ since the latest ping.
  bool has_served_request_ = false;
  /// The nonce of the unanswered ping, or 0.
  std::uint64_t ping_nonce_ = 0;
};

}  // namespace blockrelay
