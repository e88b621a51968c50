#include "common/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/crypto.h"
#include "common/encryption/state_encryption.h"
#include "common/error.h"
#include "common/file_operations.h"
#include "common/input_file_stream.h"
#include "common/sync_journal.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void FailOperation(std::string_view operation, const fs::path& path,
                                std::error_code error = {errno, std::generic_category()}) {
  throw EnvironmentError(fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
}

fs::path GetParent(const fs::path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

void CheckRange(const fs::path& path, uint64_t file_size, uint64_t offset, uint64_t byte_count) {
  if (offset <= file_size && byte_count <= file_size - offset) return;
  throw EnvironmentError(fmt::format("cannot read {} bytes at offset {} of {}, which has {} bytes",
                                     byte_count, offset, path.string(), file_size));
}

int OpenDescriptor(const fs::path& path, int flags, mode_t permissions) {
  const FileOperation operation(path);
  return open(path.c_str(), flags | O_CLOEXEC, permissions);
}

class BufferedFile : public ReadableFile {
 public:
  BufferedFile(fs::path path, std::string content) : path_(std::move(path)), content_(std::move(content)) {}

  uint64_t GetSize() const override { return content_.size(); }

  std::string ReadRange(uint64_t offset, uint64_t byte_count) const override {
    CheckRange(path_, GetSize(), offset, byte_count);
    return content_.substr(offset, byte_count);
  }

 private:
  fs::path path_;
  std::string content_;
};

class SystemFile : public RandomAccessFile {
 public:
  SystemFile(const fs::path& path, int flags, mode_t permissions = 0666)
      : RandomAccessFile(path), descriptor_(OpenDescriptor(path, flags, permissions)) {
    if (descriptor_ < 0) FailOperation("open", path);
  }
  ~SystemFile() override { close(descriptor_); }
  SystemFile(const SystemFile&) = delete;
  SystemFile& operator=(const SystemFile&) = delete;

  void Append(std::string_view bytes) override {
    while (!bytes.empty()) {
      const FileOperation operation(path_);
      const ssize_t byte_count =
          RetryInterruptedCall([&] { return write(descriptor_, bytes.data(), bytes.size()); });
      if (byte_count < 0) FailOperation("write", path_);
      bytes.remove_prefix(byte_count);
    }
  }

  void WriteAt(uint64_t offset, std::string_view bytes) override {
    if (lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET) < 0) FailOperation("write", path_);
    Append(bytes);
  }

  void SetSize(uint64_t byte_count) override {
    const FileOperation operation(path_);
    if (ftruncate(descriptor_, static_cast<off_t>(byte_count)) != 0) FailOperation("resize", path_);
  }

  void Sync() override {
    const FileOperation operation(path_);
    const PendingSync pending_sync(descriptor_, path_);
    if (fsync(descriptor_) != 0) FailOperation("sync", path_);
    pending_sync.RecordCompletion();
  }

  void RestrictToOwner() {
    if (fchmod(descriptor_, 0600) != 0) FailOperation("restrict the permissions of", path_);
  }

  uint64_t GetSize() const override {
    struct stat status{};
    if (fstat(descriptor_, &status) != 0) FailOperation("read", path_);
    return status.st_size;
  }

  void ReadAt(uint64_t offset, std::span<char> target) const override {
    for (size_t size = 0; size < target.size();) {
      const FileOperation operation(path_);
      const ssize_t read_count = RetryInterruptedCall([&] {
        return pread(descriptor_, target.data() + size, target.size() - size,
                     static_cast<off_t>(offset + size));
      });
      if (read_count == 0) FailOperation("read", path_, std::make_error_code(std::errc::io_error));
      if (read_count < 0) FailOperation("read", path_);
      size += read_count;
    }
  }

  std::string ReadToEnd() {
    // The size is only a hint: pipes and the files of /proc report zero.
    std::string content(GetSize() + 4096, '\0');
    size_t size = 0;
    while (true) {
      if (size == content.size()) content.resize(2 * size);
      const FileOperation operation(path_);
      const ssize_t byte_count = RetryInterruptedCall(
          [&] { return read(descriptor_, content.data() + size, content.size() - size); });
      if (byte_count == 0) break;
      if (byte_count < 0) FailOperation("read", path_);
      size += byte_count;
    }
    content.resize(size);
    return content;
  }

 private:
  int descriptor_;
};

class SystemFileSystem : public FileSystem {
 public:
  std::string ReadFile(const fs::path& path) override {
    if (!IsEncryptedPath(path.native())) return SystemFile(path, O_RDONLY).ReadToEnd();
    const auto file = OpenForReading(path);
    return file->ReadRange(0, file->GetSize());
  }

  std::unique_ptr<ReadableFile> OpenForReading(const fs::path& path) override {
    return OpenStateFile(path, O_RDONLY);
  }

  std::unique_ptr<WritableFile> OpenForWriting(const fs::path& path, WriteMode mode) override {
    return OpenStateFile(path, O_WRONLY | O_CREAT | (mode == WriteMode::kAppend ? O_APPEND : O_TRUNC),
                         mode == WriteMode::kTruncateOwnerOnly);
  }

  bool Exists(const fs::path& path) override {
    std::error_code error;
    const bool exists = fs::exists(path, error);
    if (error) FailOperation("access", path, error);
    return exists;
  }

  std::vector<std::string> ListDirectory(const fs::path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) FailOperation("list", directory, error);
    std::ranges::sort(names);
    return names;
  }

  void CreateDirectories(const fs::path& directory) override {
    if (Exists(directory)) return;
    CreateDirectories(GetParent(directory));
    if (const FileOperation operation(directory); mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST)
      FailOperation("create", directory);
    Sync(GetParent(directory));
  }

  void Rename(const fs::path& source, const fs::path& target) override {
    const FileOperation operation(target);
    if (rename(source.c_str(), target.c_str()) != 0) FailOperation("replace", target);
  }

  void Remove(const fs::path& path) override {
    std::error_code error;
    // remove_all stops at an entry that another thread has just removed.
    do {
      fs::remove_all(path, error);
    } while (error == std::errc::no_such_file_or_directory);
    if (error) FailOperation("remove", path, error);
  }

  void Sync(const fs::path& path) override { SystemFile(path, O_RDONLY).Sync(); }
};

}  // namespace

