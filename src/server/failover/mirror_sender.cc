#include "server/failover/mirror_sender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/encryption/state_encryption.h"
#include "common/threads.h"
#include "log/record_json.h"
#include "server/failover/file_repair.h"
#include "server/failover/mirrored_files.h"
#include "server/storage/withdrawn_keys.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxChunkBytes = uint64_t{64} << 20;
constexpr uint64_t kMinBytesPerMillisecond = 5000;
const std::string kLedgerRegistryPath = "ledger_registry/version1.value";

bool IsUnreadable(const std::filesystem::path& path) {
  return GetSystemFileSystem().Exists(path) && ComputeFileDigest(path).hash.empty();
}

bool IsWithdrawnKeysPath(const std::filesystem::path& path) {
  return (path.parent_path() == "withdrawn_keys" || path.parent_path() == "former_member_keys") &&
         path.extension() == ".value" && IsIdentifier(path.stem().string());
}

void WriteRepairedFile(const std::filesystem::path& path, const std::string& content) {
  try {
    WriteFileAtomically(path, content, GetSystemFileSystem(), WriteMode::kTruncateOwnerOnly);
    spdlog::warn("event=file_repaired_from_mirror path={}", path.string());
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=file_not_repaired cause={:?}", error.what());
  }
}

}  // namespace

MirrorSender::MirrorSender(Election& election, Leadership& leadership, std::filesystem::path state_directory,
                           std::shared_ptr<EnforcedKeys> enforced_keys)
    : election_(election),
      leadership_(leadership),
      transport_(election.GetTransport()),
      endpoint_(election.GetVoterEndpoint(election.GetPeerIndex())),
      state_directory_(std::move(state_directory)),
      enforced_keys_(std::move(enforced_keys)) {}

CallOptions MirrorSender::GetCallOptions(uint64_t byte_count) const {
  return {
      .timeout = election_.GetCallTimeout() + std::chrono::milliseconds(byte_count / kMinBytesPerMillisecond),
      .stop_token = leadership_.GetEndToken()};
}

// During an exclusion this node restarts without reading the other's version, perhaps from a backup.
void MirrorSender::CheckPeerIsIncluded() {
  if (leadership_.GetRecord().exclusion.voter == election_.GetPeerIndex())
    throw EnvironmentError(fmt::format("voters.{} is catching up", kVoterNames.at(election_.GetPeerIndex())));
}

bool MirrorSender::SendInSession(const std::function<void(Session&)>& send) {
  if (session_) {
    try {
      CheckPeerIsIncluded();
      send(*session_);
      return true;
    } catch (const std::exception& error) {
      const bool was_current = session_->is_current;
      session_.reset();
      failure_ = error.what();
      if (was_current) spdlog::warn("event=mirror_lost cause={:?}", failure_);
    }
  }
  leadership_.SetMirrorCurrent(false);
  return false;
}

bool MirrorSender::CheckSession() {
  return SendInSession([&](const Session& session) {
    CallMethod(transport_, endpoint_, kCheckMirror, session.id, GetCallOptions(0));
  });
}

StateVersion MirrorSender::AllocateVersion() { return {leadership_.GetTerm(), ++write_count_}; }

void MirrorSender::SendWrite(const std::function<void(Session&, const StateVersion&)>& send) {
  const StateVersion version = AllocateVersion();
  const bool is_sent =
      SendInSession([&](Session& session) { send(session, session.is_complete ? version : StateVersion{}); });
  try {
    election_.GetOwnDisk().StoreVersion(version);
  } catch (const EnvironmentError& error) {
    // Unless the mirror has this write, its disk could now pass for the newer one.
    if (!is_sent || !session_.value().is_complete) throw;
    spdlog::debug("event=state_version_not_stored cause={:?}", error.what());
  }
}

std::string MirrorSender::ReadMirroredFile(const Session& session, const std::string& path,
                                           uint64_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) {
    const uint64_t chunk_bytes = std::min(kMaxChunkBytes, byte_count - bytes.size());
    Message request;
    request.header = FileRange{session.id, path, bytes.size(), chunk_bytes};
    bytes += transport_.Call(endpoint_, kReadMirrorFile, std::move(request), GetCallOptions(chunk_bytes))
                 .payload.GetBytes();
  }
  return bytes;
}

