// Any sequence of messages from one peer, against the testnet's compact block baseline.
#include <deque>

#include "fuzz/fuzz_target.h"
#include "testnet/baselines/store_and_forward.h"
#include "tests/support/blocks.h"
#include "tests/transport_support/test_endpoint.h"

namespace blockrelay {
namespace {

const BlockPtr& get_baseline_block() {
  static const BlockPtr block = make_test_block(std::vector<Bytes>{{1}, {2, 2}, {3, 3, 3}});
  return block;
}

/// The pool has the first transaction of the block.
std::shared_ptr<testnet::BaselineCodec> create_baseline_codec() {
  static const PoolSnapshot pool{make_block_segment(make_test_block(std::vector<Bytes>{{1}}))};
  return testnet::create_pool_codec([] { return pool; });
}

/// Admits only the header of get_baseline_block().
struct BaselineHost final : JobRunner {
  Admission admit_header(const SignedHeader& header) const {
    if (header.block_id != get_baseline_block()->block_id) return Admission::kRefused;
    return is_complete ? Admission::kComplete : Admission::kAssembling;
  }

  void apply_actions(TimePoint now) {
    while (const std::optional<Propagation::Action> action = propagation->poll_action()) {
      if (const auto* request = std::get_if<Propagation::AdmitHeader>(&*action)) {
        propagation->handle_admission(now, *request, {admit_header(request->header)});
        continue;
      }
      const BlockPtr block = std::get<Propagation::SubmitBlock>(*action).block;
      check_equal_bytes(block->body.get_list(), get_baseline_block()->body.get_list(),
                        "a submitted block has the correct bytes");
      is_complete = true;
      propagation->handle_verified_block(now, block);
    }
  }

  void submit_job(Job job) override { jobs.push_back(std::move(job)); }

  bool is_complete = false;
  std::deque<Job> jobs;
  TestEndpoint endpoint;
  std::unique_ptr<Propagation> propagation = testnet::create_baseline_factory(
      testnet::Baseline::kCompact, create_baseline_codec())(*endpoint.transport, *this);
};

void check_baseline_input(ByteSpan input) {
  const TimePoint now{1h};
  BaselineHost host;
  host.endpoint.transport->add_link(now, 0);
  host.propagation->add_peer(now, 0, /*network_group=*/0);
  for (const FuzzOperation& operation : parse_operations(input)) {
    host.propagation->handle_message(now, 0, operation.payload);
    host.apply_actions(now);
    for (; !host.jobs.empty(); host.jobs.pop_front()) {
      host.jobs.front().run();
      host.jobs.front().complete(now);
      host.apply_actions(now);
    }
  }
  if (!host.is_complete) throw InputError("the messages do not complete the block");
}

/// Each seed transfers the block, and then requests some of its transactions.
std::vector<Bytes> make_baseline_seeds() {
  using enum testnet::BaselineMessage;
  using enum testnet::PayloadKind;
  const Block& block = *get_baseline_block();
  const std::vector<std::uint32_t> missing_indexes{1, 2};
  Bytes announcement{static_cast<std::uint8_t>(kAnnouncement), /*is_pushing=*/0};
  WireWriter writer(announcement);
  write_signed_header(writer, block);
  Bytes request = start_payload_message(kRequest, block.block_id, kTransactions);
  WireWriter(request).write_bytes(
      testnet::encode_index_bitmap(missing_indexes, block.header.transaction_count));

  std::vector<Bytes> seeds;
  for (const auto& kinds : {std::vector{kFullBlock}, std::vector{kShortIds, kTransactions}}) {
    std::vector<FuzzOperation> operations{
        {.payload = {static_cast<std::uint8_t>(kHighBandwidth), 1}}, {.payload = announcement}};
    for (const testnet::PayloadKind kind : kinds) {
      const SharedBytes part =
          create_baseline_codec()->encode_payload(block, kind, missing_indexes);
      Bytes transfer = start_payload_message(kTransfer, block.block_id, kind);
      WireWriter(transfer).write_varint(testnet::get_unframed_bytes(part.bytes.size()));
      operations.push_back({.payload = transfer});
      operations.push_back({.payload = copy_bytes(part.bytes)});
    }
    operations.push_back({.payload = request});
    seeds.push_back(serialize_operations(operations));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> get_baseline_targets() {
  return {{"baseline_sequence", check_baseline_input, make_baseline_seeds}};
}

}  // namespace blockrelay
