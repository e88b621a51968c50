// File access behind an interface, so that tests can drop unsynced writes and stop at any write.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// A file open for sequential writing. Not thread-safe. Destruction closes it without syncing.
// After a failed call the file's content is undefined: stop writing to it.
class WritableFile {
 public:
  virtual ~WritableFile() = default;
  virtual void Append(std::string_view bytes) = 0;
  // Makes the appended bytes durable. The directory entry needs FileSystem::Sync of the parent.
  virtual void Sync() = 0;
};

// A file open for reading at any offset. It keeps its content if its name is replaced. Thread-safe.
class ReadableFile {
 public:
  virtual ~ReadableFile() = default;
  virtual uint64_t GetSize() const = 0;
  // Throws EnvironmentError if the range exceeds the file.
  virtual std::string ReadRange(uint64_t offset, uint64_t byte_count) const = 0;
};

enum class WriteMode {
  kTruncate,
  kTruncateOwnerOnly,  // permissions 0600, for private keys
  kAppend,
};

// Thread-safe. Every failure throws EnvironmentError with the path and the cause.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::string ReadFile(const std::filesystem::path& path) = 0;
  // The default implementation holds the result of ReadFile.
  virtual std::unique_ptr<ReadableFile> OpenForReading(const std::filesystem::path& path);
  // Creates the file if it is missing.
  virtual std::unique_ptr<WritableFile> OpenForWriting(const std::filesystem::path& path, WriteMode mode) = 0;
  virtual bool Exists(const std::filesystem::path& path) = 0;
  // The entries' names, sorted. Empty if `directory` is missing.
  virtual std::vector<std::string> ListDirectory(const std::filesystem::path& directory) = 0;
  // Creates `directory` and its missing ancestors, durably.
  virtual void CreateDirectories(const std::filesystem::path& directory) = 0;
  // Atomically replaces `target`. Durable after Sync of the target's parent.
  virtual void Rename(const std::filesystem::path& source, const std::filesystem::path& target) = 0;
  // Removes a file or a directory tree, if it exists. Durable after Sync of the parent.
  virtual void Remove(const std::filesystem::path& path) = 0;
  // Makes a file's content, or a directory's entries, durable. Also for files that a library wrote.
  virtual void Sync(const std::filesystem::path& path) = 0;
};

// The operating system's file system.
FileSystem& GetSystemFileSystem();

std::string ReadFile(const std::filesystem::path& path, FileSystem& file_system = GetSystemFileSystem());

// Replaces `path` with the concatenation of `parts`, creating its directory. After a crash the file has its
// old or its new content; after a return, the new. A crash may leave a sibling whose name ends in ".tmp".
void WriteFileAtomically(const std::filesystem::path& path, std::span<const std::string_view> parts,
                         FileSystem& file_system = GetSystemFileSystem(),
                         WriteMode mode = WriteMode::kTruncate);
void WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                         FileSystem& file_system = GetSystemFileSystem(),
                         WriteMode mode = WriteMode::kTruncate);

// A new directory with owner-only permissions, which the destructor removes with its content.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  ~TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace tercet
