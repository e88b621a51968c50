#include "log/log_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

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

void LogState::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record) {
  for (const auto& [table, groups] : record.equal_versions) {
    for (const std::set<uint64_t>& versions : groups)
      CheckEqualVersions(versions, table, entry.statement.author);
  }
  approvals_.ApplyRecord(entry, record, format_);
  for (const auto& [table, groups] : record.equal_versions) {
    for (const std::set<uint64_t>& versions : groups) MergeEqualVersions(versions);
  }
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

void LogState::ApplyRecord(const LogEntry& entry, BatchRecord record) {
  constexpr size_t kStorageHashLength = 32;
  const std::string& author = entry.statement.author;
  if (record.size_index >= entry.position.index)
    throw UserError(fmt::format("size_index {} does not precede the batch", record.size_index));
  CheckBatchId(author, record);
  if (record.rerun_of.empty() && !record.earlier_policy_hash.empty())
    throw UserError("only a rerun may have an earlier_policy_hash");
  CheckVersions(record.versions, record.GetCompiledPolicyHash());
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

LoggedBatch& LogState::GetBatch(const std::string& batch_id) {
  const auto batch = batches_.find(batch_id);
  if (batch == batches_.end()) throw UserError(fmt::format("there is no batch {}", batch_id));
  return batch->second;
}

uint64_t LogState::GetLastRelevantIndex(const std::string& organization) const {
  const auto index = last_relevant_indexes_.find(organization);
  return index == last_relevant_indexes_.end() ? 0 : index->second;
}

void LogState::RecordPolicyUse(const std::string& policy_hash) {
  if (format_ > 1) later_format_policy_hashes_.insert(policy_hash);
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

std::optional<QueryRun> LogState::FindLatestRun(
    const Approval& approval, const std::function<bool(const QueryRun&)>& is_selected) const {
  std::vector<QueryRun> latest_runs;
  for (const std::string& query_id : approval.query.ListIds()) {
    const auto runs = runs_by_owner_.find({{query_id, approval.recipient}, approval.owner});
    if (runs == runs_by_owner_.end()) continue;
    const auto run = std::find_if(runs->second.rbegin(), runs->second.rend(), [&](const QueryRun& candidate) {
      return CountsAsAnswer(*this, *candidate.batch, candidate.query) && is_selected(candidate);
    });
    if (run != runs->second.rend()) MergeRuns(*this, {*run}, latest_runs);
  }
  return latest_runs.empty() ? std::nullopt : std::optional(latest_runs.back());
}

std::vector<QueryRun> LogState::SelectRuns(const Approval& approval,
                                           const std::function<bool(const QueryRun&)>& is_selected) const {
  std::vector<QueryRun> merged;
  for (const std::string& query_id : approval.query.ListIds()) {
    const auto runs = runs_by_owner_.find({{query_id, approval.recipient}, approval.owner});
    if (runs == runs_by_owner_.end()) continue;
    std::vector<QueryRun> selected_runs;
    std::ranges::copy_if(runs->second, std::back_inserter(selected_runs), is_selected);
    MergeRuns(*this, selected_runs, merged);
  }
  return merged;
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

}  // namespace tercet
