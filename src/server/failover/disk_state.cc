#include "server/failover/disk_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <sstream>

#include "common/crypto.h"
#include "common/error.h"
#include "common/random_access_file.h"
#include "server/failover/mirrored_files.h"

namespace tercet {
namespace {

constexpr std::string_view kFileName = "state_version";
constexpr std::string_view kHeader = "tercet state version 1 ";
// More lines than this stem from a time without versions.
constexpr uint64_t kMaxUnversionedLedgerBytes = uint64_t{64} << 10;

// Of a constant length below one sector, so that an overwrite is atomic.
std::string FormatContent(const StateVersion& version, bool is_version_known, bool is_outdated,
                          uint64_t ledger_bytes) {
  const std::string text = fmt::format("{}{:020} {:020} {:d} {:d} {:020} ", kHeader, version.term,
                                       version.write_number, is_version_known, is_outdated, ledger_bytes);
  return fmt::format("{}{}\n", text, ComputeSha256Hex(text));
}

uint64_t ReadFileSize(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t byte_count = std::filesystem::file_size(path, error);
  return error ? 0 : byte_count;
}

// An empty file that tells a lost version from a disk that never had one.
std::filesystem::path GetMarkerPath(const std::filesystem::path& version_path) {
  return version_path.parent_path() / kVoterDirectoryName / "has_state_version";
}

bool IsEmpty(const DiskState& state) {
  return state.is_version_known && state.version == StateVersion{} && state.ledger_bytes == 0;
}

}  // namespace

bool DiskState::IsNewerThan(const DiskState& other) const {
  if (IsEmpty(other) && ledger_bytes > 0) return true;
  return is_version_known && other.is_version_known && version > other.version;
}

bool DiskState::HasSameWrites(const DiskState& other) const {
  return is_version_known && other.is_version_known && version.term > 0 && version == other.version;
}

DiskStateStore::DiskStateStore(const std::filesystem::path& state_directory)
    : path_(state_directory / kFileName), ledger_path_(state_directory / kLedgerFileName) {
  state_.ledger_bytes = ReadFileSize(ledger_path_);
  try {
    if (!GetSystemFileSystem().Exists(path_)) {
      state_.is_version_known = !GetSystemFileSystem().Exists(GetMarkerPath(path_));
      return;
    }
    const std::string content = ReadFile(path_);
    std::istringstream fields(content.starts_with(kHeader) ? content.substr(kHeader.size()) : "");
    StateVersion version;
    bool is_version_known = false;
    bool is_outdated = false;
    uint64_t ledger_bytes = 0;
    fields >> version.term >> version.write_number >> is_version_known >> is_outdated >> ledger_bytes;
    if (content != FormatContent(version, is_version_known, is_outdated, ledger_bytes))
      throw EnvironmentError(fmt::format("{} does not match its checksum", path_.string()));
    state_.version = version;
    state_.is_version_known = is_version_known;
    is_outdated_ = is_outdated;
    versioned_ledger_bytes_ = ledger_bytes;
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=state_version_unknown cause={:?}", error.what());
  }
}

DiskState DiskStateStore::GetState() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

bool DiskStateStore::IsOutdated() const {
  const std::scoped_lock lock(mutex_);
  return is_outdated_;
}

void DiskStateStore::StoreVersion(const StateVersion& version) {
  const std::scoped_lock file_lock(file_mutex_);
  const DiskState state{version, /*is_version_known=*/true, ReadFileSize(ledger_path_)};
  // Writes without versions follow SupersedeFormerStandby, and none of them may be dropped.
  versioned_ledger_bytes_ = version.write_number == 0 ? 0 : state.ledger_bytes;
  {
    const std::scoped_lock lock(mutex_);
    state_ = state;
    is_outdated_ = false;
  }
  WriteFile();
}

void DiskStateStore::CompareWithPeer(const DiskState& peer) {
  const std::scoped_lock file_lock(file_mutex_);
  {
    const std::scoped_lock lock(mutex_);
    const bool is_outdated = peer.IsNewerThan(state_);
    if (std::exchange(is_outdated_, is_outdated) == is_outdated && (is_stored_ || !is_outdated)) return;
    if (is_outdated && is_stored_) {
      spdlog::info("event=state_outdated own_version={}.{} peer_version={}.{}", state_.version.term,
                   state_.version.write_number, peer.version.term, peer.version.write_number);
    }
  }
  WriteFile();
}

void DiskStateStore::RefreshLedgerSize() {
  const uint64_t byte_count = ReadFileSize(ledger_path_);
  const std::scoped_lock lock(mutex_);
  state_.ledger_bytes = byte_count;
}

void DiskStateStore::DropUnversionedLedgerLines() {
  const std::scoped_lock file_lock(file_mutex_);
  const uint64_t byte_count = ReadFileSize(ledger_path_);
  if (versioned_ledger_bytes_ == 0 || byte_count <= versioned_ledger_bytes_ ||
      byte_count > versioned_ledger_bytes_ + kMaxUnversionedLedgerBytes)
    return;
  const auto file = OpenRawFile(ledger_path_, O_RDWR);
  if (file->ReadRange(versioned_ledger_bytes_, 1) != "\n") return;
  file->SetSize(versioned_ledger_bytes_);
  file->Sync();
  RefreshLedgerSize();
}

void DiskStateStore::WriteFile() {
  const DiskState state = GetState();
  const std::string content =
      FormatContent(state.version, state.is_version_known, IsOutdated(), versioned_ledger_bytes_);
  is_stored_ = false;
  if (ReadFileSize(path_) == content.size()) {
    const auto file = OpenRawFile(path_, O_WRONLY);
    file->WriteAt(0, content);
    file->Sync();
  } else {
    WriteFileAtomically(path_, content);
    WriteFileAtomically(GetMarkerPath(path_), "");
  }
  is_stored_ = true;
}

bool HasStateVersion(const std::filesystem::path& state_directory) {
  std::error_code error;
  return std::filesystem::exists(state_directory / kFileName, error);
}

void SupersedeFormerStandby(const std::filesystem::path& state_directory) {
  try {
    DiskStateStore store(state_directory);
    // This disk may be new, or a backup from an earlier term than the standby's. The time exceeds every term.
    store.StoreVersion({.term = std::max<uint64_t>(store.GetState().version.term + 1, std::time(nullptr))});
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=state_version_not_stored cause={:?}", error.what());
  }
}

}  // namespace tercet
