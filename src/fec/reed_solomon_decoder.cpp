#include <algorithm>
#include <cstring>
#include <mutex>

#include "fec/reed_solomon.h"
#include "fec/scratch.h"

namespace blockrelay::fec {
namespace {

/// Computes the spectra of each size on first use: 128 KiB for the largest.
PointSpectra get_point_spectra(std::size_t size) {
  struct CacheEntry {
    std::once_flag flag;
    std::vector<Logarithm> source, repair;
  };
  // Never destroyed, because a worker thread may still decode while the process exits.
  static auto* const cache = new CacheEntry[std::bit_width(kRepairOffset)];
  const auto build_spectrum = [size](std::size_t first_point) {
    const Logarithm* logarithms = get_logarithm_tables().logarithms;
    std::vector<Logarithm> values(size);
    for (std::size_t index = 0; index < size; ++index)
      values[index] = logarithms[get_point(first_point + index)];
    get_kernel().compute_spectrum(values.data(), size);
    return values;
  };
  CacheEntry& entry = cache[std::countr_zero(size)];
  std::call_once(entry.flag, [&] {
    entry.source = build_spectrum(0);
    entry.repair = build_spectrum(kRepairOffset);
  });
  return {entry.source.data(), entry.repair.data()};
}

/// Returns the cells of run in a matrix with one column for each lane of the strip.
std::span<Logarithm> get_run_cells(Logarithm* matrix, ErasedRun run) {
  Logarithm* row = matrix + run.row * kStripLaneCount;
  return {row + run.begin / kCellBytes, row + divide_rounding_up(run.end, kCellBytes)};
}

/// reed_solomon.h defines the steps and the notation.
class ReedSolomonDecoder final : public SegmentDecoder {
 public:
  ReedSolomonDecoder(const RowView& rows, ErasurePattern pattern)
      : rows_(rows), row_count_(count_rows(rows)), pattern_(std::move(pattern)) {}

  std::size_t get_missing_count() const override {
    return pattern_.max_erasure_count - received_indexes_.size();
  }

  void prepare_symbols(std::size_t index_limit) override {
    if (index_limit <= prepared_count_) return;
    const std::size_t symbol_count = get_transform_size(index_limit);
    const std::size_t prepared_bytes = prepared_count_ * kSymbolBytes;
    PageBuffer storage =
        allocate_scratch(symbol_count * (kSymbolBytes + kLaneCount * sizeof(Logarithm)));
    std::copy_n(storage_.data(), prepared_bytes, storage.data());
    encode_reed_solomon(
        rows_, prepared_count_,
        storage.get_span().first(symbol_count * kSymbolBytes).subspan(prepared_bytes));
    storage_ = std::move(storage);
    prepared_count_ = symbol_count;

    const std::size_t size = get_transform_size(std::max(row_count_, symbol_count));
    run_with_scratch(kStripCount, size * kSymbolBytes, size * kStripLaneCount * sizeof(Logarithm),
                     [&](std::size_t strip_index, MutableByteSpan scratch) {
                       std::memset(scratch.data(), 0, scratch.size());
                       prepare_locators(strip_index, reinterpret_cast<Logarithm*>(scratch.data()),
                                        size);
                     });
  }

  void add_symbol(std::size_t symbol_index, ByteSpan symbol) override {
    prepare_symbols(symbol_index + 1);
    Element locators[kLaneCount];
    for (std::size_t strip_index = 0; strip_index < kStripCount; ++strip_index) {
      const Logarithm* logarithms = get_locators(strip_index) + symbol_index * kStripLaneCount;
      for (std::size_t lane = 0; lane < kStripLaneCount; ++lane) {
        locators[strip_index * kStripLaneCount + lane] = powers_[logarithms[lane]];
      }
    }
    kernel_.compute_numerator(storage_.data() + symbol_index * kSymbolBytes, symbol.data(),
                              locators, kSymbolBytes);
    received_indexes_.push_back(static_cast<std::uint16_t>(symbol_index));
  }

