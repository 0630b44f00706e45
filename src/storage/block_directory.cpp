#include "storage/block_directory.h"

#include <algorithm>

#include <fmt/core.h>

#include "index/block_store.h"
#include "storage/unreadable_data_error.h"

namespace blockrelay {
namespace {

constexpr std::string_view kBlockSuffix = ".block";
constexpr std::string_view kTemporarySuffix = ".incoming";
/// One save in this many pays for a directory sync.
constexpr std::size_t kTemporaryBatchSize = 16;
/// Covers the blocks that a node's peers fetch at one time.
constexpr std::size_t kMaxOpenBlockCount = 16;

}  // namespace

BlockDirectory::BlockDirectory(FileSystem& file_system, std::string path)
    : file_system_(file_system), path_(std::move(path)) {
  // Start-up acts on the names that it finds, so they must be durable.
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
    if (path_.empty()) {
      path_ = directory_.take_temporary_path();
      const std::lock_guard temporary_lock(directory_.temporary_mutex_);
      directory_.early_files_.emplace(path_, weak_from_this());
    }
    try {
      const auto file = directory_.file_system_.open_file(path_, OpenMode::kDirectWrite);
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
    const std::lock_guard temporary_lock(directory_.temporary_mutex_);
    directory_.early_files_.erase(path_);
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
  std::unique_lock lock(temporary_mutex_);
  // A save must not wait for the removal of a large file.
  for (const auto& [path, file] : std::map(early_files_)) {
    if (!file.expired()) continue;
    lock.unlock();
    file_system_.remove_file(path);
    lock.lock();
    early_files_.erase(path);
  }
}

void BlockDirectory::complete_file(const std::string& temporary_path, const BlockId& block_id,
                                   const std::function<void(File&)>& write_contents) {
  try {
    const std::unique_ptr<File> file =
        file_system_.open_file(temporary_path, OpenMode::kDirectWrite);
    write_contents(*file);
    file->sync_data();
    file_system_.rename_file(temporary_path, get_block_path(block_id));
  } catch (...) {
    // A retry must not reuse the file: after a failed sync, the next one may falsely succeed.
    file_system_.remove_file(temporary_path);
    throw;
  }
  close_block(block_id);
}

std::shared_ptr<const BlockFileReader> BlockDirectory::open_block(const BlockId& block_id) {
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
  file_system_.remove_file(get_block_path(block_id));
  close_block(block_id);
}

std::vector<std::string> BlockDirectory::scan_files(
    const std::function<void(const BlockId&)>& visitor) {
  std::vector<std::string> temporary_paths;
  file_system_.visit_directory(path_, [&](std::string_view name) {
    const std::string_view stem = name.substr(0, name.find_first_not_of("0123456789abcdef"));
    const std::string_view suffix = name.substr(stem.size());
    if (suffix == kTemporarySuffix) {
      temporary_paths.push_back(fmt::format("{}/{}", path_, name));
    } else if (suffix == kBlockSuffix && stem.size() == 2 * sizeof(BlockId)) {
      visitor(parse_hex_array<sizeof(BlockId)>("block_id", stem));
    }
  });
  return temporary_paths;
}

bool BlockDirectory::has_block_file(const BlockId& block_id) {
  try {
    return file_system_.open_file(get_block_path(block_id), OpenMode::kRead) != nullptr;
  } catch (const UnreadableDataError&) {
    return true;
  }
}

std::optional<BlockId> BlockDirectory::resolve_temporary_file(const std::string& path) {
  try {
    const BlockFileReader reader(open_existing_file(path), path);
    const BlockId& block_id = reader.get_signed_header().block_id;
    const bool was_missing = !has_block_file(block_id);
    reader.verify_checksums();
    open_existing_file(path)->sync_data();
    file_system_.rename_file(path, get_block_path(block_id));
    // The temporary name is about to be reused.
    file_system_.sync_directory(path_);
    return was_missing ? std::optional(block_id) : std::nullopt;
  } catch (const DamagedBlockError&) {
    // The file is unused, or its write was interrupted.
  }
  file_system_.remove_file(path);
  return std::nullopt;
}

void BlockDirectory::sync_block(const BlockId& block_id) {
  open_existing_file(get_block_path(block_id))->sync_data();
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
