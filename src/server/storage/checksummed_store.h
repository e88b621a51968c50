// A directory of small immutable values: segment lists, output shares and answers (format: docs/log.md).
#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/files.h"

namespace tercet {

// Whether `text` has 1 to 128 letters, digits, dots, hyphens and underscores, and starts with no dot.
bool IsIdentifier(std::string_view text);

// The content of the file that stores `value` under `key`.
std::string EncodeValueFile(const std::string& key, std::string_view value);
// The value in the `content` of such a file. Does not verify the checksum.
std::string DecodeValueFile(std::string_view content);

// Thread-safe. Methods throw EnvironmentError if the disk fails, and UserError if a key is no identifier.
// A read that hangs delays only the operations on its key.
class ChecksummedStore {
 public:
  explicit ChecksummedStore(std::filesystem::path directory, FileSystem& file_system = GetSystemFileSystem());

  // Atomic, and durable on return.
  void WriteValue(const std::string& key, std::string_view value);
  // std::nullopt if the value is missing or corrupt. A file that this node has no key for is unreadable.
  std::optional<std::string> ReadValue(const std::string& key) const;
  // For a value that can be restored from elsewhere: also std::nullopt if it is unreadable, which
  // `is_unreadable` then reports.
  std::optional<std::string> ReadRestorableValue(const std::string& key, bool* is_unreadable = nullptr) const;
  // Whether the file of `key` exists and has more than `byte_count` bytes. Does not read it.
  bool IsLargerThan(const std::string& key, uint64_t byte_count) const;
  // Whether an operation on `key` is in progress, for which a further one would wait.
  bool IsKeyLocked(const std::string& key) const;
  // Sorted. Does not verify the values.
  std::vector<std::string> ListKeys() const;
  void RemoveValue(const std::string& key);
  // Removes what interrupted writes have left. No other object may be writing to the directory.
  void RemoveTemporaryFiles();

 private:
  class KeyLock;

  std::filesystem::path GetPath(const std::string& key) const;

  const std::filesystem::path directory_;
  FileSystem& file_system_;
  std::mutex write_mutex_;  // locked after a KeyLock
  mutable std::mutex key_mutex_;
  mutable std::condition_variable key_unlocked_;
  mutable std::set<std::string> locked_keys_;
};

}  // namespace tercet
