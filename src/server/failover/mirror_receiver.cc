#include "server/failover/mirror_receiver.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/crypto.h"
#include "common/encryption/state_encryption.h"
#include "server/failover/file_repair.h"
#include "server/failover/mirrored_files.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

fs::path MakeBackupPath(const fs::path& path) {
  return fmt::format("{}.replaced-{}-{}", path.string(), std::time(nullptr),
                     EncodeHex(GenerateRandomBytes(4)));
}

void CheckMirroredPath(const std::string& path) {
  if (!IsMirroredPath(path)) throw UserError(fmt::format("{:?} is not a mirrored file", path));
}

// Syncs the bytes. Offset 0 truncates the file; any other must be its size.
void WriteChunk(const fs::path& path, uint64_t offset, std::string_view bytes) {
  FileSystem& file_system = GetSystemFileSystem();
  if (offset > 0 && file_system.OpenForReading(path)->GetSize() != offset)
    throw EnvironmentError(fmt::format("{} does not end at offset {}", path.string(), offset));
  const auto file =
      file_system.OpenForWriting(path, offset == 0 ? WriteMode::kTruncateOwnerOnly : WriteMode::kAppend);
  file->Append(bytes);
  file->Sync();
}

void SetAside(const fs::path& path) {
  if (!GetSystemFileSystem().Exists(path)) return;
  const fs::path backup_path = MakeBackupPath(path);
  GetSystemFileSystem().Rename(path, backup_path);
  spdlog::warn("event=mirror_file_kept path={}", backup_path.string());
}

}  // namespace

MirrorReceiver::MirrorReceiver(Transport& transport, const Voter& own_voter, DiskStateStore& own_disk,
                               std::filesystem::path state_directory)
    : own_voter_(own_voter), own_disk_(own_disk), state_directory_(std::move(state_directory)) {
  ServeMethod(transport, kOpenMirror, [this](uint64_t term) { return OpenSession(term); });
  ServeMethod(transport, kCheckMirror,
              [this](const std::string& session_id) { const auto lock = LockSession(session_id); });
  ServeMethod(transport, kMirrorLog, [this](const LogUpdate& update) { WriteLog(update); });
  ServeMethod(transport, kDigestMirrorFile, [this](const FileRange& range) {
    CheckMirroredPath(range.path);
    LockSession(range.session_id).unlock();  // writes continue while the file is read
    return ComputeFileDigest(state_directory_ / range.path, range.byte_count);
  });
  transport.RegisterHandler(kMirrorFile, [this](const Request& request) {
    WriteFile(ConvertBody<FileUpdate>(request.header), request.payload.GetBytes());
    return Message{};
  });
  transport.RegisterHandler(kReadMirrorFile, [this](const Request& request) {
    return Message{.payload = Payload(ReadRange(ConvertBody<FileRange>(request.header)))};
  });
}

void MirrorReceiver::SetActive(bool is_active) {
  const std::scoped_lock lock(mutex_);
  is_active_ = is_active;
  log_store_.reset();
}

MirrorInventory MirrorReceiver::OpenSession(uint64_t term) {
  const std::scoped_lock lock(mutex_);
  if (is_active_) throw EnvironmentError("this coordinator has yet to stop its services");
  if (term < own_voter_.PollState().state.promised_term)
    throw EnvironmentError(fmt::format("term {} is obsolete", term));
  session_id_ = EncodeHex(GenerateRandomBytes(16));
  // The copy of the ledger must not be taken for a restored backup.
  GetSystemFileSystem().Remove(state_directory_ / kActivityDirectoryName);
  GetSystemFileSystem().Sync(state_directory_);
  own_disk_.DropUnversionedLedgerLines();
  log_store_.emplace(state_directory_ / "log");  // verifies it
  MirrorInventory inventory{.session_id = session_id_,
                            .committed = log_store_->GetMetadata().certificate.position,
                            .is_encrypted = GetStateEncryption() != nullptr};
  for (const std::string& path : ListMirroredPaths(state_directory_)) {
    inventory.files[path] = ComputeFileDigest(state_directory_ / path);
    if (IsValuePath(path) && IsIntactValue(state_directory_ / path)) inventory.intact_values.insert(path);
  }
  return inventory;
}

std::unique_lock<std::mutex> MirrorReceiver::LockSession(const std::string& session_id) {
  std::unique_lock lock(mutex_);
  if (!log_store_ || session_id != session_id_) throw EnvironmentError("the mirror session has ended");
  return lock;
}

void MirrorReceiver::WriteFile(const FileUpdate& update, std::string_view bytes) {
  CheckMirroredPath(update.path);
  const auto lock = LockSession(update.session_id);
  FileSystem& file_system = GetSystemFileSystem();
  const fs::path path = state_directory_ / update.path;
  if (update.is_removal) {
    if (file_system.Exists(path)) {
      update.path == kLedgerFileName ? SetAside(path) : file_system.Remove(path);
      file_system.Sync(path.parent_path());
    }
  } else if (update.offset == 0 || update.replacement_bytes > 0) {
    ReplaceFile(update, bytes);
  } else {
    WriteChunk(path, update.offset, bytes);
  }
  CompleteUpdate(update.version);
}

void MirrorReceiver::ReplaceFile(const FileUpdate& update, std::string_view bytes) {
  FileSystem& file_system = GetSystemFileSystem();
  const fs::path path = state_directory_ / update.path;
  const fs::path temporary_path = path.string() + ".mirror.tmp";
  file_system.CreateDirectories(path.parent_path());
  try {
    WriteChunk(temporary_path, update.offset, bytes);
  } catch (const EnvironmentError&) {
    file_system.Remove(temporary_path);
    throw;
  }
  if (update.offset + bytes.size() < update.replacement_bytes) return;
  if (update.path == kLedgerFileName) SetAside(path);
  file_system.Rename(temporary_path, path);
  file_system.Sync(path.parent_path());
}

std::string MirrorReceiver::ReadRange(const FileRange& range) {
  CheckMirroredPath(range.path);
  const auto lock = LockSession(range.session_id);
  return GetSystemFileSystem()
      .OpenForReading(state_directory_ / range.path)
      ->ReadRange(range.offset, range.byte_count);
}

void MirrorReceiver::WriteLog(const LogUpdate& update) {
  const auto lock = LockSession(update.session_id);
  if (log_store_.value().FindPosition(update.kept.index) != update.kept)
    throw EnvironmentError(fmt::format("the mirrored log differs at index {}", update.kept.index));
  VerifyChain(update.kept, update.entries);
  if (update.kept.index == 0 && log_store_.value().GetMetadata().certificate.position.index > 0) {
    log_store_.reset();
    SetAside(state_directory_ / "log");
    log_store_.emplace(state_directory_ / "log");
  }
  log_store_.value().WriteUpdate(update.kept.index, update.entries, update.metadata);
  CompleteUpdate(update.version);
}

void MirrorReceiver::CompleteUpdate(const StateVersion& version) {
  version.term == 0 ? own_disk_.RefreshLedgerSize() : own_disk_.StoreVersion(version);
}

}  // namespace tercet
