// The deterministic state machine over the committed entries. Every organization runs its own.
//
// The sequencer orders statements without judging them. An entry that breaks a rule stays in the log and has
// no effect, so of two racing entries the earlier one wins everywhere. The rules do not depend on the
// federation's policy, whose change therefore never reinterprets earlier entries.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "log/approvals.h"
#include "log/definitions.h"
#include "log/delivery_order.h"
#include "log/entry.h"
#include "log/policy_changes.h"
#include "log/records.h"
#include "log/size_records.h"

namespace tercet {

struct LoggedSnapshot {
  std::string owner;
  int64_t unix_time = 0;
  std::shared_ptr<const SnapshotRecord> record;
  bool is_dropped = false;
  uint64_t log_index = 0;  // equal for the snapshots of one delivery
  std::string list_id;     // names its segment list at the owner: the snapshot ID, until a compaction
  std::set<std::string> policy_hashes;  // under which it was validated, or to which it was carried over
  int format = 0;                       // of the log when the snapshot was added
  // Of a public snapshot: the first version of its table part with the same rows. Otherwise its own version.
  uint64_t content_version = 0;
  // Like content_version, and also follows SnapshotRecord::equal_versions, which only its owner can verify.
  uint64_t first_equal_version = 0;
};

// A query's one outcome (I12), or kPending.
struct QueryOutcome {
  enum class Kind { kPending, kRefused, kCommitted, kFailed, kCancelled };

  Kind kind = Kind::kPending;
  std::string message;  // why there is no answer
  // The latest output that each party has confirmed. Three equal attempt IDs commit it.
  std::array<StoredOutput, 3> outputs;
  int64_t confirmation_time = 0;       // the Unix time of the latest confirmation; 0 without any
  std::string late_canceller;          // who cancelled the query after its commit, which ends only a rerun
  bool is_received = false;            // the recipient has logged a receipt or a rerun of the output
  bool is_overflow_confirmed = false;  // by an OverflowConfirmationRecord
  int commit_format = 0;               // of the log when the output was committed

  const std::string& GetAttemptId() const { return outputs[0].attempt_id; }  // requires kCommitted
};

struct LoggedBatch {
  uint64_t log_index = 0;
  std::string submitter;
  std::shared_ptr<const BatchRecord> record;
  std::vector<QueryOutcome> outcomes;  // parallel to record->queries
  int64_t unix_time = 0;
  bool is_purged = false;
  int64_t finish_time = 0;  // the Unix time of the entry that finished it
  int format = 0;           // of the log when the batch was accepted
  // Starts the names of the batch's files. From format 3 on it includes the entry's hash, since a log that
  // was recovered from a shorter copy reuses the lost entries' indexes.
  std::string storage_key;
  std::set<std::string> alias_holders;  // the authors of its BatchAliasRecords
  std::string original_id;              // of a rerun
  std::vector<std::string> rerun_ids;   // of an original, in the log's order
  std::optional<Suspension> suspension;
  uint64_t queue_index = 0;  // of the entry that accepted it, or that last changed `suspension`

  // Whether `organization` has used the ID for this batch, and so cannot use it for another.
  bool IsNamedBy(const std::string& organization) const {
    return submitter == organization || alias_holders.contains(organization);
  }
  std::vector<size_t> ListQueries(QueryOutcome::Kind kind) const;
  bool IsFinished() const { return ListQueries(QueryOutcome::Kind::kPending).empty(); }
  // Whether `query` has a committed output whose recipient may yet find a partition overflow in it.
  bool AwaitsReceipt(size_t query) const;
};

// One query of a batch that a LogState holds.
struct QueryRun {
  const LoggedBatch* batch = nullptr;
  size_t query = 0;

