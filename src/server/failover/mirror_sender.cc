#include "server/failover/mirror_sender.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/encryption/state_encryption.h"
#include "common/threads.h"
#include "server/failover/mirrored_files.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxChunkBytes = uint64_t{64} << 20;
constexpr uint64_t kMinBytesPerMillisecond = 5000;

}  // namespace

MirrorSender::MirrorSender(Election& election, Leadership& leadership, std::filesystem::path state_directory)
    : election_(election),
      leadership_(leadership),
      transport_(election.GetTransport()),
      endpoint_(election.GetVoterEndpoint(1 - election.GetOwnIndex())),
      state_directory_(std::move(state_directory)) {}

CallOptions MirrorSender::GetCallOptions(uint64_t byte_count) const {
  return {
      .timeout = election_.GetCallTimeout() + std::chrono::milliseconds(byte_count / kMinBytesPerMillisecond),
      .stop_token = leadership_.GetEndToken()};
}

bool MirrorSender::SendInSession(const std::function<void(Session&)>& send) {
  if (session_) {
    try {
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

void MirrorSender::SendFile(Session& session, const std::string& path, bool is_append) {
  const auto send_update = [&](const FileUpdate& update, std::string bytes) {
    const CallOptions options = GetCallOptions(bytes.size());
    Message message{.payload = Payload(std::move(bytes))};
    message.header = update;
    transport_.Call(endpoint_, kMirrorFile, std::move(message), options);
  };
  session.pending_paths.erase(path);
  if (!GetSystemFileSystem().Exists(state_directory_ / path)) {
    session.file_sizes.erase(path);
    send_update({.session_id = session.id, .path = path, .is_removal = true}, "");
    return;
  }
  const auto file = GetSystemFileSystem().OpenForReading(state_directory_ / path);
  const uint64_t file_size = file->GetSize();
  uint64_t& offset = session.file_sizes[path];
  if (!is_append || offset > file_size) offset = 0;
  if (offset > 0 && offset == file_size) return;
  do {
    const uint64_t byte_count = std::min(kMaxChunkBytes, file_size - offset);
    send_update({session.id, path, offset}, file->ReadRange(offset, byte_count));
    offset += byte_count;
  } while (offset < file_size);
}

// The initial copy proceeds in chunks. Every later update is one transaction, as it was here.
void MirrorSender::SendLog(Session& session, const LogStore& store) {
  const uint64_t last_index = store.GetLastPosition().index;
  LogUpdate update{.session_id = session.id, .kept = store.FindPosition(session.log_index).value()};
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
  SendInSession([&](Session& session) {
    if (!is_append || !session.pending_paths.contains(relative_path))
      SendFile(session, relative_path, is_append);
  });
}

void MirrorSender::CopyLogUpdate(const LogStore& store, uint64_t kept_index) {
  const std::scoped_lock lock(mutex_);
  SendInSession([&](Session& session) {
    session.log_index = std::min(session.log_index, kept_index);
    if (session.is_log_copied) SendLog(session, store);
  });
}

// Writes continue meanwhile: each step holds mutex_ for one file, or one chunk of the log.
void MirrorSender::CopyState(const LogReader& read_log, const std::stop_token& stop_token) {
  // The receiver reads all of its files, so only the connection's heartbeats limit the call.
  MirrorInventory inventory =
      CallMethod(transport_, endpoint_, kOpenMirror, leadership_.GetTerm(), {.stop_token = stop_token});
  std::set<std::string> paths;
  {
    const std::scoped_lock lock(mutex_);
    paths = ListMirroredPaths(state_directory_);
    for (const auto& [path, digest] : inventory.files) paths.insert(path);
    session_ =
        Session{.id = inventory.session_id, .pending_paths = paths, .is_encrypted = inventory.is_encrypted};
  }
  bool is_open = true;
  const auto run_step = [&](const std::function<void(Session&)>& step) {
    const std::scoped_lock lock(mutex_);
    if (stop_token.stop_requested()) session_.reset();
    is_open = SendInSession(step);
  };
  for (const std::string& path : paths) {
    const FileDigest& digest = inventory.files[path];
    const bool is_prefix = ComputeFileDigest(state_directory_ / path, digest.byte_count) == digest;
    run_step([&](Session& session) {
      if (!session.pending_paths.contains(path)) return;
      session.file_sizes[path] = digest.byte_count;
      SendFile(session, path, is_prefix);
    });
    if (!is_open) return;
  }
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
  run_step([&](Session& session) {
    leadership_.SetMirrorCurrent(true);
    session.is_current = true;
    spdlog::info("event=mirror_current term={} log_index={}", leadership_.GetTerm(), session.log_index);
  });
}

void MirrorSender::MaintainMirror(const LogReader& read_log, const std::stop_token& stop_token) {
  do {
    try {
      if (const std::scoped_lock lock(mutex_); CheckSession()) continue;
      CopyState(read_log, stop_token);
    } catch (const std::exception& error) {
      const std::scoped_lock lock(mutex_);
      session_.reset();
      failure_ = error.what();
    }
  } while (SleepFor(election_.GetPollInterval(), stop_token));
}

std::string MirrorSender::CheckTakeover() {
  election_.CheckVoters();
  const char* passive_name = kVoterNames.at(1 - election_.GetOwnIndex());
  const std::scoped_lock lock(mutex_);
  if (!CheckSession() || !session_.value().is_current) {
    throw EnvironmentError(fmt::format("{} lacks the current state: {}", passive_name,
                                       session_ || failure_.empty() ? "the copy is in progress" : failure_));
  }
  if (GetStateEncryption() && !session_.value().is_encrypted)
    throw EnvironmentError(fmt::format(
        "{} does not encrypt its state: copy encryption/data_key.toml there, and restart", passive_name));
  return fmt::format("{} is active in term {}, and {} can take over", kVoterNames.at(election_.GetOwnIndex()),
                     leadership_.GetTerm(), passive_name);
}

}  // namespace tercet
