// Symbol authentication: one signature covers the hashes of a batch of symbols.
#pragma once

#include <map>

#include "stream/announcement.h"

namespace blockrelay {

constexpr std::size_t kSymbolHashBytes = 16;
constexpr std::size_t kBatchHashBytes = kBatchSymbolCount * kSymbolHashBytes;

/// The truncated hash of each symbol, followed by the stream key's signature.
using Descriptor = std::array<std::uint8_t, kBatchHashBytes + sizeof(Signature)>;

/// A descriptor whose signature is valid, and storage for the symbols that match it.
class Batch {
 public:
  explicit Batch(const Descriptor& descriptor) : descriptor_(descriptor) {}
  /// Creates and signs a full batch.
  Batch(const SigningKey& stream_key, const Hash& stream_id, std::uint32_t batch_index,
        const std::array<ByteSpan, kBatchSymbolCount>& symbols);

  const Descriptor& get_descriptor() const { return descriptor_; }
  /// Stores symbol and returns true if it matches the descriptor.
  [[nodiscard]] bool authenticate_symbol(std::uint32_t slot, ByteSpan symbol);
  /// Precondition: the slot's symbol is stored.
  ByteSpan get_symbol(std::uint32_t slot) const { return symbols_[slot]; }

 private:
  Descriptor descriptor_;
  std::uint16_t stored_mask_ = 0;
  std::array<std::array<std::uint8_t, kSymbolBytes>, kBatchSymbolCount> symbols_;
};

/// Verifies descriptors, and returns the same Batch for equal arguments while it is in use.
class BatchCache {
 public:
  /// Returns nullptr if the signature is invalid. Precondition: stream_id determines stream_key.
  std::shared_ptr<Batch> verify_descriptor(const PublicKey& stream_key, const Hash& stream_id,
                                           std::uint32_t batch_index, const Descriptor& descriptor);

 private:
  std::map<std::pair<std::uint32_t, Hash>, std::weak_ptr<Batch>> batches_;
  std::size_t cleanup_size_ = 0;
};

}  // namespace blockrelay