bool MirrorSender::RepairOwnLedger(const Session& session, uint64_t copy_bytes) {
  const std::string path(kLedgerFileName);
  const std::filesystem::path own_path = state_directory_ / path;
  if (copy_bytes == 0 || !RepairLedger(own_path, ReadMirroredFile(session, path, copy_bytes))) return false;
  ++ledger_repair_count_;
  spdlog::warn("event=file_repaired_from_mirror path={}", own_path.string());
  return true;
}

void MirrorSender::SendDifferingLedger(Session& session, const FileDigest& copy) {
  const std::string path(kLedgerFileName);
  const std::filesystem::path own_path = state_directory_ / path;
  bool is_repaired = false;
  try {
    is_repaired = RepairOwnLedger(session, copy.byte_count);
  } catch (const EnvironmentError&) {
    if (!IsUnreadable(own_path)) throw;
  }
  if (!IsUnreadable(own_path))
    return SendFile(session, path, is_repaired && ComputeFileDigest(own_path, copy.byte_count) == copy);
  const std::string copy_text = ReadMirroredFile(session, path, copy.byte_count);
  const std::string text = ReadDamagedLedger(own_path, copy_text);
  if (!text.starts_with(copy_text)) {
    throw EnvironmentError(fmt::format(
        "cannot read {}, and the other coordinator's copy has other lines: restart this coordinator",
        own_path.string()));
  }
  for (uint64_t offset = copy_text.size(); offset < text.size(); offset += kMaxChunkBytes)
    SendUpdate({.session_id = session.id, .path = path, .offset = offset},
               text.substr(offset, kMaxChunkBytes));
  spdlog::error("event=unreadable_ledger_mirrored path={}", own_path.string());
  session.file_sizes[path] = text.size();
  SendFile(session, path, /*is_append=*/true);
}

void MirrorSender::SendDifferingFile(Session& session, const std::string& path,
                                     const MirrorInventory& inventory) {
  const std::filesystem::path own_path = state_directory_ / path;
  const FileDigest& copy = inventory.files.at(path);
  if (path == kLedgerFileName) return SendDifferingLedger(session, copy);
  const bool is_missing = !GetSystemFileSystem().Exists(own_path);
  const bool is_copy_intact = inventory.intact_values.contains(path);
  if (IsWithdrawnKeysPath(path) && !IsIntactValue(own_path)) {
    if (is_copy_intact)
      return RestoreWithdrawnKeys(session, path, ReadMirroredFile(session, path, copy.byte_count));
    if (is_missing && enforced_keys_->contains(path))
      return RestoreWithdrawnKeys(session, path, std::nullopt);
  }
  if (is_missing) return SendFile(session, path, /*is_append=*/false);
  if (is_copy_intact && !IsIntactValue(own_path)) {
    session.pending_paths.erase(path);
    WriteRepairedFile(own_path, ReadMirroredFile(session, path, copy.byte_count));
  } else if (ComputeFileDigest(own_path).hash.empty()) {
    // Neither disk has an intact version. An empty file counts as corrupt, as this one does.
    session.pending_paths.erase(path);
    session.file_sizes.erase(path);
    SendUpdate({.session_id = session.id, .path = path}, "");
  } else {
    SendFile(session, path, /*is_append=*/false);
  }
}

void MirrorSender::AddEnforcedKeys(std::string_view directory_name, const std::string& name,
                                   const Organization& keys) {
  if (keys.revoked_certificates.empty() && keys.retired_ca_certificates.empty()) return;
  const std::scoped_lock lock(mutex_);
  Organization& enforced = (*enforced_keys_)[fmt::format("{}/{}.value", directory_name, name)];
  enforced = MergeOrganizations(keys, enforced);
}

void MirrorSender::SetFileKeys(const Federation& federation) {
  const std::scoped_lock lock(mutex_);
  file_keys_ = federation.organizations;
}

