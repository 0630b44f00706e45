#include "stream/batch.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr std::string_view kBatchDomain = "blockrelay/batch/v2";
/// The block's Merkle tree uses the prefixes 0 and 1.
constexpr std::array<std::uint8_t, 1> kSymbolHashPrefix{2}, kBatchHashPrefix{3}, kPairHashPrefix{4};
/// Exceeds the rounds of the largest block's segments at 5% misses, all of which a late stripe may
/// still deliver.
constexpr std::size_t kMaxVerifiedSignatureCount = 1'024;
/// Exceeds the segments of that block. A round is forgotten after so many later streams, so a chain
/// of small blocks does not fill the cache.
constexpr std::size_t kMaxVerifiedStreamCount = 64;

using ShortHash = std::array<std::uint8_t, kSymbolHashBytes>;

/// The stream ID is a salt: it covers the block, so a collision cannot be computed in advance.
ShortHash compute_short_hash(ByteSpan prefix, const Hash& stream_id, ByteSpan first,
                             ByteSpan second = {}) {
  ShortHash hash;
  std::copy_n(compute_sha256({prefix, stream_id, first, second}).begin(), hash.size(),
              hash.begin());
  return hash;
}

ShortHash hash_batch(const Hash& stream_id, const Descriptor& descriptor) {
  return compute_short_hash(kBatchHashPrefix, stream_id,
                            ByteSpan(descriptor).first(kBatchHashBytes));
}

ShortHash compute_round_root(const Hash& stream_id, std::uint32_t stripe,
                             const Descriptor& descriptor) {
  ShortHash hash = hash_batch(stream_id, descriptor);
  for (std::size_t level = 0; level < kProofLength; ++level) {
    const ByteSpan sibling(&descriptor[kBatchHashBytes + level * kSymbolHashBytes],
                           kSymbolHashBytes);
    hash = stripe >> level & 1 ? compute_short_hash(kPairHashPrefix, stream_id, sibling, hash)
                               : compute_short_hash(kPairHashPrefix, stream_id, hash, sibling);
  }
  return hash;
}

Bytes build_round_message(const Hash& stream_id, std::uint32_t round, const ShortHash& root) {
  Bytes message;
  WireWriter writer(message);
  writer.write_bytes(stream_id);
  writer.write_integer(round);
  writer.write_bytes(root);
  return message;
}

}  // namespace

std::vector<std::shared_ptr<Batch>> Batch::sign_round(const SigningKey& stream_key,
                                                      const Hash& stream_id, std::uint32_t round,
                                                      ByteSpan symbols) {
  return build_round(stream_id, round, symbols, [&](ByteSpan message) {
    return stream_key.sign_message(kBatchDomain, message);
  });
}

std::vector<std::shared_ptr<Batch>> Batch::build_round(
    const Hash& stream_id, std::uint32_t round, ByteSpan symbols,
    const std::function<Signature(ByteSpan message)>& get_signature) {
  std::vector<ByteSpan> rows(symbols.size() / kSymbolBytes);
  std::vector<std::shared_ptr<Batch>> batches(rows.size() / kBatchSymbolCount);
  // make_shared would keep the symbol storage allocated while the BatchCache has a weak_ptr.
  for (auto& batch : batches) batch = std::make_unique<Batch>(Descriptor{});
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index] = batches[index % batches.size()]->write_slot(
        stream_id, index / batches.size(), symbols.subspan(index * kSymbolBytes, kSymbolBytes));
  }
  std::vector<Hash> hashes(rows.size());
  compute_sha256_batch(kSymbolHashPrefix[0], rows, hashes);

  // Node i has the children 2i and 2i + 1. The leaves of absent stripes are zero.
  std::array<ShortHash, 2 * kMaxStripeCount> tree{};
  for (std::size_t stripe = 0; stripe < batches.size(); ++stripe) {
    Batch& batch = *batches[stripe];
    for (std::size_t slot = 0; slot < kBatchSymbolCount; ++slot) {
      const std::size_t index = slot * batches.size() + stripe;
      std::copy_n(hashes[index].begin(), kSymbolHashBytes,
                  &batch.descriptor_[slot * kSymbolHashBytes]);
    }
    batch.stored_mask_ = UINT16_MAX;
    tree[kMaxStripeCount + stripe] = hash_batch(stream_id, batch.descriptor_);
  }
  for (std::size_t node = kMaxStripeCount - 1; node > 0; --node) {
    tree[node] = compute_short_hash(kPairHashPrefix, stream_id, tree[2 * node], tree[2 * node + 1]);
  }
  const Signature signature = get_signature(build_round_message(stream_id, round, tree[1]));
  for (std::size_t stripe = 0; stripe < batches.size(); ++stripe) {
    std::uint8_t* output = &batches[stripe]->descriptor_[kBatchHashBytes];
    for (std::size_t node = kMaxStripeCount + stripe; node > 1; node /= 2) {
      output = std::ranges::copy(tree[node ^ 1], output).out;
    }
    std::ranges::copy(signature, output);
  }
  return batches;
}

