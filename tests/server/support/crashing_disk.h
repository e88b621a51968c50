// A coordinator's disk that fails at a chosen write and then loses what was not synced. SQLite takes part
// through a shim around its default VFS.
#pragma once

#include <filesystem>

#include "tests/common/support/crashing_file_system.h"

namespace tercet {

// At most one exists at a time. It must outlive the databases that are opened in `log_directory`.
class CrashingDisk {
 public:
  explicit CrashingDisk(const std::filesystem::path& log_directory);
  ~CrashingDisk();
  CrashingDisk(const CrashingDisk&) = delete;
  CrashingDisk& operator=(const CrashingDisk&) = delete;

  // Each sync of SQLite counts as one of this file system's writes. After its first failure, SQLite's writes
  // fail too, as on a full disk.
  CrashingFileSystem& GetFileSystem() { return file_system_; }
  // Restores every file to its last sync, and accepts writes again. No database may be open.
  void Crash();

 private:
  CrashingFileSystem file_system_;
};

}  // namespace tercet
