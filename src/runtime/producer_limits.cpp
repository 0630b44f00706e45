#include "runtime/producer_limits.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include <fmt/core.h>

#include "base/whole_file.h"
#include "index/producer_set.h"
#include "index/records.h"
#include "storage/file_system.h"

namespace blockrelay {
namespace {

using RangesByKey = std::map<PublicKey, std::vector<Producer>>;

RangesByKey parse_limits(const std::string& path, const std::string& text) {
  RangesByKey ranges_by_key;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string key;
    if (!(fields >> key)) continue;
    Producer range{parse_hex_array<sizeof(PublicKey)>(path + ": key", key)};
    std::vector<Producer>& ranges = ranges_by_key[range.key];
    if ((fields >> std::ws).eof()) continue;
    if (line.find('-') != std::string::npos ||
        !(fields >> range.first_height >> range.last_height) || !(fields >> std::ws).eof()) {
      throw InputError(fmt::format("{}: line={} must be KEY, or KEY FIRST_HEIGHT LAST_HEIGHT", path,
                                   quote_text(line)));
    }
    ranges.push_back(range);
  }
  return ranges_by_key;
}

std::vector<Producer> apply_limits(const RangesByKey& ranges_by_key,
                                   const std::vector<Producer>& producers) {
  std::vector<Producer> limited_producers;
  for (const Producer& producer : producers) {
    const auto entry = ranges_by_key.find(producer.key);
    // Keeping such a range whole makes the function idempotent, although limits may overlap.
    const auto contains_range = [&](const Producer& limit) {
      return limit.first_height <= producer.first_height &&
             producer.last_height <= limit.last_height;
    };
    if (entry == ranges_by_key.end() || std::ranges::any_of(entry->second, contains_range)) {
      limited_producers.push_back(producer);
      continue;
    }
    for (const Producer& limit : entry->second) {
      const Producer range{producer.key, std::max(producer.first_height, limit.first_height),
                           std::min(producer.last_height, limit.last_height)};
      if (range.first_height <= range.last_height) limited_producers.push_back(range);
    }
  }
  return limited_producers;
}

}  // namespace

void migrate_producer_limits(const std::string& data_directory,
                             const std::vector<PublicKey>& configured_keys, BlockStore& store) {
  const std::string path = data_directory + "/producer-limits";
  if (!has_file(path)) return;
  const std::string text = read_whole_file(path, std::filesystem::file_size(path));
  const RangesByKey limits = parse_limits(path, text);
  const StoredState state = store.load_state(/*max_event_count=*/0);
  const ByteSpan record = get_record(state, kProducersRecord);
  const ByteSpan digest = get_record(state, kLimitsDigestRecord);
  std::vector<Producer> producers;
  if (record.empty()) {
    for (const PublicKey& key : configured_keys) producers.push_back({key});
  } else {
    producers = ProducerSet::parse_record(record).get_producers();
  }
  // The file is ahead of a saved set only if that was restored under version 0.5.0.
  if (record.empty() ||
      (!digest.empty() && !std::ranges::equal(digest, compute_sha256({to_byte_span(text)})))) {
    const ProducerSet limited_set(apply_limits(limits, producers));
    // The limits may concern a key that only a later startup configures.
    if (record.empty() && limited_set.get_producers() == producers) return;
    store.write_record(kProducersRecord, limited_set.serialize_record());
  }
  // A copy of the file that returns from a backup must not change the set.
  if (!digest.empty()) store.write_record(kLimitsDigestRecord, {});
  get_posix_file_system().remove_file(path);
}

}  // namespace blockrelay
