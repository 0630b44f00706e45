// A simulated disk for the real storage code.
#pragma once

#include "storage/file_system.h"

namespace blockrelay {

struct MemoryDisk;
class SqliteVfs;

/// An in-memory file system that keeps only what FileSystem and File promise. Equal seeds and
/// calls give equal results. Instances are independent, and a process may have thousands.
///
/// To simulate a crash: call crash_process or lose_power, destroy the store, call restart, and
/// create a new store. A wiped disk is a new instance. Thread safety: one caller at a time.
class MemoryFileSystem final : public FileSystem {
 public:
  explicit MemoryFileSystem(std::uint64_t seed);
  ~MemoryFileSystem() override;

  /// Makes every operation fail until restart. Unsynced changes remain visible and unsynced.
  void crash_process();
  /// Like crash_process. In addition, each unsynced sector, size and directory change is either
  /// kept or lost, and an unsynced sector beyond the durable size may contain random bytes.
  void lose_power();
  /// Precondition: no file is open.
  void restart();
  bool has_crashed() const;

  /// Lets operation_count more modifying operations succeed, and calls crash_process at the next.
  void schedule_crash(std::uint64_t operation_count);
  /// Lets operation_count more modifying operations succeed, and fails only the next with EIO.
  void schedule_io_error(std::uint64_t operation_count);
  /// While set, every sync fails with EIO. As on Linux, the affected writes remain readable, but no
  /// later sync makes them durable.
  void set_sync_failure(bool is_failing);
  /// Growth of the files beyond byte_count in total fails with ENOSPC. UINT64_MAX is no limit.
  void set_capacity(std::uint64_t byte_count);

  std::uint64_t get_used_bytes() const;
  /// Returns the number of modifying operations attempted, including syncs.
  std::uint64_t get_operation_count() const;
  std::uint64_t get_sync_count() const;

  std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) override;
  void rename_file(const std::string& old_path, const std::string& new_path) override;
  void remove_file(const std::string& path) override;
  bool create_directory(const std::string& path) override;
  void visit_directory(const std::string& path, const NameVisitor& visitor) override;
  void sync_directory(const std::string& path) override;
  std::uint64_t read_available_bytes(const std::string& path) override;
  std::shared_ptr<void> lock_directory(const std::string& path) override;
  std::string resolve_path(const std::string& path) override;
  const char* get_sqlite_vfs_name() override;

 private:
  std::unique_ptr<MemoryDisk> disk_;
  std::unique_ptr<SqliteVfs> sqlite_vfs_;
};

}  // namespace blockrelay
