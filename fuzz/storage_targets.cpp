// Block files, the engine's saved records and event IDs.
#include <xxhash.h>

#include "block/merkle.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "index/producer_set.h"
#include "index/records.h"
#include "peers/address_book.h"
#include "storage/block_file.h"
#include "storage/disk_block_store.h"
#include "sync/cursor_table.h"
#include "testnet/disk/memory_file_system.h"

namespace blockrelay {
namespace {

std::unique_ptr<File> create_block_file(FileSystem& file_system) {
  file_system.create_directory("/data");
  return file_system.open_file("/data/block", OpenMode::kReadWrite);
}

Bytes make_block_file(bool has_extents) {
  MemoryFileSystem file_system(1);
  const auto file = create_block_file(file_system);
  const Block& block = *get_seed_block();
  if (ExtentFileWriter writer; has_extents) {
    writer.append_bytes(*file, std::array{block.body.get_list().subspan(2, 3)});
    writer.finish_file(*file, block, std::array{ListExtent{2, 0, 3}});
  } else {
    write_block_file(*file, block);
  }
  Bytes contents(file->get_size());
  file->read_bytes(0, contents);
  return contents;
}

std::vector<Bytes> make_block_file_seeds() {
  return {make_block_file(/*has_extents=*/false), make_block_file(/*has_extents=*/true)};
}

/// Returns the metadata of a file that the reader has accepted with header, and checks its
/// checksum.
Bytes extract_metadata(ByteSpan input, const SignedHeader& header) {
  constexpr std::size_t kMagicBytes = 20, kChunkEntryBytes = 36, kSegmentBytes = 16 << 10;
  Bytes header_bytes;
  WireWriter writer(header_bytes);
  write_signed_header(writer, header);
  WireReader reader(input);
  reader.read_bytes("header", kMagicBytes + header_bytes.size());
  const bool has_extents = input[kMagicBytes - 2] == '2';
  const std::size_t data_bytes = has_extents ? reader.read_integer<std::uint32_t>("data_bytes")
                                             : header.header.get_list_bytes();
  const std::size_t extent_count =
      has_extents ? reader.read_integer<std::uint32_t>("extent_count") : 0;
  Bytes metadata = copy_bytes(input.first(input.size() - reader.get_remainder().size()));
  if (has_extents) reader.read_bytes("data", PageBuffer::kPageBytes + data_bytes - metadata.size());
  WireWriter(metadata).write_bytes(reader.read_bytes(
      "tables",
      kChunkEntryBytes * get_chunk_count(header.header.transaction_count) +
          sizeof(std::uint64_t) * (extent_count + divide_rounding_up(data_bytes, kSegmentBytes))));
  check_property(reader.read_integer<std::uint64_t>("checksum") ==
                     XXH3_64bits(metadata.data(), metadata.size()),
                 "accepted metadata has its checksum");
  return metadata;
}

/// libFuzzer sees the operands of comparisons, so it can forge a checksum. The result is another
/// valid file, not a damaged one.
bool has_rewritten_metadata(ByteSpan input, const SignedHeader& header) {
  static const std::vector<Bytes> seeds = make_block_file_seeds();
  const Bytes metadata = extract_metadata(input, header);
  return std::ranges::none_of(seeds, [&](const Bytes& seed) {
    return extract_metadata(seed, *get_seed_block()) == metadata;
  });
}

void check_block_file_input(ByteSpan input) {
  MemoryFileSystem file_system(1);
  auto file = create_block_file(file_system);
  if (!input.empty()) file->write_bytes(0, input);
  const ByteSpan list = get_seed_block()->body.get_list();
  try {
    const BlockFileReader reader(std::move(file), "block");
    const bool is_seed_header = reader.get_signed_header().header == get_seed_block()->header;
    const bool is_rewritten = has_rewritten_metadata(input, reader.get_signed_header());
    check_property(is_seed_header || is_rewritten, "the header is the written one");
    Bytes chunks;
    for (std::size_t index = 0; index < reader.get_chunk_roots().size(); ++index) {
      WireWriter(chunks).write_bytes(reader.read_chunk(index));
    }
    if (!is_rewritten) check_equal_bytes(chunks, list, "read_chunk returns the written bytes");
    const SharedBytes read_list = reader.read_list(0, kMaxListBytes);
    if (!is_rewritten)
      check_equal_bytes(read_list.bytes, list, "read_list returns the written bytes");
    const BlockPtr block = reader.read_block();
    if (is_seed_header)
      check_equal_bytes(block->body.get_list(), list, "read_block returns the written bytes");
  } catch (const DamagedBlockError& error) {
    throw InputError(error.what());
  }
}

Bytes reserialize_producer_record(ByteSpan input) {
  return ProducerSet::parse_record(input).serialize_record();
}

std::vector<Bytes> make_producer_record_seeds() {
  return {ProducerSet({Producer{{1}}, Producer{{2}, 5, 300}}).serialize_record()};
}

Bytes reserialize_checkpoint_record(ByteSpan input) {
  return serialize_checkpoint(parse_checkpoint_record(input, {}));
}

std::vector<Bytes> make_checkpoint_record_seeds() { return {serialize_checkpoint({300, {1}})}; }

/// Changes one cursor twice, because only a changed table is serialized.
Bytes reserialize_cursor_record(ByteSpan input) {
  CursorTable table({}, input);
  table.set_cursor({1}, {1, 1});
  table.set_cursor({1}, {2, 2});
  return table.poll_record().value();
}

/// Adds an address, because only a changed book is serialized.
Bytes reserialize_address_book(ByteSpan input) {
  AddressBook book(1);
  if (!input.empty()) book.load_entries(input);
  book.remove_address({1});
  book.add_address({{1}, make_ipv4_address(0x7f000001), 1}, AddressBook::Origin::kOutboundLink, 0);
  return book.serialize_changes().value();
}

/// Has one event.
struct EventStore {
  EventStore() {
    const BlockPtr& block = get_seed_block();
    const SignedHeader& header = *block;
    const BlockEvent event{BlockState::kHeld, block->block_id, block->header.parent_id, 1};
    store.write_block(block);
    store.append_events({&event, 1}, {&header, 1});
    event_id = store.read_events(0).events.at(0).event_id;
  }

  MemoryFileSystem file_system{1};
  DiskBlockStore store{{"/data", get_seed_block()->header.chain_id, 1}, file_system};
  std::string event_id;
};

void check_event_id_input(ByteSpan input) {
  static EventStore events;
  if (!events.store.find_event_cursor(to_text(input))) throw InputError("event_id is unknown");
  check_property(to_text(input) == events.event_id, "only an issued event_id has a cursor");
}

}  // namespace

std::vector<FuzzTarget> get_storage_targets() {
  return {{"block_file", check_block_file_input, make_block_file_seeds},
          {"producer_record", check_round_trip<reserialize_producer_record>,
           make_producer_record_seeds},
          {"checkpoint_record", check_round_trip<reserialize_checkpoint_record>,
           make_checkpoint_record_seeds},
          {"cursor_record", check_round_trip<reserialize_cursor_record>,
           [] { return std::vector<Bytes>{reserialize_cursor_record({})}; }},
          {"address_book", check_round_trip<reserialize_address_book>,
           [] { return std::vector<Bytes>{reserialize_address_book({})}; }},
          {"event_id", check_event_id_input,
           [] { return std::vector<Bytes>{copy_bytes(to_byte_span(EventStore().event_id))}; }}};
}

}  // namespace blockrelay
