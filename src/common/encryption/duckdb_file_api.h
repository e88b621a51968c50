// The binary interface of DuckDB's file systems. Its C interface cannot register one, and the libduckdb
// package has no header. The linker checks each signature. The order of the virtual functions and the data
// members are those of file_system.hpp and local_file_system.hpp in kFileApiVersion: compare them at each
// upgrade.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace duckdb {

inline constexpr std::string_view kFileApiVersion = "v1.5.1";

using std::string;

template <typename Value, typename Deleter = std::default_delete<Value>, bool kIsSafe = true>
struct unique_ptr : std::unique_ptr<Value, Deleter> {};  // NOLINT(readability-identifier-naming)
template <typename Value, bool kIsSafe = true, typename Allocator = std::allocator<Value>>
struct vector : std::vector<Value, Allocator> {};  // NOLINT(readability-identifier-naming)
template <typename Value, bool kIsSafe = true>
struct optional_ptr {  // NOLINT(readability-identifier-naming)
  Value* pointer;
};

class FileOpener;
class FileSystem;
class MultiFileList;
class QueryContext;
struct FileGlobInput;
struct FileMetadata;
struct OpenFileInfo;
enum class FileCompressionType : uint8_t;
enum class FileType { kRegular };
using Opener = optional_ptr<FileOpener>;

struct FileOpenFlags {
  static constexpr uint64_t kWrite = 1 << 1;
  static constexpr uint64_t kCreate = 1 << 3;
  static constexpr uint64_t kCreateOrTruncate = 1 << 4;
  static constexpr uint64_t kAppend = 1 << 5;
  static constexpr uint64_t kNullIfMissing = 1 << 7;

  uint64_t bits;
  uint8_t lock;
  uint8_t caching_mode;
  FileCompressionType compression;
};

struct FileHandle {
  FileHandle(FileSystem& file_system, string path, FileOpenFlags flags);
  virtual ~FileHandle();
  virtual uint64_t GetProgress();
  virtual FileCompressionType GetFileCompressionType();
  virtual void Close() = 0;

  FileSystem& file_system;
  string path;
  FileOpenFlags flags;
  std::shared_ptr<void> logger;
};

class FileSystem {
 public:
  virtual ~FileSystem();
  virtual unique_ptr<FileHandle> OpenFile(const string&, FileOpenFlags, Opener) = 0;
  virtual void Read(FileHandle&, void*, int64_t, uint64_t) = 0;
  virtual void Write(FileHandle&, void*, int64_t, uint64_t) = 0;
  virtual int64_t Read(FileHandle&, void*, int64_t) = 0;
  virtual int64_t Write(FileHandle&, void*, int64_t) = 0;
  virtual bool Trim(FileHandle&, uint64_t, uint64_t);
  virtual int64_t GetFileSize(FileHandle&) = 0;
  virtual int64_t GetLastModifiedTime(FileHandle&) = 0;  // timestamp_t, in microseconds
  virtual string GetVersionTag(FileHandle&);
  virtual FileType GetFileType(FileHandle&) = 0;
  virtual FileMetadata Stats(FileHandle&);
  virtual void Truncate(FileHandle&, int64_t) = 0;
  virtual bool DirectoryExists(const string&, Opener) = 0;
  virtual void CreateDirectory(const string&, Opener) = 0;
  virtual void CreateDirectoriesRecursive(const string&, Opener);
  virtual void RemoveDirectory(const string&, Opener) = 0;
  virtual bool ListFiles(const string&, const std::function<void(const string&, bool)>&, FileOpener*);
  virtual void MoveFile(const string&, const string&, Opener) = 0;
  virtual bool FileExists(const string&, Opener) = 0;
  virtual bool IsPipe(const string&, Opener);
  virtual void RemoveFile(const string&, Opener) = 0;
  virtual bool TryRemoveFile(const string&, Opener);
  virtual void RemoveFiles(const vector<string>&, Opener);
  virtual void FileSync(FileHandle&) = 0;
  virtual string GetHomeDirectory();
  virtual string ExpandPath(const string&);
  virtual string PathSeparator(const string&);
  virtual bool IsPathAbsolute(const string&) = 0;
  virtual vector<OpenFileInfo> Glob(const string&, FileOpener*);
  virtual void RegisterSubSystem(unique_ptr<FileSystem>);
  virtual void RegisterSubSystem(FileCompressionType, unique_ptr<FileSystem>);
  virtual void UnregisterSubSystem(const string&);
  virtual unique_ptr<FileSystem> ExtractSubSystem(const string&);
  virtual vector<string> ListSubSystems();
  virtual bool CanHandleFile(const string&) = 0;
  virtual void Seek(FileHandle&, uint64_t) = 0;
  virtual void Reset(FileHandle&);
  virtual uint64_t SeekPosition(FileHandle&) = 0;
  virtual bool IsManuallySet();
  virtual bool CanSeek() = 0;
  virtual bool OnDiskFile(FileHandle&) = 0;
  virtual unique_ptr<FileHandle> OpenCompressedFile(QueryContext, unique_ptr<FileHandle>, bool);
  virtual string GetName() const = 0;
  virtual void SetDisabledFileSystems(const vector<string>&);
  virtual bool SubSystemIsDisabled(const string&);
  virtual bool IsDisabledForPath(const string&);
  virtual string CanonicalizePath(const string&, Opener) = 0;
  virtual unique_ptr<FileHandle> OpenFileExtended(const OpenFileInfo&, FileOpenFlags, Opener);
  virtual bool SupportsOpenFileExtended() const;
  virtual bool ListFilesExtended(const string&, const std::function<void(OpenFileInfo&)>&, Opener) = 0;
  virtual bool SupportsListFilesExtended() const = 0;
  virtual unique_ptr<MultiFileList> GlobFilesExtended(const string&, const FileGlobInput&, Opener) = 0;
  virtual bool SupportsGlobExtended() const = 0;
};

// Only its operations on names. Those on handles need its own type of handle.
class LocalFileSystem : public FileSystem {
 public:
  bool DirectoryExists(const string&, Opener) override;
  void CreateDirectory(const string&, Opener) override;
  void RemoveDirectory(const string&, Opener) override;
  void MoveFile(const string&, const string&, Opener) override;
  bool FileExists(const string&, Opener) override;
  void RemoveFile(const string&, Opener) override;
  bool IsPathAbsolute(const string&) override;
  string CanonicalizePath(const string&, Opener) override;
  bool ListFilesExtended(const string&, const std::function<void(OpenFileInfo&)>&, Opener) override;
  unique_ptr<MultiFileList> GlobFilesExtended(const string&, const FileGlobInput&, Opener) override;
};

class DuckDB {
 public:
  static const char* LibraryVersion();
  FileSystem& GetFileSystem();
};

// What a duckdb_database of the C interface points to.
struct DatabaseWrapper {
  std::shared_ptr<DuckDB> database;
};

}  // namespace duckdb
