// The rateless stream: the default Propagation.
#pragma once

#include "propagation/propagation.h"

namespace blockrelay {

class BatchCache;

struct StreamConfig {
  /// The code of the blocks that this node publishes. It joins only streams of this code or of
  /// kReedSolomon, and fetches other blocks. kRandomLinear has no symbol limit, but needs more
  /// bytes and CPU time, so it is only for comparisons; see journal/erasure-code.md.
  CodeKind code = CodeKind::kReedSolomon;
  /// Optional. Simulated nodes share one cache, so that each batch is verified and stored once.
  std::shared_ptr<BatchCache> batch_cache;
};

std::shared_ptr<BatchCache> create_batch_cache();
PropagationFactory create_stream_factory(StreamConfig config);

}  // namespace blockrelay
