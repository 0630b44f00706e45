#include "runtime/publication.h"

#include "runtime/node_runtime.h"

namespace blockrelay {

Publication::Publication(NodeRuntime& runtime, const BlockId& parent_id)
    : runtime_(runtime), parent_id_(parent_id) {
  BlockPtr evicted_block;
  runtime_.call_engine(
      [&](Engine& engine, TimePoint) { evicted_block = engine.take_cached_ancestor(parent_id); });
}

Publication::~Publication() {
  if (!sequence_id_) return;
  try {
    runtime_.call_engine(
        [&](Engine& engine, TimePoint now) { engine.abandon_sequence(now, *sequence_id_); });
  } catch (const std::exception&) {
    // The memory is exhausted. The segments expire like any draft.
  }
}

void Publication::preannounce_block(std::size_t list_bytes) {
  runtime_.call_engine([&](Engine& engine, TimePoint now) {
    engine.preannounce_block(now, parent_id_, list_bytes);
  });
}

void Publication::send_segment(const SequenceRequest& request, ListSegment segment) try {
  if (segment.first_index > 0 && !sequence_id_) return;
  runtime_.call_engine([&](Engine& engine, TimePoint now) {
    if (!sequence_id_) sequence_id_ = engine.start_sequence(now, request, segment);
    if (sequence_id_) engine.send_segment(now, *sequence_id_, std::move(segment));
  });
} catch (const StorageError&) {
  // The engine has restarted without the sequence, so it streams the block whole.
}

}  // namespace blockrelay
