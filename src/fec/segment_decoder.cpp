#include "fec/segment_decoder.h"

#include <algorithm>

#include "fec/reed_solomon.h"
#include "fec/scratch.h"

namespace blockrelay::fec {
namespace {

/// Returns word_count words for each group, with a bit for each row that is erased in that group.
std::vector<std::uint64_t> build_root_bits(const ErasurePattern::Strip& strip,
                                           std::size_t word_count) {
  // Until the last loop, a bit marks a difference from the previous group.
  std::vector<std::uint64_t> words((strip.groups.group_count + 1) * word_count);
  const auto get_group = [&](std::size_t column) -> std::size_t {
    return strip.groups.element_groups[column / sizeof(Element)];
  };
  std::size_t row = 0, end_group = 0;
  for (const ErasedRun run : strip.runs) {
    // Two runs of a row may share a group.
    const std::size_t begin_group = std::max(get_group(run.begin), end_group * (run.row == row));
    end_group = get_group(run.end - 1) + 1;
    row = run.row;
    words[begin_group * word_count + row / 64] ^= std::uint64_t{1} << row % 64;
    words[end_group * word_count + row / 64] ^= std::uint64_t{1} << row % 64;
  }
  for (std::size_t index = word_count; index < words.size(); ++index) {
    words[index] ^= words[index - word_count];
  }
  return words;
}

std::vector<std::uint16_t> list_distinct_rows(std::span<const ErasedRun> runs) {
  std::vector<std::uint16_t> rows(runs.size());
  std::size_t last_index = 0, previous_row = runs.front().row;
  for (const ErasedRun run : runs) {
    last_index += std::exchange(previous_row, run.row) != run.row;
    rows[last_index] = run.row;
  }
  rows.resize(last_index + 1);
  return rows;
}

}  // namespace

SegmentDecoder::SegmentDecoder(const RowView& rows, ErasurePattern pattern)
    : rows_(rows),
      padded_row_count_(get_transform_size(count_rows(rows))),
      pattern_(std::move(pattern)) {
  for (std::size_t index = 0; index < kStripCount; ++index) {
    if (pattern_.strips[index].runs.empty()) continue;
    strip_indexes_.push_back(index);
    strips_[index].erased_rows = list_distinct_rows(pattern_.strips[index].runs);
  }
}

void SegmentDecoder::prepare_symbols(std::size_t index_limit) {
  if (index_limit <= prepared_count_) return;
  const std::size_t previous_count =
      std::exchange(prepared_count_, get_transform_size(index_limit));
  grow_storage(previous_count);
  const auto [window_size, locator_size] = std::minmax({padded_row_count_, prepared_count_});
  run_with_scratch(
      strip_indexes_.size(), locator_size * kSymbolBytes / kOverlappedWorkDivisor,
      std::max(window_size * kStripBytes, locator_size * sizeof(Logarithm)),
      [&, size = locator_size](std::size_t task_index, MutableByteSpan scratch) {
        const std::size_t strip_index = strip_indexes_[task_index];
        extend_numerators(strip_index, previous_count, reinterpret_cast<StripRow*>(scratch.data()));
        prepare_locators(strip_index, {reinterpret_cast<Logarithm*>(scratch.data()), size});
      });
}

void SegmentDecoder::grow_storage(std::size_t previous_count) {
  std::size_t group_count = 0, derivative_count = kStripLaneCount;
  for (const std::size_t index : strip_indexes_) {
    group_count += pattern_.strips[index].groups.group_count;
    derivative_count +=
        pattern_.strips[index].groups.group_count * strips_[index].erased_rows.size();
  }
  const std::size_t numerator_count = strip_indexes_.size() * prepared_count_;
  const std::size_t locator_count = group_count * get_locator_stride();
  PageBuffer storage = PageBuffer::allocate_recycled(
      numerator_count * kStripBytes + (locator_count + derivative_count) * sizeof(Element));
  StripRow* numerators = storage.get_span<StripRow>().data();
  auto* locators = reinterpret_cast<Logarithm*>(numerators + numerator_count);
  Element* derivatives = locators + locator_count;
  for (const std::size_t index : strip_indexes_) {
    PreparedStrip& strip = strips_[index];
    const std::size_t count = pattern_.strips[index].groups.group_count;
    std::copy_n(strip.numerators, previous_count, numerators);
    strip.numerators = std::exchange(numerators, numerators + prepared_count_);
    strip.locators = std::exchange(locators, locators + count * get_locator_stride());
    strip.inverse_derivatives =
        std::exchange(derivatives, derivatives + count * strip.erased_rows.size());
  }
  storage_ = std::move(storage);
}

void SegmentDecoder::extend_numerators(std::size_t strip_index, std::size_t previous_count,
                                       StripRow* scratch) {
  for (std::size_t begin = previous_count; begin < prepared_count_;) {
    const std::size_t count = begin == 0 ? prepared_count_ : begin;
    encode_strip(skip_bytes(rows_, strip_index * kStripBytes), begin, begin + count,
                 {scratch, std::min(count, padded_row_count_)},
                 {strips_[strip_index].numerators + begin, count});
    begin += count;
  }
}

void SegmentDecoder::prepare_locators(std::size_t strip_index, std::span<Logarithm> scratch) {
  const ErasurePattern::Strip& pattern = pattern_.strips[strip_index];
  const std::size_t group_count = pattern.groups.group_count;
  const std::size_t word_count = divide_rounding_up(scratch.size(), 64);
  const std::vector<std::uint64_t> root_bits = build_root_bits(pattern, word_count);
  const PreparedStrip& strip = strips_[strip_index];
  for (std::size_t group = 0; group < group_count; ++group) {
    evaluate_locator({reinterpret_cast<const std::uint8_t*>(&root_bits[group * word_count]),
                      scratch.data(), scratch.size(), &strip.locators[group * get_locator_stride()],
                      prepared_count_});
    Element* output = &strip.inverse_derivatives[group];
#pragma GCC unroll 4
    for (const std::uint16_t row : strip.erased_rows) {
      *output = kLogarithmTables.powers[kFieldSize - 1 - scratch[row]];
      output += group_count;
    }
  }
}

void SegmentDecoder::add_symbol(std::size_t symbol_index, ByteSpan symbol) {
  prepare_symbols(symbol_index + 1);
  const auto get_numerator = [&](std::size_t strip_index) -> StripRow& {
    return strips_[strip_index].numerators[symbol_index];
  };
  // The lookups of the locators overlap the cache misses of the rows.
  Element locators[(kStripCount + 1) * kStripLaneCount] = {};
  for (const std::size_t strip_index : strip_indexes_) {
    for (std::size_t offset = 0; offset < kStripBytes; offset += kMaxRegisterBytes) {
      __builtin_prefetch(get_numerator(strip_index).bytes + offset);
      __builtin_prefetch(&symbol[strip_index * kStripBytes + offset]);
    }
    const Logarithm* logarithms = &strips_[strip_index].locators[symbol_index];
    for (std::size_t group = 0; group < pattern_.strips[strip_index].groups.group_count; ++group) {
      locators[strip_index * kStripLaneCount + group] =
          kLogarithmTables.powers[logarithms[group * get_locator_stride()]];
    }
  }
  for (const std::size_t strip_index : strip_indexes_) {
    kernel_.compute_numerator(get_numerator(strip_index), &symbol[strip_index * kStripBytes],
                              pattern_.strips[strip_index].groups,
                              &locators[strip_index * kStripLaneCount]);
  }
  received_indexes_.push_back(static_cast<std::uint16_t>(symbol_index));
}

void SegmentDecoder::recover_segment(std::uint8_t* output) {
  const std::size_t index_limit = std::ranges::max(received_indexes_) + 1;
  const std::size_t window_size = get_transform_size(index_limit);
  std::vector<Logarithm> at_symbols(std::max(window_size, padded_row_count_));
  std::vector<Logarithm> at_rows(padded_row_count_);
  Bytes lost_bits(at_symbols.size() / 8);
  std::fill_n(lost_bits.begin(), window_size / 8, 0xff);
  for (const std::size_t index : received_indexes_) lost_bits[index / 8] ^= 1 << index % 8;
  evaluate_locator(
      {lost_bits.data(), at_symbols.data(), at_symbols.size(), at_rows.data(), at_rows.size()});
  for (Element& value : at_rows) value = kLogarithmTables.powers[kFieldSize - 1 - value];
  std::vector<Element> symbol_factors(window_size);
  for (const std::size_t index : received_indexes_) {
    symbol_factors[index] = kLogarithmTables.powers[at_symbols[index]];
  }

  const auto recover_strip = [&](std::size_t task_index, MutableByteSpan scratch) {
    const std::size_t strip_index = strip_indexes_[task_index], column = strip_index * kStripBytes;
    const auto& [runs, groups] = pattern_.strips[strip_index];
    const PreparedStrip& strip = strips_[strip_index];
    const StripPolynomial numerator{strip.numerators, window_size};
    kernel_.interpolate_polynomial(numerator, symbol_factors.data(), kRepairOffset,
                                   kRepairOffset + index_limit);
    kernel_.correct_strip({.output = output + column,
                           .row_stride = rows_.row_stride,
                           .runs = runs.data(),
                           .run_count = runs.size(),
                           .numerator = numerator,
                           .scratch = reinterpret_cast<StripRow*>(scratch.data()),
                           .inverse_loss_locator = at_rows.data(),
                           .groups = &groups,
                           .inverse_derivatives = strip.inverse_derivatives});
  };
  run_with_scratch(strip_indexes_.size(), count_rows(rows_) * kSymbolBytes,
                   window_size * kStripBytes, recover_strip);
}

}  // namespace blockrelay::fec