void MirrorSender::RestoreWithdrawnKeys(Session& session, const std::filesystem::path& path,
                                        const std::optional<std::string>& copy) {
  const std::string name = path.stem();
  Organization keys;
  if (enforced_keys_->contains(path)) {
    keys = enforced_keys_->at(path);
  } else if (path.parent_path() == "withdrawn_keys" && file_keys_.contains(name)) {
    keys = file_keys_.at(name);
  }
  if (copy) keys = MergeOrganizations(keys, nlohmann::json::parse(DecodeValueFile(*copy)));
  const std::string content = EncodeValueFile(name, FormatWithdrawnKeys(name, keys));
  WriteRepairedFile(state_directory_ / path, content);
  session.pending_paths.erase(path);
  session.file_sizes[path] = content.size();
  if (content != copy) SendUpdate({.session_id = session.id, .path = path}, content);
}

void MirrorSender::SendUpdate(const FileUpdate& update, std::string bytes) {
  const CallOptions options = GetCallOptions(bytes.size());
  Message message{.payload = Payload(std::move(bytes))};
  message.header = update;
  transport_.Call(endpoint_, kMirrorFile, std::move(message), options);
}

void MirrorSender::SendFile(Session& session, const std::string& path, bool is_append,
                            const StateVersion& version) {
  session.pending_paths.erase(path);
  if (!GetSystemFileSystem().Exists(state_directory_ / path)) {
    session.file_sizes.erase(path);
    SendUpdate({.session_id = session.id, .path = path, .is_removal = true, .version = version}, "");
    return;
  }
  const auto file = GetSystemFileSystem().OpenForReading(state_directory_ / path);
  const uint64_t file_size = file->GetSize();
  uint64_t& offset = session.file_sizes[path];
  // The next session repairs the file.
  if (is_append && offset > file_size) throw EnvironmentError(fmt::format("{} has been truncated", path));
  if (!is_append) offset = 0;
  const uint64_t replacement_bytes = offset == 0 ? file_size : 0;
  do {
    const uint64_t byte_count = std::min(kMaxChunkBytes, file_size - offset);
    SendUpdate({.session_id = session.id,
                .path = path,
                .offset = offset,
                .replacement_bytes = replacement_bytes,
                .version = offset + byte_count == file_size ? version : StateVersion{}},
               file->ReadRange(offset, byte_count));
    offset += byte_count;
  } while (offset < file_size);
}

// The initial copy proceeds in chunks. Every later update is one transaction, as it was here.
void MirrorSender::SendLog(Session& session, const LogStore& store, const StateVersion& version) {
  const uint64_t last_index = store.GetLastPosition().index;
  LogUpdate update{
      .session_id = session.id, .kept = store.FindPosition(session.log_index).value(), .version = version};
  uint64_t byte_count = 0;
  while (session.log_index < last_index && (session.is_log_copied || update.entries.empty())) {
    std::vector<LogEntry> entries = store.ReadEntries(session.log_index + 1, last_index);
    if (entries.empty()) throw EnvironmentError("the log's database lacks an entry");
    session.log_index = entries.back().position.index;
    for (LogEntry& entry : entries) {
      byte_count += entry.statement.text.size();
      update.entries.push_back(std::move(entry));
    }
  }
  session.is_log_copied = session.log_index == last_index;
  if (session.is_log_copied) update.metadata = store.GetMetadata();
  CallMethod(transport_, endpoint_, kMirrorLog, update, GetCallOptions(byte_count));
}

void MirrorSender::CopyFileChange(const std::filesystem::path& path, bool is_append,
                                  const std::function<void()>& change) {
  const std::string relative_path = path.lexically_relative(state_directory_);
  if (!IsMirroredPath(relative_path)) return change();
  const std::scoped_lock lock(mutex_);
  change();
  SendWrite([&](Session& session, const StateVersion& version) {
    if (!is_append || !session.pending_paths.contains(relative_path))
      SendFile(session, relative_path, is_append, version);
  });
}

void MirrorSender::CopyLogUpdate(const LogStore& store, uint64_t kept_index) {
  const std::scoped_lock lock(mutex_);
  SendWrite([&](Session& session, const StateVersion& version) {
    session.log_index = std::min(session.log_index, kept_index);
    if (session.is_log_copied) SendLog(session, store, version);
  });
}

