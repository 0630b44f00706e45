// A peer's header on its way through admission.
#pragma once

#include "index/index_lookups.h"
#include "propagation/block_age.h"
#include "transport/link_id.h"

namespace blockrelay {

enum class HeaderSource : std::uint8_t {
  kPropagation,  ///< The peer announces a stream.
  kFetchRelay,   ///< The peer is fetching the block.
  kHeldLog,      ///< The peer holds the block.
  kHeaderLog,    ///< The peer has the header.
};

struct HeaderOffer {
  LinkId link_id = 0;
  SignedHeader header;
  HeaderSource source = HeaderSource::kPropagation;
  /// That of Propagation::AdmitHeader.
  Bytes context;

  // The evidence that the HeaderChecker has gathered.
  IndexLookups lookups;
  std::optional<bool> is_signature_valid;

  /// That of Propagation::AdmitHeader.
  std::optional<BlockAge> age;
};

}  // namespace blockrelay
