#include "stream/batch.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr std::string_view kBatchDomain = "blockrelay/batch/v1";
/// The Merkle tree uses the prefixes 0 and 1.
constexpr std::array<std::uint8_t, 1> kSymbolHashPrefix{2};

Bytes build_batch_message(const Hash& stream_id, std::uint32_t batch_index,
                          const Descriptor& descriptor) {
  Bytes message;
  WireWriter writer(message);
  writer.write_bytes(stream_id);
  writer.write_integer(batch_index);
  writer.write_bytes(ByteSpan(descriptor).first(kBatchHashBytes));
  return message;
}

}  // namespace

Batch::Batch(const SigningKey& stream_key, const Hash& stream_id, std::uint32_t batch_index,
             const std::array<ByteSpan, kBatchSymbolCount>& symbols)
    : stored_mask_(UINT16_MAX) {
  std::array<Hash, kBatchSymbolCount> hashes;
  compute_sha256_batch(kSymbolHashPrefix[0], symbols, hashes);
  for (std::size_t slot = 0; slot < kBatchSymbolCount; ++slot) {
    std::copy_n(hashes[slot].begin(), kSymbolHashBytes, &descriptor_[slot * kSymbolHashBytes]);
    std::copy_n(symbols[slot].begin(), kSymbolBytes, symbols_[slot].begin());
  }
  const Signature signature = stream_key.sign_message(
      kBatchDomain, build_batch_message(stream_id, batch_index, descriptor_));
  std::copy(signature.begin(), signature.end(), &descriptor_[kBatchHashBytes]);
}

bool Batch::authenticate_symbol(std::uint32_t slot, ByteSpan symbol) {
  auto& stored_symbol = symbols_[slot];
  if (stored_mask_ >> slot & 1) {
    return std::equal(stored_symbol.begin(), stored_symbol.end(), symbol.data());
  }
  const Hash hash = compute_sha256({kSymbolHashPrefix, symbol});
  if (std::memcmp(hash.data(), &descriptor_[slot * kSymbolHashBytes], kSymbolHashBytes) != 0) {
    return false;
  }
  std::copy_n(symbol.begin(), kSymbolBytes, stored_symbol.begin());
  stored_mask_ |= 1U << slot;
  return true;
}

std::shared_ptr<Batch> BatchCache::verify_descriptor(const PublicKey& stream_key,
                                                     const Hash& stream_id,
                                                     std::uint32_t batch_index,
                                                     const Descriptor& descriptor) {
  if (batches_.size() > cleanup_size_) {
    std::erase_if(batches_, [](const auto& entry) { return entry.second.expired(); });
    cleanup_size_ = 2 * batches_.size();
  }
  std::weak_ptr<Batch>& cached_batch = batches_[{batch_index, stream_id}];
  std::shared_ptr<Batch> batch = cached_batch.lock();
  if (batch && batch->get_descriptor() == descriptor) return batch;

  Signature signature;
  std::copy_n(&descriptor[kBatchHashBytes], signature.size(), signature.begin());
  const Bytes message = build_batch_message(stream_id, batch_index, descriptor);
  if (!verify_signature(stream_key, kBatchDomain, message, signature)) return nullptr;
  // make_shared would keep the symbol storage allocated until the weak_ptr is erased.
  batch = std::make_unique<Batch>(descriptor);
  cached_batch = batch;
  return batch;
}

}  // namespace blockrelay
