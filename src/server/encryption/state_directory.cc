#include "server/encryption/state_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <list>

#include "common/directory_lock.h"
#include "common/encryption/encrypted_file.h"
#include "common/encryption/state_encryption.h"
#include "common/threads.h"
#include "local/snapshot/segment_store.h"
#include "server/encryption/data_key_file.h"
#include "server/failover/mirrored_files.h"
#include "server/node/node.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// An empty file, whose name continues with the ID of the data key.
constexpr std::string_view kMarkerPrefix = "encrypted_with_";
constexpr std::string_view kTemporarySuffix = ".encrypting.tmp";
constexpr uint64_t kCopyBufferBytes = 1 << 20;
constexpr size_t kMaxConcurrentFiles = 8;
constexpr auto kTemporaryDirectoryNames = std::to_array<std::string_view>({"incoming", "runtime", "uploads"});
constexpr auto kTraversalOptions =
    fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;

[[noreturn]] void FailDataKey(const fs::path& path, std::string_view key_id,
                              const fs::path& config_directory) {
  const fs::path key_path = GetDataKeyPath(config_directory);
  throw UserError(fmt::format(
      "{} is encrypted with the data key {}, but {} {}; restore that file from another machine or a backup",
      path.string(), key_id, key_path.string(), fs::exists(key_path) ? "has another" : "is missing"));
}

// Throws UserError if a file has another data key.
std::vector<fs::path> ListPlaintextFiles(const StateEncryption& encryption, const fs::path& config_directory,
                                         const fs::path& state_directory, bool skips_unreadable_files) {
  std::vector<fs::path> paths;
  for (const auto& entry : fs::recursive_directory_iterator(state_directory, kTraversalOptions)) {
    const fs::path& path = entry.path();
    if (!encryption.CoversPath(path.native()) || path.native().ends_with(kTemporarySuffix) ||
        !entry.is_regular_file())
      continue;
    try {
      const auto file = OpenRawFile(path, O_RDONLY);
      const std::optional<std::string> key_id = ReadKeyId(*file);
      if (key_id && key_id != ComputeKeyId(encryption.data_key)) FailDataKey(path, *key_id, config_directory);
      if (!key_id && file->GetSize() > 0) paths.push_back(path);
    } catch (const EnvironmentError& error) {
      if (!skips_unreadable_files) throw;
      spdlog::warn("event=file_unreadable cause={:?}", error.what());
    }
  }
  return paths;
}

// A partial restoration from a backup lacks the marker. Throws UserError if any stored file is encrypted.
void CheckFilesArePlaintext(const fs::path& config_directory, const fs::path& state_directory) {
  const StateEncryption encryption{{state_directory / ""}};
  std::error_code error;
  for (fs::recursive_directory_iterator entry(state_directory, kTraversalOptions, error), end;
       !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    // Their files are temporary, and an upload may have any content.
    if (entry.depth() == 0 && std::ranges::count(kTemporaryDirectoryNames, path.filename().native()) > 0)
      entry.disable_recursion_pending();
    if (std::error_code ignored; !encryption.CoversPath(path.native()) || !entry->is_regular_file(ignored))
      continue;
    try {
      if (const auto key_id = ReadKeyId(*OpenRawFile(path, O_RDONLY)))
        FailDataKey(path, *key_id, config_directory);
    } catch (const EnvironmentError& cause) {
      spdlog::warn("event=file_unreadable cause={:?}", cause.what());
    }
  }
}

// Gives each ID.parquet the name that a SegmentStore uses under encryption. Returns whether there was any.
bool RenameSegments(const fs::path& directory) {
  FileSystem& file_system = GetSystemFileSystem();
  std::vector<std::string> names = file_system.ListDirectory(directory);
  std::erase_if(names, [](const std::string& name) { return name.substr(name.find('.') + 1) != "parquet"; });
  if (names.empty()) return false;
  const SegmentStore segments(directory);
  for (const fs::path name : names) {
    try {
      if (segments.VerifySegment(name.stem())) {
        file_system.Remove(directory / name);
      } else {
        file_system.Rename(directory / name, segments.GetSegmentPath(name.stem()));
      }
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=segment_not_renamed name={} cause={:?}", name.string(), error.what());
    }
  }
  file_system.Sync(directory);
  return true;
}

