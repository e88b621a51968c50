// The deterministic state machine over the committed entries. Every organization runs its own.
//
// The sequencer orders statements without judging them. An entry that breaks a rule stays in the log and has
// no effect, so of two racing entries the earlier one wins everywhere. The rules do not depend on the
// federation's policy, whose change therefore never reinterprets earlier entries.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

struct LoggedSnapshot {
  std::string owner;
  int64_t unix_time = 0;
  std::shared_ptr<const SnapshotRecord> record;
  bool is_dropped = false;
  uint64_t log_index = 0;  // equal for the snapshots of one delivery
  std::string list_id;     // names its segment list at the owner: the snapshot ID, until a compaction
};

// A query's one outcome (I12), or kPending.
struct QueryOutcome {
  enum class Kind { kPending, kRefused, kCommitted, kFailed, kCancelled };

  Kind kind = Kind::kPending;
  std::string message;  // why there is no answer
  // The latest output that each party has confirmed. Three equal attempt IDs commit it.
  std::array<StoredOutput, 3> outputs;
  int64_t confirmation_time = 0;  // the Unix time of the latest confirmation; 0 without any

  const std::string& GetAttemptId() const { return outputs[0].attempt_id; }  // requires kCommitted
};

struct LoggedBatch {
  uint64_t log_index = 0;
  std::string submitter;
  std::shared_ptr<const BatchRecord> record;
  std::vector<QueryOutcome> outcomes;  // parallel to record->queries

  std::vector<size_t> ListQueries(QueryOutcome::Kind kind) const;
  bool IsFinished() const { return ListQueries(QueryOutcome::Kind::kPending).empty(); }
};

// Whether `organization` computes, receives or supplies data, and may therefore fail the batch's queries.
bool IsParticipant(const BatchRecord& batch, const ComputingParties& parties,
                   const std::string& organization);

// Not thread-safe.
class LogState {
 public:
  explicit LogState(ComputingParties parties) : parties_(std::move(parties)) {}

  // Applies the entry after GetIndex(). Throws EnvironmentError, and changes nothing, if it cannot be parsed.
  void ApplyEntry(const LogEntry& entry);
  uint64_t GetIndex() const { return index_; }
  // Why an applied statement had no effect; std::nullopt if it took effect.
  const std::optional<std::string>& GetRejection(const std::string& statement_id) const;

  // By version, dropped ones included.
  const std::map<uint64_t, LoggedSnapshot>& GetSnapshots() const { return snapshots_; }
  std::optional<uint64_t> FindSnapshotVersion(const std::string& owner, const std::string& snapshot_id) const;
  bool IsSnapshotDropped(const std::string& owner, const std::string& snapshot_id) const;
  // The ID of an unfinished batch that reads the snapshot.
  std::optional<std::string> FindPinningBatch(uint64_t version) const;
  // The versions that any owner's standing approval requires. They can still be dropped.
  std::set<uint64_t> ListVersionsPinnedByApprovals() const;
  // The newest version of each table part that is not dropped and was validated under `policy_hash`.
  SnapshotVersions GetLatestVersions(const std::string& policy_hash) const;
  // Throws UserError unless each version exists, is not dropped, and has its table, owner and policy.
  void CheckVersions(const SnapshotVersions& versions, const std::string& policy_hash) const;

  // The owners of tables that `query` reads whose approval does not cover it in `batch` (I7).
  std::set<std::string> ListMissingApprovals(const BatchRecord& batch, const BatchQuery& query) const;
  // Under any policy, for any versions.
  bool HasApproval(const std::string& owner, const std::string& sql_hash, const std::string& recipient) const;
  // The seed that the next batch should use; std::nullopt if its submitter should draw one.
  std::optional<uint64_t> GetHashSeed() const { return hash_seed_; }
  bool HasRetiredHashSeed() const { return !retired_seeds_.empty(); }
  bool IsHashSeedRetired(uint64_t hash_seed) const { return retired_seeds_.contains(hash_seed); }

  const std::map<std::string, LoggedBatch>& GetBatches() const { return batches_; }  // by ID
  const std::set<std::string>& GetUnfinishedBatchIds() const { return unfinished_batch_ids_; }

 private:
  using SnapshotKey = std::pair<std::string, std::string>;                // owner, snapshot ID
  using ApprovalKey = std::tuple<std::string, std::string, std::string>;  // owner, SQL hash, recipient
  struct Decision {
    uint64_t base_index = 0;
    std::map<std::string, SnapshotVersions>
        required_versions;  // by approved policy; empty after a revocation
  };

  // Each throws UserError before its first change if the record breaks a rule.
  void ApplyRecord(const LogEntry& entry, SnapshotRecord record);
  void ApplyRecord(const LogEntry& entry, DeliveryRecord record);
  void ApplyRecord(const LogEntry& entry, const CompactionRecord& record);
  void ApplyRecord(const LogEntry& entry, const DropRecord& record);
  void ApplyRecord(const LogEntry& entry, const ApprovalRecord& record);
  void ApplyRecord(const LogEntry& entry, const RevocationRecord& record);
  void ApplyRecord(const LogEntry& entry, BatchRecord record);
  void ApplyRecord(const LogEntry& entry, const OutputRecord& record);
  void ApplyRecord(const LogEntry& entry, const TerminationRecord& record);
  void ApplyRecord(const LogEntry& entry, const OverflowRecord& record);

  bool IsApprovedBy(const std::string& owner, const BatchRecord& batch, const std::string& sql_hash) const;
  LoggedBatch& GetBatch(const std::string& batch_id);
  void UpdateUnfinishedBatches(const LoggedBatch& batch);

  ComputingParties parties_;
  uint64_t index_ = 0;
  std::map<std::string, std::optional<std::string>> rejections_;  // by statement ID
  std::map<uint64_t, LoggedSnapshot> snapshots_;
  std::map<SnapshotKey, uint64_t> snapshot_versions_;
  std::set<SnapshotKey> dropped_snapshots_;
  std::map<ApprovalKey, Decision> decisions_;
  std::map<std::string, LoggedBatch> batches_;
  std::set<std::string> unfinished_batch_ids_;
  std::optional<uint64_t> hash_seed_;
  std::set<uint64_t> retired_seeds_;
};

}  // namespace tercet
