#include "base/mapping_cache.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>
#include <new>
#include <numeric>
#include <utility>

#include "base/page_mapping.h"

namespace blockrelay {
namespace {

/// Address space costs nothing, and lets a reservation extend the cached block's list instead of
/// taking a second one.
constexpr std::size_t kMinLargeMappingBytes = 512 << 20;

std::size_t choose_mapped_bytes(std::size_t byte_count) {
  if (byte_count <= MappingCache::kMaxLimitedBytes) return std::bit_ceil(byte_count);
  return std::bit_ceil(std::max(kMinLargeMappingBytes, byte_count + byte_count / 4));
}

bool requires_exact_mapping(std::size_t byte_count) {
  const auto is_limited = [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  };
  return byte_count > MappingCache::kMaxLimitedBytes &&
         (is_limited(RLIMIT_AS) || is_limited(RLIMIT_DATA));
}

}  // namespace

bool MappingCache::Mapping::can_hold(std::size_t byte_count) const {
  if (is_exact) return false;
  if (byte_count <= kMaxLimitedBytes) return mapped_bytes == choose_mapped_bytes(byte_count);
  return byte_count <= mapped_bytes && resident_bytes <= 2 * byte_count;
}

MappingCache::Mapping MappingCache::create_mapping(std::size_t byte_count) {
  const bool is_exact = requires_exact_mapping(byte_count);
  const std::size_t mapped_bytes = is_exact ? byte_count : choose_mapped_bytes(byte_count);
  return {
      map_pages(mapped_bytes, byte_count), mapped_bytes, byte_count, byte_count, false, is_exact};
}

void MappingCache::unmap_pages(const Mapping& mapping) {
  const std::lock_guard lock(unmap_mutex_);
  munmap(mapping.address, mapping.mapped_bytes);
}

std::optional<MappingCache::Mapping> MappingCache::remove_mapping(const auto& find_mapping) {
  const std::lock_guard lock(mutex_);
  const Iterator position = find_mapping();
  if (position == mappings_.end()) return std::nullopt;
  const Mapping mapping = *position;
  mappings_.erase(position);
  retained_bytes_ -= mapping.used_bytes;
  ASAN_UNPOISON_MEMORY_REGION(mapping.address, mapping.used_bytes);
  return mapping;
}

bool MappingCache::discard_mapping(const auto& find_mapping) {
  const std::optional<Mapping> mapping = remove_mapping(find_mapping);
  if (mapping) unmap_pages(*mapping);
  return mapping.has_value();
}

MappingCache::~MappingCache() {
  while (discard_mapping([this] { return mappings_.begin(); })) {
  }
}

void* MappingCache::map_pages(std::size_t byte_count, std::size_t used_bytes) {
  while (true) {
    if (void* address = try_map_pages(byte_count, used_bytes)) return address;
    if (!discard_mapping([this] { return mappings_.begin(); })) throw std::bad_alloc();
  }
}

void* MappingCache::take_mapping(std::size_t byte_count) {
  // The entry is allocated first, so that a failure leaks no mapping.
  auto entry = decltype(active_mappings_){{nullptr, {}}}.extract(nullptr);
  const std::optional<Mapping> retained = remove_mapping([&] {
    auto best = mappings_.end();
    for (auto position = mappings_.begin(); position != mappings_.end(); ++position) {
      if (position->can_hold(byte_count) &&
          (best == mappings_.end() ||
           position->resident_bytes >= std::min(byte_count, best->resident_bytes)))
        best = position;
    }
    return best;
  });
  const Mapping mapping = retained ? Mapping{retained->address, retained->mapped_bytes, byte_count,
                                             std::max(retained->resident_bytes, byte_count)}
                                   : create_mapping(byte_count);
  entry.key() = mapping.address;
  entry.mapped() = mapping;
  {
    const std::lock_guard lock(mutex_);
    active_mappings_.insert(std::move(entry));
    if (!mapping.is_exact) active_bytes_ += byte_count;
    peak_bytes_[0] = std::max(peak_bytes_[0], active_bytes_);
  }
  discard_excess_mappings();
  return mapping.address;
}

void MappingCache::release_mapping(void* address) {
  std::unique_lock lock(mutex_);
  const Mapping mapping = active_mappings_.extract(address).mapped();
  if (!mapping.is_exact) active_bytes_ -= mapping.used_bytes;
  lock.unlock();
  mapping.is_exact ? unmap_pages(mapping) : retain_mapping(mapping);
}

void MappingCache::retain_mapping(const Mapping& mapping) {
  const auto insert_or_find_oldest = [&] {
    if (mappings_.size() == kMaxMappingCount) return mappings_.begin();
    ASAN_POISON_MEMORY_REGION(mapping.address, mapping.used_bytes);
    mappings_.push_back(mapping);
    retained_bytes_ += mapping.used_bytes;
    return mappings_.end();
  };
  while (discard_mapping(insert_or_find_oldest)) {
  }
}

void MappingCache::discard_excess_mappings() {
  const auto find_excess = [this] {
    const std::size_t max_bytes = std::ranges::max(peak_bytes_) + kSpareBytes;
    return active_bytes_ + retained_bytes_ > max_bytes ? mappings_.begin() : mappings_.end();
  };
  while (discard_mapping(find_excess)) {
  }
}

std::vector<void*> MappingCache::assign_mappings(std::span<const std::size_t> sizes) {
  std::vector<void*> addresses(sizes.size());
  const std::lock_guard lock(mutex_);
  std::vector<Mapping*> unassigned;
  for (auto& [address, mapping] : active_mappings_) unassigned.push_back(&mapping);
  for (Mapping& mapping : mappings_) unassigned.push_back(&mapping);
  std::ranges::stable_sort(unassigned, std::greater(), &Mapping::resident_bytes);
  std::size_t total_bytes = std::reduce(sizes.begin(), sizes.end(), active_bytes_);
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    const auto position = std::ranges::find_if(
        unassigned, [&](const Mapping* mapping) { return mapping->can_hold(sizes[index]); });
    if (position == unassigned.end()) continue;
    Mapping& mapping = **position;
    unassigned.erase(position);
    addresses[index] = mapping.address;
    mapping.resident_bytes = std::max(mapping.resident_bytes, sizes[index]);
    if (active_mappings_.contains(mapping.address)) {
      total_bytes -= mapping.used_bytes;
    } else if (sizes[index] > mapping.used_bytes) {
      retained_bytes_ += sizes[index] - std::exchange(mapping.used_bytes, sizes[index]);
    }
  }
  peak_bytes_[0] = std::max(peak_bytes_[0], total_bytes);
  // The assigned mappings count as the most recently released, so an excess discards the others.
  std::stable_partition(mappings_.begin(), mappings_.end(), [&](const Mapping& mapping) {
    return std::ranges::count(addresses, mapping.address) == 0;
  });
  return addresses;
}