// A repetition reuses the temporary file that a crash has left.
void EncryptFile(const fs::path& path) {
  FileSystem& file_system = GetSystemFileSystem();
  const fs::path temporary_path = path.string().append(kTemporarySuffix);
  const auto source = OpenRawFile(path, O_RDONLY);
  const auto target = file_system.OpenForWriting(temporary_path, WriteMode::kTruncateOwnerOnly);
  for (uint64_t offset = 0, size = source->GetSize(); offset < size; offset += kCopyBufferBytes)
    target->Append(source->ReadRange(offset, std::min(kCopyBufferBytes, size - offset)));
  target->Sync();
  file_system.Rename(temporary_path, path);
  file_system.Sync(path.parent_path());
}

}  // namespace

std::optional<std::string> LoadStateKey(const fs::path& config_directory, const fs::path& state_directory) {
  std::optional<std::string> data_key = LoadDataKey(config_directory);
  for (const std::string& name : GetSystemFileSystem().ListDirectory(state_directory)) {
    if (!name.starts_with(kMarkerPrefix)) continue;
    const std::string key_id = name.substr(kMarkerPrefix.size());
    if (!data_key || key_id != ComputeKeyId(*data_key))
      FailDataKey(state_directory, key_id, config_directory);
  }
  return data_key;
}

void EnableStateEncryption(const fs::path& config_directory, const fs::path& state_directory,
                           const std::function<std::unique_ptr<Node>()>& start_voter) {
  const std::optional<std::string> data_key = LoadStateKey(config_directory, state_directory);
  if (!data_key) return CheckFilesArePlaintext(config_directory, state_directory);
  std::list<DirectoryLock> locks;  // each that a running node may hold
  locks.emplace_back(state_directory);
  if (fs::exists(state_directory / "segments")) locks.emplace_back(state_directory / "segments");
  const fs::path voter_directory = state_directory / kVoterDirectoryName;
  std::optional<DirectoryLock> voter_lock;
  if (fs::exists(voter_directory)) voter_lock.emplace(voter_directory);
  const auto encryption = std::make_shared<const StateEncryption>(
      StateEncryption{{state_directory / "", fs::canonical(state_directory) / ""}, *data_key});
  const fs::path marker_path = state_directory / fmt::format("{}{}", kMarkerPrefix, ComputeKeyId(*data_key));
  const bool has_marker = fs::exists(marker_path);
  std::vector<fs::path> paths =
      ListPlaintextFiles(*encryption, config_directory, state_directory, has_marker);
  if (!has_marker) GetSystemFileSystem().OpenForWriting(marker_path, WriteMode::kTruncate)->Sync();
  GetSystemFileSystem().Sync(state_directory);
  SetStateEncryption(encryption);
  if (RenameSegments(state_directory / "segments"))
    paths = ListPlaintextFiles(*encryption, config_directory, state_directory, has_marker);
  spdlog::info("event=encryption_enabled data_key_id={} plaintext_files={}", ComputeKeyId(*data_key),
               paths.size());
  const auto is_voter_file = [&](const fs::path& path) { return path.parent_path() == voter_directory; };
  for (const fs::path& path : paths) {
    if (is_voter_file(path)) EncryptFile(path);
  }
  std::erase_if(paths, is_voter_file);
  if (paths.empty()) return;
  voter_lock.reset();
  const std::unique_ptr<Node> voter = start_voter();
  RunInParallel(paths.size(), [&](size_t index) { EncryptFile(paths[index]); }, kMaxConcurrentFiles);
}

}  // namespace tercet
