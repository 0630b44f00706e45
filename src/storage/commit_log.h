// The commit log, `blocks/ID.commits`: the only record of what is held and decided.
//
// It is a frame file, and each payload is `u64 commit_id || rows`. It begins with a snapshot, in
// which only the last frame has a commit_id other than 0. Each later frame is one commit. The IDs
// increase, and start from the Unix time in ns, so the histories that follow a restore all differ.
#pragma once

#include "storage/frame_file.h"

namespace blockrelay {

constexpr std::string_view kCommitLogMagic = "blockrelay/commits/v1\n";

/// Thread safety: one caller at a time.
class CommitLog {
 public:
  /// The allocated space that the other commits leave to decisions, of which they leave
  /// kReclaimBytes to those that free space. A small commit takes 4 KiB.
  static constexpr std::uint64_t kSpareBytes = 3 << 20;
  static constexpr std::uint64_t kReclaimBytes = 1 << 20;

  using FrameVisitor = std::function<void(std::uint64_t commit_id, ByteSpan rows)>;

  /// Finds the file, or names a new one after random_id. Throws StorageError if there are several.
  CommitLog(FileSystem& file_system, std::string directory, std::uint64_t random_id);

  bool has_file() const { return file_ != nullptr; }
  const std::string& get_path() const { return path_; }
  /// Returns 0 without a complete snapshot.
  std::uint64_t get_last_commit_id() const { return last_commit_id_; }
  /// Whether the commits take more than the snapshot plus margin_bytes, or overwriting the file
  /// needs free space, as in a copy on btrfs.
  bool needs_compaction(std::uint64_t margin_bytes) const;

  /// Visits the frames up to the first invalid one, and continues there. Returns false if the log
  /// is damaged: a torn write can affect only the last commit.
  bool read_frames(const FrameVisitor& visitor);
  /// Makes the last frame durable, although its sync may have failed or been interrupted.
  void rewrite_last_frame();

  /// Takes the disk space that decisions need.
  void allocate_spare_space();
  /// Writes and syncs a commit, which discard_unconfirmed_commit removes until confirm_commit.
  /// Throws StorageError unless spare_bytes of allocated space can follow it.
  void write_commit(std::uint64_t commit_id, ByteSpan rows, std::uint64_t spare_bytes);
  void confirm_commit();
  /// Must succeed before each commit. Afterwards, a power loss leaves exactly the confirmed ones.
  void discard_unconfirmed_commit();

  /// Appends to the log's successor, which it creates if necessary. A commit_id other than 0
  /// completes and syncs it. After an exception, call discard_snapshot.
  void write_snapshot_frame(std::uint64_t commit_id, ByteSpan rows);
  /// Replaces the log with its complete successor.
  void install_snapshot();
  void discard_snapshot();

 private:
  /// A position after a frame.
  struct End {
    FrameWriter writer{0, 0};
    std::uint64_t commit_id = 0;
  };

  static End write_frame(File& file, FrameWriter writer, std::uint64_t commit_id, ByteSpan rows);
  void extend_file(std::uint64_t byte_count);

  FileSystem& file_system_;
  const std::string directory_;
  std::string path_;
  std::unique_ptr<File> file_;
  FrameWriter writer_{0, 0};
  std::uint64_t last_commit_id_ = 0;
  std::uint64_t last_frame_offset_ = 0;
  std::uint64_t snapshot_bytes_ = 0;
  std::uint64_t allocated_bytes_ = 0;
  bool is_copy_on_write_ = false;
  bool is_name_durable_ = false;
  std::optional<End> unconfirmed_end_;
  std::unique_ptr<File> snapshot_file_;
  End snapshot_end_;
};

}  // namespace blockrelay
