#include "stream/symbol_forwarder.h"

#include <fmt/core.h>

namespace blockrelay {

using PeerDescriptor = LinkBatch::PeerDescriptor;

DatagramResult SymbolForwarder::handle_descriptor(StreamLink& link,
                                                  const StreamDatagram& datagram) {
  const std::uint32_t batch_index = datagram.tag.index;
  WireReader reader(datagram.payload);
  const Descriptor descriptor = reader.read_array<sizeof(Descriptor)>("descriptor");
  reader.expect_end();
  check_range("batch_index + 1", batch_index + 1, 1, state_.geometry.get_batch_count());
  const Batch* known_batch = state_.symbols.find_batch(batch_index);
  if (known_batch != nullptr &&
      link.batches[batch_index].peer_descriptor != PeerDescriptor::kUnknown) {
    return {};
  }
  const bool is_conflicting = known_batch != nullptr && known_batch->get_descriptor() != descriptor;
  if (known_batch == nullptr || is_conflicting) {
    std::shared_ptr<Batch> batch =
        batch_cache_.verify_descriptor(state_.announcement.signed_header.header.stream_key,
                                       state_.stream_id, batch_index / state_.geometry.stripe_count,
                                       batch_index % state_.geometry.stripe_count, descriptor);
    if (!batch) {
      throw InputError(fmt::format("batch_index={} has an invalid signature", batch_index));
    }
    if (!is_conflicting) state_.symbols.add_batch(batch_index, std::move(batch));
  }
  link.batches[batch_index].peer_descriptor =
      is_conflicting ? PeerDescriptor::kConflicting : PeerDescriptor::kEqual;
  return {.is_new_descriptor = true};
}

DatagramResult SymbolForwarder::handle_symbols(TimePoint now, StreamLink& link, DatagramRun run,
                                               NewSymbols& new_symbols) {
  const StreamGeometry& geometry = state_.geometry;
  std::array<NewSymbol, kBatchSymbolCount> symbols;
  boost::container::static_vector<Batch::Candidate, kBatchSymbolCount> candidates;
  for (const auto& [tag, payload] : run) {
    WireReader reader(payload);
    const auto path_code = reader.read_integer<std::uint8_t>("path_latency");
    const ByteSpan symbol = reader.read_bytes("symbol", kSymbolBytes);
    reader.expect_end();
    check_range("symbol_number + 1", tag.index + 1, 1, geometry.get_symbol_count());
    const SymbolAddress address = geometry.get_address(tag.index);
    symbols[candidates.size()] = {address, path_code};
    candidates.push_back({state_.symbols.find_batch(geometry.get_batch_index(address)),
                          address.get_batch_slot(), symbol});
  }
  Batch::authenticate_symbols(state_.stream_id, {candidates.data(), candidates.size()});

  DatagramResult result;
  for (std::size_t index = 0; index < run.size(); ++index) {
    if (candidates[index].is_authentic) continue;
    const PeerDescriptor descriptor =
        link.batches.get_value(geometry.get_batch_index(symbols[index].address)).peer_descriptor;
    if (descriptor == PeerDescriptor::kUnknown) {
      result.premature_mask |= 1U << index;
      continue;
    }
    ++counters_.rejected_symbol_count;
    if (descriptor == PeerDescriptor::kConflicting) continue;
    throw InputError(fmt::format("symbol_number={} contradicts its sender's descriptor",
                                 geometry.get_symbol_number(symbols[index].address)));
  }
  for (std::size_t index = 0; index < run.size(); ++index) {
    if (candidates[index].is_authentic && accept_symbol(now, link, symbols[index].address)) {
      new_symbols.push_back(symbols[index]);
    }
  }
  return result;
}

bool SymbolForwarder::accept_symbol(TimePoint now, StreamLink& link, SymbolAddress address) {
  std::uint16_t& transferred_mask =
      link.batches[state_.geometry.get_batch_index(address)].transferred_mask;
  const std::uint32_t slot_mask = 1U << address.get_batch_slot();
  // A peer cannot appear active by repeating a symbol, or by returning one that it was sent.
  if ((transferred_mask & slot_mask) == 0) {
    link.last_data_time = now;
    link.has_timed_out = false;
  }
  transferred_mask |= slot_mask;
  const bool is_new = !state_.symbols.has_symbol(address);
  if (is_new) state_.symbols.mark_held(now, address);
  send_queue_.update_symbol(address);
  ++(is_new ? counters_.accepted_symbol_count : counters_.duplicate_symbol_count);
  return is_new;
}

}  // namespace blockrelay
