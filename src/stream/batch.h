// Symbol authentication: a descriptor lists the hashes of one batch, and one signature covers a
// Merkle tree over the descriptors of a round.
#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <functional>
#include <map>

#include "base/check.h"
#include "stream/announcement.h"

namespace blockrelay {

constexpr std::size_t kSymbolHashBytes = 16;
constexpr std::size_t kBatchHashBytes = kBatchSymbolCount * kSymbolHashBytes;

constexpr std::size_t kProofLength = std::countr_zero(kMaxStripeCount);
constexpr std::size_t kSignatureOffset = kBatchHashBytes + kProofLength * kSymbolHashBytes;

/// The truncated hash of each symbol, the batch's Merkle proof, and the signature of its round.
using Descriptor = std::array<std::uint8_t, kSignatureOffset + sizeof(Signature)>;

/// A descriptor whose signature is valid, and storage for the symbols that match it.
class Batch {
 public:
  struct Candidate {
    /// nullptr if the descriptor is unknown.
    Batch* batch;
    std::uint32_t slot;
    ByteSpan symbol;
    bool is_authentic = false;
  };

  explicit Batch(const Descriptor& descriptor) : descriptor_(descriptor) {}
  /// Returns the full batches of a round. symbols holds the round's symbols in ascending order.
  static std::vector<std::shared_ptr<Batch>> sign_round(const SigningKey& stream_key,
                                                        const Hash& stream_id, std::uint32_t round,
                                                        ByteSpan symbols);

  /// Like sign_round, but get_signature supplies the signature of the round's message.
  static std::vector<std::shared_ptr<Batch>> build_round(
      const Hash& stream_id, std::uint32_t round, ByteSpan symbols,
      const std::function<Signature(ByteSpan message)>& get_signature);

  const Descriptor& get_descriptor() const { return descriptor_; }
  bool is_full() const { return stored_mask_ == UINT16_MAX; }
  /// Stores the symbols that match their descriptors. There are at most kBatchSymbolCount, which
  /// are hashed together, and no two may have the same batch and slot.
  static void authenticate_symbols(const Hash& stream_id, std::span<Candidate> candidates);
  ByteSpan get_symbol(std::uint32_t slot) const {
    BLOCKRELAY_DEBUG_CHECK(stored_mask_ >> slot & 1);
    return ByteSpan(salted_symbols_[slot]).last(kSymbolBytes);
  }

 private:
  /// Returns the input of the symbol's hash.
  ByteSpan write_slot(const Hash& stream_id, std::uint32_t slot, ByteSpan symbol);

  Descriptor descriptor_;
  std::uint16_t stored_mask_ = 0;
  /// Each symbol follows the stream ID, so that it is hashed in place.
  std::array<std::array<std::uint8_t, sizeof(Hash) + kSymbolBytes>, kBatchSymbolCount>
      salted_symbols_;
};

/// Verifies descriptors, and returns the same Batch for equal arguments while it is in use.
class BatchCache {
 public:
  /// Returns nullptr if the signature is invalid. stream_id covers stream_key.
  std::shared_ptr<Batch> verify_descriptor(const PublicKey& stream_key, const Hash& stream_id,
                                           std::uint32_t round, std::uint32_t stripe,
                                           const Descriptor& descriptor);
  /// batch holds all of its symbols. Returns an equal one that is in use, or else batch.
  std::shared_ptr<Batch> share_full_batch(const Hash& stream_id, std::uint32_t round,
                                          std::uint32_t stripe, std::shared_ptr<Batch> batch);
  /// Otherwise that happens whenever the entries have doubled.
  void remove_expired_entries();

 private:
  struct VerifiedRound {
    std::pair<Signature, Bytes> signed_message;
    Hash stream_id;
    /// stream_count_ at the verification.
    std::uint64_t stream_count;
  };

  std::map<std::pair<std::uint32_t, Hash>, std::weak_ptr<Batch>> batches_;
  std::size_t cleanup_size_ = 0;
  /// The latest first.
  std::deque<VerifiedRound> verified_rounds_;
  /// The streams that have entered verified_rounds_.
  std::uint64_t stream_count_ = 0;
};

}  // namespace blockrelay
