#include "testnet/disk/memory_inode.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace blockrelay {

/// The unit that a disk writes atomically.
constexpr std::size_t kSectorBytes = 512;

std::size_t MemoryInode::read_bytes(std::uint64_t offset, MutableByteSpan output) const {
  const std::size_t total_bytes = std::min(output.size(), size_ - std::min(size_, offset));
  for (output = output.first(total_bytes); !output.empty();) {
    const std::size_t byte_count = std::min(output.size(), sizeof(Page) - offset % sizeof(Page));
    if (const auto& page = pages_[offset / sizeof(Page)]) {
      std::copy_n(page->begin() + offset % sizeof(Page), byte_count, output.begin());
    } else {
      std::fill_n(output.begin(), byte_count, 0);
    }
    offset += byte_count;
    output = output.subspan(byte_count);
  }
  return total_bytes;
}

void MemoryInode::write_bytes(std::uint64_t offset, ByteSpan bytes) {
  if (!bytes.empty() && offset + bytes.size() > size_) set_size(offset + bytes.size());
  while (!bytes.empty()) {
    const std::size_t byte_count = std::min(bytes.size(), sizeof(Page) - offset % sizeof(Page));
    std::copy_n(bytes.begin(), byte_count,
                get_writable_page(offset / sizeof(Page)).begin() + offset % sizeof(Page));
    offset += byte_count;
    bytes = bytes.subspan(byte_count);
  }
}

void MemoryInode::set_size(std::uint64_t byte_count) {
  const std::size_t page_count = divide_rounding_up(byte_count, sizeof(Page));
  for (std::size_t index = page_count; index < pages_.size(); ++index) {
    dirty_page_indexes_.insert(index);
  }
  pages_.resize(page_count);
  if (byte_count % sizeof(Page) != 0 && byte_count < size_) {
    Page& last_page = get_writable_page(page_count - 1);
    std::fill(last_page.begin() + byte_count % sizeof(Page), last_page.end(), 0);
  }
  size_ = byte_count;
}

void MemoryInode::sync_data() {
  durable_size_ = size_;
  durable_pages_.resize(pages_.size());
  for (const std::size_t index : std::exchange(dirty_page_indexes_, {})) {
    if (index < pages_.size()) durable_pages_[index] = pages_[index];
  }
}

void MemoryInode::lose_power(std::mt19937_64& random, double keep_probability) {
  std::bernoulli_distribution is_kept(keep_probability);
  const MemoryInode cached = *this;
  pages_ = durable_pages_;
  size_ = durable_size_;
  if (is_kept(random)) set_size(cached.size_);
  for (const std::size_t page_index : cached.dirty_page_indexes_) {
    const std::size_t end = std::min({(page_index + 1) * sizeof(Page), size_, cached.size_});
    for (std::size_t offset = page_index * sizeof(Page); offset < end; offset += kSectorBytes) {
      Bytes sector(std::min(kSectorBytes, end - offset));
      if (is_kept(random)) {
        cached.read_bytes(offset, sector);
        write_bytes(offset, sector);
      } else if (offset >= durable_size_ && random() % 2 == 0) {
        for (std::uint8_t& byte : sector) byte = static_cast<std::uint8_t>(random());
        write_bytes(offset, sector);
      }
    }
  }
  sync_data();
}

MemoryInode::Page& MemoryInode::get_writable_page(std::size_t page_index) {
  std::shared_ptr<Page>& page = pages_[page_index];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  dirty_page_indexes_.insert(page_index);
  return *page;
}

}  // namespace blockrelay
