#include "testnet/emulator/payload_pool.h"

#include <utility>

namespace blockrelay::testnet {
namespace {

/// Fits every packet of a node.
constexpr std::size_t kPayloadBufferBytes = 1'240;
/// A larger batch takes the lock less often, and leaves more memory idle in each cache.
constexpr std::size_t kPayloadBatchSize = 256;

std::vector<Bytes> allocate_payload_batch() {
  return {kPayloadBatchSize, Bytes(kPayloadBufferBytes)};
}

}  // namespace

Bytes PayloadPool::Cache::copy_payload(ByteSpan payload) {
  if (buffers_.empty()) buffers_ = pool_.take_batch();
  Bytes buffer = std::move(buffers_.back());
  buffers_.pop_back();
  buffer.assign(payload.data(), payload.data() + payload.size());
  return buffer;
}

void PayloadPool::Cache::release_payload(Bytes payload) {
  if (buffers_.size() == kPayloadBatchSize) pool_.add_batch(std::exchange(buffers_, {}));
  buffers_.reserve(kPayloadBatchSize);
  buffers_.push_back(std::move(payload));
}

PayloadPool::PayloadPool(std::size_t initial_bytes) {
  while (batches_.size() * kPayloadBatchSize * kPayloadBufferBytes < initial_bytes)
    batches_.push_back(allocate_payload_batch());
}

std::vector<Bytes> PayloadPool::take_batch() {
  if (const std::lock_guard lock(mutex_); !batches_.empty()) {
    std::vector<Bytes> batch = std::move(batches_.back());
    batches_.pop_back();
    return batch;
  }
  return allocate_payload_batch();
}

void PayloadPool::add_batch(std::vector<Bytes> batch) {
  const std::lock_guard lock(mutex_);
  if (!batch.empty()) batches_.push_back(std::move(batch));
}

}  // namespace blockrelay::testnet
