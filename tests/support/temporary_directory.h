#pragma once

#include <string>

namespace blockrelay {

/// Creates a unique directory, and removes it with its contents on destruction.
class TemporaryDirectory {
 public:
  /// Uses the system's temporary directory as the parent.
  TemporaryDirectory();
  explicit TemporaryDirectory(const std::string& parent_path);
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace blockrelay
