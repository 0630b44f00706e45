#include "storage/block_directory.h"

#include <algorithm>

#include <fmt/core.h>

#include "index/block_store.h"
#include "storage/reference_file.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

constexpr std::string_view kBlockSuffix = ".block";
constexpr std::string_view kReferenceSuffix = ".references";
constexpr std::string_view kTemporarySuffix = ".incoming";
/// One save in this many pays for a directory sync.
constexpr std::size_t kTemporaryBatchSize = 16;
/// Covers the blocks that a node's peers fetch at one time.
constexpr std::size_t kMaxOpenBlockCount = 16;

/// Returns the hexadecimal digits at the start of name, and the rest.
std::pair<std::string_view, std::string_view> split_block_file_name(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find_first_not_of("0123456789abcdef"));
  return {stem, name.substr(stem.size())};
}

}  // namespace

BlockDirectory::BlockDirectory(FileSystem& file_system, std::string path, WriteMeter& write_meter)
    : file_system_(file_system), path_(std::move(path)), write_meter_(write_meter) {
  // Startup acts on the names that it finds, so they must be durable.
  file_system_.sync_directory(path_);
}

class BlockDirectory::EarlyFile final : public EarlyWrite,
                                        public std::enable_shared_from_this<EarlyFile> {
 public:
  EarlyFile(BlockDirectory& directory, std::function<void()> prepare_append)
      : directory_(directory), prepare_append_(std::move(prepare_append)) {}

  void append_bytes(std::span<const ByteSpan> parts) override {
    const std::lock_guard lock(mutex_);
    // An exception leaves writer_ empty: after a failed sync, the next one may falsely succeed.
    std::optional<ExtentFileWriter> writer = std::exchange(writer_, std::nullopt);
    if (!writer) return;
    prepare_append_();
    if (path_.empty()) path_ = directory_.reserve_temporary_file(weak_from_this());
    try {
      const auto file = directory_.open_temporary_file(path_);
      writer->append_bytes(*file, parts);
      file->sync_data();
    } catch (...) {
      directory_.file_system_.remove_file(path_);
      throw;
    }
    writer_ = std::move(writer);
  }

  /// Returns false if there is no file to adopt.
  bool finish_file(const Block& block, std::span<const ListExtent> extents) {
    const std::lock_guard lock(mutex_);
    std::optional<ExtentFileWriter> writer = std::exchange(writer_, std::nullopt);
    if (!writer || path_.empty()) return false;
    directory_.complete_file(path_, block.block_id,
                             [&](File& file) { writer->finish_file(file, block, extents); });
    directory_.release_temporary_file(path_);
    return true;
  }

 private:
  BlockDirectory& directory_;
  const std::function<void()> prepare_append_;
  std::mutex mutex_;
  std::string path_;
  std::optional<ExtentFileWriter> writer_{std::in_place};
};

void BlockDirectory::write_block(const Block& block) {
  complete_file(take_temporary_path(), block.block_id,
                [&](File& file) { write_block_file(file, block); });
}

std::shared_ptr<EarlyWrite> BlockDirectory::begin_early_write(
    std::function<void()> prepare_append) {
  return std::make_shared<EarlyFile>(*this, std::move(prepare_append));
}

void BlockDirectory::finish_early_write(const Block& block, EarlyWrite& early_write,
                                        std::span<const ListExtent> extents) {
  if (!dynamic_cast<EarlyFile&>(early_write).finish_file(block, extents)) write_block(block);
}

void BlockDirectory::remove_abandoned_writes() {
  std::unique_lock lock(reservation_mutex_);
  // A save must not wait for the removal of a large file.
  for (const auto& [path, file] : std::map(reserved_files_)) {
    if (!file.expired()) continue;
    lock.unlock();
    file_system_.remove_file(path);
    lock.lock();
    reserved_files_.erase(path);
  }
}

