#include "tests/faults/harness/forged_stream.h"

#include "block/body_builder.h"
#include "compact/manifest.h"
#include "stream/batch.h"

namespace blockrelay {

BlockPtr replace_block_header(const Block& block, const Header& header) {
  return std::make_shared<Block>(Block{sign_header(header, make_test_key(kFaultyKeyIndex)),
                                       build_block_body(block.body.get_list())});
}

ForgedStream::ForgedStream(const SignedHeader& header, Bytes manifest, ByteSpan list,
                           StreamHandle handle)
    : manifest_(std::move(manifest)),
      list_(list.begin(), list.end()),
      handle_(handle),
      announcement_{.signed_header = header,
                    .layout = {.manifest_bytes = static_cast<std::uint32_t>(manifest_.size()),
                               .manifest_hash = compute_sha256({manifest_})},
                    .uplink_kilobytes_per_second = 6'250},
      geometry_(compute_geometry(announcement_)) {
  sign_announcement(announcement_, make_test_key(kFaultyKeyIndex));
}

ForgedStream::ForgedStream(const Block& block, StreamHandle handle)
    : ForgedStream(block, serialize_manifest(block, kMaxShortIdBits), block.body.get_list(),
                   handle) {}

void ForgedStream::set_announced_code(AnnouncedCode code) {
  announcement_.code = code;
  sign_announcement(announcement_, make_test_key(kFaultyKeyIndex));
}

Bytes ForgedStream::make_announcement() const {
  OutgoingDatagram datagram;
  WireWriter writer = begin_datagram(datagram, 0, {handle_, 0, DatagramType::kAnnouncement});
  write_announcement(writer, announcement_);
  return datagram.head;
}

Bytes ForgedStream::make_status(const StreamStatus& status) const {
  OutgoingDatagram datagram;
  WireWriter writer = begin_datagram(datagram, 0, {handle_, 0, DatagramType::kStatus});
  write_status(writer, status);
  return datagram.head;
}

std::vector<Bytes> ForgedStream::make_rounds(std::uint32_t begin_round,
                                             std::uint32_t end_round) const {
  const Bytes encoded = encode_rounds(end_round);
  const std::uint32_t stripe_count = geometry_.stripe_count;
  std::vector<Bytes> datagrams;
  const auto append_datagram = [&](DatagramType type, std::uint32_t index, ByteSpan payload) {
    OutgoingDatagram datagram;
    WireWriter writer = begin_datagram(datagram, 0, {handle_, index, type});
    if (type == DatagramType::kSymbol) writer.write_integer<std::uint8_t>(0);  // Path latency.
    writer.write_bytes(payload);
    datagrams.push_back(std::move(datagram.head));
  };
  const SigningKey key = make_test_key(kFaultyKeyIndex);
  const std::size_t round_bytes = geometry_.get_round_symbol_count() * kSymbolBytes;
  for (std::uint32_t round = begin_round; round < end_round; ++round) {
    const auto batches = Batch::sign_round(key, compute_stream_id(announcement_), round,
                                           {&encoded[round * round_bytes], round_bytes});
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe) {
      const Batch& batch = *batches[stripe];
      append_datagram(DatagramType::kDescriptor, round * stripe_count + stripe,
                      batch.get_descriptor());
      for (std::uint32_t slot = 0; slot < kBatchSymbolCount; ++slot) {
        append_datagram(DatagramType::kSymbol,
                        (round * kBatchSymbolCount + slot) * stripe_count + stripe,
                        batch.get_symbol(slot));
      }
    }
  }
  return datagrams;
}

Bytes ForgedStream::make_last_descriptor() const {
  const auto batches =
      Batch::sign_round(make_test_key(kFaultyKeyIndex), compute_stream_id(announcement_),
                        geometry_.round_counts.get_sum() - 1,
                        Bytes(geometry_.get_round_symbol_count() * kSymbolBytes));
  OutgoingDatagram datagram;
  begin_datagram(datagram, 0, {handle_, geometry_.get_batch_count() - 1, DatagramType::kDescriptor})
      .write_bytes(batches.back()->get_descriptor());
  return datagram.head;
}

std::vector<Bytes> ForgedStream::make_all_datagrams() const {
  std::vector<Bytes> datagrams = make_rounds(0, geometry_.round_counts.get_sum());
  datagrams.insert(datagrams.begin(), make_announcement());
  return datagrams;
}

Bytes ForgedStream::encode_rounds(std::uint32_t round_count) const {
  Bytes symbols(kSymbolBytes * round_count * geometry_.get_round_symbol_count());
  const std::size_t body_offset =
      std::min(symbols.size(),
               kSymbolBytes * geometry_.round_counts.manifest * geometry_.get_round_symbol_count());
  encode_symbols(manifest_, 0, MutableByteSpan(symbols).first(body_offset));
  if (body_offset < symbols.size()) {
    encode_symbols(list_, 0, MutableByteSpan(symbols).subspan(body_offset));
  }
  return symbols;
}

}  // namespace blockrelay
