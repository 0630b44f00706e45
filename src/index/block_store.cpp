#include "index/block_store.h"

namespace blockrelay {

void BlockStore::prune_blocks(std::uint64_t below_height) {
  set_prune_height(std::max(below_height, get_totals().prune_height));
  while (collect_garbage()) {
  }
}

}  // namespace blockrelay
