#include "fec/random_linear.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "fec/linear_system.h"

namespace blockrelay::fec {
namespace {

constexpr std::size_t kLinearCellBytes = kRandomLinearCode.cell_bytes;
constexpr std::size_t kLinearLaneCount = kSymbolBytes / kLinearCellBytes;
/// The encoder copies this many rows at a time into contiguous memory that stays in the cache.
constexpr std::size_t kTileRowCount = 64;

/// Writes c(symbol_index, i) for i from first_row on, which is a multiple of 8.
void generate_coefficients(std::uint64_t symbol_index, std::size_t first_row,
                           MutableByteSpan output) {
  for (std::size_t offset = 0; offset < output.size(); offset += 8) {
    std::uint64_t word = ((symbol_index << 32) + (first_row + offset) / 8 + 1) * 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    word ^= word >> 31;
    std::memcpy(&output[offset], &word, std::min(sizeof(word), output.size() - offset));
  }
}

void add_bytes(std::uint8_t* sum, ByteSpan term) {
  std::uint64_t words[2];
  for (; term.size() >= 8; term = term.subspan(8), sum += 8) {
    std::memcpy(&words[0], sum, 8);
    std::memcpy(&words[1], term.data(), 8);
    words[0] ^= words[1];
    std::memcpy(sum, &words[0], 8);
  }
  for (const std::uint8_t byte : term) *sum++ ^= byte;
}

/// A received symbol minus that of the incomplete segment: a linear combination of the errors.
struct Syndrome {
  Bytes coefficients, value;
};

/// Adjacent lanes with the same erased rows, which share one elimination. The elimination starts
/// only when it can finish, because the matrices of all lanes together can exceed the object.
struct LaneGroup {
  /// Consumes the latest syndrome, and all earlier ones if the elimination starts now.
  void add_syndromes(std::span<const Syndrome> syndromes) {
    if (!errors.empty() || syndromes.size() < erased_rows.size()) return;
    if (system) {
      syndromes = syndromes.last(1);
    } else {
      system.emplace(erased_rows.size(), column_count);
    }
    Bytes coefficients(erased_rows.size());
    for (const Syndrome& syndrome : syndromes) {
      std::ranges::transform(erased_rows, coefficients.begin(),
                             [all_coefficients = syndrome.coefficients.data()](std::size_t row) {
                               return all_coefficients[row];
                             });
      system->add_equation(coefficients,
                           ByteSpan(syndrome.value).subspan(first_column, column_count));
    }
    if (system->get_missing_count() > 0) return;
    errors = system->get_solution();
    system.reset();
  }

  std::size_t get_missing_count(std::size_t syndrome_count) const {
    if (!errors.empty()) return 0;
    return system ? system->get_missing_count() : erased_rows.size() - syndrome_count;
  }

  std::size_t first_column, column_count;
  std::vector<std::uint16_t> erased_rows;
  std::optional<LinearSystem> system;
  Bytes errors;  ///< Once solved, column_count bytes for each erased row.
};

std::vector<LaneGroup> group_lanes(const ErasurePattern& pattern) {
  std::array<std::vector<std::uint16_t>, kLinearLaneCount> lane_rows;
  for (std::size_t column = 0; column < kSymbolBytes; column += kStripBytes) {
    for (const ErasedRun run : pattern.strip_runs[column / kStripBytes]) {
      const std::size_t end_lane = divide_rounding_up(column + run.end, kLinearCellBytes);
      for (std::size_t lane = (column + run.begin) / kLinearCellBytes; lane < end_lane; ++lane) {
        std::vector<std::uint16_t>& rows = lane_rows[lane];
        if (rows.empty() || rows.back() != run.row) rows.push_back(run.row);
      }
    }
  }
  std::vector<LaneGroup> groups;
  for (std::size_t lane = 0; lane < kLinearLaneCount; ++lane) {
    if (lane_rows[lane].empty()) continue;
    if (lane > 0 && lane_rows[lane] == lane_rows[lane - 1]) {
      groups.back().column_count += kLinearCellBytes;
    } else {
      groups.push_back({lane * kLinearCellBytes, kLinearCellBytes, lane_rows[lane]});
    }
  }
  return groups;
}

class RandomLinearDecoder final : public SegmentDecoder {
 public:
  RandomLinearDecoder(const RowView& rows, ErasurePattern pattern)
      : rows_(rows),
        pattern_(std::move(pattern)),
        groups_(group_lanes(pattern_)),
        missing_count_(pattern_.max_erasure_count) {}

  std::size_t get_missing_count() const override { return missing_count_; }

