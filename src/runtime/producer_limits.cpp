#include "runtime/producer_limits.h"

#include <algorithm>
#include <sstream>

#include <fmt/core.h>

#include "base/whole_file.h"
#include "index/block_store.h"
#include "storage/file_system.h"

namespace blockrelay {

ProducerLimits::ProducerLimits(const std::string& data_directory,
                               std::vector<PublicKey> configured_keys)
    : path_(data_directory + "/producer-limits"), configured_keys_(std::move(configured_keys)) {
  if (!has_file(path_)) return;
  std::istringstream lines(read_text_file(path_));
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

void ProducerLimits::save_limits(const std::vector<Producer>& ledger_producers) {
  // A key keeps its entry while it is not configured, because an older config.toml may return.
  RangesByKey ranges_by_key;
  for (const auto& [key, ranges] : ranges_by_key_) ranges_by_key.try_emplace(key);
  for (const PublicKey& key : configured_keys_) ranges_by_key.try_emplace(key);
  for (const Producer& producer : ledger_producers) {
    if (ranges_by_key.contains(producer.key)) ranges_by_key[producer.key].push_back(producer);
  }
  std::erase_if(ranges_by_key, [](const auto& entry) {
    return std::ranges::count(entry.second, Producer{entry.first}) > 0;
  });
  if (ranges_by_key == ranges_by_key_) return;

  std::string text;
  for (const auto& [key, ranges] : ranges_by_key) {
    if (ranges.empty()) text += to_hex(key) + "\n";
    for (const Producer& range : ranges) {
      text += fmt::format("{} {} {}\n", to_hex(key), range.first_height, range.last_height);
    }
  }
  try {
    write_synced_file(path_ + ".new", to_byte_span(text));
    get_posix_file_system().rename_file(path_ + ".new", path_);
    get_posix_file_system().sync_directory(get_parent_directory(path_));
  } catch (const std::runtime_error& error) {
    throw StorageError(fmt::format(
        "the producer set applies, but its limits would not survive a wipe; set it again: {}",
        error.what()));
  }
  ranges_by_key_ = std::move(ranges_by_key);
}

}  // namespace blockrelay
