#include "log/log_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <ranges>

#include "common/error.h"
#include "log/approval_rules.h"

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
      std::visit([&]<typename Body>(Body&& body) { ApplyRecord(entry, std::forward<Body>(body)); },
                 std::move(record));
    } catch (const UserError& error) {
      rejection = error.what();
    }
    rejections_[statement_id] = std::move(rejection);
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
    live_versions_[{snapshot.table, owner}].insert(version);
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
  if (const auto batch_id = FindPinningBatch(*version))
    throw UserError(fmt::format("snapshot {} is pinned by the unfinished batch {}", *version, *batch_id));
  snapshots_.at(*version).list_id = record.list_id;
}

void LogState::ApplyRecord(const LogEntry& entry, const DropRecord& record) {
  if (const auto version = FindSnapshotVersion(entry.statement.author, record.snapshot_id)) {
    if (record.is_abandonment) return;
    if (const auto batch_id = FindPinningBatch(*version)) {
      throw UserError(fmt::format(
          "snapshot {} is pinned by the unfinished batch {}; wait for it or cancel it", *version, *batch_id));
    }
    snapshots_.at(*version).is_dropped = true;
    live_versions_[{snapshots_.at(*version).record->table, entry.statement.author}].erase(*version);
  }
  dropped_snapshots_.emplace(entry.statement.author, record.snapshot_id);
}

void LogState::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record) {
  approvals_.ApplyRecord(entry, record);
}

void LogState::ApplyRecord(const LogEntry& entry, const RevocationRecord& record) {
  approvals_.ApplyRecord(entry, record);
}

void LogState::ApplyRecord(const LogEntry& entry, BatchRecord record) {
  if (record.size_index >= entry.position.index)
    throw UserError(fmt::format("size_index {} does not precede the batch", record.size_index));
  if (batches_.contains(record.batch_id)) throw UserError(fmt::format("batch {} exists", record.batch_id));
  if (const size_t offset = record.batch_id.find('@');
      offset != std::string::npos &&
      record.batch_id != QualifyBatchId(record.batch_id.substr(0, offset), entry.statement.author)) {
    throw UserError(fmt::format("the batch ID {} belongs to another organization", record.batch_id));
  }
  CheckVersions(record.versions, record.policy_hash);
  CheckOneBindingPerTemplate(record);
  if (policy_changes_.IsReplaced(parties_[0], record.policy_hash))
    throw UserError("the policy has been replaced");
  LoggedBatch batch{
      .log_index = entry.position.index, .submitter = entry.statement.author, .unix_time = entry.unix_time};
  for (const BatchQuery& query : record.queries) {
    if (query.refusal) {
      batch.outcomes.push_back({QueryOutcome::Kind::kRefused, *query.refusal});
      continue;
    }
    if (const auto objections = ListObjections(*this, record, query, entry.unix_time); !objections.empty()) {
      const auto& [owner, objection] = *objections.begin();
      throw UserError(fmt::format("{} has not approved query {} {}", owner, query.name, objection));
    }
    batch.outcomes.emplace_back();
  }
  if (!hash_seed_ && !IsHashSeedRetired(record.hash_seed)) hash_seed_ = record.hash_seed;
  batch.record = std::make_shared<const BatchRecord>(std::move(record));
  UpdateUnfinishedBatches(batch);
  last_batch_index_ = batch.log_index;
  batch_sequence_.push_back(&batches_.emplace(batch.record->batch_id, batch).first->second);
  AddRuns(*batch_sequence_.back());
}

void LogState::AddRuns(const LoggedBatch& batch) {
  const BatchRecord& record = *batch.record;
  for (const size_t index : batch.ListQueries(QueryOutcome::Kind::kPending)) {
    const BatchQuery& query = record.queries[index];
    const std::string sql_hash = ComputeApprovalHash(query);
    for (const std::string& owner : ListOwners(record, query)) {
      const Approval& approval =
          *approvals_.FindApproval(owner, sql_hash, record.recipient, record.policy_hash);
      runs_[{approval.query.query_id, record.recipient, SelectPrivateInputs(*this, record, query, owner)}]
          .push_back({&batch, index});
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
    }
  }
  UpdateUnfinishedBatches(batch);
}

