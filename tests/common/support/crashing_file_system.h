// An in-memory file system that loses what was not synced, for crash-point tests.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "common/files.h"

namespace tercet {

// Thread-safe. A file's content is durable after its Sync, and its name after its directory's Sync.
// Directories are durable once created.
class CrashingFileSystem : public FileSystem {
 public:
  // After `write_count` more modifying operations, each later one throws EnvironmentError, until Crash.
  void FailAfterWrites(size_t write_count);
  // Whether such an operation has thrown since the last FailAfterWrites or Crash.
  bool HasFailed() const { return has_failed_; }
  // Drops everything that is not durable, invalidates open files, and accepts writes again.
  void Crash();

  std::string ReadFile(const std::filesystem::path& path) override;
  std::unique_ptr<WritableFile> OpenForWriting(const std::filesystem::path& path, WriteMode mode) override;
  bool Exists(const std::filesystem::path& path) override;
  std::vector<std::string> ListDirectory(const std::filesystem::path& directory) override;
  void CreateDirectories(const std::filesystem::path& directory) override;
  void Rename(const std::filesystem::path& source, const std::filesystem::path& target) override;
  void Remove(const std::filesystem::path& path) override;
  void Sync(const std::filesystem::path& path) override;

 private:
  class OpenFile;
  struct Inode {
    std::string content;
    std::string durable_content;
  };
  using Entries = std::map<std::filesystem::path, std::shared_ptr<Inode>>;  // null for a directory

  // Counts one modifying operation, or throws.
  std::unique_lock<std::mutex> BeginWrite();
  const std::shared_ptr<Inode>& FindEntry(const std::filesystem::path& path) const;

  std::mutex mutex_;
  Entries entries_;
  Entries durable_entries_;
  std::optional<size_t> remaining_write_count_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace tercet
