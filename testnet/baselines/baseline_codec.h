// The computation of the baseline protocols, for which the simulator can substitute a model.
#pragma once

#include <functional>

#include "pool/pool_snapshot.h"
#include "testnet/baselines/baseline_messages.h"

namespace blockrelay::testnet {

/// Rebuilds one block. Its functions run in jobs, one at a time, and throw InputError if a payload
/// contradicts the header.
class BaselineDecoder {
 public:
  virtual ~BaselineDecoder() = default;
  /// Returns, in ascending order, the transactions that the pool lacks.
  virtual std::vector<std::uint32_t> match_short_ids(ByteSpan payload) = 0;
  /// payload lists the transactions that match_short_ids has returned.
  virtual BlockPtr complete_block(ByteSpan payload) = 0;
  virtual BlockPtr decode_full_block(ByteSpan payload) = 0;
};

class BaselineCodec {
 public:
  virtual ~BaselineCodec() = default;
  /// Returns false if decoders ignore their payloads, which then need not be stored.
  virtual bool reads_payloads() const = 0;
  /// Runs in a job, and returns a result of frame_payload. indexes applies to kTransactions.
  virtual SharedBytes encode_payload(const Block& block, PayloadKind kind,
                                     std::span<const std::uint32_t> indexes) = 0;
  virtual std::unique_ptr<BaselineDecoder> create_decoder(const SignedHeader& header) = 0;
};

/// Returns the real codec. It calls get_snapshot on the event loop thread.
std::shared_ptr<BaselineCodec> create_pool_codec(std::function<PoolSnapshot()> get_snapshot);

}  // namespace blockrelay::testnet
