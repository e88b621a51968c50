// Copies the active coordinator's durable writes to the passive one, synchronously.
//
// A write returns once the passive coordinator has synced it, or a majority of the voters has stored that the
// mirror is not current, which bars it from elections. A superseded coordinator achieves neither, whatever
// its clock says, so it acknowledges nothing that its successor lacks.
//
// Each write has a StateVersion, which the passive coordinator stores first. So a passive one with a lower
// version than the active one's lacks a write that may have been acknowledged.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "catalog/federation.h"
#include "server/failover/election.h"

namespace tercet {

// Thread-safe; it lasts for one term. The Copy methods throw once that has ended, or if neither disk
// stores the version.
class MirrorSender {
 public:
  // Calls its argument with the log's store, under the lock that the log's writes hold.
  using LogReader = std::function<void(const std::function<void(const LogStore&)>&)>;

  // The revocations and retired CAs that this process has enforced, by the path of their file.
  using EnforcedKeys = std::map<std::string, Organization>;

  // `enforced_keys` passes from each term's MirrorSender to the next one's.
  MirrorSender(Election& election, Leadership& leadership, std::filesystem::path state_directory,
               std::shared_ptr<EnforcedKeys> enforced_keys = std::make_shared<EnforcedKeys>());

  // Runs `change`, which replaces, extends or removes the file `path`, and copies the result. No later write
  // overtakes it, not even one of a thread that has read the file.
  void CopyFileChange(const std::filesystem::path& path, bool is_append, const std::function<void()>& change);
  // Records the revocations and retired CAs of `keys`, so that the mirror gets them even if the file of
  // `name` in `directory_name` is damaged or missing.
  void AddEnforcedKeys(std::string_view directory_name, const std::string& name, const Organization& keys);
  // Sets the keys that a repair in withdrawn_keys/ adds for an organization without enforced ones.
  void SetFileKeys(const Federation& federation);
  // A LogStore::WriteObserver.
  void CopyLogUpdate(const LogStore& store, uint64_t kept_index);
  // Until `stop_token` stops: checks the session, and makes the mirror current whenever it is not.
  void MaintainMirror(const LogReader& read_log, const std::stop_token& stop_token);
  // For a coordinator whose services do not run, and will not: gives the other one every write that it lacks,
  // and then ends the term. Throws EnvironmentError or UserError with the cause if that is not yet possible.
  void HandOverTerm(const DiskState& peer_disk, const std::stop_token& stop_token);
  // A line for `tercet doctor`. Throws EnvironmentError with the cause if no takeover is possible now.
  std::string CheckTakeover();
  // Whether every file has been compared with the mirror's in this term, and repaired from it if necessary.
  bool HasComparedFiles() const { return has_compared_files_; }
  // How often the mirror has repaired the egress ledger in this term.
  uint64_t GetLedgerRepairCount() const { return ledger_repair_count_; }
  const Election& GetElection() const { return election_; }

 private:
  struct Session {
    std::string id;
    std::set<std::string> pending_paths;         // that the initial copy has yet to compare
    std::map<std::string, uint64_t> file_sizes;  // at the mirror
    uint64_t log_index = 0;                      // up to which the two logs are equal
    bool is_log_copied = false;
    bool is_complete = false;  // the mirror has every write, and its version
    bool is_current = false;   // the voters know that
  };

  void CheckPeerIsIncluded();
  // Ends the session if the two copies of the egress ledger or of its registry differ, so that the next one
  // repairs them. No other node has those files. Throws EnvironmentError instead if this ledger stays
  // unreadable.
  void VerifyLedgers();
  // Likewise for the files of withdrawn keys, which a takeover requires. Throws EnvironmentError if neither
  // copy of one is intact.
  void VerifyWithdrawnKeys();
  void CopyState(const LogReader& read_log, const std::stop_token& stop_token);
  // As CopyState, but a failure ends the session instead of throwing.
  void TryCopyState(const LogReader& read_log, const std::stop_token& stop_token);
  // The rest requires mutex_. This one runs `send` if a session is open, and returns whether it succeeded.
  // Otherwise the session ends, and the voters learn of it.
  bool SendInSession(const std::function<void(Session&)>& send);
  bool CheckSession();
  // As SendInSession, and then stores the write's version. `send` gets that version if the mirror is
  // complete.
  void SendWrite(const std::function<void(Session&, const StateVersion&)>& send);
  StateVersion AllocateVersion();
  // Repairs the own ledger from `copy`, and sends what differs. If a block stays unreadable, the mirror gets
  // the rest, since otherwise no takeover would be possible.
  void SendDifferingLedger(Session& session, const FileDigest& copy);
  // RepairLedger with the first `copy_bytes` of the mirror's ledger.
  bool RepairOwnLedger(const Session& session, uint64_t copy_bytes);
  // A step of the initial copy. If only the passive coordinator's file is intact, it repairs this one's.
  void SendDifferingFile(Session& session, const std::string& path, const MirrorInventory& inventory);
  // For a file of withdrawn keys that is damaged or missing here. Gives both disks the union of the enforced
  // keys and the mirror's `copy`, which may predate a revocation. The mirror gets it even if this disk fails.
  void RestoreWithdrawnKeys(Session& session, const std::filesystem::path& path,
                            const std::optional<std::string>& copy);
  void SendFile(Session& session, const std::string& path, bool is_append, const StateVersion& version = {});
  std::string ReadMirroredFile(const Session& session, const std::string& path, uint64_t byte_count);
  void SendUpdate(const FileUpdate& update, std::string bytes);
  void SendLog(Session& session, const LogStore& store, const StateVersion& version = {});
  CallOptions GetCallOptions(uint64_t byte_count) const;

  Election& election_;
  Leadership& leadership_;
  Transport& transport_;
  const Endpoint endpoint_;
  const std::filesystem::path state_directory_;
  std::atomic<bool> has_compared_files_ = false;
  std::atomic<uint64_t> ledger_repair_count_ = 0;
  std::mutex mutex_;  // locked after the log's
  std::optional<Session> session_;
  const std::shared_ptr<EnforcedKeys> enforced_keys_;
  std::map<std::string, Organization> file_keys_;  // by name
  uint64_t write_count_ = 0;
  std::string failure_;  // why there is no session
};

}  // namespace tercet
