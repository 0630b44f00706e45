// An erasure code for receivers that already know any part of an object.
#pragma once

#include "base/arithmetic.h"
#include "base/bytes.h"

namespace blockrelay {

/// An object is cut into rows of this size, the last one implicitly padded with zeros.
constexpr std::size_t kSymbolBytes = 1'152;

/// Divides run_in_parallel's byte_count for work that overlaps the arrival of symbols. There a
/// further thread saves little time, and costs CPU time by competing for the caches
/// (journal/reconstruction-passes.md).
constexpr std::size_t kOverlappedWorkDivisor = 3;

/// The half-open interval [begin, end).
struct ByteRange {
  std::size_t begin, end;
};

constexpr std::size_t get_row_count(std::size_t object_bytes) {
  return divide_rounding_up(object_bytes, kSymbolBytes);
}

/// Rows whose indexes are equal modulo this count are coded together, independently of the others.
std::size_t get_segment_count(std::size_t object_bytes);

/// Returns the number of valid symbol indexes, which is at least 32,768.
std::size_t get_max_symbol_count(std::size_t object_bytes);

/// Returns Decoder::get_required_count() for a new decoder, without reading the object.
std::size_t count_required_symbols(std::size_t object_bytes,
                                   std::span<const ByteRange> erased_ranges);

/// Fills symbols, whose size is a multiple of kSymbolBytes, with the symbols from first_index on.
/// Each call reads the whole object, so request many symbols at once. Throws InputError if object
/// is empty or an index is invalid.
void encode_symbols(ByteSpan object, std::size_t first_index, MutableByteSpan symbols);

/// Restores the erased bytes of an object from any sufficient set of symbols. It detects neither
/// corrupt symbols nor incorrect known bytes. Thread safety: one call at a time.
class Decoder {
 public:
  virtual ~Decoder() = default;

  /// Returns the expected total number of distinct symbols, including those added. It exceeds the
  /// added count until can_recover(), so it rises if a symbol turns out to be redundant.
  virtual std::size_t get_required_count() const = 0;
  /// Optional: does all work that needs no symbol, for the symbol indexes below index_limit.
  virtual void prepare_symbols(std::size_t index_limit) = 0;
  /// Ignores a duplicate or an invalid symbol_index. Does not retain symbol.
  virtual void add_symbol(std::size_t symbol_index, ByteSpan symbol) = 0;
  virtual bool can_recover() const = 0;
  /// Writes the erased ranges and no other byte. Throws std::logic_error unless can_recover().
  virtual void recover_object() = 0;
};

/// object must outlive the decoder and must not be modified by others. erased_ranges are sorted
/// and disjoint; their content is arbitrary.
std::unique_ptr<Decoder> create_decoder(MutableByteSpan object,
                                        std::span<const ByteRange> erased_ranges);

}  // namespace blockrelay
