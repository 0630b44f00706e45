// Reports the highest relay block on the node's best chain as the relay's head.
#pragma once

#include "bridge/block_submitter.h"

namespace blockrelay {

class HeadReporter {
 public:
  struct Result {
    /// Absent while the node's best height is below every possible head, or if has_no_common_block.
    std::optional<CommonBlock> head;
    /// The node's chain forks below the blocks that the relay accepts.
    bool has_no_common_block = false;
  };

  /// submitter must outlive this object.
  HeadReporter(BridgeContext context, BlockSubmitter& submitter)
      : context_(context), submitter_(submitter) {}

  /// best_height is the node's, less the base height. Throws ChainBlockedError if that is wrong.
  Result report_head(const RelayStatus& status, std::uint64_t best_height);
  /// Throws ChainBlockedError if one of the relay's chains has another base height.
  void check_first_blocks() const;
  /// Returns a message if one of the relay's chains has another base height.
  std::optional<std::string> describe_other_chain() const;

 private:
  /// The delivered blocks at one height and at the next, and the node's block at the former.
  struct Level {
    std::uint64_t height = 0;
    std::string native_id;
    std::vector<RelayBlock> blocks;
    std::vector<RelayBlock> children;
  };

  std::optional<CommonBlock> choose_copy(const RelayStatus& status, const Level& level);
  /// Returns a checkpoint or a pruned block, whose extra the relay lacks, that is the node's block.
  std::optional<CommonBlock> find_root(const RelayStatus& status, const Level& level) const;
  bool is_known_root(const std::string& root_id, const Level& level) const;
  std::optional<std::uint64_t> find_other_base_height(const std::optional<RelayBlock>& block) const;
  void check_base_height(const std::optional<RelayBlock>& block,
                         std::string_view other_remedy) const;

  BridgeContext context_;
  BlockSubmitter& submitter_;
  std::optional<CommonBlock> head_;
};

constexpr std::string_view kNewDirectoryRemedy =
    "start the relay with a new data directory and a --checkpoint on the node's best chain";

}  // namespace blockrelay
