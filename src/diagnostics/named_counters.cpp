#include "diagnostics/named_counters.h"

namespace blockrelay {

std::vector<NamedCounter> list_protocol_counters(const EngineCounters& engine,
                                                 const PropagationCounters& stream,
                                                 const FetchCounters& fetch) {
  return {
      {"published_block_count", engine.published_block_count, "Blocks published by this node."},
      {"composed_block_count", engine.composed_block_count, "Blocks composed from drafts."},
      {"false_delta_count", engine.invalid_delta_count, "Deltas of drafts that failed a check."},
      {"fetch_fallback_count", engine.fetch_fallback_count, "Blocks for which a fetch started."},
      {"released_block_count", engine.released_block_count,
       "Reconstructions discarded for lack of progress."},
      {"save_failure_count", engine.save_failure_count, "Failed writes, including retries."},
      {"damaged_block_count", engine.damaged_block_count, "Stored blocks that failed a check."},
      {"ban_count", engine.ban_count, "Bans of faulty peers."},
      {"handshake_count", engine.handshake_count, "Completed handshakes, refused links included."},
      {"accepted_symbol_count", stream.accepted_symbol_count, "New, authentic symbols received."},
      {"duplicate_symbol_count", stream.duplicate_symbol_count, "Symbols received repeatedly."},
      {"rejected_symbol_count", stream.rejected_symbol_count, "Symbols that failed a check."},
      {"sent_symbol_count", stream.sent_symbol_count, "Symbols sent."},
      {"duplicate_bytes", stream.duplicate_symbol_count * kSymbolBytes + fetch.duplicate_bytes,
       "Bytes of symbols and fetch replies whose content had already arrived."},
      {"fetch_request_count", fetch.sent_request_count, "Fetch requests sent."},
      {"fetch_timeout_count", fetch.timeout_count, "Fetch requests that timed out."},
      {"fetch_received_bytes", fetch.received_bytes, "Bytes of fetch replies received."},
      {"fetch_duplicate_bytes", fetch.duplicate_bytes,
       "Bytes of fetch replies whose content had already arrived."},
      {"fetch_served_bytes", fetch.served_bytes, "Bytes of fetch replies sent."},
  };
}

}  // namespace blockrelay
