// Any sequence of input from one peer, against the real engine, stream and assembly.
#include "block/body_builder.h"
#include "compact/manifest.h"
#include "draft/draft_object.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

/// The low two bits of an operation's code. The others select the time that passes afterwards.
enum EngineOperation : std::uint8_t { kSendMessage, kSendDatagram, kReconnect, kPublishSeedBlock };
constexpr unsigned kEngineOperationCount = 4;
/// The last one exceeds the timeout of a stalled block.
constexpr std::array<Duration, 8> kOperationDelays{10ms, 0ms, 0ms, 2ms, 4ms, 50ms, 600ms, 11s};

void run_engine_operation(FaultNetwork& network, const FuzzOperation& operation) {
  FaultNode& target = network.correct_nodes[0];
  const ByteSpan payload = operation.payload;
  switch (operation.code % kEngineOperationCount) {
    case kSendMessage:
      return target.receive_message(network.faulty_node, payload);
    case kSendDatagram:
      return target.receive_datagram(network.faulty_node,
                                     payload.first(std::min(payload.size(), kMaxDatagramBytes)));
    case kReconnect:
      return network.reconnect_faulty_node();
    default:
      return network.correct_nodes[1].publish_block(get_seed_block());
  }
}

/// Afterwards, a node with working_set_size=1 looks up every block at heights 1 and 2.
void overflow_working_sets(FaultNetwork& network) {
  BlockPtr tip;
  for (int block_count = 0; block_count < 3; ++block_count) {
    tip = make_test_block({}, {.parent = tip.get()});
    network.correct_nodes[1].publish_block(tip);
    check_property(network.run_until_delivered(tip), "an empty block is delivered in 3 s");
  }
}

/// Whatever the faulty peer has sent about the seed block, the target must deliver it with the
/// correct bytes once its correct peer has published it. A ban of the faulty peer is a rejection.
void check_seed_block_delivery(FaultNetwork& network) {
  run_engine_operation(network, {kPublishSeedBlock});
  check_property(network.run_until_delivered(get_seed_block()), "the block is delivered in 3 s");
  network.check_invariants();
  const auto& bans = network.correct_nodes[0].bans;
  if (!bans.empty()) throw InputError(bans.begin()->second);
}

void check_engine_input(ByteSpan input) {
  const bool evicts_blocks = input.size() % 2 != 0;
  FaultNetwork network(/*correct_node_count=*/2, evicts_blocks ? 1 : kDefaultWorkingSetSize);
  network.faulty_node.exchanges_datagrams = network.faulty_node.exchanges_messages = false;
  if (evicts_blocks) overflow_working_sets(network);
  const TimePoint end_time = network.events.get_time() + 15s;
  for (const FuzzOperation& operation : parse_operations(input)) {
    run_engine_operation(network, operation);
    const Duration delay =
        kOperationDelays[operation.code / kEngineOperationCount % kOperationDelays.size()];
    network.events.advance_time(std::min(delay, end_time - network.events.get_time()));
    network.check_invariants();
  }
  check_seed_block_delivery(network);
}

/// Fills the pools with all but every eighth transaction of the seed block, and lets the nodes
/// start.
void fill_seed_pools(FaultNetwork& network) {
  const BlockBody& body = get_seed_block()->body;
  std::vector<Bytes> transactions;
  for (std::size_t index = 0; index < body.get_transaction_count(); ++index) {
    if (index % 8 != 0) transactions.push_back(copy_bytes(body.get_transaction(index)));
  }
  network.fill_pools(transactions);
  network.events.advance_time(300ms);
}

/// The producer signs the input as the seed block's manifest, so the pool is matched against it.
void check_signed_manifest_input(ByteSpan input) {
  const Block& block = *get_seed_block();
  parse_manifest(block, input);
  FaultNetwork network(/*correct_node_count=*/2);
  fill_seed_pools(network);
  network.broadcast_datagrams(
      ForgedStream(block, copy_bytes(input), block.body.get_list()).make_all_datagrams());
  network.events.advance_time(100ms);
  check_seed_block_delivery(network);
}

/// Each two operations are a draft object's extra and its list, which the producer signs and
/// streams. The first one's code selects the object's kind and draft.
void check_signed_objects_input(ByteSpan input) {
  constexpr std::size_t kMaxObjectCount = 6;
  const SigningKey key = make_test_key(kFaultyKeyIndex);
  const std::vector<FuzzOperation> operations = parse_operations(input);
  FaultNetwork network(/*correct_node_count=*/2);
  fill_seed_pools(network);
  for (std::size_t index = 0; index < std::min(operations.size() / 2, kMaxObjectCount); ++index) {
    const auto& [code, extra] = operations[2 * index];
    BlockBody body = build_block_body(operations[2 * index + 1].payload);
    check_range("transaction_count", body.get_transaction_count(), 1, kMaxTransactionCount);
    Header header = get_seed_block()->header;
    header.chain_id = {static_cast<std::uint8_t>(1 + code % 3)};
    header.parent_id = {static_cast<std::uint8_t>(code / 3 % 2)};
    header.extra = extra;
    set_header_commitment(header, body);
    const BlockPtr object = make_draft_object(std::move(body), parse_draft_object(header), key);
    network.faulty_node.stream_object(object, key);
    network.events.advance_time(code < 128 ? 200ms : 0ms);
    network.check_invariants();
  }
  check_seed_block_delivery(network);
}

std::vector<Bytes> make_signed_objects_seeds() {
  std::vector<FuzzOperation> operations;
  for (const BlockPtr& object : make_draft_object_seeds()) {
    const Header& header = object->header;
    operations.push_back(
        {static_cast<std::uint8_t>(header.chain_id[0] - 1 + 3 * header.parent_id[0]),
         header.extra});
    operations.push_back({0, copy_bytes(object->body.get_list())});
  }
  return {serialize_operations(operations)};
}

std::vector<Bytes> make_engine_seeds() {
  using Inputs = std::pair<EngineOperation, std::vector<Bytes>>;
  const auto join_inputs = [](std::initializer_list<Inputs> groups) {
    std::vector<FuzzOperation> operations;
    for (const auto& [code, payloads] : groups) {
      for (const Bytes& payload : payloads) operations.push_back({code, payload});
    }
    return serialize_operations(operations);
  };
  const Inputs stream{kSendDatagram, make_stream_seeds()}, sync{kSendMessage, make_sync_seeds()};
  return {join_inputs({stream, {kSendMessage, make_peer_seeds()}}),
          join_inputs({sync, {kSendMessage, make_fetch_seeds()}}),
          join_inputs({sync, {kReconnect, {Bytes()}}, {kPublishSeedBlock, {Bytes()}}, stream})};
}

}  // namespace

std::vector<FuzzTarget> get_engine_targets() {
  return {{"engine", check_engine_input, make_engine_seeds, /*test_input_count=*/100},
          {"signed_manifest", check_signed_manifest_input, make_manifest_seeds,
           /*test_input_count=*/30},
          {"signed_objects", check_signed_objects_input, make_signed_objects_seeds,
           /*test_input_count=*/30}};
}

}  // namespace blockrelay
