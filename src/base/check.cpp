#include "base/check.h"

#include <stdexcept>

#include <fmt/core.h>

namespace blockrelay {

void throw_check_failure(const char* condition, const char* file_name, int line_number) {
  throw std::logic_error(fmt::format("{}:{}: check failed: {}", file_name, line_number, condition));
}

}  // namespace blockrelay
