// The segments that one worker holds.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/files.h"
#include "local/snapshot/snapshot.h"

namespace tercet {

// The ID that the content of `file` has as a segment. Throws EnvironmentError.
std::string ComputeSegmentId(const std::filesystem::path& file);
// XXH3 of each block of 256 KiB, seeded with that of the previous one. It is ten times as fast as the ID.
uint64_t ComputeSegmentChecksum(const std::filesystem::path& file);

// ComputeSegmentChecksum of bytes in memory. A checksum of a file that is read back would include its damage.
class SegmentChecksum {
 public:
  void AddBytes(std::string_view bytes);
  uint64_t GetValue() const;

 private:
  uint64_t seed_ = 0;
  std::string incomplete_block_;
};

// Throws EnvironmentError unless `file` has the content of `segment`.
void CheckSegmentFile(const std::filesystem::path& file, const Segment& segment);
// Calls `read_files` between two checks of `files`, which is parallel to `segments`. Throws EnvironmentError,
// also in place of another exception, if a file was damaged or replaced meanwhile.
void ReadVerifiedSegments(const std::vector<std::filesystem::path>& files,
                          const std::vector<Segment>& segments, const std::function<void()>& read_files);

// Thread-safe. Every method throws EnvironmentError if the disk fails or `id` is malformed.
class SegmentStore {
 public:
  // Creates `directory` if it is missing.
  explicit SegmentStore(std::filesystem::path directory, FileSystem& file_system = GetSystemFileSystem());

  // Moves `file`, which is on the store's file system, into the store, and replaces an earlier copy. The
  // segment is durable on return. Throws, and stores nothing, unless the content of `file` matches `id`.
  void AddSegment(const std::string& id, const std::filesystem::path& file);
  bool HasSegment(const std::string& id) const;
  // Reads the entire segment. False if it is missing or corrupt.
  bool VerifySegment(const std::string& id) const;
  std::filesystem::path GetSegmentPath(const std::string& id) const;
  // Sorted.
  std::vector<std::string> ListSegments() const;
  // Does nothing if the segment is missing. The caller checks that no other snapshot has the same segment.
  void RemoveSegment(const std::string& id);

 private:
  std::filesystem::path directory_;
  FileSystem* file_system_;
};

}  // namespace tercet