std::string RandomAccessFile::ReadRange(uint64_t offset, uint64_t byte_count) const {
  CheckRange(path_, GetSize(), offset, byte_count);
  std::string bytes(byte_count, '\0');
  ReadAt(offset, bytes);
  return bytes;
}

std::unique_ptr<RandomAccessFile> OpenRawFile(const fs::path& path, int flags, bool is_owner_only) {
  auto file = std::make_unique<SystemFile>(path, flags, is_owner_only ? 0600 : 0666);
  if (is_owner_only) file->RestrictToOwner();  // an existing file keeps its permissions on open
  return file;
}

std::unique_ptr<ReadableFile> FileSystem::OpenForReading(const fs::path& path) {
  return std::make_unique<BufferedFile>(path, ReadFile(path));
}

FileSystem& GetSystemFileSystem() {
  static SystemFileSystem file_system;
  return file_system;
}

std::string ReadFile(const fs::path& path, FileSystem& file_system) { return file_system.ReadFile(path); }

void WriteFileAtomically(const fs::path& path, std::span<const std::string_view> parts,
                         FileSystem& file_system, WriteMode mode) {
  const fs::path temporary_path = fmt::format("{}.{}.tmp", path.string(), EncodeHex(GenerateRandomBytes(6)));
  file_system.CreateDirectories(GetParent(path));
  const auto file = file_system.OpenForWriting(temporary_path, mode);
  try {
    for (const std::string_view part : parts) file->Append(part);
    file->Sync();
    file_system.Rename(temporary_path, path);
  } catch (const EnvironmentError&) {
    file_system.Remove(temporary_path);
    throw;
  }
  file_system.Sync(GetParent(path));
}

void WriteFileAtomically(const fs::path& path, std::string_view content, FileSystem& file_system,
                         WriteMode mode) {
  WriteFileAtomically(path, std::span(&content, 1), file_system, mode);
}

TemporaryDirectory::TemporaryDirectory(const fs::path& parent) {
  std::string name = parent / "tercet-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) FailOperation("create a directory in", parent);
  path_ = name;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace tercet
