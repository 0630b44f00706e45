// Ownership of a resource that another component stores.
#pragma once

#include <functional>
#include <utility>

namespace blockrelay {

/// Calls release once, when it is destroyed or overwritten. release must not throw, and whatever it
/// refers to must outlive the guard.
class [[nodiscard]] ReleaseGuard {
 public:
  ReleaseGuard() = default;
  explicit ReleaseGuard(std::function<void()> release) : release_(std::move(release)) {}
  ReleaseGuard(ReleaseGuard&& other) noexcept : release_(std::exchange(other.release_, {})) {}
  ReleaseGuard& operator=(ReleaseGuard other) noexcept {
    release_.swap(other.release_);
    return *this;
  }
  ~ReleaseGuard() {
    if (release_) release_();
  }

  explicit operator bool() const { return release_ != nullptr; }

 private:
  std::function<void()> release_;
};

}  // namespace blockrelay