ByteSpan Batch::write_slot(const Hash& stream_id, std::uint32_t slot, ByteSpan symbol) {
  std::copy_n(symbol.data(), kSymbolBytes,
              std::ranges::copy(stream_id, salted_symbols_[slot].data()).out);
  return salted_symbols_[slot];
}

void Batch::authenticate_symbols(const Hash& stream_id, std::span<Candidate> candidates) {
  boost::container::static_vector<ByteSpan, kBatchSymbolCount> inputs;
  std::array<Candidate*, kBatchSymbolCount> hashed_candidates;
  for (Candidate& candidate : candidates) {
    auto& [batch, slot, symbol, is_authentic] = candidate;
    if (batch == nullptr) continue;
    if (batch->stored_mask_ >> slot & 1) {
      is_authentic = std::memcmp(batch->get_symbol(slot).data(), symbol.data(), kSymbolBytes) == 0;
    } else {
      hashed_candidates[inputs.size()] = &candidate;
      inputs.push_back(batch->write_slot(stream_id, slot, symbol));
    }
  }
  std::array<Hash, kBatchSymbolCount> hashes;
  compute_sha256_batch(kSymbolHashPrefix[0], {inputs.data(), inputs.size()},
                       std::span(hashes).first(inputs.size()));
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    auto& [batch, slot, symbol, is_authentic] = *hashed_candidates[index];
    is_authentic = std::memcmp(hashes[index].data(), &batch->descriptor_[slot * kSymbolHashBytes],
                               kSymbolHashBytes) == 0;
    if (is_authentic) batch->stored_mask_ |= 1U << slot;
  }
}

void BatchCache::remove_expired_entries() {
  std::erase_if(batches_, [](const auto& entry) { return entry.second.expired(); });
  cleanup_size_ = 2 * batches_.size();
}

std::shared_ptr<Batch> BatchCache::verify_descriptor(const PublicKey& stream_key,
                                                     const Hash& stream_id, std::uint32_t round,
                                                     std::uint32_t stripe,
                                                     const Descriptor& descriptor) {
  if (batches_.size() > cleanup_size_) remove_expired_entries();
  std::weak_ptr<Batch>& cached_batch = batches_[{round * kMaxStripeCount + stripe, stream_id}];
  std::shared_ptr<Batch> batch = cached_batch.lock();
  if (batch && batch->get_descriptor() == descriptor) return batch;

  std::pair signed_message{
      Signature{},
      build_round_message(stream_id, round, compute_round_root(stream_id, stripe, descriptor))};
  auto& [signature, message] = signed_message;
  std::copy_n(&descriptor[kSignatureOffset], signature.size(), signature.begin());
  if (std::ranges::find(verified_rounds_, signed_message, &VerifiedRound::signed_message) ==
      verified_rounds_.end()) {
    if (!verify_signature(stream_key, kBatchDomain, message, signature)) return nullptr;
    stream_count_ +=
        std::ranges::count(verified_rounds_, stream_id, &VerifiedRound::stream_id) == 0;
    verified_rounds_.push_front({std::move(signed_message), stream_id, stream_count_});
    while (verified_rounds_.size() > kMaxVerifiedSignatureCount ||
           verified_rounds_.back().stream_count + kMaxVerifiedStreamCount <= stream_count_) {
      verified_rounds_.pop_back();
    }
  }
  // make_shared would keep the symbol storage allocated until the weak_ptr is erased.
  batch = std::make_unique<Batch>(descriptor);
  cached_batch = batch;
  return batch;
}

std::shared_ptr<Batch> BatchCache::share_full_batch(const Hash& stream_id, std::uint32_t round,
                                                    std::uint32_t stripe,
                                                    std::shared_ptr<Batch> batch) {
  std::weak_ptr<Batch>& cached_batch = batches_[{round * kMaxStripeCount + stripe, stream_id}];
  const std::shared_ptr<Batch> known_batch = cached_batch.lock();
  if (known_batch && known_batch->is_full() &&
      known_batch->get_descriptor() == batch->get_descriptor()) {
    return known_batch;
  }
  cached_batch = batch;
  return batch;
}

}  // namespace blockrelay
