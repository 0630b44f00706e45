#include "tests/support/blocks.h"

#include <map>

#include "block/body_builder.h"
#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay {

std::vector<Bytes> make_random_transactions(TestRandom& random, std::size_t transaction_count,
                                            std::size_t min_bytes, std::size_t max_bytes) {
  std::vector<Bytes> transactions(transaction_count);
  for (Bytes& transaction : transactions) {
    transaction = make_random_bytes(random, min_bytes + random() % (max_bytes - min_bytes + 1));
  }
  return transactions;
}

void sort_by_transaction_id(std::vector<Bytes>& transactions) {
  std::multimap<Hash, Bytes> by_id;
  for (Bytes& transaction : transactions) {
    const Hash id = compute_transaction_id(transaction);
    by_id.emplace(id, std::move(transaction));
  }
  transactions.clear();
  for (auto& [id, transaction] : by_id) transactions.push_back(std::move(transaction));
}

Bytes make_transaction_list(std::span<const Bytes> transactions) {
  Bytes list;
  for (const Bytes& transaction : transactions) append_transaction(list, transaction);
  return list;
}

SigningKey make_test_key(std::uint64_t key_index) {
  return SigningKey(compute_sha256({to_byte_span(std::to_string(key_index))}));
}

BlockPtr make_test_block(std::span<const Bytes> transactions, const TestBlockOptions& options) {
  const SigningKey key = make_test_key(options.key_index);
  const Hash chain_id = compute_chain_id(kTestChainName);
  BlockBody body = build_block_body(make_transaction_list(transactions));
  Header header{.chain_id = chain_id,
                .height = options.parent ? options.parent->header.height + 1 : 1,
                .parent_id = options.parent ? options.parent->block_id : chain_id,
                .producer_key = key.get_public_key(),
                .stream_key = key.get_public_key(),
                .extra = options.extra};
  set_header_commitment(header, body);
  return std::make_shared<const Block>(Block{sign_header(std::move(header), key), std::move(body)});
}

std::vector<ListSegment> cut_test_segments(BlockBody& body, std::size_t segment_transaction_count) {
  std::vector<ListSegment> segments;
  for (std::size_t index = 0; index < body.get_transaction_count();
       index += segment_transaction_count) {
    const std::size_t count =
        std::min(segment_transaction_count, body.get_transaction_count() - index);
    segments.push_back(cut_segment(body, index, std::span(body.offsets).subspan(index, count + 1),
                                   body.get_list().size()));
  }
  return segments;
}

BlockBody scatter_test_body(BlockBody body, SharedArray<const std::uint8_t*> addresses) {
  const auto list = std::make_shared<ScatteredList>();
  list->addresses = std::move(addresses);
  list->addresses.resize(body.get_transaction_count());
  for (std::size_t index = 0; index < body.get_transaction_count(); ++index) {
    const ByteSpan transaction = body.get_transaction(index);
    const auto copy = std::make_shared<Bytes>(transaction.begin(), transaction.end());
    list->addresses[index] = copy->data();
    list->owners.push_back(copy);
  }
  body.buffer = {};
  body.scattered_list = list;
  return body;
}

BlockPtr scatter_test_block(const Block& block) {
  return std::make_shared<Block>(
      Block{block, scatter_test_body(build_block_body(block.body.get_list()))});
}

BlockPtr make_random_block(TestRandom& random, std::size_t transaction_count,
                           const TestBlockOptions& options) {
  return make_test_block(make_random_transactions(random, transaction_count), options);
}

}  // namespace blockrelay
