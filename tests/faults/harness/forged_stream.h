// The datagrams of a producer that signs whatever the test chooses.
#pragma once

#include "stream/announcement.h"
#include "stream/datagram.h"
#include "stream/status.h"
#include "tests/support/blocks.h"

namespace blockrelay {

/// The test key that signs forged blocks and streams. Correct producers use key 0.
constexpr std::uint64_t kFaultyKeyIndex = 1;

/// Signs header and pairs it with the transactions of block, whether they match it or not.
BlockPtr replace_block_header(const Block& block, const Header& header);

class ForgedStream {
 public:
  /// Encodes manifest and list, whether they match header or not.
  ForgedStream(const SignedHeader& header, Bytes manifest, ByteSpan list, StreamHandle handle = 0);
  /// The correct stream of block.
  explicit ForgedStream(const Block& block, StreamHandle handle = 0);

  const StreamGeometry& get_geometry() const { return geometry_; }
  /// Changes only the announcement. The symbols remain those of Reed-Solomon.
  void set_announced_code(AnnouncedCode code);
  Bytes make_announcement() const;
  Bytes make_status(const StreamStatus& status) const;
  /// Returns the descriptors and symbols of the rounds [begin_round, end_round).
  std::vector<Bytes> make_rounds(std::uint32_t begin_round, std::uint32_t end_round) const;
  /// Returns a valid descriptor for the last batch, whose symbols are zero. Encodes nothing.
  Bytes make_last_descriptor() const;
  /// Returns the announcement and every round.
  std::vector<Bytes> make_all_datagrams() const;

 private:
  Bytes encode_rounds(std::uint32_t round_count) const;

  Bytes manifest_;
  Bytes list_;
  StreamHandle handle_;
  Announcement announcement_;
  StreamGeometry geometry_;
};

}  // namespace blockrelay
