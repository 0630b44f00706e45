// Error handling and ownership for system calls.
#pragma once

#include <unistd.h>

#include <system_error>

#include "base/clock.h"

namespace blockrelay::testnet {

/// Returns result. Throws std::system_error for errno if it is negative.
template <typename Result>
Result check_system_call(const char* operation, Result result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

constexpr Duration to_duration(const timespec& time) {
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Returns 0 if the clock's thread or process no longer exists.
inline Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor() { close(descriptor_); }

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace blockrelay::testnet
