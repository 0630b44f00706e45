// Ownership of a file descriptor, and errors of system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace blockrelay {

/// Returns result. Throws a std::system_error for errno if result is negative.
template <typename Result>
Result check_errno(Result result, const std::string& description) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), description);
  return result;
}

class UniqueDescriptor {
 public:
  explicit UniqueDescriptor(int descriptor) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~UniqueDescriptor() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace blockrelay
