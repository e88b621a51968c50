#include "server/failover/mirrored_files.h"

#include <algorithm>

#include "common/crypto.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

namespace fs = std::filesystem;

bool IsValuePath(const fs::path& path) { return path.extension() == ".value"; }

bool IsMirroredPath(const fs::path& relative_path) {
  if (relative_path == kLedgerFileName || relative_path == "stall_histories.json") return true;
  const std::string directory = relative_path.parent_path();
  return IsValuePath(relative_path) && IsIdentifier(directory) && directory != kVoterDirectoryName &&
         directory != kActivityDirectoryName;
}

std::set<std::string> ListMirroredPaths(const fs::path& state_directory) {
  std::set<std::string> paths;
  for (const fs::path name : GetSystemFileSystem().ListDirectory(state_directory)) {
    paths.insert(name);
    if (!IsIdentifier(name.string()) || !fs::is_directory(state_directory / name)) continue;
    for (const std::string& file_name : GetSystemFileSystem().ListDirectory(state_directory / name))
      paths.insert(name / file_name);
  }
  std::erase_if(paths, [](const std::string& path) { return !IsMirroredPath(path); });
  return paths;
}

FileDigest ComputeFileDigest(const fs::path& path, uint64_t max_byte_count) {
  constexpr uint64_t kBlockBytes = uint64_t{4} << 20;
  try {
    const auto file = GetSystemFileSystem().OpenForReading(path);
    const uint64_t byte_count = std::min(file->GetSize(), max_byte_count);
    Sha256 digest;
    for (uint64_t offset = 0; offset < byte_count; offset += kBlockBytes)
      digest.Update(file->ReadRange(offset, std::min(kBlockBytes, byte_count - offset)));
    return {byte_count, EncodeHex(digest.Finish())};
  } catch (const EnvironmentError&) {
    return {};
  }
}

}  // namespace tercet
