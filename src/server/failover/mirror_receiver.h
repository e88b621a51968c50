// Applies the active coordinator's writes to the state directory of the passive one.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "server/failover/voter.h"

namespace tercet {

// Thread-safe. A write is durable before its response. The ledger cannot be repaired from elsewhere, so one
// that is replaced instead of extended is kept under another name, as is a log that loses committed entries.
class MirrorReceiver {
 public:
  // Registers its handlers. `transport` must stop before this object is destroyed.
  MirrorReceiver(Transport& transport, const Voter& own_voter, DiskStateStore& own_disk,
                 std::filesystem::path state_directory);

  // Waits for a write in progress, and ends the session. While `is_active`, this coordinator's own services
  // use the state directory, and no session opens.
  void SetActive(bool is_active);

 private:
  MirrorInventory OpenSession(uint64_t term);
  // Throws EnvironmentError unless that session is open.
  std::unique_lock<std::mutex> LockSession(const std::string& session_id);
  void WriteFile(const FileUpdate& update, std::string_view bytes);
  std::string ReadRange(const FileRange& range);
  void WriteLog(const LogUpdate& update);
  // These require mutex_.
  void ReplaceFile(const FileUpdate& update, std::string_view bytes);
  void CompleteUpdate(const StateVersion& version);

  const Voter& own_voter_;
  DiskStateStore& own_disk_;
  const std::filesystem::path state_directory_;
  std::mutex mutex_;
  bool is_active_ = false;
  std::string session_id_;
  std::optional<LogStore> log_store_;  // during a session
};

}  // namespace tercet
