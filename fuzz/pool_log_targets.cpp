// Frame files, the pool log's frames, reference files and the commit log.
#include "fuzz/fuzz_target.h"
#include "fuzz/seeds.h"
#include "storage/disk_block_store.h"
#include "storage/reference_file.h"
#include "testnet/disk/memory_file_system.h"

namespace blockrelay {
namespace {

/// A log with the first 200 transactions of the seed block, and an empty file.
struct SeedLog {
  SeedLog() {
    const BlockBody& body = get_seed_block()->body;
    pool.add_transactions(body.get_list().first(body.offsets[200]));
    files.append_frame(pool, SIZE_MAX, UINT64_MAX);
  }

  MemoryFileSystem file_system{1};
  const bool has_directory = file_system.create_directory("/data");
  TransactionPool pool{1 << 20};
  WriteMeter write_meter{[] { return TimePoint(); }};
  PoolLogFiles files{file_system, "/data", write_meter, /*initial_sequence=*/1};
  const std::unique_ptr<File> file = file_system.open_file("/data/file", OpenMode::kReadWrite);
};

SeedLog& get_seed_log() {
  static SeedLog log;
  log.file->set_size(0);
  return log;
}

std::vector<FuzzOperation> read_frame_payloads(File& file, std::string_view magic) {
  std::vector<FuzzOperation> payloads;
  FrameReader reader(file, magic);
  while (const auto payload = reader.read_frame()) payloads.push_back({0, copy_bytes(*payload)});
  return payloads;
}

void write_frame_payloads(File& file, FrameWriter writer, std::span<const FuzzOperation> payloads) {
  for (const FuzzOperation& operation : payloads) {
    FrameBuffer frame(operation.payload.size());
    frame.append_bytes(operation.payload);
    writer.write_frame(file, frame);
  }
}

std::vector<Bytes> make_frame_file_seeds() {
  File& file = *get_seed_log().file;
  write_frame_payloads(file, FrameWriter::begin_file(file, kPoolLogMagic),
                       std::array{FuzzOperation{0, Bytes(5'000, 1)}, FuzzOperation{0, {2}}});
  Bytes contents(file.get_size());
  file.read_bytes(0, contents);
  return {contents};
}

void check_frame_file_input(ByteSpan input) {
  File& file = *get_seed_log().file;
  if (!input.empty()) file.write_bytes(0, input);
  const std::vector<FuzzOperation> payloads = read_frame_payloads(file, kPoolLogMagic);
  std::size_t offset = PageBuffer::kPageBytes;
  for (const FuzzOperation& operation : payloads) {
    const Bytes& payload = operation.payload;
    check_equal_bytes(payload, input.subspan(offset + FrameBuffer::kHeaderBytes, payload.size()),
                      "a payload follows the previous frame");
    offset += get_frame_bytes(payload.size());
  }
  check_range("frame_count", payloads.size(), 2, SIZE_MAX);
}

std::vector<Bytes> make_pool_log_frame_seeds() {
  SeedLog& log = get_seed_log();
  const auto file =
      log.file_system.open_file("/data/pool/00000000000000000001.log", OpenMode::kRead);
  return {read_frame_payloads(*file, kPoolLogMagic).at(0).payload};
}

void check_pool_log_frame_input(ByteSpan input) {
  const PoolLogFrame frame = parse_pool_log_frame(input);
  TransactionPool pool(1 << 20);
  if (!pool.restore_transactions(frame.transactions, frame.first_sequence)) return;
  check_property(pool.estimate_unlogged_bytes() == 0, "restored transactions count as logged");
  pool.remove_restored_transactions();
  check_property(pool.get_transaction_count() == 0, "restored transactions expire");
}

std::vector<Bytes> make_reference_file_seeds() {
  SeedLog& log = get_seed_log();
  const BlockPtr& block = get_seed_block();
  ReferenceFileWriter writer(*log.file);
  writer.write_range(
      find_reference_range(log.pool, log.files.acquire_lease(), {block, &block->body}, 0),
      /*has_bytes=*/false);
  writer.write_end(*block);
  return {serialize_operations(read_frame_payloads(*log.file, kReferenceFileMagic))};
}

/// The input has the payloads, which get valid checksums.
void check_reference_file_input(ByteSpan input) {
  SeedLog& log = get_seed_log();
  std::vector<FuzzOperation> payloads = parse_operations(input);
  payloads.resize(std::min<std::size_t>(payloads.size(), 16));
  write_frame_payloads(*log.file, FrameWriter::begin_file(*log.file, kReferenceFileMagic),
                       payloads);
  const BlockPtr block = resolve_reference_file(*log.file, log.files).block;
  if (!block) throw InputError("the reference file yields no block");
  if (block->header.transaction_root != get_seed_block()->header.transaction_root) return;
  check_equal_bytes(block->body.get_list(), get_seed_block()->body.get_list(),
                    "the resolved list is the one that the header commits to");
}

std::vector<Bytes> make_commit_log_seeds() {
  MemoryFileSystem disk(1);
  const SignedHeader& header = *get_seed_block();
  DiskBlockStore store({.data_directory = "/data",
                        .chain_id = header.header.chain_id,
                        .event_epoch = 1,
                        .initial_log_sequence = 1},
                       disk);
  const BlockEvent event{BlockState::kHeld, header.block_id, header.header.parent_id, 1};
  store.append_events({&event, 1}, {&header, 1});
  const auto file = disk.open_file(CommitLog(disk, "/data/blocks", 0).get_path(), OpenMode::kRead);
  const Bytes first_seed = serialize_operations(read_frame_payloads(*file, kCommitLogMagic));
  store.reject_block(header.block_id);
  store.set_prune_height(2);
  store.collect_garbage();
  return {first_seed, serialize_operations(read_frame_payloads(*file, kCommitLogMagic))};
}

void check_stored_header(FileSystem& disk) {
  const SignedHeader& seed = *get_seed_block();
  DiskBlockStore store({"/data", seed.header.chain_id, /*event_epoch=*/1}, disk);
  const std::optional<SignedHeader> header = store.find_header(seed.block_id);
  check_property(!header || header->header == seed.header, "a stored header has the requested ID");
  store.find_headers_at_height(1);
  store.find_pending_blocks(seed.header.producer_key, {}, /*max_count=*/8);
  store.read_header_log({}, store.get_totals().header_log_end, /*max_entry_count=*/8, 0);
}

/// The input has the payloads, so that their checksums are valid.
void check_commit_log_input(ByteSpan input) {
  MemoryFileSystem disk(1);
  disk.create_directory("/data/blocks");
  const auto file = disk.open_file("/data/blocks/1.commits", OpenMode::kReadWrite);
  write_frame_payloads(*file, FrameWriter::begin_file(*file, kCommitLogMagic),
                       parse_operations(input));
  const auto read_totals = [&] { return IndexWriter({"/data"}, disk).get_totals(); };
  try {
    const IndexTotals totals = read_totals();
    IndexFiles::remove_files(disk, "/data/index.sqlite");
    check_property(read_totals() == totals, "a second rebuild gives the same totals");
    check_stored_header(disk);
  } catch (const StorageError& error) {
    throw InputError(error.what());
  }
}

}  // namespace

std::vector<FuzzTarget> get_pool_log_targets() {
  return {{"commit_log", check_commit_log_input, make_commit_log_seeds, /*test_input_count=*/100},
          {"frame_file", check_frame_file_input, make_frame_file_seeds},
          {"pool_log_frame", check_pool_log_frame_input, make_pool_log_frame_seeds},
          {"reference_file", check_reference_file_input, make_reference_file_seeds}};
}

}  // namespace blockrelay