// Writes continue meanwhile: each step holds mutex_ for one file, or one chunk of the log.
void MirrorSender::CopyState(const LogReader& read_log, const std::stop_token& stop_token) {
  CheckPeerIsIncluded();
  // The receiver reads all of its files, so only the connection's heartbeats limit the call.
  MirrorInventory inventory =
      CallMethod(transport_, endpoint_, kOpenMirror, leadership_.GetTerm(), {.stop_token = stop_token});
  if (GetStateEncryption() && !inventory.is_encrypted) {
    throw EnvironmentError(
        fmt::format("{} does not encrypt its state: copy encryption/data_key.toml there, and restart",
                    kVoterNames.at(election_.GetPeerIndex())));
  }
  std::set<std::string> paths;
  {
    const std::scoped_lock lock(mutex_);
    paths = ListMirroredPaths(state_directory_);
    for (const auto& [path, digest] : inventory.files) paths.insert(path);
    for (const auto& [path, keys] : *enforced_keys_) paths.insert(path);
    session_ = Session{.id = inventory.session_id, .pending_paths = paths};
  }
  bool is_open = true;
  const auto run_step = [&](const std::function<void(Session&)>& step) {
    const std::scoped_lock lock(mutex_);
    if (stop_token.stop_requested()) session_.reset();
    is_open = SendInSession(step);
  };
  for (const std::string& path : paths) {
    const FileDigest& digest = inventory.files[path];
    // Without the lock, since it reads the file.
    const FileDigest own_digest =
        ComputeFileDigest(state_directory_ / path, path == kLedgerFileName ? digest.byte_count : UINT64_MAX);
    run_step([&](Session& session) {
      if (!session.pending_paths.contains(path)) return;
      session.file_sizes[path] = digest.byte_count;
      if (digest.hash.empty() || own_digest != digest) {
        SendDifferingFile(session, path, inventory);
      } else if (path == kLedgerFileName) {
        SendFile(session, path, /*is_append=*/true);
      } else {
        session.pending_paths.erase(path);
      }
    });
    if (!is_open) return;
  }
  has_compared_files_ = true;
  for (bool is_log_copied = false, is_first = true; is_open && !is_log_copied; is_first = false) {
    read_log([&](const LogStore& store) {
      run_step([&](Session& session) {
        if (is_first && store.FindPosition(inventory.committed.index) == inventory.committed)
          session.log_index = inventory.committed.index;
        SendLog(session, store);
        is_log_copied = session.is_log_copied;
      });
    });
  }
  if (!is_open) return;
  // An empty update of the log carries the version.
  read_log([&](const LogStore& store) {
    run_step([&](Session& session) {
      const StateVersion version = AllocateVersion();
      SendLog(session, store, version);
      session.is_complete = true;
      election_.GetOwnDisk().StoreVersion(version);
    });
  });
  run_step([&](Session& session) {
    leadership_.SetMirrorCurrent(true);
    spdlog::info("event=mirror_current term={} log_index={}", leadership_.GetTerm(), session.log_index);
    session.is_current = true;
  });
}

void MirrorSender::TryCopyState(const LogReader& read_log, const std::stop_token& stop_token) {
  try {
    if (const std::scoped_lock lock(mutex_); CheckSession()) return;
    CopyState(read_log, stop_token);
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    session_.reset();
    failure_ = error.what();
  }
}

void MirrorSender::HandOverTerm(const DiskState& peer_disk, const std::stop_token& stop_token) {
  const DiskState own_disk = election_.GetOwnDisk().GetState();
  if (peer_disk.IsNewerThan(own_disk) || peer_disk.HasSameWrites(own_disk)) {
    leadership_.SetMirrorCurrent(true);
  } else if (own_disk.IsNewerThan(peer_disk) || !leadership_.GetRecord().is_mirror_current) {
    const LogStore store(state_directory_ / "log");
    TryCopyState([&](const auto& read) { read(store); }, stop_token);
  }
  if (leadership_.TryResign()) return;
  CheckPeerIsIncluded();
  const std::scoped_lock lock(mutex_);
  throw EnvironmentError(failure_.empty() ? "no majority renews the lease" : failure_);
}

void MirrorSender::MaintainMirror(const LogReader& read_log, const std::stop_token& stop_token) {
  do {
    TryCopyState(read_log, stop_token);
  } while (SleepFor(election_.GetPollInterval(), stop_token));
}

