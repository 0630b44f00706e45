// The contents of one simulated file.
#pragma once

#include <random>
#include <set>

#include "base/page_buffer.h"

namespace blockrelay {

/// Has a current and a durable version, which share their unchanged pages.
class MemoryInode {
 public:
  std::uint64_t get_size() const { return size_; }
  std::size_t read_bytes(std::uint64_t offset, MutableByteSpan output) const;
  void write_bytes(std::uint64_t offset, ByteSpan bytes);
  void set_size(std::uint64_t byte_count);

  void sync_data();
  /// Marks the dirty pages as clean without making them durable, as Linux does when a sync fails.
  void fail_sync() { dirty_page_indexes_.clear(); }
  /// Keeps the unsynced size and each unsynced sector with keep_probability.
  void lose_power(std::mt19937_64& random, double keep_probability);

 private:
  using Page = std::array<std::uint8_t, PageBuffer::kPageBytes>;
  /// A null page contains zeros.
  using PageTable = std::vector<std::shared_ptr<Page>>;

  Page& get_writable_page(std::size_t page_index);

  std::uint64_t size_ = 0;
  std::uint64_t durable_size_ = 0;
  PageTable pages_;
  PageTable durable_pages_;
  std::set<std::size_t> dirty_page_indexes_;
};

}  // namespace blockrelay