  void recover_segment(std::uint8_t* output) override {
    const std::size_t index_limit = std::ranges::max(received_indexes_) + 1;
    const std::size_t window_size = get_transform_size(index_limit);
    const LossLocator loss_locator = evaluate_loss_locator(window_size);
    const RowView numerators{storage_.data(), kSymbolBytes, index_limit * kSymbolBytes};
    const auto recover_strip = [&](std::size_t strip_index, MutableByteSpan scratch) {
      const std::vector<ErasedRun>& runs = pattern_.strip_runs[strip_index];
      if (runs.empty()) return;
      const std::size_t column = strip_index * kStripBytes;
      const StripPolynomial numerator{reinterpret_cast<StripRow*>(scratch.data()), window_size};
      kernel_.interpolate_strip(skip_bytes(numerators, column), loss_locator.at_symbols.data(),
                                kRepairOffset, numerator);
      kernel_.correct_strip(
          {.strip = skip_bytes(rows_, column),
           .output = output + column,
           .runs = runs.data(),
           .run_count = runs.size(),
           .numerator = numerator,
           .scratch = numerator.coefficients + window_size,
           .loss_locator = loss_locator.at_rows.data(),
           .inverse_derivatives = &inverse_derivatives_[strip_index][kStripLaneCount]});
    };
    run_with_scratch(kStripCount, row_count_ * kSymbolBytes, 2 * window_size * kStripBytes,
                     recover_strip);
  }

 private:
  static constexpr std::size_t kLaneCount = kStripCount * kStripLaneCount;

  struct LossLocator {
    std::vector<Element> at_symbols;
    std::vector<Logarithm> at_rows;
  };

  /// Returns the matrix of log L(y_j), with row j and one column for each lane of the strip.
  Logarithm* get_locators(std::size_t strip_index) const {
    return reinterpret_cast<Logarithm*>(storage_.data() + prepared_count_ * kSymbolBytes) +
           strip_index * prepared_count_ * kStripLaneCount;
  }

  /// matrix has `size` rows of zeros.
  void prepare_locators(std::size_t strip_index, Logarithm* matrix, std::size_t size) {
    const std::vector<ErasedRun>& runs = pattern_.strip_runs[strip_index];
    if (runs.empty()) return;
    std::size_t cell_count = 0;
    for (const ErasedRun run : runs) {
      const std::span<Logarithm> cells = get_run_cells(matrix, run);
      std::ranges::fill(cells, 1);
      cell_count += cells.size();
    }
    kernel_.evaluate_lane_locators({matrix, size, get_locators(strip_index), prepared_count_},
                                   get_point_spectra(size));
    inverse_derivatives_[strip_index].resize(cell_count + 2 * kStripLaneCount);
    Element* inverse = &inverse_derivatives_[strip_index][kStripLaneCount];
    for (const ErasedRun run : runs) {
      for (const Logarithm derivative : get_run_cells(matrix, run)) {
        *inverse++ = powers_[kFieldSize - 1 - derivative];
      }
    }
  }

  LossLocator evaluate_loss_locator(std::size_t window_size) const {
    LossLocator locator{std::vector<Element>(window_size),
                        std::vector<Logarithm>(get_transform_size(row_count_))};
    std::vector<Logarithm> values(std::max(window_size, locator.at_rows.size()));
    std::fill_n(values.begin(), window_size, 1);
    for (const std::size_t index : received_indexes_) values[index] = 0;
    kernel_.evaluate_locator(
        {values.data(), values.size(), locator.at_rows.data(), locator.at_rows.size()},
        get_point_spectra(values.size()));
    for (const std::size_t index : received_indexes_)
      locator.at_symbols[index] = powers_[values[index]];
    return locator;
  }

  const Kernel& kernel_ = get_kernel();
  const Element* const powers_ = get_logarithm_tables().powers;
  const RowView rows_;
  const std::size_t row_count_;
  const ErasurePattern pattern_;
  std::size_t prepared_count_ = 0;
  /// prepared_count_ rows, each encoded_j before symbol j arrives and N(y_j) afterwards; then the
  /// matrices of get_locators.
  PageBuffer storage_;
  /// 1 / L'(x_i) in the format of CorrectionTask.
  std::array<std::vector<Element>, kStripCount> inverse_derivatives_;
  std::vector<std::uint16_t> received_indexes_;
};

}  // namespace

std::unique_ptr<SegmentDecoder> create_reed_solomon_decoder(const RowView& rows,
                                                            ErasurePattern pattern) {
  return std::make_unique<ReedSolomonDecoder>(rows, std::move(pattern));
}

}  // namespace blockrelay::fec
