#include "common/encryption/duckdb_file_system.h"

#include <fcntl.h>

#include <chrono>
#include <nlohmann/json.hpp>

#include "common/encryption/duckdb_file_api.h"
#include "common/encryption/state_encryption.h"
#include "common/error.h"

namespace tercet {
namespace {

using duckdb::FileHandle;
using duckdb::FileOpenFlags;

// DuckDB reads the type of an exception from its message.
template <typename Function>
auto ConvertErrors(const Function& function) {
  try {
    return function();
  } catch (const EnvironmentError& error) {
    const nlohmann::json message = {{"exception_type", "IO"}, {"exception_message", error.what()}};
    throw EnvironmentError(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
}

struct EncryptedHandle : FileHandle {
  using FileHandle::FileHandle;
  void Close() override {}

  std::unique_ptr<RandomAccessFile> file;
  uint64_t offset = 0;
};

EncryptedHandle& CastHandle(FileHandle& handle) { return static_cast<EncryptedHandle&>(handle); }

class EncryptedFileSystem : public duckdb::LocalFileSystem {
 public:
  duckdb::unique_ptr<FileHandle> OpenFile(const std::string& path, FileOpenFlags flags,
                                          duckdb::Opener opener) override {
    const auto has_flag = [&](uint64_t flag) { return (flags.bits & flag) != 0; };
    if (has_flag(FileOpenFlags::kNullIfMissing) && !FileExists(path, opener)) return {};
    int open_flags = has_flag(FileOpenFlags::kWrite) ? O_RDWR : O_RDONLY;
    if (has_flag(FileOpenFlags::kCreate)) open_flags |= O_CREAT;
    if (has_flag(FileOpenFlags::kCreateOrTruncate)) open_flags |= O_CREAT | O_TRUNC;
    auto handle = std::make_unique<EncryptedHandle>(*this, path, flags);
    handle->file = ConvertErrors([&] { return OpenStateFile(path, open_flags); });
    if (has_flag(FileOpenFlags::kAppend)) handle->offset = handle->file->GetSize();
    return {std::move(handle)};
  }

  void Read(FileHandle& handle, void* buffer, int64_t byte_count, uint64_t offset) override {
    const std::span target(static_cast<char*>(buffer), byte_count);
    ConvertErrors([&] { CastHandle(handle).file->ReadAt(offset, target); });
  }

  void Write(FileHandle& handle, void* buffer, int64_t byte_count, uint64_t offset) override {
    const std::string_view bytes(static_cast<const char*>(buffer), byte_count);
    ConvertErrors([&] { CastHandle(handle).file->WriteAt(offset, bytes); });
  }

  int64_t Read(FileHandle& handle, void* buffer, int64_t max_byte_count) override {
    uint64_t& offset = CastHandle(handle).offset;
    const int64_t byte_count = std::min(max_byte_count, GetFileSize(handle) - static_cast<int64_t>(offset));
    if (byte_count <= 0) return 0;
    Read(handle, buffer, byte_count, offset);
    offset += byte_count;
    return byte_count;
  }

  int64_t Write(FileHandle& handle, void* buffer, int64_t byte_count) override {
    Write(handle, buffer, byte_count, CastHandle(handle).offset);
    CastHandle(handle).offset += byte_count;
    return byte_count;
  }

  void Truncate(FileHandle& handle, int64_t byte_count) override {
    ConvertErrors([&] { CastHandle(handle).file->SetSize(byte_count); });
  }

  void FileSync(FileHandle& handle) override {
    ConvertErrors([&] { CastHandle(handle).file->Sync(); });
  }

  // The current time, so that DuckDB's caches never hold a file to be unchanged.
  int64_t GetLastModifiedTime(FileHandle& /*handle*/) override {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }

  int64_t GetFileSize(FileHandle& handle) override { return CastHandle(handle).file->GetSize(); }
  duckdb::FileType GetFileType(FileHandle& /*handle*/) override { return duckdb::FileType::kRegular; }
  void Seek(FileHandle& handle, uint64_t offset) override { CastHandle(handle).offset = offset; }
  uint64_t SeekPosition(FileHandle& handle) override { return CastHandle(handle).offset; }
  bool CanHandleFile(const std::string& path) override { return IsEncryptedPath(path); }
  bool CanSeek() override { return true; }
  bool OnDiskFile(FileHandle& /*handle*/) override { return true; }
  std::string GetName() const override { return "EncryptedFileSystem"; }
  bool SupportsListFilesExtended() const override { return true; }
  bool SupportsGlobExtended() const override { return true; }
};

}  // namespace

void RegisterEncryptedFileSystem(duckdb_api::Handle database) {
  if (!GetStateEncryption()) return;
  Check(duckdb::DuckDB::LibraryVersion() == duckdb::kFileApiVersion,
        "libduckdb's version differs from kFileApiVersion");
  static_cast<duckdb::DatabaseWrapper*>(database)->database->GetFileSystem().RegisterSubSystem(
      {std::make_unique<EncryptedFileSystem>()});
}

}  // namespace tercet
