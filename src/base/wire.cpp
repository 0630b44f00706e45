#include "base/wire.h"

#include <fmt/core.h>

namespace blockrelay {

void WireReader::throw_truncation_error(std::string_view field_name, std::size_t byte_count) const {
  throw InputError(fmt::format("{} is truncated: expected {} bytes, found {}", field_name,
                               byte_count, input_.size()));
}

void WireWriter::write_bytes(ByteSpan bytes) {
  output_.insert(output_.end(), bytes.begin(), bytes.end());
}

}  // namespace blockrelay
