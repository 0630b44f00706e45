// A transaction list whose known bytes can be saved while the others are still in transit.
#pragma once

#include "block/block.h"
#include "fec/codec.h"

namespace blockrelay {

/// It is part of the verified block if that block's list has the same address. Otherwise some of
/// its bytes are wrong, usually those of one false match.
struct PartialList {
  /// Only the bytes outside missing_ranges are immutable and may be read.
  SharedBytes list;
  /// Sorted and disjoint.
  std::vector<ByteRange> missing_ranges;
  /// Only its offsets, IDs and log sequences may be read. Those of a missing transaction are zero.
  std::shared_ptr<const BlockBody> layout;
};

}  // namespace blockrelay
