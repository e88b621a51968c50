// The system calls on files that this process is waiting for, by which a node notices that its disk hangs.
#pragma once

#include <chrono>
#include <filesystem>

namespace tercet {

// Marks one system call on `path`, which must outlive it.
class FileOperation {
 public:
  explicit FileOperation(const std::filesystem::path& path);
  // Preserves errno.
  ~FileOperation();
  FileOperation(const FileOperation&) = delete;
  FileOperation& operator=(const FileOperation&) = delete;

  // The age of the oldest pending operation in or below `directory`, or zero. Thread-safe.
  static std::chrono::steady_clock::duration GetMaxAge(const std::filesystem::path& directory);

 private:
  const std::filesystem::path& path_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace tercet
