#include "log/log_state.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {
namespace {

std::optional<uint64_t> FindVersion(const SnapshotVersions& versions, const std::string& table,
                                    const std::string& owner) {
  const auto parts = versions.find(table);
  if (parts == versions.end() || !parts->second.contains(owner)) return std::nullopt;
  return parts->second.at(owner);
}

// The sequencer could parse it, so skipping it would give this organization another state than the others.
Record ParseCommittedRecord(const LogEntry& entry) {
  try {
    return ParseRecord(entry.statement.text);
  } catch (const UserError& error) {
    throw EnvironmentError(
        std::format("this program cannot read the committed log entry {} ({}); run the version that wrote "
                    "it, or a later one",
                    entry.position.index, error.what()));
  }
}

void CheckQueryIndex(const LoggedBatch& batch, size_t query) {
  if (query >= batch.outcomes.size()) {
    throw UserError(std::format("batch {} has no query with index {}", batch.record->batch_id, query));
  }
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
    Record record = ParseCommittedRecord(entry);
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
    if (!tables.insert(snapshot.table).second)
      throw UserError("the delivery has two snapshots of table " + snapshot.table);
    for (const auto& [version, later] : std::views::reverse(snapshots_)) {
      if (later.log_index <= snapshot.base_index) break;
      if (later.owner != owner || later.record->table != snapshot.table) continue;
      throw UserError(
          std::format("snapshot {} of table {} was added at the same time; add this one again if it is newer",
                      version, snapshot.table));
    }
  }
  for (SnapshotRecord& snapshot : record.snapshots) {
    const uint64_t version =
        std::max<uint64_t>(entry.position.index, snapshots_.empty() ? 0 : snapshots_.rbegin()->first + 1);
    snapshot_versions_[{owner, snapshot.snapshot_id}] = version;
    const auto shared_record = std::make_shared<const SnapshotRecord>(std::move(snapshot));
    snapshots_[version] = {.owner = owner,
                           .unix_time = entry.unix_time,
                           .record = shared_record,
                           .log_index = entry.position.index,
                           .list_id = shared_record->snapshot_id};
  }
}

// All attempts of a batch must read the rows in one order (I11), so a pinned snapshot keeps its segments.
void LogState::ApplyRecord(const LogEntry& entry, const CompactionRecord& record) {
  const std::optional<uint64_t> version = FindSnapshotVersion(entry.statement.author, record.snapshot_id);
  if (!version || IsSnapshotDropped(entry.statement.author, record.list_id))
    throw UserError("the compaction was abandoned");
  if (const auto batch_id = FindPinningBatch(*version))
    throw UserError(std::format("snapshot {} is pinned by the unfinished batch {}", *version, *batch_id));
  snapshots_.at(*version).list_id = record.list_id;
}

void LogState::ApplyRecord(const LogEntry& entry, const DropRecord& record) {
  if (const auto version = FindSnapshotVersion(entry.statement.author, record.snapshot_id)) {
    if (record.is_abandonment) return;
    if (const auto batch_id = FindPinningBatch(*version)) {
      throw UserError(std::format(
          "snapshot {} is pinned by the unfinished batch {}; wait for it or cancel it", *version, *batch_id));
    }
    snapshots_.at(*version).is_dropped = true;
  }
  dropped_snapshots_.emplace(entry.statement.author, record.snapshot_id);
}

// Of two decisions, the one with the higher base index stands, and a revocation wins a tie.
void LogState::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record) {
  for (const ApprovedQuery& query : record.queries) {
    const auto decision = decisions_.find({entry.statement.author, query.sql_hash, record.recipient});
    if (decision != decisions_.end() && decision->second.required_versions.empty() &&
        decision->second.base_index >= record.base_index) {
      throw UserError(
          std::format("{} was revoked at the same time; approve it again if it should run", query.name));
    }
  }
  for (const ApprovedQuery& query : record.queries) {
    Decision& decision = decisions_[{entry.statement.author, query.sql_hash, record.recipient}];
    if (decision.base_index > record.base_index) continue;
    decision.base_index = record.base_index;
    decision.required_versions[record.policy_hash] = query.required_versions;
  }
}

void LogState::ApplyRecord(const LogEntry& entry, const RevocationRecord& record) {
  for (const std::string& sql_hash : record.sql_hashes) {
    Decision& decision = decisions_[{entry.statement.author, sql_hash, record.recipient}];
    if (decision.base_index <= record.base_index) decision = {.base_index = record.base_index};
  }
}