  const BatchQuery& GetQuery() const { return batch->record->queries[query]; }
};

// By one owner's private inputs: the runs of one query that read them, in the order of acceptance.
using RunHistories = std::map<SnapshotVersions, std::vector<QueryRun>>;

// The ID of a batch of `organization` whose chosen `batch_id` another organization had taken. Only
// `organization` can use it.
inline std::string QualifyBatchId(const std::string& batch_id, const std::string& organization) {
  return batch_id + "@" + organization;
}
inline std::string RemoveBatchQualifier(const std::string& batch_id) {
  return batch_id.substr(0, batch_id.find('@'));
}

// Whether `organization` computes, receives or supplies data, and may therefore fail the batch's queries.
bool IsParticipant(const BatchRecord& batch, const ComputingParties& parties,
                   const std::string& organization);

// Not thread-safe.
class LogState {
 public:
  explicit LogState(ComputingParties parties) : parties_(std::move(parties)), policy_changes_(parties_) {}
  LogState(const LogState&) = delete;
  LogState& operator=(const LogState&) = delete;

  // Applies the entry after GetIndex(). Throws EnvironmentError, and changes nothing, if it cannot be parsed.
  void ApplyEntry(const LogEntry& entry);
  uint64_t GetIndex() const { return index_; }
  // The highest record format so far. The rules that a format introduces apply to all later entries.
  int GetFormat() const { return format_; }
  // Why an applied statement had no effect; std::nullopt if it took effect.
  const std::optional<std::string>& GetRejection(const std::string& statement_id) const;

  // By version, dropped ones included.
  const std::map<uint64_t, LoggedSnapshot>& GetSnapshots() const { return snapshots_; }
  std::optional<uint64_t> FindSnapshotVersion(const std::string& owner, const std::string& snapshot_id) const;
  bool IsSnapshotDropped(const std::string& owner, const std::string& snapshot_id) const;
  // The ID of an unfinished batch that reads the snapshot.
  std::optional<std::string> FindPinningBatch(uint64_t version) const;
  // The ID of a batch whose possible rerun would read the snapshot. That prevents its pruning, not its drop.
  std::optional<std::string> FindUnreceivedReader(uint64_t version) const;
  // The versions that any owner's approval requires now under `policy_hash`, or may yet be carried over to
  // require, and those that the rerun of an approved batch may yet read. They can still be dropped.
  std::set<uint64_t> ListVersionsPinnedByApprovals(const std::string& policy_hash) const;
  // Of each table part, the last snapshot in its DeliveryOrder, or the one for `business_date`, if it is
  // valid under `policy_hash`. An invalid one that HasRevertedPolicy is skipped.
  SnapshotVersions GetLatestVersions(const std::string& policy_hash,
                                     const std::string& business_date = "") const;
  // The snapshots that follow `version`, which is not dropped, in its DeliveryOrder. Format 2 omits the
  // pruned ones, and sorts only between snapshots without a date.
  std::vector<uint64_t> ListSuccessors(uint64_t version, int format = kRecordFormat) const;
  // Throws UserError unless each version exists, is not dropped, and has its table, owner and policy.
  void CheckVersions(const SnapshotVersions& versions, const std::string& policy_hash) const;

  // The date of the last delivery for `business_date` or an earlier date, if that delivery has been pruned.
  std::optional<std::string> FindPrunedDate(const std::string& table, const std::string& owner,
                                            const std::string& business_date) const;
  // Requires that the table part has had a snapshot.
  const DeliveryOrder& GetDeliveryOrder(const std::string& table, const std::string& owner) const {
    return delivery_orders_.at({table, owner});
  }

