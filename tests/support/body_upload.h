// Passes bytes to a BlockBodyBuilder as the API's socket reads do.
#pragma once

#include <algorithm>

#include "block/body_builder.h"

namespace blockrelay {

/// Also throws InputError if bytes exceed the builder's max_list_bytes.
inline void upload_bytes(BlockBodyBuilder& builder, ByteSpan bytes) {
  do {
    const MutableByteSpan output = builder.get_writable_bytes();
    if (output.empty()) check_range("excess_bytes", bytes.size(), 0, 0);
    const std::size_t byte_count = std::min(bytes.size(), output.size());
    std::copy_n(bytes.data(), byte_count, output.data());
    builder.commit_bytes(byte_count);
    bytes = bytes.subspan(byte_count);
  } while (!bytes.empty());
}

}  // namespace blockrelay