void LogState::ApplyRecord(const LogEntry& entry, BatchRecord record) {
  if (batches_.contains(record.batch_id)) throw UserError(std::format("batch {} exists", record.batch_id));
  CheckVersions(record.versions, record.policy_hash);
  LoggedBatch batch{.log_index = entry.position.index, .submitter = entry.statement.author};
  for (const BatchQuery& query : record.queries) {
    if (query.refusal) {
      batch.outcomes.push_back({QueryOutcome::Kind::kRefused, *query.refusal});
      continue;
    }
    if (const auto owners = ListMissingApprovals(record, query); !owners.empty()) {
      throw UserError(std::format("{} has not approved query {}", *owners.begin(), query.name));
    }
    batch.outcomes.emplace_back();
  }
  if (!hash_seed_ && !IsHashSeedRetired(record.hash_seed)) hash_seed_ = record.hash_seed;
  batch.record = std::make_shared<const BatchRecord>(std::move(record));
  UpdateUnfinishedBatches(batch);
  batches_.emplace(batch.record->batch_id, batch);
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
        std::format("only the submitter or the recipient of batch {} may cancel it", record.batch_id));
  }
  if (record.failure && !IsParticipant(*batch.record, parties_, author)) {
    throw UserError(std::format("{} takes no part in batch {}", author, record.batch_id));
  }
  for (const size_t query : record.queries) CheckQueryIndex(batch, query);
  for (const size_t query : record.queries) {
    QueryOutcome& outcome = batch.outcomes[query];
    if (outcome.kind != QueryOutcome::Kind::kPending) continue;
    outcome.kind = record.failure ? QueryOutcome::Kind::kFailed : QueryOutcome::Kind::kCancelled;
    outcome.message =
        record.failure ? std::format("{}: {}", author, *record.failure) : "cancelled by " + author;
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

LoggedBatch& LogState::GetBatch(const std::string& batch_id) {
  const auto batch = batches_.find(batch_id);
  if (batch == batches_.end()) throw UserError(std::format("there is no batch {}", batch_id));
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

SnapshotVersions LogState::GetLatestVersions(const std::string& policy_hash) const {
  SnapshotVersions versions;
  for (const auto& [version, snapshot] : snapshots_) {
    if (snapshot.is_dropped || snapshot.record->policy_hash != policy_hash) continue;
    versions[snapshot.record->table][snapshot.owner] = version;
  }
  return versions;
}

void LogState::CheckVersions(const SnapshotVersions& versions, const std::string& policy_hash) const {
  for (const auto& [table, parts] : versions) {
    for (const auto& [owner, version] : parts) {
      const auto found = snapshots_.find(version);
      if (found == snapshots_.end() || found->second.owner != owner || found->second.record->table != table) {
        throw UserError(std::format("{} has no snapshot {} of table {}", owner, version, table));
      }
      if (found->second.is_dropped) throw UserError(std::format("snapshot {} was dropped", version));
      if (found->second.record->policy_hash != policy_hash) {
        throw UserError(std::format("snapshot {} was validated under another policy", version));
      }
    }
  }
}

std::set<std::string> LogState::ListMissingApprovals(const BatchRecord& batch,
                                                     const BatchQuery& query) const {
  const std::string sql_hash = ComputeSha256Hex(query.sql);
  std::set<std::string> owners;
  for (const std::string& table : query.tables) {
    if (!batch.versions.contains(table)) throw UserError(std::format("table {} has no snapshot", table));
    for (const auto& [owner, version] : batch.versions.at(table)) {
      const bool is_public = snapshots_.at(version).record->IsPublic();
      if (!is_public && !IsApprovedBy(owner, batch, sql_hash)) owners.insert(owner);
    }
  }
  return owners;
}

std::set<uint64_t> LogState::ListVersionsPinnedByApprovals() const {
  std::set<uint64_t> pinned_versions;
  for (const auto& [key, decision] : decisions_) {
    for (const auto& [policy_hash, versions] : decision.required_versions) {
      for (const auto& [table, parts] : versions) {
        for (const auto& [owner, version] : parts) pinned_versions.insert(version);
      }
    }
  }
  return pinned_versions;
}

bool LogState::HasApproval(const std::string& owner, const std::string& sql_hash,
                           const std::string& recipient) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  return decision != decisions_.end() && !decision->second.required_versions.empty();
}

bool LogState::IsApprovedBy(const std::string& owner, const BatchRecord& batch,
                            const std::string& sql_hash) const {
  const auto decision = decisions_.find({owner, sql_hash, batch.recipient});
  if (decision == decisions_.end() || !decision->second.required_versions.contains(batch.policy_hash))
    return false;
  for (const auto& [table, parts] : decision->second.required_versions.at(batch.policy_hash)) {
    for (const auto& [part_owner, version] : parts) {
      if (FindVersion(batch.versions, table, part_owner) != version) return false;
    }
  }
  return true;
}

}  // namespace tercet
