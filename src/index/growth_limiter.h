// Limits the rate at which one producer's blocks fill the disk.
#pragma once

#include <functional>

#include "base/clock.h"
#include "index/producer_budget.h"

namespace blockrelay {

struct GrowthLimit {
  /// Exceeds one block of the largest size per minute.
  std::uint64_t bytes_per_s = 10'000'000;
  /// By default only the free space ends a burst, so a chain of any rate runs until the disk is
  /// nearly full. A lower value makes the node warn sooner about a faulty producer.
  std::uint64_t burst_bytes = UINT64_MAX;
};

/// A leaky bucket for each producer. Its level is the growth of the producer's stored blocks, on
/// any branch, minus GrowthLimit::bytes_per_s. The producer is limited while the level exceeds
/// burst_bytes, or nine tenths of the space that would otherwise be free.
/// - The level falls with time alone. Rationale: a limit on a total can delay a block for ever.
/// - Deletions lower the level. Rationale: a chain that is pruned may have any rate.
/// - The ancestors that are charged to a producer have a second level. Rationale: they must not
///   delay its own.
/// - So have its headers without blocks. Rationale: a delayed block must stay known.
/// - burst_bytes applies only from finish_catch_up on. Rationale: a new node lacks the whole chain.
/// - A level above a sixteenth of the burst is saved, and its producer gets no such exemption after
///   a startup. Rationale: each restart would otherwise permit another burst.
class GrowthLimiter {
 public:
  /// Added to each block's bytes for its file and its index entries.
  static constexpr std::int64_t kBlockOverheadBytes = 64 << 10;
  /// Exceeds the index entries of the largest header.
  static constexpr std::int64_t kHeaderBytes = 1 << 10;
  using UsageQuery = std::function<ProducerUsage(const PublicKey& producer_key)>;

  GrowthLimiter(const GrowthLimit& limit, UsageQuery get_usage)
      : limit_(limit), get_usage_(std::move(get_usage)) {}

  /// Call before each save. If the block's producer is limited, the block counts against
  /// charged_producer.
  void begin_save(TimePoint now, const Header& header, const PublicKey& charged_producer);
  void charge_header(TimePoint now, const PublicKey& producer_key);
  /// unsaved has the blocks whose saves have begun and not finished.
  void update_levels(TimePoint now, const ProducerBudget& unsaved);
  /// The value is forgotten when the limiter becomes idle.
  void set_available_bytes(std::uint64_t byte_count) { available_bytes_ = byte_count; }
  /// Empties the buckets that were not loaded, and applies burst_bytes from now on.
  void finish_catch_up();

  /// Throws InputError if record is malformed.
  void load_record(TimePoint now, ByteSpan record);
  /// Returns the serialized levels if they are to be saved. They are rounded, so that few
  /// changes need a write.
  std::optional<Bytes> poll_record();
  void handle_failed_record() { is_record_due_ = true; }

  /// As of the latest update_levels.
  bool is_limited(const PublicKey& producer_key) const;
  bool has_ancestor_quota(const PublicKey& producer_key) const;
  bool has_header_quota(const PublicKey& producer_key) const;
  /// Returns the time after which the producer is no longer limited, unless it stores more.
  Duration get_delay(const PublicKey& producer_key) const;
  bool has_caught_up() const { return has_caught_up_; }
  bool is_idle() const { return buckets_.empty(); }

 private:
  struct Bucket {
    TimePoint update_time;
    std::int64_t stored_bytes = 0;
    double level_bytes = 0;
    double ancestor_bytes = 0;
    double header_bytes = 0;
    double saved_level_bytes = 0;
    double saved_ancestor_bytes = 0;
    bool is_loaded = false;
  };

  double get_burst_bytes(const Bucket& bucket) const;
  /// Returns true if saved_bytes has changed.
  bool update_saved_level(const Bucket& bucket, double level_bytes, double& saved_bytes) const;
  Bucket& get_bucket(TimePoint now, const PublicKey& producer_key);
  std::int64_t get_stored_bytes(const PublicKey& producer_key) const;

  GrowthLimit limit_;
  UsageQuery get_usage_;
  std::map<PublicKey, Bucket> buckets_;
  std::uint64_t available_bytes_ = UINT64_MAX;
  bool has_caught_up_ = false;
  bool is_record_due_ = false;
};

}  // namespace blockrelay
