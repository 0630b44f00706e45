// Collects the operations of one kernel. Everything in this directory has internal linkage,
// because each kernel compiles it for a different instruction set.
#pragma once

#include "fec/kernels/locators.h"
#include "fec/kernels/strips.h"

namespace blockrelay::fec {

constexpr Kernel kOperations{
    .interpolate_strip = interpolate_strip,
    .evaluate_strip = evaluate_strip,
    .add_scaled_polynomial = add_scaled_polynomial,
    .compute_numerator = compute_numerator,
    .correct_strip = correct_strip,
    .compute_spectrum = compute_spectrum,
    .evaluate_locator = evaluate_locators<1>,
    .evaluate_lane_locators = evaluate_locators<kStripLaneCount>,
};

}  // namespace blockrelay::fec
