#include "fec/locator.h"

#include <mutex>

namespace blockrelay::fec {
namespace {

/// Computes the spectra of each size on first use: 128 KiB for the largest.
PointSpectra get_point_spectra(std::size_t size) {
  // The spectrum of each size starts at that index.
  alignas(kMaxRegisterBytes) static Logarithm spectra[2][2 * kRepairOffset];
  static std::once_flag flags[std::bit_width(kRepairOffset)];
  std::call_once(flags[std::countr_zero(size)], [size] {
    for (const std::size_t half : {0, 1}) {
      Logarithm* values = &spectra[half][size];
      for (std::size_t index = 0; index < size; ++index) {
        values[index] = kLogarithmTables.logarithms[get_point(half * kRepairOffset + index)];
      }
      get_kernel().compute_spectrum(values, size);
    }
  });
  return {&spectra[0][size], &spectra[1][size]};
}

}  // namespace

void evaluate_locator(const LocatorTask& task) {
  get_kernel().evaluate_locator(task, get_point_spectra(task.size));
}

}  // namespace blockrelay::fec
