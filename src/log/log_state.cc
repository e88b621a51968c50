#include "log/log_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <ranges>

#include "common/error.h"
#include "log/approval_rules.h"
#include "log/reruns.h"

namespace tercet {
namespace {

// The sequencer could parse it, so skipping it would give this organization another state than the others.
Record ParseCommittedRecord(const LogEntry& entry, int& format) {
  try {
    return ParseRecord(entry.statement.text, &format);
  } catch (const UserError& error) {
    throw EnvironmentError(
        fmt::format("this program cannot read the committed log entry {} ({}); run the version that wrote "
                    "it, or a later one",
                    entry.position.index, error.what()));
  }
}

// The runs of one batch are not checked against each other.
void CheckOneBindingPerTemplate(const BatchRecord& batch) {
  std::map<std::string, QueryArguments> arguments;
  for (const BatchQuery& query : batch.queries) {
    if (!query.refusal &&
        arguments.emplace(query.template_id, query.arguments).first->second != query.arguments)
      throw UserError(fmt::format("the batch binds the template of {} to two sets of arguments", query.name));
  }
}

// Likewise for the layouts of a template, which one approval covers. Requires that the queries are approved.
void CheckOneBindingPerApproval(const LogState& state, const BatchRecord& batch) {
  std::map<std::string, QueryArguments> arguments;  // by query ID
  for (const BatchQuery& query : batch.queries) {
    if (query.refusal || query.template_id.empty()) continue;
    for (const std::string& owner : state.ListOwners(batch, query)) {
      const Approval* approval = state.GetApprovals().FindApproval(owner, query.template_id, batch.recipient,
                                                                   batch.policy_hash, state.GetFormat());
      if (arguments.emplace(approval->query.query_id, query.arguments).first->second != query.arguments)
        throw UserError(
            fmt::format("the batch binds two layouts of {} to two sets of arguments", query.name));
    }
  }
}

void CheckQueryIndex(const LoggedBatch& batch, size_t query) {
  if (query >= batch.outcomes.size()) {
    throw UserError(fmt::format("batch {} has no query with index {}", batch.record->batch_id, query));
  }
}

// A new snapshot of a table that `owner` publishes changes none of its private rows, so it permits no further
// answer (I7).
SnapshotVersions SelectPrivateInputs(const LogState& state, const BatchRecord& batch, const BatchQuery& query,
                                     const std::string& owner) {
  SnapshotVersions inputs = SelectInputs(batch, query, owner);
  std::erase_if(inputs, [&](const auto& table) {
    // `approve` passes version 0 for a table without a snapshot.
    const auto snapshot = state.GetSnapshots().find(table.second.at(owner));
    return snapshot != state.GetSnapshots().end() && snapshot->second.record->IsPublic();
  });
  return inputs;
}

// Adds those of `runs` that have an answer or may yet get one.
void MergeRuns(const LogState& state, const std::vector<QueryRun>& runs, std::vector<QueryRun>& merged) {
  std::ranges::copy_if(runs, std::back_inserter(merged),
                       [&](const QueryRun& run) { return CountsAsAnswer(state, *run.batch, run.query); });
  std::ranges::stable_sort(merged, {}, [](const QueryRun& run) { return run.batch->log_index; });
}

void EndPendingQuery(QueryOutcome& outcome, const std::string& author,
                     const std::optional<std::string>& failure) {
  if (outcome.kind != QueryOutcome::Kind::kPending) return;
  outcome.kind = failure ? QueryOutcome::Kind::kFailed : QueryOutcome::Kind::kCancelled;
  outcome.message = failure ? fmt::format("{}: {}", author, *failure) : "cancelled by " + author;
}

}  // namespace

bool IsParticipant(const BatchRecord& batch, const ComputingParties& parties,
                   const std::string& organization) {
  return organization == batch.recipient || std::ranges::count(parties, organization) > 0 ||
         std::ranges::any_of(batch.versions,
                             [&](const auto& table) { return table.second.contains(organization); });
}

std::vector<size_t> LoggedBatch::ListQueries(QueryOutcome::Kind kind) const {
  std::vector<size_t> queries;
  for (size_t query = 0; query < outcomes.size(); ++query) {
    if (outcomes[query].kind == kind) queries.push_back(query);
  }
  return queries;
}

bool LoggedBatch::AwaitsReceipt(size_t query) const {
  const QueryOutcome& outcome = outcomes[query];
  return record->is_partitioned && original_id.empty() && !is_purged &&
         outcome.kind == QueryOutcome::Kind::kCommitted && !outcome.is_received &&
         outcome.late_canceller.empty();
}

void LogState::ApplyEntry(const LogEntry& entry) {
  Check(entry.position.index == index_ + 1, "log entries must be applied in order");
  // A repeated statement has no effect: a delayed retry of an approval must not undo its revocation.
  const std::string statement_id = entry.statement.ComputeId();
  if (!rejections_.contains(statement_id)) {
    int format = 0;
    Record record = ParseCommittedRecord(entry, format);
    format_ = std::max(format_, format);
    std::optional<std::string> rejection;
    try {
      const std::set<std::string> policy_hashes = ListUsedPolicies(record);
      for (const std::string& policy_hash : policy_hashes) {
        const auto objection = policy_changes_.FindObjection(entry.statement.author, policy_hash);
        if (objection && format >= 4) throw UserError(*objection);
      }
      std::visit([&]<typename Body>(Body&& body) { ApplyRecord(entry, std::forward<Body>(body)); },
                 std::move(record));
      for (const std::string& policy_hash : policy_hashes) policy_changes_.AdoptFirstPolicy(policy_hash);
    } catch (const UserError& error) {
      rejection = error.what();
    }
    rejections_[statement_id] = std::move(rejection);
    last_relevant_indexes_[entry.statement.author] = entry.position.index;
  }
  ++index_;
}

const std::optional<std::string>& LogState::GetRejection(const std::string& statement_id) const {
  return rejections_.at(statement_id);
}

void LogState::ApplyRecord(const LogEntry& entry, SnapshotRecord record) {
  DeliveryRecord delivery;
  delivery.snapshots.push_back(std::move(record));
  ApplyRecord(entry, std::move(delivery));
}

void LogState::ApplyRecord(const LogEntry& entry, DeliveryRecord record) {
  const std::string& owner = entry.statement.author;
  std::set<std::string> tables;
  for (const SnapshotRecord& snapshot : record.snapshots) {
    if (IsSnapshotDropped(owner, snapshot.snapshot_id))
      throw UserError("the snapshot was dropped or abandoned; add it again");
    if (FindSnapshotVersion(owner, snapshot.snapshot_id)) return;
    if (!snapshot.business_date.empty()) ParseIsoDate(snapshot.business_date);
    if (snapshots_.contains(snapshot.kept_version) && snapshots_.at(snapshot.kept_version).is_dropped) {
      throw UserError(fmt::format(
          "snapshot {} of table {}, whose rows this one would keep, was dropped; repeat the command",
          snapshot.kept_version, snapshot.table));
    }
    if (!tables.insert(snapshot.table).second)
      throw UserError("the delivery has two snapshots of table " + snapshot.table);
    for (const auto& [version, later] : std::views::reverse(snapshots_)) {
      if (later.log_index <= snapshot.base_index) break;
      if (later.owner != owner || later.record->table != snapshot.table) continue;
      throw UserError(
          fmt::format("snapshot {} of table {} was added at the same time; add this one again if it is newer",
                      version, snapshot.table));
    }
  }
  for (SnapshotRecord& snapshot : record.snapshots) {
    const uint64_t version =
        std::max<uint64_t>(entry.position.index, snapshots_.empty() ? 0 : snapshots_.rbegin()->first + 1);
    snapshot_versions_[{owner, snapshot.snapshot_id}] = version;
    RecordPolicyUse(snapshot.policy_hash);
    live_versions_[{snapshot.table, owner}].insert(version);
    delivery_orders_[{snapshot.table, owner}].AddSnapshot(version, snapshot.business_date);
    const auto shared_record = std::make_shared<const SnapshotRecord>(std::move(snapshot));
    snapshots_[version] = {.owner = owner,
                           .unix_time = entry.unix_time,
                           .record = shared_record,
                           .log_index = entry.position.index,
                           .list_id = shared_record->snapshot_id,
                           .policy_hashes = {shared_record->policy_hash},
                           .format = format_};
  }
}

// All attempts of a batch must read the rows in one order (I11), so a pinned snapshot keeps its segments.
void LogState::ApplyRecord(const LogEntry& entry, const CompactionRecord& record) {
  const std::optional<uint64_t> version = FindSnapshotVersion(entry.statement.author, record.snapshot_id);
  if (!version || IsSnapshotDropped(entry.statement.author, record.list_id))
    throw UserError("the compaction was abandoned");
  if (const auto batch_id = FindPinningBatch(*version);
      batch_id && !(record.is_reversal && record.list_id == record.snapshot_id))
    throw UserError(fmt::format("snapshot {} is pinned by the unfinished batch {}", *version, *batch_id));
  snapshots_.at(*version).list_id = record.list_id;
}

// Format 2 does not mark pruning. It dropped the oldest first, and kept the newest, current and pinned
// snapshots.
bool LogState::CouldBeFormat2Pruning(uint64_t version) const {
  const std::string& owner = snapshots_.at(version).owner;
  const std::string& table = snapshots_.at(version).record->table;
  const std::set<uint64_t>& versions = live_versions_.at({table, owner});
  const uint64_t current_version = SortSnapshots(versions).back();
  const auto is_kept = [&](uint64_t older_version) {
    return older_version == current_version || FindPinningBatch(older_version) ||
           std::ranges::any_of(approvals_.ListApprovals(""), [&](const Approval* approval) {
             return FindVersion(approval->query.required_versions, table, owner) == older_version;
           });
  };
  return version != *versions.rbegin() && version != current_version &&
         std::all_of(versions.begin(), versions.find(version), is_kept);
}

void LogState::ApplyRecord(const LogEntry& entry, const DropRecord& record) {
  if (const auto version = FindSnapshotVersion(entry.statement.author, record.snapshot_id)) {
    if (record.is_abandonment) return;
    if (const auto batch_id = FindPinningBatch(*version)) {
      throw UserError(fmt::format(
          "snapshot {} is pinned by the unfinished batch {}; wait for it or cancel it", *version, *batch_id));
    }
    if (const auto batch_id = FindUnreceivedReader(*version); batch_id && record.is_pruning) {
      throw UserError(
          fmt::format("snapshot {} is pinned until the recipient of batch {} has stored its answers",
                      *version, *batch_id));
    }
    LoggedSnapshot& snapshot = snapshots_.at(*version);
    const PartKey part{snapshot.record->table, snapshot.owner};
    DeliveryOrder& order = delivery_orders_.at(part);
    if (snapshot.is_dropped && (record.is_pruning || format_ < 3)) return;
    if (record.base_index != 0 && retention_indexes_[*version] > record.base_index)
      throw UserError(fmt::format("a drop or an approval has preceded the pruning of snapshot {}", *version));
    if (format_ < 3 ? CouldBeFormat2Pruning(*version) : record.is_pruning) {
      order.PruneSnapshot(*version);
    } else {
      order.RetractSnapshot(*version);
      if (format_ < 3) order.SkipPrunedSnapshots();
      for (const uint64_t other : live_versions_.at(part)) retention_indexes_[other] = entry.position.index;
    }
    snapshot.is_dropped = true;
    live_versions_.at(part).erase(*version);
  }
  dropped_snapshots_.emplace(entry.statement.author, record.snapshot_id);
}

void LogState::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record) {
  approvals_.ApplyRecord(entry, record, format_);
  for (const ApprovedQuery& query : record.queries) {
    for (const auto& [table, parts] : query.required_versions) {
      for (const auto& [owner, version] : parts) retention_indexes_[version] = entry.position.index;
    }
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const RevocationRecord& record) {
  approvals_.ApplyRecord(entry, record, format_);
}

void LogState::CheckBatchId(const std::string& author, const BatchRecord& record) const {
  if (batches_.contains(record.batch_id)) throw UserError(fmt::format("batch {} exists", record.batch_id));
  const std::string name = RemoveBatchQualifier(record.batch_id);
  if (record.batch_id != name && record.batch_id != QualifyBatchId(name, author))
    throw UserError(fmt::format("the batch ID {} belongs to another organization", record.batch_id));
  if (format_ < 3) return;
  if (batches_.contains(QualifyBatchId(name, author)) ||
      (batches_.contains(name) && batches_.at(name).IsNamedBy(author)))
    throw UserError(fmt::format("batch {} exists", name));
  if (name.starts_with(kRerunIdPrefix) == record.rerun_of.empty())
    throw UserError(
        fmt::format("only the ID of a rerun starts with {}; choose another batch ID", kRerunIdPrefix));
}

QueryOutcome LogState::AdmitQuery(const LogEntry& entry, const BatchRecord& record, size_t query) const {
  const BatchQuery& run = record.queries[query];
  QueryOutcome outcome;
  if (!record.rerun_of.empty() && record.rerun_queries.contains(query)) {
    const std::string& canceller = batches_.at(record.rerun_of).outcomes[query].late_canceller;
    if (!canceller.empty()) EndPendingQuery(outcome, canceller, std::nullopt);
    if (run.refusal) EndPendingQuery(outcome, entry.statement.author, run.refusal);
  } else if (run.refusal) {
    outcome = {QueryOutcome::Kind::kRefused, *run.refusal};
  } else if (const auto objections = ListObjections(*this, record, run, entry.unix_time, format_);
             !objections.empty()) {
    const auto& [owner, objection] = *objections.begin();
    throw UserError(fmt::format("{} has not approved query {} {}", owner, run.name, objection));
  }
  return outcome;
}

void LogState::ApplyRecord(const LogEntry& entry, BatchRecord record) {
  constexpr size_t kStorageHashLength = 32;
  const std::string& author = entry.statement.author;
  if (record.size_index >= entry.position.index)
    throw UserError(fmt::format("size_index {} does not precede the batch", record.size_index));
  CheckBatchId(author, record);
  CheckVersions(record.versions, record.policy_hash);
  CheckOneBindingPerTemplate(record);
  if (policy_changes_.IsReplaced(parties_[0], record.policy_hash, format_) &&
      !CanRerunUnderReplacedPolicy(*this, record.rerun_of, record.policy_hash))
    throw UserError("the policy has been replaced");
  if (!record.rerun_of.empty()) CheckRerun(*this, author, record);
  LoggedBatch batch{.log_index = entry.position.index,
                    .submitter = author,
                    .unix_time = entry.unix_time,
                    .storage_key = std::to_string(entry.position.index),
                    .original_id = record.rerun_of,
                    .queue_index = entry.position.index};
  for (size_t query = 0; query < record.queries.size(); ++query)
    batch.outcomes.push_back(AdmitQuery(entry, record, query));
  if (format_ >= 3 && record.rerun_of.empty()) CheckOneBindingPerApproval(*this, record);
  batch.format = format_;
  if (format_ >= 3) {
    batch.storage_key += "-" + entry.position.hash.substr(0, kStorageHashLength);
  } else if (const LoggedBatch* original = FindFormat2Original(*this, author, record)) {
    // Its queries are not listed in `rerun_queries`: the original's stored answers already are their results.
    batch.original_id = original->record->batch_id;
  }
  if (!batch.original_id.empty()) GetBatch(batch.original_id).rerun_ids.push_back(record.batch_id);
  if (!record.rerun_of.empty()) {
    LoggedBatch& original = GetBatch(record.rerun_of);
    for (const size_t query : record.rerun_queries) original.outcomes[query].is_received = true;
    UpdateUnfinishedBatches(entry, original);
  }
  recipients_.insert(record.recipient);
  RecordPolicyUse(record.policy_hash);
  if (!hash_seed_ && !IsHashSeedRetired(record.hash_seed)) hash_seed_ = record.hash_seed;
  batch.record = std::make_shared<const BatchRecord>(std::move(record));
  UpdateUnfinishedBatches(entry, batch);
  last_batch_index_ = batch.log_index;
  batch_sequence_.push_back(&batches_.emplace(batch.record->batch_id, batch).first->second);
  if (batch.record->rerun_of.empty()) AddRuns(*batch_sequence_.back());
}

void LogState::ApplyRecord(const LogEntry& entry, const BatchAliasRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  if (const std::string own_id = QualifyBatchId(record.batch_id, entry.statement.author);
      batches_.contains(own_id))
    throw UserError(fmt::format("batch {} exists", own_id));
  batch.alias_holders.insert(entry.statement.author);
}

void LogState::AddRuns(const LoggedBatch& batch) {
  const BatchRecord& record = *batch.record;
  for (const size_t index : batch.ListQueries(QueryOutcome::Kind::kPending)) {
    const BatchQuery& query = record.queries[index];
    const std::string sql_hash = ComputeApprovalHash(query);
    for (const std::string& owner : ListOwners(record, query)) {
      const Approval& approval =
          *approvals_.FindApproval(owner, sql_hash, record.recipient, record.policy_hash, format_);
      runs_[{approval.query.query_id, record.recipient}][SelectPrivateInputs(*this, record, query, owner)]
          .push_back({&batch, index});
      runs_by_owner_[{{approval.query.query_id, record.recipient}, owner}].push_back({&batch, index});
    }
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const OutputRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  const size_t party = std::ranges::find(parties_, entry.statement.author) - parties_.begin();
  if (party == parties_.size()) throw UserError(entry.statement.author + " is not a computing party");
  for (const StoredOutput& output : record.outputs) {
    CheckQueryIndex(batch, output.query);
    if (output.attempt_id.empty()) throw UserError("an output has no attempt ID");
  }
  for (const StoredOutput& output : record.outputs) {
    QueryOutcome& outcome = batch.outcomes[output.query];
    if (outcome.kind != QueryOutcome::Kind::kPending) continue;
    outcome.outputs[party] = output;
    outcome.confirmation_time = entry.unix_time;
    if (std::ranges::count(outcome.outputs, output.attempt_id, &StoredOutput::attempt_id) == 3) {
      outcome.kind = QueryOutcome::Kind::kCommitted;
      outcome.commit_format = format_;
    }
  }
  UpdateUnfinishedBatches(entry, batch);
}

void LogState::ApplyRecord(const LogEntry& entry, const TerminationRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  const std::string& author = entry.statement.author;
  const bool is_orphaned = format_ >= 3 && policy_changes_.HasLeft(batch.submitter) &&
                           policy_changes_.HasLeft(batch.record->recipient);
  if (!record.failure && author != batch.submitter && author != batch.record->recipient && !is_orphaned) {
    throw UserError(
        fmt::format("only the submitter or the recipient of batch {} may cancel it", record.batch_id));
  }
  if (record.failure && !IsParticipant(*batch.record, parties_, author)) {
    throw UserError(fmt::format("{} takes no part in batch {}", author, record.batch_id));
  }
  for (const size_t query : record.queries) CheckQueryIndex(batch, query);
  for (const size_t query : record.queries) {
    QueryOutcome& outcome = batch.outcomes[query];
    EndPendingQuery(outcome, author, record.failure);
    if (format_ < 3 || record.failure) continue;
    if (outcome.kind == QueryOutcome::Kind::kCommitted) outcome.late_canceller = author;
    for (const std::string& rerun_id : batch.rerun_ids) {
      EndPendingQuery(GetBatch(rerun_id).outcomes[query], author, std::nullopt);
      UpdateUnfinishedBatches(entry, GetBatch(rerun_id));
    }
  }
  UpdateUnfinishedBatches(entry, batch);
}

void LogState::ApplyRecord(const LogEntry& entry, const OverflowRecord& record) {
  const BatchRecord& batch = *GetBatch(record.batch_id).record;
  if (entry.statement.author != batch.recipient)
    throw UserError("only a batch's recipient reports an overflow");
  retired_seeds_.insert(batch.hash_seed);
  if (hash_seed_ == batch.hash_seed) hash_seed_.reset();
}

void LogState::ApplyRecord(const LogEntry& entry, const ReceiptRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  CheckQueryIndex(batch, record.query);
  if (entry.statement.author != batch.record->recipient)
    throw UserError(fmt::format("only the recipient of batch {} logs a receipt", record.batch_id));
  batch.outcomes[record.query].is_received = true;
  UpdateUnfinishedBatches(entry, batch);
}

void LogState::ApplyRecord(const LogEntry& entry, const OverflowConfirmationRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  CheckQueryIndex(batch, record.query);
  const std::string& author = entry.statement.author;
  if (std::ranges::count(parties_, author) == 0 || author == batch.record->recipient)
    throw UserError("only a computing party other than the recipient confirms an overflow");
  QueryOutcome& outcome = batch.outcomes[record.query];
  if (outcome.kind != QueryOutcome::Kind::kCommitted)
    throw UserError(
        fmt::format("query {} of batch {} has no committed output", record.query, record.batch_id));
  outcome.is_overflow_confirmed = true;
}

const LoggedDefinitions& LogState::GetDefinitions(const std::string& organization) const {
  static const LoggedDefinitions kEmpty;
  const auto definitions = definitions_.find(organization);
  return definitions == definitions_.end() ? kEmpty : definitions->second;
}

void LogState::ApplyRecord(const LogEntry& entry, const SuspensionRecord& record) {
  if (entry.statement.author != parties_[0])
    throw UserError(fmt::format("only {} suspends batches", parties_[0]));
  for (const std::string& batch_id : unfinished_batch_ids_) {
    std::optional<Suspension> suspension;
    if (record.suspensions.contains(batch_id)) suspension = record.suspensions.at(batch_id);
    LoggedBatch& batch = GetBatch(batch_id);
    if (std::exchange(batch.suspension, suspension) != suspension) batch.queue_index = entry.position.index;
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const PolicyRecord& record) {
  policy_changes_.ApplyRecord(entry, record, format_);
}

// After its carry-over, an organization does not return to the earlier policy, under which the rerun needs
// it.
void LogState::CheckConcurrentReruns(const CarryOverRecord& record) const {
  for (const std::string& batch_id : unfinished_batch_ids_) {
    const LoggedBatch& batch = batches_.at(batch_id);
    if (batch.record->rerun_of.empty() || !batches_.at(batch.record->rerun_of).record->is_partitioned)
      continue;
    if (batch.log_index > record.base_index && batch.record->policy_hash != record.policy_hash)
      throw UserError(fmt::format("batch {} runs again under the earlier policy", batch.original_id));
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const CarryOverRecord& record) {
  CheckConcurrentReruns(record);
  policy_changes_.ApplyRecord(entry, record);
  RecordPolicyUse(record.policy_hash);
  for (const uint64_t version : record.versions) {
    const auto snapshot = snapshots_.find(version);
    if (snapshot != snapshots_.end() && snapshot->second.owner == entry.statement.author)
      snapshot->second.policy_hashes.insert(record.policy_hash);
  }
  approvals_.ApplyRecord(entry, record);
}

void LogState::ApplyRecord(const LogEntry& entry, const PurgeRecord& record) {
  std::vector<LoggedBatch*> attempts;
  for (const std::string& batch_id : record.batch_ids) {
    LoggedBatch& batch = GetBatch(batch_id);
    if (entry.statement.author != batch.record->recipient)
      throw UserError(fmt::format("only the recipient of batch {} may purge it", batch_id));
    const size_t first_attempt = attempts.size();
    attempts.push_back(&batch);
    if (format_ >= 3) {
      for (const std::string& rerun_id : batch.rerun_ids) attempts.push_back(&GetBatch(rerun_id));
    }
    if (!std::ranges::all_of(attempts | std::views::drop(first_attempt), &LoggedBatch::IsFinished))
      throw UserError(fmt::format("batch {} is running; wait for it or cancel it", batch_id));
  }
  for (LoggedBatch* attempt : attempts) {
    attempt->is_purged = true;
    purged_keys_.insert(attempt->storage_key);
    UpdateUnfinishedBatches(entry, *attempt);
    if (format_ >= 3) continue;
    // The rerun keeps its answers, and so becomes a batch of its own.
    for (const std::string& rerun_id : std::exchange(attempt->rerun_ids, {}))
      GetBatch(rerun_id).original_id.clear();
  }
}

LoggedBatch& LogState::GetBatch(const std::string& batch_id) {
  const auto batch = batches_.find(batch_id);
  if (batch == batches_.end()) throw UserError(fmt::format("there is no batch {}", batch_id));
  return batch->second;
}

void LogState::UpdateUnfinishedBatches(const LogEntry& entry, LoggedBatch& batch) {
  if (batch.finish_time == 0) {
    // The late end of a batch must not show the entries of a later policy to a former member.
    const auto extend_prefix = [&](const std::string& organization) {
      if (!policy_changes_.IsExcluded(organization))
        last_relevant_indexes_[organization] = entry.position.index;
    };
    extend_prefix(batch.record->recipient);
    for (const auto& [table, parts] : batch.record->versions) {
      for (const auto& [owner, version] : parts) extend_prefix(owner);
    }
  }
  if (batch.IsFinished()) {
    if (batch.finish_time == 0) batch.finish_time = entry.unix_time;
    unfinished_batch_ids_.erase(batch.record->batch_id);
  } else {
    unfinished_batch_ids_.insert(batch.record->batch_id);
  }
  unreceived_batch_ids_.erase(batch.record->batch_id);
  for (size_t query = 0; query < batch.outcomes.size(); ++query) {
    if (batch.AwaitsReceipt(query)) unreceived_batch_ids_.insert(batch.record->batch_id);
  }
}

uint64_t LogState::GetLastRelevantIndex(const std::string& organization) const {
  const auto index = last_relevant_indexes_.find(organization);
  return index == last_relevant_indexes_.end() ? 0 : index->second;
}

std::optional<uint64_t> LogState::FindSnapshotVersion(const std::string& owner,
                                                      const std::string& snapshot_id) const {
  const auto version = snapshot_versions_.find({owner, snapshot_id});
  if (version == snapshot_versions_.end()) return std::nullopt;
  return version->second;
}

bool LogState::IsSnapshotDropped(const std::string& owner, const std::string& snapshot_id) const {
  return dropped_snapshots_.contains({owner, snapshot_id});
}

std::optional<std::string> LogState::FindPinningBatch(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  for (const std::string& batch_id : unfinished_batch_ids_) {
    const BatchRecord& batch = *batches_.at(batch_id).record;
    if (FindVersion(batch.versions, snapshot.record->table, snapshot.owner) != version) continue;
    for (const BatchQuery& query : batch.queries) {
      if (!query.refusal && std::ranges::count(query.tables, snapshot.record->table) > 0) return batch_id;
    }
  }
  return std::nullopt;
}

std::optional<std::string> LogState::FindUnreceivedReader(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  for (const std::string& batch_id : unreceived_batch_ids_) {
    const LoggedBatch& batch = batches_.at(batch_id);
    if (snapshot.is_dropped || policy_changes_.HasLeft(batch.record->recipient) ||
        FindVersion(batch.record->versions, snapshot.record->table, snapshot.owner) != version)
      continue;
    for (size_t query = 0; query < batch.outcomes.size(); ++query) {
      if (batch.AwaitsReceipt(query) &&
          std::ranges::count(batch.record->queries[query].tables, snapshot.record->table) > 0)
        return batch_id;
    }
  }
  return std::nullopt;
}

std::vector<uint64_t> LogState::SortSnapshots(const std::set<uint64_t>& versions) const {
  const auto get_date = [&](uint64_t version) -> const std::string& {
    return snapshots_.at(version).record->business_date;
  };
  std::vector<uint64_t> sorted(versions.begin(), versions.end());
  // A snapshot without a date keeps its position.
  for (auto start = sorted.begin(); start != sorted.end();) {
    const auto end =
        std::find_if(start, sorted.end(), [&](uint64_t version) { return get_date(version).empty(); });
    std::ranges::stable_sort(start, end, {}, get_date);
    start = end == sorted.end() ? end : end + 1;
  }
  return sorted;
}

void LogState::RecordPolicyUse(const std::string& policy_hash) {
  if (format_ > 1) later_format_policy_hashes_.insert(policy_hash);
}

bool LogState::HasRevertedPolicy(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  return snapshot.format == 1 && std::ranges::none_of(snapshot.policy_hashes, [&](const std::string& hash) {
           return later_format_policy_hashes_.contains(hash);
         });
}

SnapshotVersions LogState::GetLatestVersions(const std::string& policy_hash,
                                             const std::string& business_date) const {
  SnapshotVersions latest;
  for (const auto& [part, order] : delivery_orders_) {
    std::optional<uint64_t> version =
        business_date.empty() ? order.FindLatestVersion() : order.FindVersionForDate(business_date);
    // Format 1 has no dates, so its snapshots are ordered by version.
    const std::set<uint64_t>& versions = live_versions_.at(part);
    while (version && *version != *versions.begin() && HasRevertedPolicy(*version) &&
           !snapshots_.at(*version).policy_hashes.contains(policy_hash))
      version = *std::prev(versions.find(*version));
    if (version && snapshots_.at(*version).policy_hashes.contains(policy_hash))
      latest[part.first][part.second] = *version;
  }
  return latest;
}

std::vector<uint64_t> LogState::ListSuccessors(uint64_t version, int format) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  if (format >= 3 && !snapshot.is_dropped) {
    std::vector<uint64_t> successors =
        delivery_orders_.at({snapshot.record->table, snapshot.owner}).ListSuccessors(version);
    std::erase_if(successors, [&](uint64_t successor) {
      return HasRevertedPolicy(successor) &&
             !snapshots_.at(successor).policy_hashes.contains(snapshot.record->policy_hash);
    });
    return successors;
  }
  std::vector<uint64_t> sorted = SortSnapshots(live_versions_.at({snapshot.record->table, snapshot.owner}));
  const auto position = std::ranges::find(sorted, version);
  if (position != sorted.end()) sorted.erase(sorted.begin(), position + 1);
  return sorted;
}

void LogState::CheckVersions(const SnapshotVersions& versions, const std::string& policy_hash) const {
  for (const auto& [table, parts] : versions) {
    for (const auto& [owner, version] : parts) {
      const auto found = snapshots_.find(version);
      if (found == snapshots_.end() || found->second.owner != owner || found->second.record->table != table) {
        throw UserError(fmt::format("{} has no snapshot {} of table {}", owner, version, table));
      }
      if (found->second.is_dropped) throw UserError(fmt::format("snapshot {} was dropped", version));
      if (!found->second.policy_hashes.contains(policy_hash)) {
        throw UserError(fmt::format("snapshot {} was validated under another policy", version));
      }
    }
  }
}

std::set<std::string> LogState::ListOwners(const BatchRecord& batch, const BatchQuery& query) const {
  std::set<std::string> owners;
  for (const auto& [table, parts] : SelectInputs(batch, query)) {
    for (const auto& [owner, version] : parts) {
      if (!snapshots_.at(version).record->IsPublic()) owners.insert(owner);
    }
  }
  return owners;
}

std::vector<QueryRun> LogState::ListRuns(const Approval& approval, const BatchRecord& batch,
                                         const BatchQuery& query) const {
  const SnapshotVersions inputs = SelectPrivateInputs(*this, batch, query, approval.owner);
  std::vector<QueryRun> runs;
  for (const std::string& query_id : approval.query.ListIds()) {
    const auto histories = runs_.find({query_id, batch.recipient});
    if (histories != runs_.end() && histories->second.contains(inputs))
      MergeRuns(*this, histories->second.at(inputs), runs);
  }
  return runs;
}

std::optional<QueryRun> LogState::FindLatestRun(const Approval& approval) const {
  std::vector<QueryRun> latest_runs;
  for (const std::string& query_id : approval.query.ListIds()) {
    const auto runs = runs_by_owner_.find({{query_id, approval.recipient}, approval.owner});
    if (runs == runs_by_owner_.end()) continue;
    const auto run = std::find_if(runs->second.rbegin(), runs->second.rend(), [&](const QueryRun& candidate) {
      return CountsAsAnswer(*this, *candidate.batch, candidate.query);
    });
    if (run != runs->second.rend()) MergeRuns(*this, {*run}, latest_runs);
  }
  return latest_runs.empty() ? std::nullopt : std::optional(latest_runs.back());
}

RunHistories LogState::ListRunHistories(const ApprovedQuery& query, const std::string& recipient) const {
  RunHistories merged;
  for (const std::string& query_id : query.ListIds()) {
    const auto histories = runs_.find({query_id, recipient});
    if (histories == runs_.end()) continue;
    for (const auto& [inputs, runs] : histories->second) MergeRuns(*this, runs, merged[inputs]);
  }
  std::erase_if(merged, [](const auto& history) { return history.second.empty(); });
  return merged;
}

std::set<uint64_t> LogState::ListVersionsPinnedByApprovals(const std::string& policy_hash) const {
  std::set<uint64_t> pinned_versions;
  for (const auto& [version, snapshot] : snapshots_) {
    if (FindUnreceivedReader(version)) pinned_versions.insert(version);
  }
  for (const Approval* approval : approvals_.ListApprovals("")) {
    if (approval->is_ended ||
        (approval->policy_hash != policy_hash && policy_changes_.HasLeft(approval->owner)))
      continue;
    std::set<uint64_t> versions;
    for (const auto& [table, parts] : approval->query.required_versions) {
      for (const auto& [owner, version] : parts) versions.insert(version);
    }
    const auto is_live = [&](uint64_t version) {
      return snapshots_.contains(version) && !snapshots_.at(version).is_dropped;
    };
    if (!approval->IsExpiredAt(std::time(nullptr)) && std::ranges::all_of(versions, is_live))
      pinned_versions.merge(versions);
  }
  return pinned_versions;
}

}  // namespace tercet
