// The properties that both libFuzzer and the seeded tests check.
#pragma once

#include "base/wire.h"

namespace blockrelay {

struct FuzzTarget {
  std::string_view name;
  /// Throws InputError if the code under test rejects input. Any other exception is a fault.
  void (*check_input)(ByteSpan input);
  /// Returns inputs that check_input accepts.
  std::vector<Bytes> (*make_seeds)();
  /// The mutated inputs for each seed of the seeded test. Lower for a slow target.
  std::size_t test_input_count = 1'000;

  /// Returns false if input was rejected.
  bool run_input(ByteSpan input) const;
};

std::vector<FuzzTarget> get_fuzz_targets();

// The parts of get_fuzz_targets, one per source file.
std::vector<FuzzTarget> get_api_targets();
std::vector<FuzzTarget> get_baseline_targets();
std::vector<FuzzTarget> get_block_targets();
std::vector<FuzzTarget> get_bridge_targets();
std::vector<FuzzTarget> get_draft_targets();
std::vector<FuzzTarget> get_dtls_targets();
std::vector<FuzzTarget> get_engine_targets();
std::vector<FuzzTarget> get_file_targets();
std::vector<FuzzTarget> get_http_targets();
std::vector<FuzzTarget> get_message_targets();
std::vector<FuzzTarget> get_packet_targets();
std::vector<FuzzTarget> get_pool_log_targets();
std::vector<FuzzTarget> get_response_targets();
std::vector<FuzzTarget> get_storage_targets();
std::vector<FuzzTarget> get_text_targets();

/// Throws a std::logic_error that names property unless is_satisfied.
void check_property(bool is_satisfied, std::string_view property);
void check_equal_bytes(ByteSpan left, ByteSpan right, std::string_view property);
/// reserialize parses and serializes. Its result may differ from input, because a value can have
/// several encodings, but must be accepted and reproduced by a second call.
void check_round_trip(ByteSpan input, Bytes (*reserialize)(ByteSpan));

template <auto kReserialize>
void check_round_trip(ByteSpan input) {
  check_round_trip(input, kReserialize);
}

inline Bytes copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }
inline std::string_view to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
std::vector<Bytes> make_text_seeds(std::initializer_list<std::string> texts);

/// The input of a stateful target is a sequence of `u8 code || u16 length || payload`.
struct FuzzOperation {
  std::uint8_t code = 0;
  Bytes payload;
};

Bytes serialize_operations(const std::vector<FuzzOperation>& operations);
/// Accepts any input: the last payload is shortened to what remains.
std::vector<FuzzOperation> parse_operations(ByteSpan input);

}  // namespace blockrelay
