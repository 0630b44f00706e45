#include "compact/short_id.h"

#include "crypto/keyed_hash.h"

namespace blockrelay {
namespace {

constexpr std::uint64_t truncate_to_bits(std::uint64_t value, unsigned bit_count) {
  return value & ((std::uint64_t{1} << bit_count) - 1);
}

}  // namespace

std::vector<std::uint64_t> compute_short_ids(const ShortIdFormat& format,
                                             std::span<const Hash> transaction_ids) {
  std::vector<std::uint64_t> short_ids(transaction_ids.size());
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
    word |= short_id << word_bits;
    word_bits += bit_count;
    std::memcpy(output, &word, sizeof(word));
    output += word_bits / 8;
    word >>= word_bits / 8 * 8;
    word_bits %= 8;
  }
  packed.resize(packed_bytes);
  return packed;
}

std::vector<std::uint64_t> read_short_ids(WireReader& reader, std::size_t id_count,
                                          unsigned bit_count) {
  const ByteSpan packed =
      reader.read_bytes("short_ids", get_packed_short_id_bytes(id_count, bit_count));
  std::vector<std::uint64_t> short_ids(id_count);
  for (std::size_t index = 0; index < id_count; ++index) {
    const std::size_t bit_offset = index * bit_count;
    const ByteSpan remainder = packed.subspan(bit_offset / 8);
    std::uint64_t word = 0;
    if (remainder.size() >= sizeof(word)) {
      std::memcpy(&word, remainder.data(), sizeof(word));  // A constant size compiles to one load.
    } else {
      std::memcpy(&word, remainder.data(), remainder.size());
    }
    short_ids[index] = truncate_to_bits(word >> (bit_offset % 8), bit_count);
  }
  return short_ids;
}

}  // namespace blockrelay
