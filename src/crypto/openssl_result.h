// Error handling for OpenSSL calls that no input can make fail.
#pragma once

#include <stdexcept>
#include <string>

namespace blockrelay {

inline void check_evp_result(int result, const char* function_name) {
  if (result != 1) throw std::runtime_error(std::string(function_name) + " failed");
}

}  // namespace blockrelay
