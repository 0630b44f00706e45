// A ledger that embeds the relay. It runs a producer and a follower in one process: the producer
// publishes the arguments as one block, and the follower prints its chain up to that block.
#include <poll.h>

#include <filesystem>
#include <iostream>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "pool/handle_list.h"
#include "runtime/key_files.h"
#include "runtime/relay.h"

namespace {

using namespace blockrelay;

RelayConfig create_config(const std::string& data_directory, const PublicKey& producer) {
  create_node_keys(data_directory);
  RelayConfig config;
  config.data_directory = data_directory;
  config.listen = {"127.0.0.1", 0};
  config.chain = "embedded-example";
  config.producers = {producer};
  config.is_discovery_enabled = false;
  return config;
}

/// handles[i] is the handle that transactions[i] has in the relay's pool.
BlockId publish_transactions(Relay& relay, std::span<const ByteSpan> transactions,
                             std::span<const PoolHandle> handles) {
  BlockBody body = resolve_handles(relay.get_pool(), handles,
                                   [&](std::size_t index) { return transactions[index]; });
  Header header{.parent_id = relay.get_status().tip.block_id};
  set_header_commitment(header, body);
  const auto block = std::make_shared<Block>(Block{relay.complete_header(header), std::move(body)});
  relay.publish_block(block);
  return block->block_id;
}

void execute_block(Relay& relay, const LoggedEvent& event) {
  const SharedBytes list = relay.read_transaction_list(event.block_id);
  std::cout << "height " << event.height << ':';
  for (const ByteSpan transaction : parse_transaction_list(list.bytes)) {
    std::cout << ' ' << quote_text(std::string(transaction.begin(), transaction.end()));
  }
  std::cout << '\n';
}

/// A ledger with durable state would store event.event_id with it, and resume from there.
void follow_chain(Relay& relay, const BlockId& last_block_id) {
  const std::unique_ptr<EventReader> reader = relay.open_event_reader();
  while (true) {
    const EventBatch batch = reader->poll_events();
    if (batch.pruned) throw std::runtime_error("a prune has deleted unread events");
    for (const LoggedEvent& event : batch.events) {
      if (event.type != BlockState::kDelivered) continue;
      execute_block(relay, event);
      if (event.block_id == last_block_id) return relay.set_head(last_block_id);
    }
    pollfd descriptor{.fd = reader->get_descriptor(), .events = POLLIN};
    if (batch.is_empty()) poll(&descriptor, 1, -1);
  }
}

void run_ledger(const std::filesystem::path& directory, std::span<char*> arguments) {
  std::filesystem::create_directories(directory);
  const std::string key_path = directory / "producer.key";
  if (!std::filesystem::exists(key_path)) create_signing_key_file(key_path);
  const PublicKey producer_key = load_signing_key_file(key_path).get_public_key();

  RelayConfig producer_config = create_config(directory / "producer", producer_key);
  producer_config.producer_key_path = key_path;
  Relay producer(producer_config);
  Relay follower(create_config(directory / "follower", producer_key));
  follower.add_peer({producer.get_node_id(), "127.0.0.1", producer.get_listen_address().port});

  std::vector<ByteSpan> transactions;
  std::vector<PoolHandle> handles;
  for (const char* argument : arguments) {
    transactions.push_back(to_byte_span(argument));
    handles.push_back(transactions.size());
  }
  for (Relay* relay : {&producer, &follower})
    relay->get_pool().add_transactions(transactions, handles);
  follow_chain(follower, publish_transactions(producer, transactions, handles));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    std::cerr << "usage: embedded_ledger DIRECTORY [TRANSACTION...]\n";
    return 2;
  }
  try {
    run_ledger(arguments[1], {arguments + 2, arguments + argument_count});
  } catch (const std::exception& error) {
    std::cerr << "embedded_ledger: " << error.what() << '\n';
    return 1;
  }
}
