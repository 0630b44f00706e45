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

/// Runs a LocatorTask for one locator, padding values as needed. Returns its opposite_values.
std::vector<Logarithm> evaluate_locator(std::vector<Logarithm>& values,
                                        std::size_t opposite_count) {
  std::vector<Logarithm> opposite_values(get_transform_size(opposite_count));
  values.resize(get_transform_size(std::max(values.size(), opposite_count)));
  get_kernel().evaluate_locator(
      {values.data(), values.size(), opposite_values.data(), opposite_values.size()},
      get_point_spectra(values.size()));
  return opposite_values;
}

void add_logarithms(std::span<Logarithm> sums, std::span<const Logarithm> terms,
                    std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    sums[index] = (sums[index] + terms[index]) % (kFieldSize - 1);
  }
}

/// Returns the cells of run in a matrix with one column for each lane of the strip.
std::span<Logarithm> get_run_cells(Logarithm* matrix, ErasedRun run) {
  Logarithm* row = matrix + run.row * kStripLaneCount;
  return {row + run.begin / kCellBytes, row + divide_rounding_up(run.end, kCellBytes)};
}

/// Copies a whole row of cells if they fit max_count. Runs are processed in order, so later copies
/// overwrite the excess, and the constant length avoids a mispredicted branch for each run.
void copy_cells(Logarithm* output, const Logarithm* input, std::size_t max_count) {
  if (max_count >= kStripLaneCount) {
    std::memcpy(output, input, kStripLaneCount * sizeof(Logarithm));
  } else {
    std::copy_n(input, max_count, output);
  }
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
    const std::size_t locator_bytes = has_shared_locator() ? 0 : kLaneCount * sizeof(Logarithm);
    PageBuffer storage =
        PageBuffer::allocate_recycled(symbol_count * (kSymbolBytes + locator_bytes));
    std::copy_n(storage_.data(), prepared_bytes, storage.data());
    encode_reed_solomon(
        rows_, prepared_count_,
        storage.get_span().first(symbol_count * kSymbolBytes).subspan(prepared_bytes));
    storage_ = std::move(storage);
    prepared_count_ = symbol_count;
    if (has_shared_locator()) return;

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
    kernel_.compute_numerator(storage_.data() + symbol_index * kSymbolBytes, symbol.data(),
                              has_shared_locator() ? nullptr : gather_locators(symbol_index).data(),
                              kSymbolBytes);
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
           .inverse_derivatives = has_shared_locator()
                                      ? nullptr
                                      : &inverse_derivatives_[strip_index][kStripLaneCount]});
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

  /// If one lane lacks every row, treating all lanes alike costs no further symbol. They then share
  /// L, which step 3 applies as part of the loss locator.
  bool has_shared_locator() const { return pattern_.max_erasure_count == row_count_; }

  /// Returns the matrix of log L(y_j), with row j and one column for each lane of the strip.
  Logarithm* get_locators(std::size_t strip_index) const {
    return reinterpret_cast<Logarithm*>(storage_.data() + prepared_count_ * kSymbolBytes) +
           strip_index * prepared_count_ * kStripLaneCount;
  }

  /// Returns L(y_j) for each lane.
  std::array<Element, kLaneCount> gather_locators(std::size_t symbol_index) const {
    std::array<Element, kLaneCount> locators;
    for (std::size_t strip_index = 0; strip_index < kStripCount; ++strip_index) {
      const Logarithm* logarithms = get_locators(strip_index) + symbol_index * kStripLaneCount;
      for (std::size_t lane = 0; lane < kStripLaneCount; ++lane) {
        locators[strip_index * kStripLaneCount + lane] = powers_[logarithms[lane]];
      }
    }
    return locators;
  }

  /// matrix has `size` rows of zeros.
  void prepare_locators(std::size_t strip_index, Logarithm* matrix, std::size_t size) {
    const std::vector<ErasedRun>& runs = pattern_.strip_runs[strip_index];
    if (runs.empty()) return;
    const Logarithm* const matrix_end = matrix + size * kStripLaneCount;
    Logarithm ones_then_zeros[2 * kStripLaneCount] = {};
    std::fill_n(ones_then_zeros, kStripLaneCount, 1);
    std::size_t cell_count = 0;
    for (const ErasedRun run : runs) {
      const std::span<Logarithm> cells = get_run_cells(matrix, run);
      copy_cells(cells.data(), &ones_then_zeros[kStripLaneCount - cells.size()],
                 matrix_end - cells.data());
      cell_count += cells.size();
    }
    kernel_.evaluate_lane_locators({matrix, size, get_locators(strip_index), prepared_count_},
                                   get_point_spectra(size));
    inverse_derivatives_[strip_index].resize(cell_count + 2 * kStripLaneCount);
    Logarithm* output = &inverse_derivatives_[strip_index][kStripLaneCount];
    for (const ErasedRun run : runs) {
      const std::span<Logarithm> cells = get_run_cells(matrix, run);
      copy_cells(output, cells.data(), matrix_end - cells.data());
      output += cells.size();
    }
    for (Element& value : inverse_derivatives_[strip_index])
      value = powers_[kFieldSize - 1 - value];
  }

  LossLocator evaluate_loss_locator(std::size_t window_size) const {
    std::vector<Logarithm> at_symbols(window_size, 1);
    for (const std::size_t index : received_indexes_) at_symbols[index] = 0;
    std::vector<Logarithm> at_rows = evaluate_locator(at_symbols, row_count_);
    if (has_shared_locator()) {
      std::vector<Logarithm> derivatives(row_count_, 1);
      add_logarithms(at_symbols, evaluate_locator(derivatives, window_size), window_size);
      add_logarithms(at_rows, derivatives, row_count_);
    }
    LossLocator locator{std::vector<Element>(window_size), std::move(at_rows)};
    for (const std::size_t index : received_indexes_)
      locator.at_symbols[index] = powers_[at_symbols[index]];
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
