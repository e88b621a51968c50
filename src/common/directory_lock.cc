#include "common/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>

#include "common/error.h"
#include "common/files.h"

namespace tercet {

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) {
  GetSystemFileSystem().CreateDirectories(directory);
  descriptor_ = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor_ >= 0 && flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return;
  const std::error_code error(errno, std::generic_category());
  if (descriptor_ < 0)
    throw EnvironmentError(fmt::format("cannot open {}: {}", directory.string(), error.message()));
  if (error != std::errc::operation_would_block) {
    // NFS locks only files that are open for writing.
    spdlog::warn("event=directory_not_locked path={:?} cause={:?}", directory.string(), error.message());
    return;
  }
  close(descriptor_);
  throw EnvironmentError(fmt::format("another running node uses {}; give each node its own state_directory",
                                     directory.string()));
}

// A child process shares the lock until it executes its program.
DirectoryLock::~DirectoryLock() {
  flock(descriptor_, LOCK_UN);
  close(descriptor_);
}

}  // namespace tercet
