// The state of one stream, for tests that drive a single policy class.
#pragma once

#include <gtest/gtest.h>

#include "stream/stream_state.h"

namespace blockrelay {

/// A block of 32 MB with a manifest of 640 rows, at a node whose links count from 0.
struct PolicyFixture : testing::Test {
  static constexpr Duration kRtt = 40ms;

  explicit PolicyFixture(LinkId link_count = 4, bool is_stream_producer = false)
      : is_producer(is_stream_producer) {
    for (LinkId link_id = 0; link_id < link_count; ++link_id) {
      state.links.push_back({.link_id = link_id, .rtt = kRtt});
      state.links.back().peer_status = {.sequence_number = 1,
                                        .required_body_symbol_count = 1'600,
                                        .uplink_kilobytes_per_second = 12'500};
    }
    state.update_rates(12.5e6);
  }

  StreamLink& get_link(LinkId link_id) { return *std::next(state.links.begin(), link_id); }

  /// Stores the positions [begin, end) of substream.
  void store_symbols(std::uint32_t substream, std::uint32_t begin, std::uint32_t end);

  const bool is_producer;
  TimePoint now;
  StreamState state{
      now,
      0,
      {.signed_header = {{.transaction_count = 150'000, .transaction_bytes = 32'000'000}},
       .layout = {.manifest_bytes = 640 * kSymbolBytes},
       .uplink_kilobytes_per_second = 12'500},
      is_producer};
};

}  // namespace blockrelay
