// The evaluation of a locator at all points of both halves of the field.
#pragma once

#include <algorithm>
#include <bit>

#include "fec/kernel.h"

namespace blockrelay::fec {

inline std::size_t get_transform_size(std::size_t point_count) {
  return std::bit_ceil(std::max(point_count, kMinTransformSize));
}

/// Both sizes of task are results of get_transform_size.
void evaluate_locator(const LocatorTask& task);

}  // namespace blockrelay::fec
