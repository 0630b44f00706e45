// The blocks that peers hold and this node needs.
#pragma once

#include "index/block_index.h"
#include "transport/transport.h"

namespace blockrelay {

struct MissingBlock {
  /// Has passed all checks.
  SignedHeader header;
  /// Never empty.
  LinkSet holders;
  /// A download from the current holders was released for lack of progress at this time.
  std::optional<TimePoint> stall_time;
};

/// A block stays here until it is durable. The callers bound the blocks of each holder.
class MissingBlocks {
 public:
  void add_holder(const SignedHeader& header, LinkId link_id);
  void remove_holder(const BlockId& block_id, LinkId link_id);
  void remove_peer(LinkId link_id);
  void remove_block(const BlockId& block_id);
  void record_stall(TimePoint now, const BlockId& block_id);

  LinkId get_holder_id(std::size_t link_index) const { return holder_ids_[link_index]; }
  const MissingBlock* find_block(const BlockId& block_id) const;
  const std::map<BlockReference, MissingBlock>& get_blocks() const { return blocks_; }
  /// Ignores the holders of stalled blocks, and returns 0 if no block has another holder.
  std::uint64_t get_max_height() const;

 private:
  std::map<BlockReference, MissingBlock> blocks_;
  std::map<BlockId, MissingBlock*> blocks_by_id_;
  std::array<LinkId, kMaxLinkCount> holder_ids_{};
};

}  // namespace blockrelay
