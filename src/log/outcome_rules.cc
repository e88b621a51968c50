// The rules of LogState for the outcomes of accepted queries, from their admission to their purge.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <ranges>

#include "common/error.h"
#include "log/approval_rules.h"
#include "log/log_state.h"
#include "log/reruns.h"

namespace tercet {
namespace {

void CheckQueryIndex(const LoggedBatch& batch, size_t query) {
  if (query >= batch.outcomes.size()) {
    throw UserError(fmt::format("batch {} has no query with index {}", batch.record->batch_id, query));
  }
}

void EndPendingQuery(QueryOutcome& outcome, const std::string& author,
                     const std::optional<std::string>& failure) {
  if (outcome.kind != QueryOutcome::Kind::kPending) return;
  outcome.kind = failure ? QueryOutcome::Kind::kFailed : QueryOutcome::Kind::kCancelled;
  outcome.message = failure ? fmt::format("{}: {}", author, *failure) : "cancelled by " + author;
}

}  // namespace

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

}  // namespace tercet