  const SizeRecords& GetSizeRecords() const { return size_records_; }
  const Approvals& GetApprovals() const { return approvals_; }
  // The owners of the private tables that `query` reads.
  std::set<std::string> ListOwners(const BatchRecord& batch, const BatchQuery& query) const;
  // The runs of the approved query, in any layout, that have an answer or may yet get one, and that read the
  // same snapshots of the approving owner as `query` does in `batch`. In the order of acceptance.
  std::vector<QueryRun> ListRuns(const Approval& approval, const BatchRecord& batch,
                                 const BatchQuery& query) const;
  // The last of them, on any snapshots of that owner, that passes `is_selected`.
  std::optional<QueryRun> FindLatestRun(const Approval& approval,
                                        const std::function<bool(const QueryRun&)>& is_selected) const;
  // All of those that pass `is_selected`, in the order of acceptance.
  std::vector<QueryRun> SelectRuns(const Approval& approval,
                                   const std::function<bool(const QueryRun&)>& is_selected) const;
  // ListRuns for all inputs of all owners.
  RunHistories ListRunHistories(const ApprovedQuery& query, const std::string& recipient) const;
  // The seed that the next batch should use; std::nullopt if its submitter should draw one.
  std::optional<uint64_t> GetHashSeed() const { return hash_seed_; }
  bool HasRetiredHashSeed() const { return !retired_seeds_.empty(); }
  bool IsHashSeedRetired(uint64_t hash_seed) const { return retired_seeds_.contains(hash_seed); }

  const std::map<std::string, LoggedBatch>& GetBatches() const { return batches_; }  // by ID
  // In the order of acceptance.
  const std::vector<const LoggedBatch*>& GetBatchSequence() const { return batch_sequence_; }
  const std::set<std::string>& GetUnfinishedBatchIds() const { return unfinished_batch_ids_; }
  // The batches with a query that AwaitsReceipt.
  const std::set<std::string>& GetUnreceivedBatchIds() const { return unreceived_batch_ids_; }
  // Of the last entry that `organization` made, or that changed a batch for it or on its snapshots; else 0.
  uint64_t GetLastRelevantIndex(const std::string& organization) const;
  // Of all batches.
  const std::set<std::string>& GetRecipients() const { return recipients_; }
  uint64_t GetLastBatchIndex() const { return last_batch_index_; }
  // The storage keys of the purged batches.
  const std::set<std::string>& GetPurgedKeys() const { return purged_keys_; }
  const std::optional<PartyReplacement>& GetReplacement() const { return replacement_; }
  // For the entries that follow.
  void SetParties(const ComputingParties& parties);
  const PolicyChanges& GetPolicyChanges() const { return policy_changes_; }
  const LoggedDefinitions& GetDefinitions(const std::string& organization) const;

 private:
  using SnapshotKey = std::pair<std::string, std::string>;  // owner, snapshot ID
  using RunKey = std::pair<std::string, std::string>;       // query ID, recipient
  using PartKey = std::pair<std::string, std::string>;      // table, owner

  // Each throws UserError before its first change if the record breaks a rule.
  void ApplyRecord(const LogEntry& entry, SnapshotRecord record);
  void ApplyRecord(const LogEntry& entry, DeliveryRecord record);
  void ApplyRecord(const LogEntry& entry, const CompactionRecord& record);
  void ApplyRecord(const LogEntry& entry, const DropRecord& record);
  void ApplyRecord(const LogEntry& entry, const ApprovalRecord& record);
  void ApplyRecord(const LogEntry& entry, const RevocationRecord& record);
  void ApplyRecord(const LogEntry& entry, BatchRecord record);
  void ApplyRecord(const LogEntry& entry, const BatchAliasRecord& record);
  void ApplyRecord(const LogEntry& entry, const OutputRecord& record);
  void ApplyRecord(const LogEntry& entry, const TerminationRecord& record);
  void ApplyRecord(const LogEntry& entry, const OverflowRecord& record);
  void ApplyRecord(const LogEntry& entry, const ReceiptRecord& record);
  void ApplyRecord(const LogEntry& entry, const OverflowConfirmationRecord& record);
  void ApplyRecord(const LogEntry& entry, const SuspensionRecord& record);
  void ApplyRecord(const LogEntry& entry, const PolicyRecord& record);
  void ApplyRecord(const LogEntry& entry, const CarryOverRecord& record);
  void ApplyRecord(const LogEntry& entry, const DepartureRecord& record) {
    policy_changes_.ApplyRecord(entry, record);
  }
  void ApplyRecord(const LogEntry& entry, const PartyReplacement& record);
  void ApplyRecord(const LogEntry& entry, const ReplanRecord& record);
  void ApplyRecord(const LogEntry& entry, const PurgeRecord& record);
  void ApplyRecord(const LogEntry& entry, const DefinitionRecord& record) {
    definitions_[entry.statement.author].ApplyRecord(entry, record);
  }
  void ApplyRecord(const LogEntry& entry, SizeRecord record) {
    size_records_.ApplyRecord(entry, std::move(record));
  }

