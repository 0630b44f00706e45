// The request IDs that distinguish an audit from a download's request; see docs/protocol-fetch.md.
#pragma once

#include <cstdint>

namespace blockrelay {

/// The fetch client's request IDs count from 0.
constexpr std::uint64_t kFirstAuditRequestId = std::uint64_t{1} << 62;

}  // namespace blockrelay