void MirrorSender::VerifyLedgers() {
  std::unique_lock lock(mutex_);
  if (!CheckSession() || !session_.value().is_current) return;
  const std::string session_id = session_.value().id;
  const std::string ledger_path(kLedgerFileName);
  const uint64_t ledger_bytes = session_.value().file_sizes[ledger_path];
  const auto fetch_digest = [&](const std::string& path, uint64_t max_bytes, uint64_t expected_bytes) {
    const FileRange range{.session_id = session_id, .path = path, .byte_count = max_bytes};
    return CallMethod(transport_, endpoint_, kDigestMirrorFile, range, GetCallOptions(expected_bytes));
  };
  const FileDigest registry = ComputeFileDigest(state_directory_ / kLedgerRegistryPath);
  const bool is_registry_equal =
      registry == fetch_digest(kLedgerRegistryPath, UINT64_MAX, registry.byte_count);
  // Without the lock, since the ledger is large, and writes only append to it.
  lock.unlock();
  const std::filesystem::path own_path = state_directory_ / ledger_path;
  const FileDigest own = ComputeFileDigest(own_path, ledger_bytes);
  const FileDigest copy = fetch_digest(ledger_path, ledger_bytes, ledger_bytes);
  const bool is_ledger_equal = own == copy && own.byte_count == ledger_bytes;
  if (is_registry_equal && is_ledger_equal) return;
  lock.lock();
  if (!session_ || session_->id != session_id) return;
  if (!is_ledger_equal) {
    // A new session would gain nothing while this ledger cannot be read or repaired, so those errors keep the
    // current one.
    const bool is_copy_complete = copy.byte_count == ledger_bytes;  // and may have grown since
    RepairOwnLedger(*session_, is_copy_complete ? session_->file_sizes[ledger_path] : copy.byte_count);
    if (IsUnreadable(own_path)) {
      throw EnvironmentError(
          fmt::format("cannot read {}: stop this coordinator, and replace its disk once {} is active",
                      own_path.string(), kVoterNames.at(election_.GetPeerIndex())));
    }
  }
  SendInSession([&](const Session&) {
    throw EnvironmentError(fmt::format("the two copies of {} differed, and are being repaired",
                                       is_registry_equal ? ledger_path : kLedgerRegistryPath));
  });
}

void MirrorSender::VerifyWithdrawnKeys() {
  const std::scoped_lock lock(mutex_);
  if (!CheckSession() || !session_.value().is_current) return;
  std::set<std::string> paths;
  for (const std::string_view directory_name : {"withdrawn_keys", "former_member_keys"}) {
    for (const std::string& key :
         ChecksummedStore(state_directory_ / directory_name, GetSystemFileSystem()).ListKeys())
      paths.insert(fmt::format("{}/{}.value", directory_name, key));
  }
  for (const auto& [path, byte_count] : session_.value().file_sizes) {
    if (IsWithdrawnKeysPath(path)) paths.insert(path);
  }
  for (const std::string& path : paths) {
    const FileDigest own = ComputeFileDigest(state_directory_ / path);
    const FileRange range{.session_id = session_.value().id, .path = path, .byte_count = UINT64_MAX};
    if (!GetSystemFileSystem().Exists(state_directory_ / path) ||
        own != CallMethod(transport_, endpoint_, kDigestMirrorFile, range, GetCallOptions(own.byte_count))) {
      SendInSession([&](const Session&) {
        throw EnvironmentError(fmt::format("the two copies of {} differed, and are being repaired", path));
      });
      return;
    }
    if (!IsIntactValue(state_directory_ / path)) {
      throw EnvironmentError(
          fmt::format("both copies of {} are damaged: save the current member file of {} at both "
                      "coordinators, delete the damaged file at both, and restart the active one",
                      path, std::filesystem::path(path).stem().string()));
    }
  }
}

std::string MirrorSender::CheckTakeover() {
  election_.CheckVoters();
  VerifyLedgers();
  VerifyWithdrawnKeys();
  const char* passive_name = kVoterNames.at(election_.GetPeerIndex());
  const std::scoped_lock lock(mutex_);
  if (!CheckSession() || !session_.value().is_current) {
    throw EnvironmentError(fmt::format("{} lacks the current state: {}", passive_name,
                                       session_ || failure_.empty() ? "the copy is in progress" : failure_));
  }
  return fmt::format("{} is active in term {}, and {} can take over", kVoterNames.at(election_.GetOwnIndex()),
                     leadership_.GetTerm(), passive_name);
}

}  // namespace tercet
