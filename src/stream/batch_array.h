// Per-batch state whose memory follows the batches that have arrived.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace blockrelay {

/// An array of value-initialized elements that allocates them in pages. Rationale: a producer can
/// sign only the last batch of a long stream.
template <typename Value>
class BatchArray {
 public:
  /// Allocates nothing.
  const Value& get_value(std::uint32_t batch_index) const {
    const std::size_t page_index = batch_index / kPageSize;
    return page_index < pages_.size() && pages_[page_index]
               ? (*pages_[page_index])[batch_index % kPageSize]
               : initial_value_;
  }

  Value& operator[](std::uint32_t batch_index) {
    const std::size_t page_index = batch_index / kPageSize;
    if (page_index >= pages_.size()) pages_.resize(page_index + 1);
    if (!pages_[page_index]) pages_[page_index] = std::make_unique<Page>();
    return (*pages_[page_index])[batch_index % kPageSize];
  }

  void visit_allocated_values(auto visit_value) {
    for (const std::unique_ptr<Page>& page : pages_) {
      if (page) std::ranges::for_each(*page, visit_value);
    }
  }

 private:
  static constexpr std::size_t kPageSize = 256;
  using Page = std::array<Value, kPageSize>;

  std::vector<std::unique_ptr<Page>> pages_;
  Value initial_value_{};
};

}  // namespace blockrelay
