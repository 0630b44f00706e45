#include "index/producer_set.h"

#include <algorithm>
#include <set>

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

ProducerSet::ProducerSet(std::vector<Producer> producers) {
  check_range("producer_count", producers.size(), 0, kMaxProducerCount);
  for (const Producer& producer : producers) {
    check_range("first_height", producer.first_height, 0, producer.last_height);
  }
  std::vector<Producer> sorted_producers = producers;
  std::sort(sorted_producers.begin(), sorted_producers.end());
  const Hash digest = compute_sha256({serialize_producers(sorted_producers)});
  entries_ =
      std::make_shared<Entries>(Entries{std::move(producers), std::move(sorted_producers), digest});
}

ProducerSet ProducerSet::apply_change(ProducerChange change) const {
  std::ranges::sort(change.removed_keys);
  const auto is_removed = [&](const Producer& producer) {
    return std::ranges::binary_search(change.removed_keys, producer.key);
  };
  std::vector<Producer> producers = get_producers();
  std::erase_if(producers, is_removed);
  std::set<Producer> added_producers;
  for (const Producer& producer : change.added_producers) {
    const bool is_kept =
        !is_removed(producer) && std::ranges::binary_search(get_sorted_producers(), producer);
    if (!is_kept && added_producers.insert(producer).second) producers.push_back(producer);
  }
  return ProducerSet(std::move(producers));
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

Bytes ProducerSet::serialize_record() const { return serialize_producers(get_producers()); }

bool ProducerSet::contains_producer(const PublicKey& key, std::uint64_t height) const {
  const auto end = get_sorted_producers().end();
  auto entry = std::lower_bound(get_sorted_producers().begin(), end, Producer{key, 0, 0});
  for (; entry != end && entry->key == key && entry->first_height <= height; ++entry) {
    if (height <= entry->last_height) return true;
  }
  return false;
}

}  // namespace blockrelay
