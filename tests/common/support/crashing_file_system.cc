#include "tests/common/support/crashing_file_system.h"

#include <algorithm>

#include "common/error.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

bool IsWithin(const fs::path& path, const fs::path& ancestor) {
  return std::ranges::mismatch(ancestor, path).in1 == ancestor.end();
}

}  // namespace

class CrashingFileSystem::OpenFile : public WritableFile {
 public:
  OpenFile(CrashingFileSystem& file_system, std::shared_ptr<Inode> inode)
      : file_system_(file_system), inode_(std::move(inode)) {}

  void Append(std::string_view bytes) override {
    const auto lock = file_system_.BeginWrite();
    inode_->content += bytes;
  }

  void Sync() override {
    const auto lock = file_system_.BeginWrite();
    inode_->durable_content = inode_->content;
  }

 private:
  CrashingFileSystem& file_system_;
  std::shared_ptr<Inode> inode_;
};

void CrashingFileSystem::FailAfterWrites(size_t write_count) {
  const std::lock_guard lock(mutex_);
  remaining_write_count_ = write_count;
  has_failed_ = false;
}

void CrashingFileSystem::Crash() {
  const std::lock_guard lock(mutex_);
  for (auto& [path, inode] : durable_entries_) {
    if (inode) inode = std::make_shared<Inode>(inode->durable_content, inode->durable_content);
  }
  entries_ = durable_entries_;
  remaining_write_count_.reset();
  has_failed_ = false;
}

std::string CrashingFileSystem::ReadFile(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  const auto& inode = FindEntry(path);
  if (!inode) throw EnvironmentError(path.string() + " is a directory");
  return inode->content;
}

std::unique_ptr<WritableFile> CrashingFileSystem::OpenForWriting(const fs::path& path, WriteMode mode) {
  const auto lock = BeginWrite();
  FindEntry(path.parent_path());
  auto& inode = entries_[path];
  if (!inode) inode = std::make_shared<Inode>();
  if (mode != WriteMode::kAppend) inode->content.clear();
  return std::make_unique<OpenFile>(*this, inode);
}

bool CrashingFileSystem::Exists(const fs::path& path) {
  const std::lock_guard lock(mutex_);
  return entries_.contains(path);
}

std::vector<std::string> CrashingFileSystem::ListDirectory(const fs::path& directory) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [path, inode] : entries_) {
    if (path != directory && path.parent_path() == directory) names.push_back(path.filename());
  }
  return names;
}

void CrashingFileSystem::CreateDirectories(const fs::path& directory) {
  const auto lock = BeginWrite();
  fs::path ancestor;
  for (const fs::path& component : directory) {
    ancestor /= component;
    entries_.try_emplace(ancestor);
    durable_entries_.try_emplace(ancestor);
  }
}

void CrashingFileSystem::Rename(const fs::path& source, const fs::path& target) {
  const auto lock = BeginWrite();
  Check(FindEntry(source) != nullptr, "CrashingFileSystem renames only files");
  entries_[target] = entries_.extract(source).mapped();
}

void CrashingFileSystem::Remove(const fs::path& path) {
  const auto lock = BeginWrite();
  std::erase_if(entries_, [&](const auto& entry) { return IsWithin(entry.first, path); });
}

void CrashingFileSystem::Sync(const fs::path& path) {
  const auto lock = BeginWrite();
  if (const auto& inode = FindEntry(path)) {
    inode->durable_content = inode->content;
    return;
  }
  // The directory's removed children take their descendants with them.
  std::erase_if(durable_entries_, [&](const auto& entry) {
    return IsWithin(entry.first, path) && entry.first != path &&
           !entries_.contains(path / *entry.first.lexically_relative(path).begin());
  });
  for (const auto& [child, inode] : entries_) {
    if (child.parent_path() == path) durable_entries_[child] = inode;
  }
}

std::unique_lock<std::mutex> CrashingFileSystem::BeginWrite() {
  std::unique_lock lock(mutex_);
  if (remaining_write_count_ == 0) {
    has_failed_ = true;
    throw EnvironmentError("injected write failure");
  }
  if (remaining_write_count_) --*remaining_write_count_;
  return lock;
}

const std::shared_ptr<CrashingFileSystem::Inode>& CrashingFileSystem::FindEntry(const fs::path& path) const {
  const auto entry = entries_.find(path);
  if (entry == entries_.end()) throw EnvironmentError("no such file or directory: " + path.string());
  return entry->second;
}

}  // namespace tercet
