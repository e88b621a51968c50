#include "server/failover/mirrored_file_system.h"

#include <atomic>

#include "server/failover/mirrored_files.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

class MirroredFile : public WritableFile {
 public:
  MirroredFile(MirrorSender& sender, const fs::path& path, WriteMode mode,
               std::atomic<uint64_t>& ledger_bytes)
      : sender_(sender),
        ledger_bytes_(ledger_bytes),
        path_(path),
        is_append_(mode == WriteMode::kAppend),
        file_(GetSystemFileSystem().OpenForWriting(path, mode)) {
    // The sender must see a truncation before an append hides it.
    if (IsLedger() && ReadSize() < ledger_bytes_) sender_.CopyFileChange(path_, is_append_, [] {});
  }

  void Append(std::string_view bytes) override { file_->Append(bytes); }

  void Sync() override {
    file_->Sync();
    if (IsLedger()) ledger_bytes_ = ReadSize();
    sender_.CopyFileChange(path_, is_append_, [] {});
  }

 private:
  bool IsLedger() const { return is_append_ && path_.filename() == kLedgerFileName; }
  uint64_t ReadSize() const { return GetSystemFileSystem().OpenForReading(path_)->GetSize(); }

  MirrorSender& sender_;
  std::atomic<uint64_t>& ledger_bytes_;
  const fs::path path_;
  const bool is_append_;
  const std::unique_ptr<WritableFile> file_;
};

class MirroredFileSystem : public FileSystem {
 public:
  explicit MirroredFileSystem(MirrorSender& sender) : sender_(sender) {}

  std::string ReadFile(const fs::path& path) override { return local_.ReadFile(path); }
  std::unique_ptr<ReadableFile> OpenForReading(const fs::path& path) override {
    return local_.OpenForReading(path);
  }
  bool Exists(const fs::path& path) override { return local_.Exists(path); }
  std::vector<std::string> ListDirectory(const fs::path& directory) override {
    return local_.ListDirectory(directory);
  }
  void CreateDirectories(const fs::path& directory) override { local_.CreateDirectories(directory); }
  void Sync(const fs::path& path) override { local_.Sync(path); }

  std::unique_ptr<WritableFile> OpenForWriting(const fs::path& path, WriteMode mode) override {
    return std::make_unique<MirroredFile>(sender_, path, mode, ledger_bytes_);
  }

  void Rename(const fs::path& source, const fs::path& target) override {
    sender_.CopyFileChange(target, /*is_append=*/false, [&] { local_.Rename(source, target); });
    sender_.CopyFileChange(source, /*is_append=*/false, [] {});
  }

  void Remove(const fs::path& path) override {
    if (local_.Exists(path)) sender_.CopyFileChange(path, /*is_append=*/false, [&] { local_.Remove(path); });
  }

 private:
  MirrorSender& sender_;
  std::atomic<uint64_t> ledger_bytes_ = 0;  // at its last sync
  FileSystem& local_ = GetSystemFileSystem();
};

}  // namespace

std::unique_ptr<FileSystem> MakeMirroredFileSystem(MirrorSender& sender) {
  return std::make_unique<MirroredFileSystem>(sender);
}

}  // namespace tercet
