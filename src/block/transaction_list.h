// The transaction list format: a possibly empty sequence of `u32 length || bytes`.
//
// The parse functions enforce the limits of a block. Their InputError names the transaction's
// index, its offset and the offending value.
#pragma once

#include "block/header.h"

namespace blockrelay {

void append_transaction(Bytes& list, ByteSpan transaction);

/// The returned spans reference list.
std::vector<ByteSpan> parse_transaction_list(ByteSpan list);

/// Returns the offset of each length prefix, followed by list.size().
std::vector<std::uint32_t> parse_transaction_offsets(ByteSpan list);

/// Incremental parsing: appends to offsets, initially {0}, the end of each further transaction that
/// is complete in list_prefix.
void extend_transaction_offsets(ByteSpan list_prefix, std::vector<std::uint32_t>& offsets);

/// Ends incremental parsing. Throws InputError if list ends inside a transaction.
void check_list_complete(ByteSpan list, std::span<const std::uint32_t> offsets);

}  // namespace blockrelay
