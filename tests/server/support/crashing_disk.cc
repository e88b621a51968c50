#include "tests/server/support/crashing_disk.h"

#include <sqlite3.h>

#include <map>
#include <mutex>

#include "common/error.h"

namespace tercet {
namespace {

constexpr const char* kSyncCounterDirectory = "/sqlite";

// SQLite's callbacks carry no context.
struct Shim {
  std::mutex mutex;
  sqlite3_vfs* base_vfs = nullptr;
  sqlite3_vfs vfs{};
  CrashingFileSystem* file_system = nullptr;
  std::filesystem::path directory;
  std::map<std::string, std::string> durable_contents;  // by path

  struct OpenFile {
    std::string path;
    const sqlite3_io_methods* base_methods = nullptr;
    sqlite3_io_methods methods{};
  };
  std::map<sqlite3_file*, OpenFile> files;
} shim;

std::string ReadContent(sqlite3_file* file) {
  sqlite3_int64 size = 0;
  file->pMethods->xFileSize(file, &size);
  std::string content(size, '\0');
  if (size > 0) file->pMethods->xRead(file, content.data(), static_cast<int>(size), 0);
  return content;
}

int WriteFile(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
  const std::scoped_lock lock(shim.mutex);
  if (shim.file_system->HasFailed()) return SQLITE_FULL;
  return shim.files.at(file).base_methods->xWrite(file, bytes, size, offset);
}

int SyncFile(sqlite3_file* file, int /*flags*/) {
  const std::scoped_lock lock(shim.mutex);
  try {
    shim.file_system->Sync(kSyncCounterDirectory);
  } catch (const EnvironmentError&) {
    return SQLITE_FULL;
  }
  shim.durable_contents[shim.files.at(file).path] = ReadContent(file);
  return SQLITE_OK;
}

int OpenFile(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* output_flags) {
  const int result = shim.base_vfs->xOpen(shim.base_vfs, path, file, flags, output_flags);
  const std::scoped_lock lock(shim.mutex);
  if (result != SQLITE_OK || path == nullptr || std::filesystem::path(path).parent_path() != shim.directory)
    return result;
  Shim::OpenFile& open_file = shim.files[file] = {path, file->pMethods, *file->pMethods};
  open_file.methods.xWrite = WriteFile;
  open_file.methods.xSync = SyncFile;
  file->pMethods = &open_file.methods;
  shim.durable_contents[path] = ReadContent(file);
  return SQLITE_OK;
}

}  // namespace

CrashingDisk::CrashingDisk(const std::filesystem::path& log_directory) {
  file_system_.CreateDirectories(kSyncCounterDirectory);
  const std::scoped_lock lock(shim.mutex);
  shim.file_system = &file_system_;
  shim.directory = std::filesystem::weakly_canonical(log_directory);
  // The shim stays registered: databases in other directories keep a pointer to it.
  if (shim.base_vfs != nullptr) return;
  shim.base_vfs = sqlite3_vfs_find(nullptr);
  shim.vfs = *shim.base_vfs;
  shim.vfs.zName = "crashing";
  shim.vfs.xOpen = OpenFile;
  sqlite3_vfs_register(&shim.vfs, /*makeDflt=*/1);
}

CrashingDisk::~CrashingDisk() {
  const std::scoped_lock lock(shim.mutex);
  shim.directory.clear();
  shim.files.clear();
  shim.durable_contents.clear();
}

void CrashingDisk::Crash() {
  const std::scoped_lock lock(shim.mutex);
  for (const auto& [path, content] : shim.durable_contents) {
    if (std::filesystem::exists(path)) WriteFileAtomically(path, content);
  }
  file_system_.Crash();
}

}  // namespace tercet
