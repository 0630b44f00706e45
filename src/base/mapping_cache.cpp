#include "base/mapping_cache.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/page_buffer.h"
#include "base/page_mapping.h"

namespace blockrelay {
namespace {

std::size_t get_size_class(std::size_t byte_count) { return std::bit_width(byte_count - 1); }

bool requires_exact_mapping(std::size_t byte_count) {
  const auto is_limited = [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  };
  return byte_count > MappingCache::kMaxLimitedBytes &&
         (is_limited(RLIMIT_AS) || is_limited(RLIMIT_DATA));
}

}  // namespace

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
  if (mapping) munmap(mapping->address, std::bit_ceil(mapping->used_bytes));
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

void* MappingCache::take_exact_mapping(std::size_t byte_count) {
  std::list<void*> entry(1);
  void* address = entry.front() = map_pages(byte_count, byte_count);
  const std::lock_guard lock(mutex_);
  exact_addresses_.splice(exact_addresses_.end(), entry);
  return address;
}

bool MappingCache::release_exact_mapping(void* address, std::size_t byte_count) {
  if (const std::lock_guard lock(mutex_); exact_addresses_.remove(address) == 0) return false;
  munmap(address, byte_count);
  return true;
}

void* MappingCache::take_mapping(std::size_t byte_count) {
  if (requires_exact_mapping(byte_count)) return take_exact_mapping(byte_count);
  const std::optional<Mapping> mapping =
      remove_mapping([&] { return find_reusable_mapping(byte_count); });
  void* address = mapping ? mapping->address : map_pages(std::bit_ceil(byte_count), byte_count);
  begin_use(byte_count);
  return address;
}

MappingCache::Iterator MappingCache::find_reusable_mapping(std::size_t byte_count) {
  for (auto position = mappings_.end(); position != mappings_.begin();) {
    if (get_size_class((--position)->used_bytes) == get_size_class(byte_count)) return position;
  }
  return mappings_.end();
}

void MappingCache::begin_use(std::size_t byte_count) {
  {
    const std::lock_guard lock(mutex_);
    ++active_counts_[get_size_class(byte_count)];
    active_bytes_ += byte_count;
    peak_bytes_[0] = std::max(peak_bytes_[0], active_bytes_);
  }
  discard_excess_mappings();
}

void MappingCache::release_mapping(void* address, std::size_t byte_count) {
  if (!release_exact_mapping(address, byte_count)) retain_mapping({address, byte_count});
}

void MappingCache::retain_mapping(Mapping mapping) {
  const auto insert_or_find_oldest = [&] {
    if (mappings_.size() == kMaxMappingCount) return mappings_.begin();
    ASAN_POISON_MEMORY_REGION(mapping.address, mapping.used_bytes);
    mappings_.push_back(mapping);
    retained_bytes_ += mapping.used_bytes;
    --active_counts_[get_size_class(mapping.used_bytes)];
    active_bytes_ -= mapping.used_bytes;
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

void MappingCache::reserve_mappings(std::span<const std::size_t> sizes) {
  while (discard_mapping([&] { return std::ranges::find_if(mappings_, &Mapping::is_reserved); })) {
  }
  std::vector<std::size_t> missing_sizes;
  {
    const std::lock_guard lock(mutex_);
    std::array available_counts = active_counts_;
    for (const Mapping& mapping : mappings_) ++available_counts[get_size_class(mapping.used_bytes)];
    std::size_t total_bytes = 0;
    for (const std::size_t byte_count : sizes) {
      if (requires_exact_mapping(byte_count)) continue;
      total_bytes += byte_count;
      std::size_t& available_count = available_counts[get_size_class(byte_count)];
      if (available_count == 0) missing_sizes.push_back(byte_count);
      available_count -= available_count > 0;
    }
    peak_bytes_[0] = std::max(peak_bytes_[0], total_bytes);
  }
  for (const std::size_t byte_count : missing_sizes) {
    void* address = map_pages(std::bit_ceil(byte_count), byte_count);
    begin_use(byte_count);
    for (std::size_t offset = 0; offset < byte_count; offset += PageBuffer::kPageBytes) {
      static_cast<volatile std::uint8_t*>(address)[offset] = 0;
    }
    retain_mapping({.address = address, .used_bytes = byte_count, .is_reserved = true});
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
  for (const Mapping& mapping : mappings_) mapped_bytes += std::bit_ceil(mapping.used_bytes);
  return mapped_bytes;
}

std::size_t MappingCache::get_retained_bytes() {
  const std::lock_guard lock(mutex_);
  return retained_bytes_;
}

}  // namespace blockrelay