void MappingCache::reserve_mappings(std::span<const std::size_t> all_sizes) {
  std::vector sizes(all_sizes.begin(), all_sizes.end());
  std::erase_if(sizes, requires_exact_mapping);
  std::vector<void*> addresses = assign_mappings(sizes);
  const auto is_obsolete = [&](const Mapping& mapping) {
    return mapping.is_reserved && std::ranges::count(addresses, mapping.address) == 0;
  };
  while (discard_mapping([&] { return std::ranges::find_if(mappings_, is_obsolete); })) {
  }
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    if (addresses[index] != nullptr) continue;
    Mapping mapping = create_mapping(sizes[index]);
    mapping.is_reserved = true;
    retain_mapping(mapping);
    addresses[index] = mapping.address;
  }
  discard_excess_mappings();
  for (std::size_t index = 0; index < sizes.size(); ++index)
    populate_mapping(addresses[index], sizes[index]);
}

void MappingCache::populate_mapping(void* address, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += kHugePageBytes) {
    const std::lock_guard unmap_lock(unmap_mutex_);
    {
      const std::lock_guard lock(mutex_);
      const Iterator retained = std::ranges::find(mappings_, address, &Mapping::address);
      const auto active = active_mappings_.find(address);
      const Mapping* mapping = retained != mappings_.end()        ? &*retained
                               : active != active_mappings_.end() ? &active->second
                                                                  : nullptr;
      if (mapping == nullptr || mapping->mapped_bytes < byte_count) return;
    }
    populate_pages({static_cast<std::uint8_t*>(address) + offset,
                    std::min(kHugePageBytes, byte_count - offset)});
  }
}

void MappingCache::start_period() {
  {
    const std::lock_guard lock(mutex_);
    std::shift_right(peak_bytes_.begin(), peak_bytes_.end(), 1);
    peak_bytes_[0] = active_bytes_;
  }
  discard_excess_mappings();
}

std::size_t MappingCache::get_mapped_bytes() {
  const std::lock_guard lock(mutex_);
  std::size_t mapped_bytes = 0;
  for (const Mapping& mapping : mappings_) mapped_bytes += mapping.mapped_bytes;
  return mapped_bytes;
}

std::size_t MappingCache::get_retained_bytes() {
  const std::lock_guard lock(mutex_);
  return retained_bytes_;
}

}  // namespace blockrelay
