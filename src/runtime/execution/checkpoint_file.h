// The stored form of one party's exports of one attempt of one task (format: docs/runtime.md).
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/files.h"
#include "runtime/records.h"

namespace tercet {

// Identifies what a file holds.
struct CheckpointLabel {
  std::string plan_hash;
  TaskIndex task = 0;
  CheckpointRecord record;

  bool operator==(const CheckpointLabel&) const = default;
};

// Throws EnvironmentError if the disk fails.
class CheckpointWriter {
 public:
  CheckpointWriter(const std::filesystem::path& path, CheckpointLabel label, FileSystem& file_system);

  void AppendSection(std::string_view section);
  void FinishFile(bool needs_sync);

 private:
  const CheckpointLabel label_;
  const std::unique_ptr<WritableFile> file_;
  std::string section_table_;
  uint64_t offset_ = 0;
};

// Throws EnvironmentError if the file is missing, truncated, corrupt or of another version.
class CheckpointFile {
 public:
  CheckpointFile(const std::filesystem::path& path, FileSystem& file_system);

  bool HasPlanHash(const std::string& plan_hash) const;
  TaskIndex GetTask() const { return task_; }
  const CheckpointRecord& GetRecord() const { return record_; }
  std::string ReadSection(size_t section) const;

 private:
  [[noreturn]] void ThrowCorruption(const std::string& cause) const;

  const std::filesystem::path path_;
  const std::unique_ptr<ReadableFile> file_;
  uint64_t table_offset_ = 0;
  uint64_t section_count_ = 0;
  std::string plan_digest_;
  TaskIndex task_ = 0;
  CheckpointRecord record_;
};

}  // namespace tercet
