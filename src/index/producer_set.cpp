#include "index/producer_set.h"

#include <algorithm>

namespace blockrelay {
namespace {

Bytes serialize_producers(const std::vector<Producer>& producers) {
  Bytes record;
  WireWriter writer(record);
  writer.write_varint(producers.size());
  for (const Producer& producer : producers) {
    writer.write_bytes(producer.key);
    writer.write_varint(producer.first_height);
    writer.write_varint(producer.last_height);
  }
  return record;
}

}  // namespace

ProducerSet::ProducerSet(std::vector<Producer> producers)
    : producers_(std::move(producers)), sorted_producers_(producers_) {
  check_range("producer_count", producers_.size(), 0, kMaxProducerCount);
  for (const Producer& producer : producers_) {
    check_range("first_height", producer.first_height, 0, producer.last_height);
  }
  std::sort(sorted_producers_.begin(), sorted_producers_.end());
  digest_ = compute_sha256({serialize_producers(sorted_producers_)});
}

ProducerSet ProducerSet::parse_record(ByteSpan record) {
  WireReader reader(record);
  std::vector<Producer> producers(reader.read_varint("producer_count", kMaxProducerCount));
  for (Producer& producer : producers) {
    producer.key = reader.read_array<sizeof(PublicKey)>("key");
    producer.first_height = reader.read_varint("first_height");
    producer.last_height = reader.read_varint("last_height");
  }
  reader.expect_end();
  return ProducerSet(std::move(producers));
}

Bytes ProducerSet::serialize_record() const { return serialize_producers(producers_); }

bool ProducerSet::contains_producer(const PublicKey& key, std::uint64_t height) const {
  const auto end = sorted_producers_.end();
  auto entry = std::lower_bound(sorted_producers_.begin(), end, Producer{key, 0, 0});
  for (; entry != end && entry->key == key && entry->first_height <= height; ++entry) {
    if (height <= entry->last_height) return true;
  }
  return false;
}

}  // namespace blockrelay
