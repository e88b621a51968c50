// Keeps two processes from using one directory.
#pragma once

#include <filesystem>

namespace tercet {

// Holds an exclusive flock(2) until it is destroyed or the process ends. It writes nothing.
class DirectoryLock {
 public:
  // Creates `directory` if it is missing. Throws EnvironmentError if another lock holds it.
  explicit DirectoryLock(const std::filesystem::path& directory);
  ~DirectoryLock();
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  int descriptor_ = -1;
};

}  // namespace tercet
