// The location of a false pool match from the errors that it causes, without a round trip.
#pragma once

#include "compact/partial_block.h"

namespace blockrelay {

/// The columns of the code are independent, so a wrong known transaction corrupts decoded bytes in
/// exactly the columns that it occupies. The manifest's short IDs show which decoded transactions
/// are corrupt, and thereby those columns. Returns the block indexes of the unverified matches that
/// occupy them most exactly, or nothing if the errors do not resemble a single false match.
/// body is the decoder's output, and decoded_indexes are the transactions that it wrote.
std::vector<std::uint32_t> find_false_match_candidates(
    const PartialBlock& partial_block, const BlockBody& body,
    std::span<const std::uint32_t> decoded_indexes);

/// Returns the parts of ranges that share a column with one of the candidates. If the false match
/// is among those, the decoder has already written the other parts correctly.
std::vector<ByteRange> clip_to_candidate_columns(std::span<const ByteRange> ranges,
                                                 const BlockBody& body,
                                                 std::span<const std::uint32_t> candidates);

}  // namespace blockrelay
