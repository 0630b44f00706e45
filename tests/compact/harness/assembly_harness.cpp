#include "tests/compact/harness/assembly_harness.h"

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "pool/transaction_pool.h"

namespace blockrelay {

PoolSnapshot make_partial_pool(TestRandom& random, const Block& block, double miss_rate,
                               std::span<const Bytes> extra_transactions) {
  std::vector<ByteSpan> transactions(extra_transactions.begin(), extra_transactions.end());
  std::bernoulli_distribution is_missing(miss_rate);
  for (std::size_t index = 0; index < block.header.transaction_count; ++index) {
    if (!is_missing(random)) transactions.push_back(block.body.get_transaction(index));
  }
  std::ranges::shuffle(transactions, random);
  TransactionPool pool(/*max_bytes=*/1 << 30);
  for (std::span remainder = transactions; !remainder.empty();) {
    const std::size_t count = std::min(remainder.size(), kMaxTransactionCount);
    Bytes list;
    for (const ByteSpan transaction : remainder.first(count)) append_transaction(list, transaction);
    pool.add_transactions(list);
    remainder = remainder.subspan(count);
  }
  return pool.get_snapshot();
}

Bytes forge_manifest(const Block& block, std::span<const Bytes> transactions) {
  Block forged{block, build_block_body(make_transaction_list(transactions))};
  forged.body.chunk_roots = block.body.chunk_roots;
  return serialize_manifest(forged, kMaxShortIdBits);
}

AssemblyHarness::AssemblyHarness(BlockPtr block, PoolSnapshot initial_pool, SegmentContext segment)
    : source_block(std::move(block)),
      pool(std::move(initial_pool)),
      streamed_list(source_block->body.get_list()) {
  const auto record_update = [this](TimePoint, AssemblyUpdate update) {
    std::ranges::copy(result.faulty_sources, std::back_inserter(update.faulty_sources));
    if (result.partial_list) update.partial_list = result.partial_list;
    result = std::move(update);
  };
  assembly = create_block_assembly(
      *source_block, {this, [this] { return pool; }, record_update, {}, std::move(segment)});
}

void AssemblyHarness::run_jobs(std::size_t max_job_count) {
  for (; !jobs.empty() && max_job_count-- > 0; jobs.pop_front()) {
    jobs.front().run();
    jobs.front().complete(now += 1ms);
    completed_job_kinds.push_back(jobs.front().kind);
  }
}

void AssemblyHarness::send_manifest(Bytes manifest) {
  if (manifest.empty()) manifest = serialize_manifest(*source_block, kMaxShortIdBits);
  assembly->start_stream(now,
                         {static_cast<std::uint32_t>(manifest.size()), compute_sha256({manifest})});
  for (std::size_t index = 0;
       assembly->get_symbol_demand().phase == SymbolDemand::Phase::kAwaitingManifest;) {
    const std::size_t count = index == 0 ? get_row_count(manifest.size()) : 1;
    add_symbols(StreamObject::kManifest, manifest, index, count);
    run_jobs();
    index += count;
  }
}

void AssemblyHarness::queue_body_symbols(std::size_t symbol_count) {
  add_symbols(StreamObject::kBody, streamed_list, sent_symbol_count, symbol_count);
  sent_symbol_count += symbol_count;
}

void AssemblyHarness::send_body_symbols(std::size_t symbol_count) {
  queue_body_symbols(symbol_count);
  run_jobs();
}

void AssemblyHarness::satisfy_demand() {
  while (assembly->get_symbol_demand().phase == SymbolDemand::Phase::kAwaitingBody) {
    send_body_symbols(assembly->get_symbol_demand().required_body_count - sent_symbol_count);
  }
}

void AssemblyHarness::send_reply(std::size_t chunk_index, SourceId source_id,
                                 const BlockPtr& reply_block) {
  assembly->add_transactions(now, chunk_index, source_id,
                             get_block_chunk(reply_block, chunk_index));
  run_jobs();
}

void AssemblyHarness::fetch_remainder() {
  assembly->add_chunk_roots(now, source_block->body.chunk_roots);
  run_jobs();
  for (std::size_t index = 0; index < source_block->body.chunk_roots.size(); ++index) {
    send_reply(index, 0, source_block);
    if (assembly->get_chunk_status(index).needs_single_source) send_reply(index, 0, source_block);
  }
}

bool AssemblyHarness::has_source_block() const {
  if (!result.block || result.block->block_id != source_block->block_id) return false;
  const BlockBody& actual = result.block->body;
  const BlockBody& expected = source_block->body;
  return std::ranges::equal(actual.get_list(), expected.get_list()) &&
         actual.offsets == expected.offsets && actual.transaction_ids == expected.transaction_ids &&
         actual.chunk_roots == expected.chunk_roots;
}

void AssemblyHarness::add_symbols(StreamObject object, ByteSpan bytes, std::size_t first_index,
                                  std::size_t count) {
  const auto symbols = std::make_shared<Bytes>(count * kSymbolBytes);
  encode_symbols(bytes, first_index, *symbols);
  for (std::size_t index = 0; index < count; ++index) {
    assembly->add_symbol(now, object, first_index + index,
                         {symbols, ByteSpan(*symbols).subspan(index * kSymbolBytes, kSymbolBytes)});
  }
}

}  // namespace blockrelay
