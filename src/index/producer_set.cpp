#include "index/producer_set.h"

#include <algorithm>
#include <map>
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

std::vector<Producer> read_producers(WireReader& reader) {
  std::vector<Producer> producers;
  for (auto count = reader.read_varint("producer_count"); count > 0; --count) {
    producers.push_back({reader.read_array<sizeof(PublicKey)>("key"),
                         reader.read_varint("first_height"), reader.read_varint("last_height")});
  }
  return producers;
}

}  // namespace

Bytes ProducerChange::serialize_record() const {
  Bytes record = serialize_producers(added_producers);
  WireWriter writer(record);
  writer.write_varint(removed_keys.size());
  for (const PublicKey& key : removed_keys) writer.write_bytes(key);
  return record;
}

ProducerSet::ProducerSet(std::vector<Producer> producers) {
  std::vector<Producer> sorted_producers = producers;
  std::sort(sorted_producers.begin(), sorted_producers.end());
  set_entries(std::move(producers), std::move(sorted_producers));
}

void ProducerSet::set_entries(std::vector<Producer> producers,
                              std::vector<Producer> sorted_producers) {
  check_range("producer_count", producers.size(), 0, kMaxProducerCount);
  for (const Producer& producer : producers) {
    check_range("first_height", producer.first_height, 0, producer.last_height);
  }
  const Hash digest = compute_sha256({serialize_producers(sorted_producers)});
  entries_ =
      std::make_shared<Entries>(Entries{std::move(producers), std::move(sorted_producers), digest});
}

ProducerSet ProducerSet::apply_change(ProducerChange change) const {
  std::ranges::sort(change.removed_keys);
  const auto copy_kept_producers = [&](const std::vector<Producer>& producers) {
    std::vector<Producer> kept_producers;
    kept_producers.reserve(producers.size() + change.added_producers.size());
    std::ranges::copy_if(producers, std::back_inserter(kept_producers), [&](const Producer& entry) {
      return !std::ranges::binary_search(change.removed_keys, entry.key);
    });
    return kept_producers;
  };
  std::vector<Producer> producers = copy_kept_producers(get_producers());
  std::vector<Producer> sorted_producers = copy_kept_producers(get_sorted_producers());
  std::set<Producer> added_producers;
  for (const Producer& producer : change.added_producers) {
    if (!std::ranges::binary_search(sorted_producers, producer) &&
        added_producers.insert(producer).second) {
      producers.push_back(producer);
    }
  }
  const auto middle = sorted_producers.insert(sorted_producers.end(), added_producers.begin(),
                                              added_producers.end());
  std::inplace_merge(sorted_producers.begin(), middle, sorted_producers.end());
  ProducerSet result;
  result.set_entries(std::move(producers), std::move(sorted_producers));
  return result;
}

ProducerSet ProducerSet::parse_record(ByteSpan record) {
  WireReader reader(record);
  const ProducerSet initial_set(read_producers(reader));
  if (reader.is_empty()) return initial_set;
  // The changes are merged, so that each costs no pass over the set.
  ProducerChange change;
  std::vector<Producer> additions;
  std::map<PublicKey, std::size_t> removal_indexes;
  while (!reader.is_empty()) {
    const std::vector<Producer> added_producers = read_producers(reader);
    for (auto count = reader.read_varint("removed_count"); count > 0; --count) {
      change.removed_keys.push_back(reader.read_array<sizeof(PublicKey)>("key"));
      removal_indexes[change.removed_keys.back()] = additions.size();
    }
    additions.insert(additions.end(), added_producers.begin(), added_producers.end());
  }
  for (std::size_t index = 0; index < additions.size(); ++index) {
    const auto removal = removal_indexes.find(additions[index].key);
    if (removal == removal_indexes.end() || removal->second <= index)
      change.added_producers.push_back(additions[index]);
  }
  return initial_set.apply_change(std::move(change));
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
