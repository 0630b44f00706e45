#include "storage/commit_log.h"

#include <fmt/core.h>

#include "index/block_store.h"

namespace blockrelay {
namespace {

constexpr std::string_view kCommitLogSuffix = ".commits";
constexpr const char* kSnapshotName = "/commits.new";
/// Covers the commits of a startup that follows an upgrade or a repair on a full disk.
constexpr std::uint64_t kInitialSpareBytes = 128 << 10;
constexpr std::uint64_t kCommitLogExtensionBytes = 256 << 10;

}  // namespace

CommitLog::CommitLog(FileSystem& file_system, std::string directory, std::uint64_t random_id)
    : file_system_(file_system), directory_(std::move(directory)) {
  file_system_.visit_directory(directory_, [&](std::string_view name) {
    if (!name.ends_with(kCommitLogSuffix)) return;
    const std::string other_path = std::exchange(path_, fmt::format("{}/{}", directory_, name));
    if (other_path.empty()) return;
    throw StorageError(fmt::format(
        "found the commit logs {} and {}; move away the one that was copied from another node",
        quote_text(other_path), quote_text(path_)));
  });
  if (path_.empty()) {
    path_ = fmt::format("{}/{:016x}{}", directory_, random_id, kCommitLogSuffix);
    return;
  }
  file_ = file_system_.open_file(path_, OpenMode::kReadWrite);
  allocated_bytes_ = file_->get_size();
  is_copy_on_write_ = file_->is_copy_on_write();
}

bool CommitLog::needs_compaction(std::uint64_t margin_bytes) const {
  return is_copy_on_write_ || writer_.get_offset() > 2 * snapshot_bytes_ + margin_bytes;
}

bool CommitLog::read_frames(const FrameVisitor& visitor) {
  FrameReader reader(*file_, kCommitLogMagic);
  last_commit_id_ = 0;
  if (!reader.get_writer()) return false;
  for (writer_ = *reader.get_writer(); const auto payload = reader.read_frame();) {
    WireReader fields(*payload);
    const auto commit_id = fields.read_integer<std::uint64_t>("commit_id");
    check_range("commit_id", commit_id, last_commit_id_ + (last_commit_id_ != 0), INT64_MAX);
    visitor(commit_id, fields.get_remainder());
    last_frame_offset_ = std::exchange(writer_, *reader.get_writer()).get_offset();
    if (std::exchange(last_commit_id_, commit_id) == 0) snapshot_bytes_ = writer_.get_offset();
  }
  return last_commit_id_ != 0 && !reader.find_later_frame();
}

// A sync alone is insufficient, because a failed sync leaves the pages marked as clean.
void CommitLog::rewrite_last_frame() {
  Bytes frame(writer_.get_offset() - last_frame_offset_);
  frame.resize(file_->read_bytes(last_frame_offset_, frame));
  file_->write_bytes(last_frame_offset_, frame);
  file_->sync_data();
}

void CommitLog::allocate_spare_space() {
  extend_file(writer_.get_offset() + kSpareBytes + kCommitLogExtensionBytes);
}

void CommitLog::extend_file(std::uint64_t byte_count) {
  // Also fills the holes of a sparse copy.
  file_->allocate_space(byte_count);
  allocated_bytes_ = std::max(allocated_bytes_, byte_count);
}

CommitLog::End CommitLog::write_frame(File& file, FrameWriter writer, std::uint64_t commit_id,
                                      ByteSpan rows) {
  FrameBuffer frame(sizeof(commit_id) + rows.size());
  frame.append_integer(commit_id);
  frame.append_bytes(rows);
  writer.write_frame(file, frame);
  return {writer, commit_id};
}

void CommitLog::write_commit(std::uint64_t commit_id, ByteSpan rows, std::uint64_t spare_bytes) {
  const std::uint64_t end = writer_.get_offset() + get_frame_bytes(sizeof(commit_id) + rows.size());
  if (end + spare_bytes > allocated_bytes_)
    extend_file(end + spare_bytes + (spare_bytes == kSpareBytes ? kCommitLogExtensionBytes : 0));
  unconfirmed_end_ = End{};  // A failed write may have taken effect.
  unconfirmed_end_ = write_frame(*file_, writer_, commit_id, rows);
  file_->sync_data();
}

void CommitLog::confirm_commit() {
  if (!unconfirmed_end_) return;
  writer_ = unconfirmed_end_->writer;
  last_commit_id_ = unconfirmed_end_->commit_id;
  unconfirmed_end_.reset();
}

void CommitLog::discard_unconfirmed_commit() {
  if (!is_name_durable_) file_system_.sync_directory(directory_);
  is_name_durable_ = true;
  if (!unconfirmed_end_) return;
  // Even if the sync fails, this hides the commit from a restart of the process.
  file_->write_bytes(writer_.get_offset(), Bytes(FrameBuffer::kHeaderBytes));
  file_->sync_data();
  unconfirmed_end_.reset();
}

void CommitLog::write_snapshot_frame(std::uint64_t commit_id, ByteSpan rows) {
  if (!snapshot_file_) {
    // The file is not reused: after a failed sync, the next one may falsely succeed.
    discard_snapshot();
    snapshot_file_ = file_system_.open_file(directory_ + kSnapshotName, OpenMode::kReadWrite);
    if (snapshot_file_->is_copy_on_write()) snapshot_file_->disable_copy_on_write();
    snapshot_end_.writer = FrameWriter::begin_file(*snapshot_file_, kCommitLogMagic);
  }
  snapshot_end_ = write_frame(*snapshot_file_, snapshot_end_.writer, commit_id, rows);
  if (commit_id == 0) return;
  // A compaction must not lose the space for decisions.
  snapshot_file_->allocate_space(snapshot_end_.writer.get_offset() +
                                 (commit_id == last_commit_id_ ? kSpareBytes : kInitialSpareBytes));
  snapshot_file_->sync_data();
}

void CommitLog::install_snapshot() {
  const std::uint64_t file_bytes = snapshot_file_->get_size();
  file_system_.rename_file(directory_ + kSnapshotName, path_);
  file_ = std::move(snapshot_file_);
  writer_ = snapshot_end_.writer;
  last_commit_id_ = snapshot_end_.commit_id;
  snapshot_bytes_ = writer_.get_offset();
  allocated_bytes_ = file_bytes;
  is_copy_on_write_ = is_name_durable_ = false;
  discard_unconfirmed_commit();
}

void CommitLog::discard_snapshot() {
  snapshot_file_.reset();
  file_system_.remove_file(directory_ + kSnapshotName);
}

}  // namespace blockrelay
