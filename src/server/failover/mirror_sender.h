// Copies the active coordinator's durable writes to the passive one, synchronously.
//
// A write returns once the passive coordinator has synced it, or a majority of the voters has stored that the
// mirror is not current, which bars it from elections. A superseded coordinator achieves neither, whatever
// its clock says, so it acknowledges nothing that its successor lacks.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "server/failover/election.h"

namespace tercet {

// Thread-safe; it lasts for one term. The Copy methods throw only once that has ended.
class MirrorSender {
 public:
  // Calls its argument with the log's store, under the lock that the log's writes hold.
  using LogReader = std::function<void(const std::function<void(const LogStore&)>&)>;

  MirrorSender(Election& election, Leadership& leadership, std::filesystem::path state_directory);

  // Runs `change`, which replaces, extends or removes the file `path`, and copies the result. No later write
  // overtakes it, not even one of a thread that has read the file.
  void CopyFileChange(const std::filesystem::path& path, bool is_append, const std::function<void()>& change);
  // A LogStore::WriteObserver.
  void CopyLogUpdate(const LogStore& store, uint64_t kept_index);
  // Until `stop_token` stops: checks the session, and makes the mirror current whenever it is not.
  void MaintainMirror(const LogReader& read_log, const std::stop_token& stop_token);
  // A line for `tercet doctor`. Throws EnvironmentError with the cause if no takeover is possible now.
  std::string CheckTakeover();

 private:
  struct Session {
    std::string id;
    std::set<std::string> pending_paths;         // that the initial copy has yet to compare
    std::map<std::string, uint64_t> file_sizes;  // at the mirror
    uint64_t log_index = 0;                      // up to which the two logs are equal
    bool is_log_copied = false;
    bool is_encrypted = false;
    bool is_current = false;
  };

  void CopyState(const LogReader& read_log, const std::stop_token& stop_token);
  // The rest requires mutex_. This one runs `send` if a session is open, and returns whether it succeeded.
  // Otherwise the session ends, and the voters learn of it.
  bool SendInSession(const std::function<void(Session&)>& send);
  bool CheckSession();
  void SendFile(Session& session, const std::string& path, bool is_append);
  void SendLog(Session& session, const LogStore& store);
  CallOptions GetCallOptions(uint64_t byte_count) const;

  Election& election_;
  Leadership& leadership_;
  Transport& transport_;
  const Endpoint endpoint_;
  const std::filesystem::path state_directory_;
  std::mutex mutex_;  // locked after the log's
  std::optional<Session> session_;
  std::string failure_;  // why there is no session
};

}  // namespace tercet
