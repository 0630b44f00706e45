// Optional work in places that must not throw: destructors, and a thread's outermost function.
#pragma once

#include <new>

namespace blockrelay {

/// Calls function, and ignores its std::bad_alloc. Returns false if there was one.
bool try_allocating(const auto& function) {
  try {
    function();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace blockrelay
