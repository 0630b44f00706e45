// The bridge's calls to its relay. IDs are hex.
#pragma once

#include "bridge/native_block.h"
#include "cli/api_client.h"

namespace blockrelay {

struct RelayBlock {
  std::string block_id;
  std::string parent_id;
  std::uint64_t height = 0;
  /// The block's extra, which a correct copy sets to its native ID.
  std::string native_id;
  bool is_delivered = false;
  /// The query with which the block is imported.
  std::string import_query;
};

/// The ID of an absent head or finalized block is empty.
struct RelayStatus {
  std::string chain_id, pool_epoch, tip_id, head_id, finalized_id;
  std::uint64_t tip_height = 0, head_height = 0, finalized_height = 0, prune_height = 0;
  std::uint64_t held_count = 0, undelivered_count = 0, missing_count = 0;
  bool is_ready = false;
  /// The chain of most peers forks below prune_height.
  bool has_excessive_prune = false;
  /// No peer supplies a block that delivery waits for.
  bool has_chain_gap = false;

  bool operator==(const RelayStatus&) const = default;
};

/// The functions throw as NodeApiClient does, or CredentialsError. Each has its own connection, and
/// reads the data directory again. Thread safety: any thread.
class RelayClient {
 public:
  explicit RelayClient(ApiLocation location) : location_(std::move(location)) {}

  void stream_response(const ApiCall& call,
                       const std::function<void(std::string_view part)>& handle_part) const;
  std::string request_bytes(const ApiCall& call) const;
  nlohmann::json request_json(const ApiCall& call) const;

  RelayStatus get_status() const;
  /// An empty result does not mean that the network has no block at height.
  std::vector<RelayBlock> list_blocks(std::uint64_t height) const;
  std::vector<RelayBlock> list_delivered_blocks(std::uint64_t height) const;
  std::vector<RelayBlock> list_pending_blocks(std::uint64_t height) const;
  std::vector<RelayBlock> list_side_blocks() const;
  /// Returns nothing for the base block, a checkpoint, and a pruned, rejected or missing block.
  std::optional<RelayBlock> find_block(const std::string& block_id, std::uint64_t height) const;
  std::optional<RelayBlock> find_parent(const RelayBlock& block) const {
    return find_block(block.parent_id, block.height - 1);
  }
  /// Returns the error code of a read of the block's header, or an empty string.
  std::string find_read_error(const std::string& block_id) const;
  std::string read_transaction_list(const std::string& block_id, std::string_view query = {}) const;

  /// Uses the handles of block, and repeats the request with the bytes if the relay lacks one.
  RelayBlock publish_block(const std::string& parent_id, const NativeBlock& block) const;
  /// contents is the native block of which block is a copy.
  void import_block(const RelayBlock& block, const NativeBlock& contents) const;
  void reject_block(const std::string& block_id) const;
  // These return false if the relay answers 409.
  bool try_set_head(const std::string& block_id) const;
  bool try_undo_rejection(const std::string& block_id) const;
  bool try_prune(std::uint64_t below_height) const;
  bool try_undo_prune(std::uint64_t from_height) const;

 private:
  bool try_decision(const std::string& method, const std::string& target,
                    const nlohmann::json& body) const;

  ApiLocation location_;
};

}  // namespace blockrelay
