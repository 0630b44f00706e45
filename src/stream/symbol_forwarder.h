// The path of a stream's symbols from one link to the others.
#pragma once

#include "propagation/propagation.h"
#include "stream/send_queue.h"

namespace blockrelay {

struct DatagramResult {
  /// One bit for each datagram of the run that has changed nothing, because it depends on one that
  /// has not arrived.
  std::uint16_t premature_mask = 0;
  /// The datagram is its sender's first descriptor for a batch.
  bool is_new_descriptor = false;
};

/// Authenticates, stores and queues symbols. Has no policy, and allocates only for a new batch.
/// Both functions throw InputError for provable misbehaviour, and have then accepted nothing.
class SymbolForwarder {
 public:
  struct NewSymbol {
    SymbolAddress address;
    /// See decode_path_latency.
    std::uint8_t path_code;
  };
  using NewSymbols = boost::container::static_vector<NewSymbol, kBatchSymbolCount>;

  /// The arguments must outlive this object.
  SymbolForwarder(StreamState& state, SendQueue& send_queue, BatchCache& batch_cache,
                  PropagationCounters& counters)
      : state_(state), send_queue_(send_queue), batch_cache_(batch_cache), counters_(counters) {}

  DatagramResult handle_descriptor(StreamLink& link, const StreamDatagram& datagram);
  /// Appends the symbols that the node did not hold to new_symbols.
  DatagramResult handle_symbols(TimePoint now, StreamLink& link, DatagramRun run,
                                NewSymbols& new_symbols);

 private:
  /// Returns false for a duplicate.
  bool accept_symbol(TimePoint now, StreamLink& link, SymbolAddress address);

  StreamState& state_;
  SendQueue& send_queue_;
  BatchCache& batch_cache_;
  PropagationCounters& counters_;
};

}  // namespace blockrelay
