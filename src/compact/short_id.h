// Short IDs: truncated keyed hashes of transaction IDs.
#pragma once

#include <optional>

#include "pool/pool_snapshot.h"

namespace blockrelay {

constexpr unsigned kMinShortIdBits = 24;
constexpr unsigned kMinCheckedShortIdBits = 12;
constexpr unsigned kMaxShortIdBits = 48;
constexpr unsigned kMaxSortedBits = 32;

/// The short IDs of one block. The block ID commits to the transactions, so nobody can prepare a
/// collision before the block exists.
struct ShortIdFormat {
  BlockId block_id{};
  unsigned bit_count = kMaxShortIdBits;
  /// Check values (check_code.h) cover the whole ID, so the short ID hashes only its first 8 bytes.
  bool is_checked = false;
  /// Replaces block_id as the key of checked short IDs. The segments of a list share their nonce,
  /// which becomes known only with the first of them.
  std::optional<Hash> shared_key;
  /// This many high bits of a checked short ID are the first bits of the ID itself, which cost a
  /// manifest less than one bit if the block is sorted by ID. Less than bit_count.
  unsigned sorted_bit_count = 0;

  unsigned get_keyed_bit_count() const { return bit_count - sorted_bit_count; }
};

/// What a producer assumes about the nodes that will match its manifest.
struct ReceiverProfile {
  std::size_t pool_transaction_count = 0;
  /// Version 0.5.0 cannot parse a format with sorted bits, and fetches the block instead.
  bool supports_sorted_bits = true;
};

/// Returns the format of an object's manifest.
ShortIdFormat make_short_id_format(const SignedHeader& header, unsigned bit_count, bool is_checked);

/// Returns the lowest width at which a node with a large pool has a false match in body with a
/// probability below 0.5%. A match needs an equal length too, so diverse lengths save bits.
unsigned choose_short_id_bits(const BlockBody& body, std::size_t pool_transaction_count = 0);
/// Returns the format that takes the fewest bytes at the same probability of a false match.
ShortIdFormat choose_short_id_format(const Block& block, const ReceiverProfile& receivers = {});
/// Returns the probability that two random transactions of body have the same length.
double get_equal_length_probability(const BlockBody& body);

/// The keyed bits are multiply-shift hashing, with bytes 16 to 23 of the key as the odd multiplier.
inline std::uint64_t compute_checked_short_id(const ShortIdFormat& format,
                                              std::uint64_t id_prefix) {
  std::uint64_t multiplier = 0;
  std::memcpy(&multiplier, &(format.shared_key ? *format.shared_key : format.block_id)[16],
              sizeof(multiplier));
  const std::uint64_t sorted_bits =
      __builtin_bswap64(id_prefix) & ~(UINT64_MAX >> format.sorted_bit_count);
  const std::uint64_t keyed_bits = id_prefix * (multiplier | 1) >> format.sorted_bit_count;
  return (sorted_bits | keyed_bits) >> (64 - format.bit_count);
}

std::vector<std::uint64_t> compute_short_ids(const ShortIdFormat& format,
                                             std::span<const Hash> transaction_ids);

constexpr std::size_t get_packed_short_id_bytes(std::size_t id_count, unsigned bit_count) {
  return divide_rounding_up(id_count * bit_count, 8);
}

/// Concatenates the low bit_count bits of each ID, least significant bit first, and pads the last
/// byte with zeros.
Bytes pack_short_ids(std::span<const std::uint64_t> short_ids, unsigned bit_count);
/// Throws InputError if the input is truncated.
void read_short_ids_into(WireReader& reader, unsigned bit_count,
                         std::span<std::uint64_t> short_ids);
std::vector<std::uint64_t> read_short_ids(WireReader& reader, std::size_t id_count,
                                          unsigned bit_count);

}  // namespace blockrelay
