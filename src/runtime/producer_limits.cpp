#include "runtime/producer_limits.h"

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <utility>

#include <fmt/core.h>

#include "base/whole_file.h"
#include "index/records.h"
#include "storage/file_system.h"

namespace blockrelay {
namespace {

constexpr std::string_view kLimitsDigestRecord = "producer_limits_digest";
/// The concatenated keys of save_unlisted_revocations.
constexpr std::string_view kUnlistedRevocationsRecord = "unlisted_revocations";

bool is_unlimited(const std::vector<Producer>& ranges) {
  return std::ranges::any_of(ranges,
                             [](const Producer& range) { return range == Producer{range.key}; });
}

}  // namespace

ProducerLimits::ProducerLimits(const std::string& data_directory,
                               std::vector<PublicKey> configured_keys)
    : path_(data_directory + "/producer-limits"), configured_keys_(std::move(configured_keys)) {
  if (!has_file(path_)) return;
  // write_file has no size limit, because each removed key keeps its line.
  std::istringstream lines(read_whole_file(path_, std::filesystem::file_size(path_)));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string key;
    if (!(fields >> key)) continue;
    Producer range{parse_hex_array<sizeof(PublicKey)>(path_ + ": key", key)};
    std::vector<Producer>& ranges = ranges_by_key_[range.key];
    if ((fields >> std::ws).eof()) continue;
    if (line.find('-') != std::string::npos ||
        !(fields >> range.first_height >> range.last_height) || !(fields >> std::ws).eof()) {
      throw InputError(fmt::format("{}: line={} must be KEY, or KEY FIRST_HEIGHT LAST_HEIGHT",
                                   path_, quote_text(line)));
    }
    ranges.push_back(range);
  }
}

std::vector<Producer> ProducerLimits::list_producers() const {
  std::vector<Producer> producers;
  for (const PublicKey& key : configured_keys_) {
    if (const auto entry = ranges_by_key_.find(key); entry != ranges_by_key_.end()) {
      producers.insert(producers.end(), entry->second.begin(), entry->second.end());
    } else {
      producers.push_back({key});
    }
  }
  return producers;
}

std::optional<std::vector<Producer>> ProducerLimits::recover_producers(BlockStore& store) {
  const StoredState state = store.load_state(/*max_event_count=*/0);
  const ByteSpan digest = get_record(state, kLimitsDigestRecord);
  saved_digest_.assign(digest.begin(), digest.end());
  const ByteSpan revoked_keys = get_record(state, kUnlistedRevocationsRecord);
  WireReader reader(revoked_keys);
  for (std::size_t index = 0; index < revoked_keys.size() / sizeof(PublicKey); ++index) {
    const PublicKey key = reader.read_array<sizeof(PublicKey)>("key");
    if (!ranges_by_key_.contains(key)) unlisted_keys_.insert(key);
  }
  const ByteSpan record = get_record(state, kProducersRecord);
  if (record.empty()) return std::nullopt;
  std::vector<Producer> producers = ProducerSet::parse_record(record).get_producers();
  if (saved_digest_ == compute_digest()) return producers;
  std::vector<Producer> limited_producers = apply_limits(producers);
  if (limited_producers != producers) {
    store.write_record(kProducersRecord, ProducerSet(limited_producers).serialize_record());
  }
  return limited_producers;
}

std::vector<Producer> ProducerLimits::apply_limits(const std::vector<Producer>& producers) const {
  std::vector<Producer> limited_producers;
  for (const Producer& producer : producers) {
    const auto entry = ranges_by_key_.find(producer.key);
    // Keeping such a range whole makes the function idempotent, although limits may overlap.
    const auto contains_range = [&](const Producer& limit) {
      return limit.first_height <= producer.first_height &&
             producer.last_height <= limit.last_height;
    };
    if (entry == ranges_by_key_.end() || std::ranges::any_of(entry->second, contains_range)) {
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

void ProducerLimits::save_digest(BlockStore& store) {
  Bytes digest = compute_digest();
  if (digest == saved_digest_) return;
  saved_digest_.clear();  // A failed write may have taken effect.
  store.write_record(kLimitsDigestRecord, digest);
  saved_digest_ = std::move(digest);
}

Bytes ProducerLimits::compute_digest() const {
  const Hash digest = compute_sha256({to_byte_span(format_limits(ranges_by_key_))});
  return {digest.begin(), digest.end()};
}

void ProducerLimits::save_limits(BlockStore& store, const std::vector<Producer>& ledger_producers) {
  RangesByKey ranges_by_key;
  for (const Producer& producer : ledger_producers) ranges_by_key[producer.key].push_back(producer);
  for (auto& [key, ranges] : ranges_by_key) {
    if (is_unlimited(ranges)) ranges = {Producer{key}};
    if (!ranges_by_key_.contains(key)) unlisted_keys_.insert(key);
  }
  // A removed key keeps its entry, because an older config.toml or index may return. A restored
  // store may only predate a key's admission or extension, so it does not change the key's entry.
  const bool is_store_restored = saved_digest_ != compute_digest();
  bool is_file_ahead = false;
  for (const auto& [key, ranges] : ranges_by_key_) {
    if (is_store_restored && !ranges.empty()) {
      is_file_ahead |= std::exchange(ranges_by_key[key], ranges) != ranges;
    } else {
      ranges_by_key.try_emplace(key);
    }
  }
  for (const PublicKey& key : configured_keys_) ranges_by_key.try_emplace(key);
  for (const PublicKey& key : unlisted_keys_) ranges_by_key.try_emplace(key);
  try {
    save_unlisted_revocations(store, ranges_by_key);
    if (has_failed_write_ || ranges_by_key != ranges_by_key_) write_file(std::move(ranges_by_key));
    unlisted_keys_.clear();
    if (!is_file_ahead) save_digest(store);
  } catch (const std::runtime_error& error) {
    throw StorageError(fmt::format(
        "the producer set applies, but its limits would not survive a wipe; set it again: {}",
        error.what()));
  }
}

void ProducerLimits::save_unlisted_revocations(BlockStore& store,
                                               const RangesByKey& ranges_by_key) const {
  Bytes record;
  for (const PublicKey& key : unlisted_keys_) {
    if (ranges_by_key.at(key).empty()) WireWriter(record).write_bytes(key);
  }
  if (!record.empty()) store.write_record(kUnlistedRevocationsRecord, record);
}

void ProducerLimits::write_file(RangesByKey ranges_by_key) {
  write_synced_file(path_ + ".new", to_byte_span(format_limits(ranges_by_key)));
  has_failed_write_ = true;
  get_posix_file_system().rename_file(path_ + ".new", path_);
  ranges_by_key_ = std::move(ranges_by_key);
  get_posix_file_system().sync_directory(get_parent_directory(path_));
  has_failed_write_ = false;
}

std::string ProducerLimits::format_limits(const RangesByKey& ranges_by_key) {
  std::string text;
  for (const auto& [key, ranges] : ranges_by_key) {
    if (ranges.empty()) text += to_hex(key) + "\n";
    for (const Producer& range : ranges) {
      text += fmt::format("{} {} {}\n", to_hex(key), range.first_height, range.last_height);
    }
  }
  return text;
}

}  // namespace blockrelay
