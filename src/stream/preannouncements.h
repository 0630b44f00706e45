// The offers and subscriptions that precede a block's stream.
#pragma once

#include "stream/precomputed_trees.h"
#include "stream/stream_table.h"

namespace blockrelay {

constexpr WireVersion kMinPreannouncementWireVersion = 3;

/// A producer preannounces a block while it still reads and hashes the list. The preannouncement is
/// a stream without symbols, whose routes the block's stream then inherits. Rationale: the round
/// trip from an offer to its subscription overlaps the hashing, and fewer symbols are sent unasked.
/// Like a precomputed tree, it is only an initial state, so a false or lost one never costs a
/// block.
class Preannouncements {
 public:
  /// Limit what faulty producers can make a node do. A slower upload gains nothing.
  static constexpr std::size_t kMaxCount = 4;
  static constexpr Duration kLifetime = 1s;

  /// Returns a BlockStream for the announcement, without links.
  using StreamFactory = std::function<std::unique_ptr<BlockStream>(
      TimePoint now, const Announcement&, Duration announcement_latency, SymbolSink* sink)>;

  /// The references must outlive this object.
  Preannouncements(const Transport& transport, const PrecomputedTrees& trees, StreamTable& streams,
                   StreamFactory create_stream)
      : transport_(transport),
        trees_(trees),
        streams_(streams),
        create_stream_(std::move(create_stream)) {}

  /// No preannouncement is accepted before this call.
  void set_context(const ProducerContext& context) { context_ = context; }
  void add_link(LinkId link_id);
  void remove_link(TimePoint now, LinkId link_id);

  /// header has the producer's signature, and the block's height and approximate size.
  void start_producer(TimePoint now, const SignedHeader& header, const SigningKey& stream_key);
  /// Throws InputError.
  void handle_announcement(TimePoint now, LinkId link_id, DatagramTag tag,
                           const Announcement& announcement);
  /// Returns false if the status belongs to no preannouncement. Throws InputError.
  bool handle_status(TimePoint now, LinkId link_id, const StreamDatagram& datagram);
  void handle_loss(LinkId link_id, DatagramTag tag);
  /// Call for each new stream, once it has its links.
  void transfer_routes(TimePoint now, BlockStream& stream);

  bool poll_control(TimePoint now, const LinkSet& writable_links, OutgoingDatagram& datagram);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  /// Makes a relay's stream choose parents.
  struct WaitingSink final : SymbolSink {
    void start_stream(TimePoint, const StreamLayout&) override {}
    void add_symbol(TimePoint, StreamObject, std::size_t, const SharedBytes&) override {}
    SymbolDemand get_symbol_demand() const override { return {}; }
  };
  struct Entry {
    std::unique_ptr<BlockStream> stream;
    std::map<LinkId, StreamHandle> peer_handles;
    /// The block's stream, which gets the statuses that were in flight when it started.
    std::optional<StreamHandle> successor;
  };

  Entry* find_entry(const Header& header);
  /// Returns false if the table is full, or the block's stream exists.
  bool can_add_entry(const Header& header) const;
  Entry& add_entry(TimePoint now, const Announcement& announcement, Duration latency,
                   SymbolSink* sink);

  const Transport& transport_;
  const PrecomputedTrees& trees_;
  StreamTable& streams_;
  const StreamFactory create_stream_;
  std::optional<ProducerContext> context_;
  std::vector<LinkId> link_ids_;
  WaitingSink sink_;
  /// Oldest first.
  std::list<Entry> entries_;
};

}  // namespace blockrelay
