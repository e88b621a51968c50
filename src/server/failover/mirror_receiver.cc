#include "server/failover/mirror_receiver.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "common/encryption/state_encryption.h"
#include "server/failover/mirrored_files.h"

namespace tercet {

MirrorReceiver::MirrorReceiver(Transport& transport, const Voter& own_voter,
                               std::filesystem::path state_directory)
    : own_voter_(own_voter), state_directory_(std::move(state_directory)) {
  ServeMethod(transport, kOpenMirror, [this](uint64_t term) { return OpenSession(term); });
  ServeMethod(transport, kCheckMirror,
              [this](const std::string& session_id) { const auto lock = LockSession(session_id); });
  ServeMethod(transport, kMirrorLog, [this](const LogUpdate& update) { WriteLog(update); });
  transport.RegisterHandler(kMirrorFile, [this](const Request& request) {
    WriteFile(ConvertBody<FileUpdate>(request.header), request.payload.GetBytes());
    return Message{};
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
  if (!log_store_) log_store_.emplace(state_directory_ / "log");
  MirrorInventory inventory{.session_id = session_id_,
                            .committed = log_store_->GetMetadata().certificate.position,
                            .is_encrypted = GetStateEncryption() != nullptr};
  for (const std::string& path : ListMirroredPaths(state_directory_))
    inventory.files[path] = ComputeFileDigest(state_directory_ / path);
  return inventory;
}

std::unique_lock<std::mutex> MirrorReceiver::LockSession(const std::string& session_id) {
  std::unique_lock lock(mutex_);
  if (!log_store_ || session_id != session_id_) throw EnvironmentError("the mirror session has ended");
  return lock;
}

void MirrorReceiver::WriteFile(const FileUpdate& update, std::string_view bytes) {
  if (!IsMirroredPath(update.path)) throw UserError(fmt::format("{:?} is not a mirrored file", update.path));
  const auto lock = LockSession(update.session_id);
  FileSystem& file_system = GetSystemFileSystem();
  const std::filesystem::path path = state_directory_ / update.path;
  if (update.is_removal) {
    if (!file_system.Exists(path)) return;
    file_system.Remove(path);
    file_system.Sync(path.parent_path());
  } else if (update.offset == 0) {
    WriteFileAtomically(path, bytes, file_system, WriteMode::kTruncateOwnerOnly);
  } else {
    if (file_system.OpenForReading(path)->GetSize() != update.offset)
      throw EnvironmentError(fmt::format("{} does not end at offset {}", update.path, update.offset));
    const auto file = file_system.OpenForWriting(path, WriteMode::kAppend);
    file->Append(bytes);
    file->Sync();
  }
}

void MirrorReceiver::WriteLog(const LogUpdate& update) {
  const auto lock = LockSession(update.session_id);
  LogStore& store = log_store_.value();
  if (store.FindPosition(update.kept.index) != update.kept)
    throw EnvironmentError(fmt::format("the mirrored log differs at index {}", update.kept.index));
  VerifyChain(update.kept, update.entries);
  store.WriteUpdate(update.kept.index, update.entries, update.metadata);
}

}  // namespace tercet
