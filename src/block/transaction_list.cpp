#include "block/transaction_list.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

/// Each length's address depends on the previous length, so the parser prefetches this far ahead.
constexpr std::size_t kParserPrefetchBytes = 2048;

std::uint32_t read_length_prefix(ByteSpan list, std::size_t offset) {
  std::uint32_t length = 0;
  std::memcpy(&length, &list[offset], kLengthPrefixBytes);
  return length;
}

/// Reports an error in the first transaction that offsets does not cover.
[[noreturn]] void throw_transaction_error(std::span<const std::uint32_t> offsets,
                                          const std::string& reason) {
  throw InputError(
      fmt::format("transaction {} at offset {}: {}", offsets.size() - 1, offsets.back(), reason));
}

[[gnu::always_inline]] inline void check_transaction_field(std::span<const std::uint32_t> offsets,
                                                           std::string_view field_name,
                                                           std::size_t value, std::size_t maximum) {
  if (value >= 1 && value <= maximum) [[likely]]
    return;
  throw_transaction_error(
      offsets, fmt::format("{}={} is outside the range [1, {}]", field_name, value, maximum));
}

}  // namespace

void append_transaction(Bytes& list, ByteSpan transaction) {
  WireWriter writer(list);
  writer.write_integer(static_cast<std::uint32_t>(transaction.size()));
  writer.write_bytes(transaction);
}

void extend_transaction_offsets(ByteSpan list_prefix, std::vector<std::uint32_t>& offsets) {
  std::size_t offset = offsets.back();
  std::size_t prefetch_offset = 0;
  while (offset + kLengthPrefixBytes <= list_prefix.size()) {
    const std::size_t prefetch_end = std::min(offset + kParserPrefetchBytes, list_prefix.size());
    for (prefetch_offset = std::max(prefetch_offset, offset); prefetch_offset < prefetch_end;
         prefetch_offset += 64) {
      __builtin_prefetch(&list_prefix[prefetch_offset]);
    }
    const std::size_t length = read_length_prefix(list_prefix, offset);
    offset += kLengthPrefixBytes + length;
    check_transaction_field(offsets, "length", length, kMaxTransactionBytes);
    check_transaction_field(offsets, "transaction_count", offsets.size(), kMaxTransactionCount);
    check_transaction_field(offsets, "transaction_bytes",
                            offset - kLengthPrefixBytes * offsets.size(), kMaxBlockBytes);
    if (offset > list_prefix.size()) return;
    offsets.push_back(static_cast<std::uint32_t>(offset));
  }
}

void check_list_complete(ByteSpan list, std::span<const std::uint32_t> offsets) {
  const std::size_t remaining_bytes = list.size() - offsets.back();
  if (remaining_bytes == 0) return;
  if (remaining_bytes < kLengthPrefixBytes) {
    throw_transaction_error(
        offsets, fmt::format("length is truncated to {} of its 4 bytes", remaining_bytes));
  }
  throw_transaction_error(offsets, fmt::format("length={} exceeds the {} bytes that remain",
                                               read_length_prefix(list, offsets.back()),
                                               remaining_bytes - kLengthPrefixBytes));
}

std::vector<std::uint32_t> parse_transaction_offsets(ByteSpan list) {
  std::vector<std::uint32_t> offsets{0};
  extend_transaction_offsets(list, offsets);
  check_list_complete(list, offsets);
  return offsets;
}

std::vector<ByteSpan> parse_transaction_list(ByteSpan list) {
  const std::vector<std::uint32_t> offsets = parse_transaction_offsets(list);
  std::vector<ByteSpan> transactions(offsets.size() - 1);
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    transactions[index] =
        list.first(offsets[index + 1]).subspan(offsets[index] + kLengthPrefixBytes);
  }
  return transactions;
}

}  // namespace blockrelay
