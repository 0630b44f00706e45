// The rateless stream: the default Propagation.
#pragma once

#include "propagation/propagation.h"

namespace blockrelay {

class BatchCache;

struct StreamConfig {
  /// Optional. Simulated nodes share one cache, so that each batch is verified and stored once.
  std::shared_ptr<BatchCache> batch_cache;
};

std::shared_ptr<BatchCache> create_batch_cache();
PropagationFactory create_stream_factory(StreamConfig config);

}  // namespace blockrelay
