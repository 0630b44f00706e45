// Reuses the memory of packets in flight.
#pragma once

#include <mutex>

#include "base/bytes.h"

namespace blockrelay::testnet {

/// Rationale: one thread allocates a payload and another frees it, which makes malloc slow, and the
/// first access to new memory costs more than forwarding a packet (journal/link-emulator.md).
/// Thread safety: calls may be concurrent.
class PayloadPool {
 public:
  /// One thread's supply of buffers.
  class Cache {
   public:
    explicit Cache(PayloadPool& pool) : pool_(pool) {}
    Cache(const Cache&) = delete;
    ~Cache() { pool_.add_batch(std::move(buffers_)); }

    Bytes copy_payload(ByteSpan payload);
    void release_payload(Bytes payload);

   private:
    PayloadPool& pool_;
    std::vector<Bytes> buffers_;
  };

  /// Makes initial_bytes of buffers resident. The pool grows on demand and never shrinks.
  explicit PayloadPool(std::size_t initial_bytes);

 private:
  std::vector<Bytes> take_batch();
  void add_batch(std::vector<Bytes> batch);

  std::mutex mutex_;
  /// None is empty.
  std::vector<std::vector<Bytes>> batches_;
};

}  // namespace blockrelay::testnet
