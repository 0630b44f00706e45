#include <numeric>
#include <set>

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
    for (const WorkloadBlockPtr& block : update.removed_blocks) ordinals_.erase(block->ordinal);
    for (const WorkloadBlockPtr& block : update.added_blocks) ordinals_.insert(block->ordinal);
    has_unrelated_transactions_ |= !update.unrelated_list.bytes.empty();
  }

  /// The model reads no snapshot, but the fetch depends on whether it is empty.
  PoolSnapshot get_snapshot() const override {
    static constexpr std::array<Hash, 1> kPlaceholderIds{};
    if (ordinals_.empty() && !has_unrelated_transactions_) return {};
    return {{.ids = kPlaceholderIds}};
  }

  std::unique_ptr<BlockAssembly> create_assembly(const SignedHeader& header,
                                                 AssemblyContext context) override {
    const CatalogEntry& entry = catalog_.at(header.block_id);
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
    SharedBytes& filler = catalog_.at(block.block_id).filler_payload;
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
    const CatalogEntry& entry = catalog_.at(header.block_id);
    return std::make_unique<ModelledDecoder>(entry.block, bind_missing_indexes(entry));
  }

  GetMissingIndexes bind_missing_indexes(const CatalogEntry& entry) const {
    return [this, &block = *entry.workload_block] {
      if (ordinals_.contains(block.ordinal)) return workload_.get_missing_indexes(block, node_);
      std::vector<std::uint32_t> indexes(block.get_count());
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    };
  }

  const Workload& workload_;
  NodeIndex node_;
  BlockCatalog& catalog_;
  /// The blocks for which the pool has been filled.
  std::set<BlockOrdinal> ordinals_;
  bool has_unrelated_transactions_ = false;
};

}  // namespace

std::unique_ptr<NodePool> create_modelled_pool(const Workload& workload, NodeIndex node,
                                               BlockCatalog& catalog) {
  return std::make_unique<ModelledPool>(workload, node, catalog);
}

}  // namespace blockrelay::testnet