void LogState::ApplyRecord(const LogEntry& entry, const TerminationRecord& record) {
  LoggedBatch& batch = GetBatch(record.batch_id);
  const std::string& author = entry.statement.author;
  if (!record.failure && author != batch.submitter && author != batch.record->recipient) {
    throw UserError(
        fmt::format("only the submitter or the recipient of batch {} may cancel it", record.batch_id));
  }
  if (record.failure && !IsParticipant(*batch.record, parties_, author)) {
    throw UserError(fmt::format("{} takes no part in batch {}", author, record.batch_id));
  }
  for (const size_t query : record.queries) CheckQueryIndex(batch, query);
  for (const size_t query : record.queries) {
    QueryOutcome& outcome = batch.outcomes[query];
    if (outcome.kind != QueryOutcome::Kind::kPending) continue;
    outcome.kind = record.failure ? QueryOutcome::Kind::kFailed : QueryOutcome::Kind::kCancelled;
    outcome.message =
        record.failure ? fmt::format("{}: {}", author, *record.failure) : "cancelled by " + author;
  }
  UpdateUnfinishedBatches(batch);
}

void LogState::ApplyRecord(const LogEntry& entry, const OverflowRecord& record) {
  const BatchRecord& batch = *GetBatch(record.batch_id).record;
  if (entry.statement.author != batch.recipient)
    throw UserError("only a batch's recipient reports an overflow");
  retired_seeds_.insert(batch.hash_seed);
  if (hash_seed_ == batch.hash_seed) hash_seed_.reset();
}

void LogState::ApplyRecord(const LogEntry& entry, const PolicyRecord& record) {
  policy_changes_.ApplyRecord(entry, record);
}

void LogState::ApplyRecord(const LogEntry& entry, const CarryOverRecord& record) {
  for (const uint64_t version : record.versions) {
    const auto snapshot = snapshots_.find(version);
    if (snapshot != snapshots_.end() && snapshot->second.owner == entry.statement.author)
      snapshot->second.policy_hashes.insert(record.policy_hash);
  }
  approvals_.ApplyRecord(entry, record);
  policy_changes_.CompleteCarryOver(entry.statement.author, record.policy_hash);
}

void LogState::ApplyRecord(const LogEntry& entry, const PurgeRecord& record) {
  for (const std::string& batch_id : record.batch_ids) {
    const LoggedBatch& batch = GetBatch(batch_id);
    if (entry.statement.author != batch.record->recipient)
      throw UserError(fmt::format("only the recipient of batch {} may purge it", batch_id));
    if (!batch.IsFinished())
      throw UserError(fmt::format("batch {} is running; wait for it or cancel it", batch_id));
  }
  for (const std::string& batch_id : record.batch_ids) {
    GetBatch(batch_id).is_purged = true;
    purged_indexes_.insert(GetBatch(batch_id).log_index);
  }
}

LoggedBatch& LogState::GetBatch(const std::string& batch_id) {
  const auto batch = batches_.find(batch_id);
  if (batch == batches_.end()) throw UserError(fmt::format("there is no batch {}", batch_id));
  return batch->second;
}

void LogState::UpdateUnfinishedBatches(const LoggedBatch& batch) {
  if (batch.IsFinished()) {
    unfinished_batch_ids_.erase(batch.record->batch_id);
  } else {
    unfinished_batch_ids_.insert(batch.record->batch_id);
  }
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

SnapshotVersions LogState::GetLatestVersions(const std::string& policy_hash,
                                             const std::string& business_date) const {
  SnapshotVersions latest;
  for (const auto& [part, versions] : live_versions_) {
    uint64_t last_version = 0;
    for (const uint64_t version : SortSnapshots(versions)) {
      if (business_date.empty() || snapshots_.at(version).record->business_date <= business_date)
        last_version = version;
    }
    if (last_version != 0 && snapshots_.at(last_version).policy_hashes.contains(policy_hash))
      latest[part.first][part.second] = last_version;
  }
  return latest;
}

std::vector<uint64_t> LogState::ListSuccessors(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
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
  const auto found = runs_.find(
      {approval.query.query_id, batch.recipient, SelectPrivateInputs(*this, batch, query, approval.owner)});
  if (found == runs_.end()) return {};
  std::vector<QueryRun> runs;
  std::ranges::copy_if(found->second, std::back_inserter(runs), [](const QueryRun& run) {
    const QueryOutcome::Kind kind = run.batch->outcomes[run.query].kind;
    return kind == QueryOutcome::Kind::kPending || kind == QueryOutcome::Kind::kCommitted;
  });
  return runs;
}

std::set<uint64_t> LogState::ListVersionsPinnedByApprovals(const std::string& policy_hash) const {
  std::set<uint64_t> pinned_versions;
  for (const Approval* approval : approvals_.ListApprovals(policy_hash)) {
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