  void prepare_symbols(std::size_t index_limit) override {
    // Each prepared symbol has the same cost, and few far beyond the required count are used.
    index_limit = std::min(index_limit, 2 * pattern_.max_erasure_count + 16);
    const std::size_t prepared_bytes = prepared_symbols_.size();
    if (index_limit * kSymbolBytes <= prepared_bytes) return;
    prepared_symbols_.resize(index_limit * kSymbolBytes);
    encode_random_linear(rows_, prepared_bytes / kSymbolBytes,
                         MutableByteSpan(prepared_symbols_).subspan(prepared_bytes));
  }

  void add_symbol(std::size_t symbol_index, ByteSpan symbol) override {
    // From this count on every elimination has started, and reads only the latest syndrome.
    if (syndromes_.size() == pattern_.max_erasure_count) syndromes_.pop_back();
    syndromes_.push_back(compute_syndrome(symbol_index, symbol));
    missing_count_ = 0;
    for (LaneGroup& group : groups_) {
      group.add_syndromes(syndromes_);
      missing_count_ = std::max(missing_count_, group.get_missing_count(syndromes_.size()));
    }
  }

  void recover_segment(std::uint8_t* output) override {
    for (const LaneGroup& group : groups_) {
      const std::size_t end_strip =
          divide_rounding_up(group.first_column + group.column_count, kStripBytes);
      for (std::size_t index = group.first_column / kStripBytes; index < end_strip; ++index) {
        correct_runs(group, index, output);
      }
    }
  }

 private:
  Syndrome compute_syndrome(std::size_t symbol_index, ByteSpan symbol) {
    constexpr std::size_t kSymbolsPerPass = 16;  // Amortizes reading the segment.
    prepare_symbols(divide_rounding_up(symbol_index + 1, kSymbolsPerPass) * kSymbolsPerPass);
    Syndrome syndrome{Bytes(count_rows(rows_)), Bytes(kSymbolBytes)};
    generate_coefficients(symbol_index, 0, syndrome.coefficients);
    if (symbol_index * kSymbolBytes < prepared_symbols_.size()) {
      std::copy_n(&prepared_symbols_[symbol_index * kSymbolBytes], kSymbolBytes,
                  syndrome.value.data());
    } else {
      encode_random_linear(rows_, symbol_index, syndrome.value);
    }
    add_bytes(syndrome.value.data(), symbol);
    return syndrome;
  }

  void correct_runs(const LaneGroup& group, std::size_t strip_index, std::uint8_t* output) const {
    const std::size_t column = strip_index * kStripBytes;
    std::size_t error_index = 0;
    for (const ErasedRun run : pattern_.strip_runs[strip_index]) {
      const std::size_t begin = std::max(column + run.begin, group.first_column);
      const std::size_t end = std::min(column + run.end, group.first_column + group.column_count);
      if (begin >= end) continue;
      while (group.erased_rows[error_index] != run.row) ++error_index;
      add_bytes(output + run.row * rows_.row_stride + begin,
                {&group.errors[error_index * group.column_count + begin - group.first_column],
                 end - begin});
    }
  }

  const RowView rows_;
  const ErasurePattern pattern_;
  std::vector<LaneGroup> groups_;
  std::size_t missing_count_;
  Bytes prepared_symbols_;  ///< The first symbols of the incomplete segment.
  std::vector<Syndrome> syndromes_;
};

}  // namespace

void encode_random_linear(const RowView& rows, std::size_t first_index, MutableByteSpan symbols) {
  const std::size_t row_count = count_rows(rows), symbol_count = symbols.size() / kSymbolBytes;
  std::vector<StripRow> aligned_tile(std::min(row_count, kTileRowCount) * kStripCount);
  auto* const tile = reinterpret_cast<std::uint8_t*>(aligned_tile.data());
  Bytes coefficients(symbol_count * kTileRowCount);
  std::memset(symbols.data(), 0, symbols.size());
  for (std::size_t first_row = 0; first_row < row_count; first_row += kTileRowCount) {
    const std::size_t inner_count = std::min(kTileRowCount, row_count - first_row);
    for (std::size_t row = 0; row < inner_count; ++row) {
      const RowView source = skip_bytes(rows, (first_row + row) * rows.row_stride);
      const std::size_t byte_count = std::min(kSymbolBytes, source.byte_count);
      std::uint8_t* padding = std::copy_n(source.data, byte_count, tile + row * kSymbolBytes);
      std::fill_n(padding, kSymbolBytes - byte_count, 0);
    }
    for (std::size_t index = 0; index < symbol_count; ++index) {
      generate_coefficients(first_index + index, first_row,
                            {&coefficients[index * inner_count], inner_count});
    }
    get_kernel().add_matrix_product({symbols.data(), coefficients.data(), tile, symbol_count,
                                     inner_count, kSymbolBytes, kSymbolBytes});
  }
}

std::unique_ptr<SegmentDecoder> create_random_linear_decoder(const RowView& rows,
                                                             ErasurePattern pattern) {
  return std::make_unique<RandomLinearDecoder>(rows, std::move(pattern));
}

}  // namespace blockrelay::fec
