// Combines the values of several peers so that a minority of them cannot choose the result.
#pragma once

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace blockrelay {

/// Returns the value at index in ascending order. Like the functions below, it reorders values.
template <typename Value>
Value select_value(std::vector<Value>& values, std::size_t index) {
  BLOCKRELAY_CHECK(index < values.size());
  std::ranges::nth_element(values, values.begin() + static_cast<std::ptrdiff_t>(index));
  return values[index];
}

template <typename Value>
Value select_lower_median(std::vector<Value>& values) {
  return select_value(values, (values.size() - 1) / 2);
}

/// Returns the value that two thirds of values reach. From three values on it is not the minimum.
template <typename Value>
Value select_lower_tercile(std::vector<Value>& values) {
  return select_value(values, values.size() / 3);
}

}  // namespace blockrelay
