// The open files behind GetSystemFileSystem, for the code that needs more than its interface.
#pragma once

#include "common/files.h"

namespace tercet {

// Every failure throws EnvironmentError.
class RandomAccessFile : public ReadableFile, public WritableFile {
 public:
  explicit RandomAccessFile(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& GetPath() const { return path_; }
  std::string ReadRange(uint64_t offset, uint64_t byte_count) const final;
  // Fills all of `target`.
  virtual void ReadAt(uint64_t offset, std::span<char> target) const = 0;
  // A gap before `offset` reads as zeros.
  virtual void WriteAt(uint64_t offset, std::string_view bytes) = 0;
  // Drops the end, or appends zeros.
  virtual void SetSize(uint64_t byte_count) = 0;

 protected:
  const std::filesystem::path path_;
};

// The bytes on the disk. `flags` are those of open(2).
std::unique_ptr<RandomAccessFile> OpenRawFile(const std::filesystem::path& path, int flags,
                                              bool is_owner_only = false);

}  // namespace tercet
