// A mutex that a busy thread cannot monopolise.
#pragma once

#include <mutex>

namespace blockrelay {

/// A thread that unlocks and locks again lets a waiting thread go first.
class FairMutex {
 public:
  void lock() {
    const std::lock_guard entry_lock(entry_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex entry_mutex_, mutex_;
};

}  // namespace blockrelay