bool BlockDirectory::has_abandoned_writes() {
  const std::lock_guard lock(reservation_mutex_);
  return std::ranges::any_of(reserved_files_,
                             [](const auto& entry) { return entry.second.expired(); });
}

std::string BlockDirectory::reserve_temporary_file(std::weak_ptr<const void> owner) {
  std::string path = take_temporary_path();
  const std::lock_guard lock(reservation_mutex_);
  reserved_files_.emplace(path, std::move(owner));
  return path;
}

void BlockDirectory::release_temporary_file(const std::string& path) {
  const std::lock_guard lock(reservation_mutex_);
  reserved_files_.erase(path);
}

void BlockDirectory::sync_temporary_file(const std::string& path, File& file) {
  try {
    file.sync_data();
  } catch (...) {
    // A restart would find the file complete, and its own sync could falsely succeed.
    file_system_.remove_file(path);
    throw;
  }
}

void BlockDirectory::adopt_reference_file(const std::string& path, const BlockPtr& block,
                                          const PoolLogLease& lease) {
  DeferredBlock entry{block->block_id, wrap_block_in_memory(block), lease};
  const std::lock_guard lock(reference_mutex_);
  file_system_.rename_file(path, get_reference_path(block->block_id));
  replace_deferred_block(block->block_id, std::move(entry));
  release_temporary_file(path);
}

void BlockDirectory::adopt_deferred_file(const std::string& path, const BlockId& block_id) {
  const std::lock_guard lock(reference_mutex_);
  if (!find_deferred_block(block_id)) return;
  file_system_.rename_file(path, get_block_path(block_id));
  release_temporary_file(path);
  close_block(block_id);
  file_system_.remove_file(get_reference_path(block_id));
  replace_deferred_block(block_id, std::nullopt);
}

void BlockDirectory::replace_deferred_block(const BlockId& block_id,
                                            std::optional<DeferredBlock> new_entry) {
  // Releases the block's memory after the lock.
  const std::shared_ptr<const BlockContents> former_contents = find_deferred_block(block_id);
  const std::lock_guard lock(reader_mutex_);
  deferred_blocks_.reserve(deferred_blocks_.size() + 1);
  std::erase_if(deferred_blocks_, [&](const auto& entry) { return entry.block_id == block_id; });
  unresolved_ids_.erase(block_id);
  if (new_entry) deferred_blocks_.push_back(std::move(*new_entry));
}

std::shared_ptr<const BlockContents> BlockDirectory::find_deferred_block(const BlockId& block_id) {
  const std::lock_guard lock(reader_mutex_);
  const auto entry = std::ranges::find(deferred_blocks_, block_id, &DeferredBlock::block_id);
  return entry == deferred_blocks_.end() ? nullptr : entry->contents;
}

std::vector<BlockPtr> BlockDirectory::list_deferred_blocks() {
  const std::lock_guard lock(reader_mutex_);
  std::vector<BlockPtr> blocks;
  for (const DeferredBlock& entry : deferred_blocks_)
    blocks.push_back(entry.contents->read_block());
  return blocks;
}

std::uint64_t BlockDirectory::read_available_bytes() {
  std::uint64_t available_bytes = file_system_.read_available_bytes(path_);
  for (const BlockPtr& block : list_deferred_blocks())
    available_bytes -= std::min<std::uint64_t>(available_bytes, block->header.get_list_bytes());
  return available_bytes;
}

void BlockDirectory::recover_files(const PoolLogFiles& log_files) {
  std::vector<std::string> paths;
  file_system_.visit_directory(path_, [&](std::string_view name) {
    const auto [stem, suffix] = split_block_file_name(name);
    if (suffix == kTemporarySuffix ||
        (suffix == kReferenceSuffix && stem.size() == 2 * sizeof(BlockId))) {
      paths.push_back(fmt::format("{}/{}", path_, name));
    }
  });
  // An unresolved temporary file must not replace a reference file.
  std::ranges::sort(paths, {}, [](const std::string& path) {
    return std::pair(path.ends_with(kTemporarySuffix), std::string_view(path));
  });
  try {
    for (const std::string& path : paths) load_reference_file(path, log_files);
  } catch (const std::bad_alloc&) {
    throw UnreadableDataError("the memory limit is too low to load blocks/*.references");
  }
  for (const std::string& path : paths) {
    if (path.ends_with(kTemporarySuffix)) resolve_temporary_file(path);
  }
}

