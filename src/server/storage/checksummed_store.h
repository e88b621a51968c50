// A directory of small immutable values: segment lists, output shares and answers (format: docs/log.md).
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/files.h"

namespace tercet {

// Whether `text` has 1 to 128 letters, digits, dots, hyphens and underscores, and starts with no dot.
bool IsIdentifier(std::string_view text);

// Thread-safe. Methods throw EnvironmentError if the disk fails, and UserError if a key is no identifier.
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
  // Sorted. Does not verify the values.
  std::vector<std::string> ListKeys() const;
  void RemoveValue(const std::string& key);
  // Removes what interrupted writes have left. No other object may be writing to the directory.
  void RemoveTemporaryFiles();

 private:
  std::filesystem::path GetPath(const std::string& key) const;

  const std::filesystem::path directory_;
  FileSystem& file_system_;
  mutable std::mutex mutex_;
};

}  // namespace tercet
