// The rateless stream: the default Propagation.
#pragma once

#include "propagation/propagation.h"

namespace blockrelay {

class BatchCache;

/// batch_cache may be null. Simulated nodes share one cache, so that each batch is verified and
/// stored once.
PropagationFactory create_stream_factory(std::shared_ptr<BatchCache> batch_cache);

}  // namespace blockrelay
