#include "fuzz/fuzz_target.h"

#include <algorithm>

namespace blockrelay {

bool FuzzTarget::run_input(ByteSpan input) const {
  try {
    check_input(input);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

std::vector<FuzzTarget> get_fuzz_targets() {
  std::vector<FuzzTarget> targets;
  for (const auto get_targets :
       {get_api_targets, get_baseline_targets, get_block_targets, get_bridge_targets,
        get_draft_targets, get_dtls_targets, get_engine_targets, get_file_targets, get_http_targets,
        get_message_targets, get_packet_targets, get_pool_log_targets, get_response_targets,
        get_storage_targets, get_text_targets}) {
    for (const FuzzTarget& target : get_targets()) targets.push_back(target);
  }
  return targets;
}

void check_property(bool is_satisfied, std::string_view property) {
  if (!is_satisfied) throw std::logic_error("violated property: " + std::string(property));
}

void check_equal_bytes(ByteSpan left, ByteSpan right, std::string_view property) {
  check_property(std::ranges::equal(left, right), property);
}

void check_round_trip(ByteSpan input, Bytes (*reserialize)(ByteSpan)) {
  const Bytes serialized = reserialize(input);
  try {
    check_equal_bytes(reserialize(serialized), serialized, "a round trip preserves the value");
  } catch (const InputError& error) {
    throw std::logic_error(std::string("a serialized value was rejected: ") + error.what());
  }
}

std::vector<Bytes> make_text_seeds(std::initializer_list<std::string> texts) {
  std::vector<Bytes> seeds;
  for (const std::string& text : texts) seeds.push_back(copy_bytes(to_byte_span(text)));
  return seeds;
}

Bytes serialize_operations(const std::vector<FuzzOperation>& operations) {
  Bytes input;
  WireWriter writer(input);
  for (const auto& [code, payload] : operations) {
    writer.write_integer(code);
    writer.write_integer(static_cast<std::uint16_t>(payload.size()));
    writer.write_bytes(payload);
  }
  return input;
}

std::vector<FuzzOperation> parse_operations(ByteSpan input) {
  constexpr std::size_t kPrefixBytes = 3;
  constexpr std::size_t kMaxOperationCount = 64;  // Bounds the run time of one input.
  std::vector<FuzzOperation> operations;
  WireReader reader(input);
  while (reader.get_remainder().size() >= kPrefixBytes && operations.size() < kMaxOperationCount) {
    const auto code = reader.read_integer<std::uint8_t>("code");
    const std::size_t length = reader.read_integer<std::uint16_t>("length");
    const std::size_t payload_bytes = std::min(length, reader.get_remainder().size());
    operations.push_back({code, copy_bytes(reader.read_bytes("payload", payload_bytes))});
  }
  return operations;
}

}  // namespace blockrelay
