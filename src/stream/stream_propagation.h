// The rateless stream: the default Propagation.
#pragma once

#include "propagation/propagation.h"

namespace blockrelay {

class BatchCache;

/// batch_cache may be null. Simulated nodes share one cache, so that each batch is verified and
/// stored once. uses_sorted_manifests extends sorted bits from segments to the streams that nodes
/// of version 0.5.0 join. It saves 3 to 5% of t95, but those nodes then have to fetch the block, so
/// it is off until a network has none (journal/sorted-blocks.md).
PropagationFactory create_stream_factory(std::shared_ptr<BatchCache> batch_cache,
                                         bool uses_sorted_manifests = false);

}  // namespace blockrelay