void BlockDirectory::load_reference_file(const std::string& path, const PoolLogFiles& log_files) {
  const std::unique_ptr<File> file = file_system_.open_file(path, OpenMode::kRead);
  if (!file) return;
  const auto [block_id, block] = resolve_reference_file(*file, log_files);
  if (!block && (!block_id || has_block_file(*block_id))) {
    // resolve_temporary_file examines the others.
    if (path.ends_with(kReferenceSuffix)) file_system_.remove_file(path);
    return;
  }
  file->sync_data();
  if (path != get_reference_path(*block_id)) {
    file_system_.rename_file(path, get_reference_path(*block_id));
    // The temporary name is about to be reused.
    file_system_.sync_directory(path_);
  }
  if (block) {
    replace_deferred_block(*block_id, DeferredBlock{*block_id, wrap_block_in_memory(block),
                                                    log_files.acquire_lease()});
  } else {
    unresolved_ids_.insert(*block_id);
  }
}

std::set<BlockId> BlockDirectory::list_unresolved_blocks() { return unresolved_ids_; }

bool BlockDirectory::is_unresolved(const BlockId& block_id) {
  const std::lock_guard lock(reader_mutex_);
  return unresolved_ids_.contains(block_id);
}

void BlockDirectory::remove_reference_file(const BlockId& block_id) {
  const std::lock_guard lock(reference_mutex_);
  file_system_.remove_file(get_reference_path(block_id));
  replace_deferred_block(block_id, std::nullopt);
}

void BlockDirectory::complete_file(const std::string& temporary_path, const BlockId& block_id,
                                   const std::function<void(File&)>& write_contents) {
  try {
    const std::unique_ptr<File> file = open_temporary_file(temporary_path);
    write_contents(*file);
    file->sync_data();
    file_system_.rename_file(temporary_path, get_block_path(block_id));
  } catch (...) {
    // A retry must not reuse the file: after a failed sync, the next one may falsely succeed.
    file_system_.remove_file(temporary_path);
    throw;
  }
  close_block(block_id);
  if (is_unresolved(block_id)) remove_reference_file(block_id);
}

std::shared_ptr<const BlockContents> BlockDirectory::open_block(const BlockId& block_id) {
  if (auto contents = find_deferred_block(block_id)) return contents;
  if (is_unresolved(block_id)) {
    throw DamagedBlockError(
        fmt::format("the pool log that {} refers to is missing or damaged; if you have a copy of "
                    "pool/, restore it and restart",
                    quote_text(get_reference_path(block_id))));
  }
  std::unique_lock lock(reader_mutex_);
  for (const auto& reader : readers_) {
    if (reader->get_signed_header().block_id == block_id) return reader;
  }
  // A save takes the mutex too, and must not wait for this read.
  const std::uint64_t initial_close_count = close_count_;
  lock.unlock();
  const std::string path = get_block_path(block_id);
  auto reader = std::make_shared<const BlockFileReader>(open_existing_file(path), path);
  if (reader->get_signed_header().block_id != block_id) {
    throw DamagedBlockError(fmt::format("block file {} contains block {}", quote_text(path),
                                        to_hex(reader->get_signed_header().block_id)));
  }
  lock.lock();
  // The file may have been replaced or removed meanwhile.
  if (close_count_ != initial_close_count) return reader;
  if (readers_.size() == kMaxOpenBlockCount) readers_.erase(readers_.begin());
  return readers_.emplace_back(std::move(reader));
}

