// A vector whose ranges can become vectors of their own without a copy.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "base/page_buffer.h"

namespace blockrelay {

/// Follows UninitializedVector, except that arrays from share_range or share_prefix have common
/// elements. Their users must agree on who writes which. An array that outgrows its capacity moves
/// to memory of its own, and so does a copy. Thread safety: as for a vector, for each array.
template <typename Value>
class SharedArray {
 public:
  using value_type = Value;
  using iterator = Value*;
  using const_iterator = const Value*;

  SharedArray() = default;
  explicit SharedArray(std::size_t count) { resize(count); }
  SharedArray(const SharedArray& other) : SharedArray(other.size()) {
    std::ranges::copy(other, data());
  }
  SharedArray(SharedArray&& other) noexcept
      : storage_(std::move(other.storage_)),
        available_(std::exchange(other.available_, {})),
        size_(std::exchange(other.size_, 0)) {}
  SharedArray& operator=(SharedArray other) noexcept {
    std::swap(storage_, other.storage_);
    std::swap(available_, other.available_);
    std::swap(size_, other.size_);
    return *this;
  }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::size_t capacity() const { return available_.size(); }
  Value* data() { return available_.data(); }
  const Value* data() const { return available_.data(); }
  Value* begin() { return data(); }
  const Value* begin() const { return data(); }
  Value* end() { return data() + size_; }
  const Value* end() const { return data() + size_; }
  Value& operator[](std::size_t index) { return data()[index]; }
  const Value& operator[](std::size_t index) const { return data()[index]; }
  bool operator==(const SharedArray& other) const { return std::ranges::equal(*this, other); }

  void reserve(std::size_t count) {
    if (count <= capacity()) return;
    auto storage = std::make_shared<UninitializedVector<Value>>(count);
    std::copy_n(data(), size_, storage->data());
    available_ = *storage;
    storage_ = std::move(storage);
  }
  void resize(std::size_t count) {
    if (count > capacity()) reserve(std::max(count, 2 * size_));
    size_ = count;
  }
  void push_back(Value value) {
    resize(size_ + 1);
    end()[-1] = value;
  }

  /// The result keeps all of the memory allocated.
  SharedArray share_range(std::size_t first_index, std::size_t count) const {
    BLOCKRELAY_CHECK(first_index <= size_ && count <= size_ - first_index);
    return {storage_, available_.subspan(first_index, count)};
  }
  /// Returns this array with the elements that precede it in the one of which it is a range.
  SharedArray share_prefix() const {
    if (!storage_) return {};
    return {storage_, {storage_->data(), available_.data() + size_}};
  }

 private:
  using StoragePtr = std::shared_ptr<UninitializedVector<Value>>;

  SharedArray(StoragePtr storage, std::span<Value> values)
      : storage_(std::move(storage)), available_(values), size_(values.size()) {}

  StoragePtr storage_;
  std::span<Value> available_;
  std::size_t size_ = 0;
};

}  // namespace blockrelay
