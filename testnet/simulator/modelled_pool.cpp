#include <map>
#include <numeric>

#include "block/transaction_list.h"
#include "compact/short_id.h"
#include "testnet/simulator/modelled_reconstructor.h"
#include "testnet/simulator/node_pool.h"

namespace blockrelay::testnet {
namespace {

class ModelledDecoder final : public BaselineDecoder {
 public:
  ModelledDecoder(BlockPtr block, GetMissingIndexes get_missing_indexes)
      : block_(std::move(block)), get_missing_indexes_(std::move(get_missing_indexes)) {}

  std::vector<std::uint32_t> match_short_ids(ByteSpan) override { return get_missing_indexes_(); }
  BlockPtr complete_block(ByteSpan) override { return block_; }
  BlockPtr decode_full_block(ByteSpan) override { return block_; }

 private:
  BlockPtr block_;
  GetMissingIndexes get_missing_indexes_;
};

class ModelledPool final : public NodePool, private BaselineCodec {
 public:
  ModelledPool(const Workload& workload, NodeIndex node, BlockCatalog& catalog)
      : workload_(workload), node_(node), catalog_(catalog) {}

  void apply_update(const PoolUpdate& update) override {
    for (const WorkloadBlockPtr& block : update.removed_blocks) {
      entry_counts_.erase(block->ordinal);
      log_backlog_.remove_block(block->ordinal);
    }
    const std::size_t unrelated_bytes =
        update.adds_unrelated_lists ? workload_.count_unrelated_bytes() : 0;
    log_backlog_.add_insertion(std::nullopt, unrelated_bytes + update.inserted_list.bytes.size());
    for (const WorkloadBlockPtr& block : update.added_blocks) {
      entry_counts_[block->ordinal] = block->get_count();
      log_backlog_.add_insertion(block->ordinal, block->list.size());
    }
    if (update.adds_unrelated_lists) unrelated_count_ += workload_.count_unrelated_transactions();
    unrelated_count_ += parse_transaction_list(update.inserted_list.bytes).size();
  }

  /// Has only the size of the real pool, plus its misses.
  PoolSnapshot get_snapshot() const override {
    static const PageBuffer placeholder_ids(sizeof(Hash) << 18);
    std::size_t entry_count = unrelated_count_;
    for (const auto& [ordinal, count] : entry_counts_) entry_count += count;
    PoolSnapshot snapshot;
    for (const auto ids = placeholder_ids.get_span<const Hash>(); entry_count > 0;) {
      snapshot.push_back({.ids = ids.first(std::min(entry_count, ids.size()))});
      entry_count -= snapshot.back().ids.size();
    }
    return snapshot;
  }

  LogBacklog* get_log_backlog() override { return &log_backlog_; }

  double find_unlogged_share(const BlockBody& body) const override {
    const WorkloadBlock& block = *catalog_.get_entry(body).workload_block;
    double known_bytes = block.offsets.back();
    for (const std::uint32_t index : workload_.get_missing_indexes(block, node_))
      known_bytes -= block.offsets[index + 1] - block.offsets[index];
    return 1 - log_backlog_.find_logged_share(block.ordinal) * known_bytes /
                   std::max<std::size_t>(block.offsets.back(), 1);
  }

  std::unique_ptr<BlockAssembly> create_assembly(const SignedHeader& header,
                                                 AssemblyContext context) override {
    const CatalogEntry& entry = catalog_.get_entry(header.block_id);
    return create_custom_assembly(header, std::move(context), [this, &entry](const SignedHeader&) {
      return create_modelled_reconstructor(entry, bind_missing_indexes(entry));
    });
  }

  std::shared_ptr<BaselineCodec> create_baseline_codec() override {
    return {std::shared_ptr<void>(), static_cast<BaselineCodec*>(this)};
  }

 private:
  bool reads_payloads() const override { return false; }

  SharedBytes encode_payload(const Block& block, PayloadKind kind,
                             std::span<const std::uint32_t> indexes) override {
    const std::size_t list_bytes = block.header.get_list_bytes();
    const std::size_t short_id_bytes =
        get_packed_short_id_bytes(block.header.transaction_count, kMaxShortIdBits);
    const CatalogEntry& entry = catalog_.get_entry(block.block_id);
    const std::lock_guard lock(*entry.cache_mutex);
    SharedBytes& filler = entry.filler_payload;
    if (!filler.owner) filler = frame_payload(Bytes(std::max(list_bytes, short_id_bytes)));

    std::size_t payload_bytes = 0;
    if (kind == PayloadKind::kFullBlock) payload_bytes = list_bytes;
    if (kind == PayloadKind::kShortIds) payload_bytes = short_id_bytes;
    for (const std::uint32_t index : indexes) {
      payload_bytes += kLengthPrefixBytes + block.body.get_transaction(index).size();
    }
    return {filler.owner, filler.bytes.first(get_framed_bytes(payload_bytes))};
  }

  std::unique_ptr<BaselineDecoder> create_decoder(const SignedHeader& header) override {
    const CatalogEntry& entry = catalog_.get_entry(header.block_id);
    return std::make_unique<ModelledDecoder>(entry.block, bind_missing_indexes(entry));
  }

  GetMissingIndexes bind_missing_indexes(const CatalogEntry& entry) const {
    return [this, &block = *entry.workload_block] {
      if (entry_counts_.contains(block.ordinal)) return workload_.get_missing_indexes(block, node_);
      std::vector<std::uint32_t> indexes(block.get_count());
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    };
  }

  const Workload& workload_;
  NodeIndex node_;
  BlockCatalog& catalog_;
  /// The blocks for which the pool has been filled.
  std::map<BlockOrdinal, std::size_t> entry_counts_;
  std::size_t unrelated_count_ = 0;
  LogBacklog log_backlog_;
};

}  // namespace

std::unique_ptr<NodePool> create_modelled_pool(const Workload& workload, NodeIndex node,
                                               BlockCatalog& catalog) {
  return std::make_unique<ModelledPool>(workload, node, catalog);
}

}  // namespace blockrelay::testnet
