// Error handling for OpenSSL calls that no input can make fail.
#pragma once

#include <new>

namespace blockrelay {

/// The only cause of a failure is a lack of memory, from which the node recovers.
inline void check_evp_result(int result) {
  if (result != 1) throw std::bad_alloc();
}

}  // namespace blockrelay