void BlockDirectory::remove_block(const BlockId& block_id) {
  if (find_deferred_block(block_id) || is_unresolved(block_id)) remove_reference_file(block_id);
  file_system_.remove_file(get_block_path(block_id));
  close_block(block_id);
}

void BlockDirectory::scan_files(const std::function<void(const BlockId&)>& visitor) {
  file_system_.visit_directory(path_, [&](std::string_view name) {
    const auto [stem, suffix] = split_block_file_name(name);
    if (suffix != kBlockSuffix || stem.size() != 2 * sizeof(BlockId)) return;
    const BlockId block_id = parse_hex_array<sizeof(BlockId)>("block_id", stem);
    if (!find_deferred_block(block_id)) visitor(block_id);
  });
  for (const BlockPtr& block : list_deferred_blocks()) visitor(block->block_id);
}

bool BlockDirectory::has_block_file(const BlockId& block_id) {
  if (find_deferred_block(block_id)) return true;
  try {
    return file_system_.open_file(get_block_path(block_id), OpenMode::kRead) != nullptr;
  } catch (const UnreadableDataError&) {
    return true;
  }
}

void BlockDirectory::resolve_temporary_file(const std::string& path) {
  try {
    const BlockFileReader reader(open_existing_file(path), path);
    const BlockId& block_id = reader.get_signed_header().block_id;
    reader.verify_checksums();
    open_existing_file(path)->sync_data();
    file_system_.rename_file(path, get_block_path(block_id));
    // The temporary name is about to be reused.
    file_system_.sync_directory(path_);
    if (is_unresolved(block_id)) remove_reference_file(block_id);
  } catch (const DamagedBlockError&) {
    // The file is unused or adopted, or its write was interrupted.
    file_system_.remove_file(path);
  }
}

void BlockDirectory::sync_block(const BlockId& block_id) {
  if (!find_deferred_block(block_id)) open_existing_file(get_block_path(block_id))->sync_data();
}

void BlockDirectory::create_temporary_files() {
  std::vector<std::string> paths;
  try {
    while (paths.size() < kTemporaryBatchSize) {
      std::string path =
          fmt::format("{}/{}{}", path_, temporary_file_count_ + paths.size(), kTemporarySuffix);
      file_system_.open_file(path, OpenMode::kReadWrite);
      paths.push_back(std::move(path));
    }
  } catch (const StorageError&) {
    // A file system with few free inodes has room for only part of a batch.
    if (paths.empty()) throw;
  }
  file_system_.sync_directory(path_);
  temporary_file_count_ += paths.size();
  temporary_paths_ = std::move(paths);
}

std::string BlockDirectory::get_block_path(const BlockId& block_id) const {
  return fmt::format("{}/{}{}", path_, to_hex(block_id), kBlockSuffix);
}

std::string BlockDirectory::get_reference_path(const BlockId& block_id) const {
  return fmt::format("{}/{}{}", path_, to_hex(block_id), kReferenceSuffix);
}

std::unique_ptr<File> BlockDirectory::open_existing_file(const std::string& path) {
  std::unique_ptr<File> file = file_system_.open_file(path, OpenMode::kRead);
  if (!file) throw DamagedBlockError(fmt::format("block file {} is missing", quote_text(path)));
  return file;
}

std::string BlockDirectory::take_temporary_path() {
  const std::lock_guard lock(temporary_mutex_);
  while (true) {
    if (temporary_paths_.empty()) create_temporary_files();
    // The path is consumed first, so that a retry avoids a file that cannot be opened.
    std::string path = std::move(temporary_paths_.back());
    temporary_paths_.pop_back();
    // If an operator has deleted the file, recreating it would need a directory sync.
    if (file_system_.open_file(path, OpenMode::kRead)) return path;
  }
}

void BlockDirectory::close_block(const BlockId& block_id) {
  const std::lock_guard lock(reader_mutex_);
  ++close_count_;
  std::erase_if(readers_, [&](const auto& reader) {
    return reader->get_signed_header().block_id == block_id;
  });
}

}  // namespace blockrelay
