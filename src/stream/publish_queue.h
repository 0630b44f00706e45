// The local objects whose streams have not started yet.
#pragma once

#include <list>

#include "stream/stream_table.h"

namespace blockrelay {

/// An object starts once a job has built its manifest.
/// - Segments start in their order, and only shortly before the uplink can send them. Rationale:
///   each stream costs every node statuses and memory while it waits, but must have its routes in
///   time.
/// - A seal waits for its first segment, because its peers would otherwise fetch its block.
class PublishQueue {
 public:
  struct Publish {
    BlockPtr object;
    SigningKey stream_key;
    /// Null until the job has finished.
    std::shared_ptr<const BlockEncoder> encoder;
    bool is_promoted = false;
  };

  /// streams must outlive this object.
  explicit PublishQueue(const StreamTable& streams) : streams_(streams) {}

  /// Does nothing if the object is queued.
  void add_object(const BlockPtr& object, const SigningKey& stream_key);
  void remove_object(const BlockId& object_id);
  Publish* find_object(const BlockId& object_id);
  const std::list<Publish>& get_objects() const { return objects_; }
  /// Removes an object whose stream the caller must start at once.
  std::optional<Publish> poll_object(TimePoint now);
  /// Returns when poll_object should be called again.
  TimePoint get_next_deadline() const { return poll_deadline_; }

 private:
  bool is_next_segment_due(TimePoint now) const;

  const StreamTable& streams_;
  std::list<Publish> objects_;
  /// The parent_id of the latest segment that has started.
  Hash started_nonce_{};
  TimePoint poll_deadline_ = kNoDeadline;
};

}  // namespace blockrelay
