// The two store-and-forward protocols that the testnet compares with the stream.
#pragma once

#include "propagation/propagation.h"
#include "testnet/baselines/baseline_codec.h"

namespace blockrelay::testnet {

enum class Baseline {
  /// BIP152: 48-bit short IDs, the three nearest peers in high-bandwidth mode, one request for the
  /// misses, and forwarding before the block is saved.
  kCompact,
  /// Announces a saved block and sends all of it.
  kFull,
};

/// Returns std::nullopt for "rateless". Throws InputError for an unknown protocol.
std::optional<Baseline> parse_baseline(std::string_view protocol);

PropagationFactory create_baseline_factory(Baseline baseline, std::shared_ptr<BaselineCodec> codec);

}  // namespace blockrelay::testnet
