// Collects the operations of one kernel. Everything in this directory has internal linkage,
// because each kernel compiles it for a different instruction set.
#pragma once

#include "fec/kernels/locators.h"
#include "fec/kernels/strips.h"

namespace blockrelay::fec {

constexpr Kernel kOperations{
    .accumulate_strip = accumulate_strip,
    .evaluate_polynomial = evaluate_polynomial,
    .interpolate_polynomial = interpolate_polynomial,
    .export_rows = export_rows,
    .compute_numerator = compute_numerator,
    .correct_strip = correct_strip,
    .compute_spectrum = compute_spectrum,
    .evaluate_locator = evaluate_locator,
};

}  // namespace blockrelay::fec
