#include "compact/short_id.h"

#include <algorithm>
#include <cmath>

#include "block/list_segment.h"
#include "compact/check_code.h"
#include "crypto/keyed_hash.h"

namespace blockrelay {
namespace {

// The receiver for which the width is chosen; see journal/short-ids.md.
constexpr double kAssumedMissRate = 0.05;
constexpr double kMinAssumedPoolCount = 600'000;
constexpr double kMaxFalseMatchProbability = 0.005;
constexpr int kCheckValueBits = 8 * sizeof(CheckValue);
/// Trades one bit of each checked short ID against 16 bits for each ambiguous match.
constexpr double kMaxAmbiguousShare = 0.03;
/// A smaller block would save only a few symbols through check values.
constexpr std::size_t kMinCheckedTransactionCount = 4'096;
/// In mean list bytes per transaction. Below this range, check symbols would displace too much of
/// the body; above it, the manifest is a small share of the stream.
constexpr std::size_t kMinCheckedEntryBytes = 64, kMaxCheckedEntryBytes = 1'024;
/// Anyone can grind transactions with given sorted bits and lengths. If all unrelated pool entries
/// are ground, the keyed bits limit the ambiguous matches to this share.
constexpr double kMaxGroundShare = 0.05;
/// At least this many transactions share the sorted bits on average. Half as many would cost 0.4
/// bits more for each transaction, and save a keyed bit only if the lengths are all equal.
constexpr double kMinSortedRunLength = 4;
/// Lengths that share a bucket count as equal, which can only widen the IDs.
constexpr std::size_t kLengthBucketCount = 4'096;

constexpr std::uint64_t truncate_to_bits(std::uint64_t value, unsigned bit_count) {
  return value & ((std::uint64_t{1} << bit_count) - 1);
}

double get_assumed_pool_count(const BlockBody& body, std::size_t pool_transaction_count) {
  return std::max(
      {kMinAssumedPoolCount, 2.0 * body.get_transaction_count(), 1.0 * pool_transaction_count});
}

/// Estimates the transaction count of the whole list if block is a segment.
double estimate_list_transaction_count(const Block& block) {
  return block.body.get_transaction_count() /
         (is_segment(block.header) ? read_segment_extent(block.header).list_share : 1);
}

unsigned round_up_width(double value_count, unsigned min_bit_count) {
  return static_cast<unsigned>(
      std::clamp<double>(std::ceil(std::log2(value_count)), min_bit_count, kMaxShortIdBits));
}

/// Returns the number of high bits in which consecutive IDs mostly agree. Each descent counts as a
/// pass through all values, so a block of a few sorted runs has nearly as many as a sorted one.
unsigned count_sorted_bits(std::span<const Hash> ids) {
  const auto get_rank = [&](std::size_t index) {
    return __builtin_bswap64(get_id_prefix(ids[index]));
  };
  // The IDs of a block in random order pass this limit within its first 64th.
  const double max_distance = std::ldexp(ids.size() / kMinSortedRunLength, 64 - 5);
  double distance = 1;
  for (std::size_t index = 1; index < ids.size() && distance <= max_distance; ++index) {
    distance += static_cast<double>(get_rank(index) - get_rank(index - 1));
  }
  if (distance > max_distance) return 0;
  return std::min<double>(5 + std::log2(max_distance / distance), kMaxSortedBits);
}

void add_sorted_bits(ShortIdFormat& format, const Block& block, double pool_count) {
  const unsigned sorted_bit_count = count_sorted_bits(block.body.transaction_ids);
  if (sorted_bit_count == 0) return;
  const double ground_ratio =
      std::max(1.0, pool_count / estimate_list_transaction_count(block) - 1);
  const unsigned bit_count = std::max(
      format.bit_count, sorted_bit_count + round_up_width(ground_ratio / kMaxGroundShare, 1));
  // The sorted bits cost about one.
  if (bit_count > kMaxShortIdBits || bit_count - sorted_bit_count + 1 >= format.bit_count) return;
  format.bit_count = bit_count;
  format.sorted_bit_count = sorted_bit_count;
}

}  // namespace

ShortIdFormat make_short_id_format(const SignedHeader& header, unsigned bit_count,
                                   bool is_checked) {
  ShortIdFormat format{header.block_id, bit_count, is_checked};
  if (is_segment(header.header)) format.shared_key = header.header.parent_id;
  return format;
}

double get_equal_length_probability(const BlockBody& body) {
  const std::size_t count = body.get_transaction_count();
  std::array<std::uint32_t, kLengthBucketCount> histogram{};
  for (std::size_t index = 0; index < count; ++index) {
    ++histogram[body.get_transaction(index).size() % kLengthBucketCount];
  }
  double probability = 0;
  for (const double frequency : histogram) {
    if (frequency > 0) probability += frequency * frequency / count / count;
  }
  return probability;
}

unsigned choose_short_id_bits(const BlockBody& body, std::size_t pool_transaction_count) {
  const double pair_count = get_assumed_pool_count(body, pool_transaction_count) *
                            get_equal_length_probability(body) * body.get_transaction_count() *
                            kAssumedMissRate;
  return round_up_width(pair_count / kMaxFalseMatchProbability, kMinShortIdBits);
}

ShortIdFormat choose_short_id_format(const Block& block, const ReceiverProfile& receivers) {
  const BlockBody& body = block.body;
  const std::size_t count = body.get_transaction_count(), list_bytes = body.get_list().size();
  // A receiver's pool has the list's transactions even if the producer's pool does not.
  const std::size_t min_pool_count = std::max<double>(
      receivers.pool_transaction_count,
      (1 - kAssumedMissRate) *
          std::min<double>(estimate_list_transaction_count(block), kMaxTransactionCount));
  if (count < kMinCheckedTransactionCount || list_bytes < kMinCheckedEntryBytes * count ||
      list_bytes > kMaxCheckedEntryBytes * count) {
    return {block.block_id, choose_short_id_bits(body, min_pool_count)};
  }
  const double pool_count = get_assumed_pool_count(body, min_pool_count);
  const double equal_length_count = pool_count * get_equal_length_probability(body);
  // A false match passes its check value with a probability of 2^-kCheckValueBits.
  const double max_share =
      std::min(kMaxAmbiguousShare,
               std::ldexp(kMaxFalseMatchProbability, kCheckValueBits) / (kAssumedMissRate * count));
  ShortIdFormat format = make_short_id_format(
      block, round_up_width(equal_length_count / max_share, kMinCheckedShortIdBits),
      /*is_checked=*/true);
  if (receivers.supports_sorted_bits) add_sorted_bits(format, block, pool_count);
  return format;
}

std::vector<std::uint64_t> compute_short_ids(const ShortIdFormat& format,
                                             std::span<const Hash> transaction_ids) {
  std::vector<std::uint64_t> short_ids(transaction_ids.size());
  if (format.is_checked) {
    std::ranges::transform(transaction_ids, short_ids.begin(), [&](const Hash& id) {
      return compute_checked_short_id(format, get_id_prefix(id));
    });
    return short_ids;
  }
  KeyedHasher(format.block_id).hash_ids(transaction_ids, short_ids);
  for (std::uint64_t& short_id : short_ids) short_id = truncate_to_bits(short_id, format.bit_count);
  return short_ids;
}

Bytes pack_short_ids(std::span<const std::uint64_t> short_ids, unsigned bit_count) {
  const std::size_t packed_bytes = get_packed_short_id_bytes(short_ids.size(), bit_count);
  Bytes packed(packed_bytes + sizeof(std::uint64_t));  // Each store writes a whole word.
  std::uint8_t* output = packed.data();
  std::uint64_t word = 0;
  unsigned word_bits = 0;
  for (const std::uint64_t short_id : short_ids) {
    word |= truncate_to_bits(short_id, bit_count) << word_bits;
    word_bits += bit_count;
    std::memcpy(output, &word, sizeof(word));
    output += word_bits / 8;
    word >>= word_bits / 8 * 8;
    word_bits %= 8;
  }
  packed.resize(packed_bytes);
  return packed;
}

void read_short_ids_into(WireReader& reader, unsigned bit_count,
                         std::span<std::uint64_t> short_ids) {
  const ByteSpan packed =
      reader.read_bytes("short_ids", get_packed_short_id_bytes(short_ids.size(), bit_count));
  const auto read_id = [&](std::size_t index, std::size_t byte_count) {
    std::uint64_t word = 0;
    std::memcpy(&word, &packed[index * bit_count / 8], byte_count);
    short_ids[index] = truncate_to_bits(word >> index * bit_count % 8, bit_count);
  };
  std::size_t index = 0;
  // A constant size compiles to one load.
  for (; index * bit_count / 8 + sizeof(std::uint64_t) <= packed.size(); ++index) {
    read_id(index, sizeof(std::uint64_t));
  }
  for (; index < short_ids.size(); ++index) read_id(index, packed.size() - index * bit_count / 8);
}

std::vector<std::uint64_t> read_short_ids(WireReader& reader, std::size_t id_count,
                                          unsigned bit_count) {
  std::vector<std::uint64_t> short_ids(id_count);
  read_short_ids_into(reader, bit_count, short_ids);
  return short_ids;
}

}  // namespace blockrelay