  // Whether the snapshot has format 1, and no entry of a later format uses its policy. It then supersedes
  // others only under the policies for which it is valid, as all snapshots did in format 1.
  bool HasRevertedPolicy(uint64_t version) const;
  bool CouldBeFormat2Pruning(uint64_t version) const;
  // Throws UserError unless each of `versions` is a private snapshot of that table part.
  void CheckEqualVersions(const std::set<uint64_t>& versions, const std::string& table,
                          const std::string& owner) const;
  // Gives the snapshots whose first_equal_version is in `versions` that of the first of `versions`.
  void MergeEqualVersions(const std::set<uint64_t>& versions);
  void CheckBatchId(const std::string& author, const BatchRecord& record) const;
  QueryOutcome AdmitQuery(const LogEntry& entry, const BatchRecord& record, size_t query) const;
  void CheckConcurrentReruns(const CarryOverRecord& record) const;
  void RecordPolicyUse(const std::string& policy_hash);
  void AddRuns(const LoggedBatch& batch);
  // The snapshots of one table part in the order of format 2.
  std::vector<uint64_t> SortSnapshots(const std::set<uint64_t>& versions) const;
  LoggedBatch& GetBatch(const std::string& batch_id);
  void UpdateUnfinishedBatches(const LogEntry& entry, LoggedBatch& batch);

  ComputingParties parties_;
  std::optional<PartyReplacement> replacement_;
  uint64_t index_ = 0;
  int format_ = 1;
  std::map<std::string, std::optional<std::string>> rejections_;  // by statement ID
  std::map<uint64_t, LoggedSnapshot> snapshots_;
  std::map<SnapshotKey, uint64_t> snapshot_versions_;
  std::set<SnapshotKey> dropped_snapshots_;
  std::map<PartKey, std::set<uint64_t>> live_versions_;
  std::map<PartKey, DeliveryOrder> delivery_orders_;
  std::map<std::pair<PartKey, std::string>, uint64_t> content_versions_;  // by the hash of public rows
  std::set<std::string> later_format_policy_hashes_;  // that entries after format 1 have used
  // By version: the index of the last entry that may have given a retention rule a reason to keep it.
  std::map<uint64_t, uint64_t> retention_indexes_;
  Approvals approvals_;
  PolicyChanges policy_changes_;
  std::map<std::string, LoggedDefinitions> definitions_;  // by organization
  std::set<std::string> purged_keys_;
  SizeRecords size_records_;
  std::map<RunKey, RunHistories> runs_;
  std::map<std::pair<RunKey, std::string>, std::vector<QueryRun>> runs_by_owner_;
  uint64_t last_batch_index_ = 0;
  std::map<std::string, LoggedBatch> batches_;
  std::vector<const LoggedBatch*> batch_sequence_;
  std::set<std::string> unfinished_batch_ids_;
  std::set<std::string> unreceived_batch_ids_;
  std::set<std::string> recipients_;
  std::map<std::string, uint64_t> last_relevant_indexes_;  // by organization
  std::optional<uint64_t> hash_seed_;
  std::set<uint64_t> retired_seeds_;
};

}  // namespace tercet
