// Reads POSIX clocks and timestamps.
#pragma once

#include <ctime>

#include "base/clock.h"

namespace blockrelay::testnet {

constexpr Duration to_duration(const timespec& time) {
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Returns 0 if the clock's thread or process no longer exists.
inline Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

}  // namespace blockrelay::testnet
