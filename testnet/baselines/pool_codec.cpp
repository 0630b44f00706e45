#include "block/body_builder.h"
#include "block/merkle.h"
#include "block/transaction_list.h"
#include "compact/pool_matcher.h"
#include "testnet/baselines/baseline_codec.h"

namespace blockrelay::testnet {
namespace {

class PoolDecoder final : public BaselineDecoder {
 public:
  PoolDecoder(const SignedHeader& header, PoolSnapshot pool)
      : header_(header), pool_(std::move(pool)) {}

  std::vector<std::uint32_t> match_short_ids(ByteSpan payload) override {
    WireReader reader(payload);
    const std::vector<std::uint64_t> short_ids =
        read_short_ids(reader, header_.header.transaction_count, kMaxShortIdBits);
    matches_ = match_pool(pool_, {.block_id = header_.block_id}, short_ids).matches;
    std::vector<std::uint32_t> missing_indexes;
    for (std::uint32_t index = 0; index < matches_.size(); ++index) {
      if (!matches_[index].is_found()) missing_indexes.push_back(index);
    }
    missing_count_ = missing_indexes.size();
    return missing_indexes;
  }

  BlockPtr complete_block(ByteSpan payload) override {
    const std::vector<ByteSpan> received = parse_transaction_list(payload);
    check_range("received_transaction_count", received.size(), missing_count_, missing_count_);
    std::vector<Hash> received_ids(received.size());
    compute_transaction_ids(received, received_ids);

    BlockBody body{.buffer = PageBuffer(header_.header.get_list_bytes())};
    body.offsets.reserve(matches_.size() + 1);
    body.transaction_ids.reserve(matches_.size());
    std::size_t received_index = 0;
    for (const PoolMatch& match : matches_) {
      if (match.is_found()) {
        append_to_body(body, match.get_transaction(pool_), match.get_id(pool_));
      } else {
        append_to_body(body, received[received_index], received_ids[received_index]);
        ++received_index;
      }
    }
    body.chunk_roots = compute_chunk_roots(body.transaction_ids);
    return make_verified_block(std::move(body));
  }

  BlockPtr decode_full_block(ByteSpan payload) override {
    return make_verified_block(build_block_body(payload));
  }

 private:
  static void append_to_body(BlockBody& body, ByteSpan transaction, const Hash& id) {
    const std::uint32_t length = transaction.size();
    const std::size_t offset = body.offsets.back();
    body.offsets.push_back(
        check_range("list_bytes", offset + kLengthPrefixBytes + length, 0, body.buffer.size()));
    std::memcpy(body.buffer.data() + offset, &length, kLengthPrefixBytes);
    std::memcpy(body.buffer.data() + offset + kLengthPrefixBytes, transaction.data(), length);
    body.transaction_ids.push_back(id);
  }

  BlockPtr make_verified_block(BlockBody body) const {
    check_body_matches_header(body, header_.header);
    return std::make_shared<Block>(Block{header_, std::move(body)});
  }

  SignedHeader header_;
  PoolSnapshot pool_;
  RecycledVector<PoolMatch> matches_;
  std::size_t missing_count_ = 0;
};

class PoolCodec final : public BaselineCodec {
 public:
  explicit PoolCodec(std::function<PoolSnapshot()> get_snapshot)
      : get_snapshot_(std::move(get_snapshot)) {}

  bool reads_payloads() const override { return true; }

  SharedBytes encode_payload(const Block& block, PayloadKind kind,
                             std::span<const std::uint32_t> indexes) override {
    if (kind == PayloadKind::kFullBlock) return frame_payload(block.body.get_list());
    if (kind == PayloadKind::kShortIds) {
      const ShortIdFormat format{.block_id = block.block_id};
      return frame_payload(
          pack_short_ids(compute_short_ids(format, block.body.transaction_ids), kMaxShortIdBits));
    }
    Bytes list;
    for (const std::uint32_t index : indexes) {
      append_transaction(list, block.body.get_transaction(index));
    }
    return frame_payload(list);
  }

  std::unique_ptr<BaselineDecoder> create_decoder(const SignedHeader& header) override {
    return std::make_unique<PoolDecoder>(header, get_snapshot_());
  }

 private:
  std::function<PoolSnapshot()> get_snapshot_;
};

}  // namespace

std::shared_ptr<BaselineCodec> create_pool_codec(std::function<PoolSnapshot()> get_snapshot) {
  return std::make_shared<PoolCodec>(std::move(get_snapshot));
}

}  // namespace blockrelay::testnet
