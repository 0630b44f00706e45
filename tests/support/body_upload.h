// Passes bytes to a BlockBodyBuilder as the API's socket reads do.
#pragma once

#include <algorithm>

#include "block/body_builder.h"

namespace blockrelay {

/// Also throws InputError if bytes exceed the builder's unused buffer.
inline void upload_bytes(BlockBodyBuilder& builder, ByteSpan bytes) {
  const MutableByteSpan output = builder.get_writable_bytes();
  check_range("uploaded_bytes", bytes.size(), 0, output.size());
  std::ranges::copy(bytes, output.begin());
  builder.commit_bytes(bytes.size());
}

}  // namespace blockrelay
