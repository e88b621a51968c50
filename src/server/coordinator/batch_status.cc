#include "server/coordinator/batch_status.h"

#include <algorithm>

#include "server/coordinator/business_dates.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kLongPollTime{250};
constexpr std::chrono::seconds kLateConfirmationTime{3};

// The parties that have not confirmed an output long after another one has, as after a failed write.
std::set<std::string> ListLateParties(const LoggedBatch& batch, const ComputingParties& parties) {
  const int64_t threshold =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() - kLateConfirmationTime);
  std::set<std::string> late_parties;
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kPending)) {
    const QueryOutcome& outcome = batch.outcomes[query];
    if (outcome.confirmation_time == 0 || outcome.confirmation_time > threshold) continue;
    for (size_t party = 0; party < parties.size(); ++party) {
      if (outcome.outputs[party].attempt_id.empty()) late_parties.insert(parties[party]);
    }
  }
  return late_parties;
}

}  // namespace

QueryState GetQueryState(QueryOutcome::Kind kind) {
  switch (kind) {
    case QueryOutcome::Kind::kPending:
      return QueryState::kRunning;
    case QueryOutcome::Kind::kRefused:
      return QueryState::kRefused;
    case QueryOutcome::Kind::kCommitted:
      return QueryState::kReleased;
    case QueryOutcome::Kind::kFailed:
      return QueryState::kFailed;
    case QueryOutcome::Kind::kCancelled:
      return QueryState::kCancelled;
  }
  FailCheck("unknown QueryOutcome::Kind");
}

QueryStatus BatchStatusService::DescribeQuery(const LoggedBatch& batch, size_t query) const {
  const QueryOutcome& outcome = batch.outcomes[query];
  QueryStatus status{.name = batch.record->queries[query].name,
                     .state = GetQueryState(outcome.kind),
                     .shared_rows = batch.record->queries[query].shared_rows,
                     .arguments = batch.record->queries[query].arguments,
                     .absent_owners = batch.record->queries[query].absent_owners};
  if (outcome.kind == QueryOutcome::Kind::kCommitted) {
    status.rounds = std::ranges::max(outcome.outputs, {}, &StoredOutput::rounds).rounds;
    if (batch.record->recipient == context_.organization && !batch.is_purged)
      answers_.FillStatus(batch, query, status);
  } else if (outcome.kind != QueryOutcome::Kind::kPending) {
    status.error = outcome.message;
  }
  return status;
}

BatchStatus BatchStatusService::DescribeBatch(const LoggedBatch& batch) const {
  const BatchRecord& record = *batch.record;
  BatchStatus status{record.batch_id, record.recipient, batch.log_index, record.versions};
  status.submitter = batch.submitter;
  status.unix_time = batch.unix_time;
  status.is_purged = batch.is_purged;
  if (batch.is_purged) status.warnings.emplace_back("the answers were purged");
  DescribeInputs(context_, record, status);
  for (size_t query = 0; query < record.queries.size(); ++query) {
    status.queries.push_back(DescribeQuery(batch, query));
    status.rounds = std::max(status.rounds, status.queries.back().rounds);
  }
  if (status.IsFinished()) {
    status.finished_fraction = 1;
    return status;
  }
  BatchProgress progress = executor_.GetProgress(record.batch_id);
  status.finished_task_count = progress.finished_task_count;
  status.task_count = progress.task_count;
  const FinishEstimate estimate = executor_.EstimateFinish(record.batch_id, progress);
  status.finished_fraction = estimate.finished_fraction;
  status.remaining_seconds = estimate.remaining_seconds;
  status.waiting_for = std::move(progress.waiting_for);
  for (const std::string& party : ListLateParties(batch, context_.federation.computing_parties)) {
    status.waiting_for.push_back(party + " to store its shares of an output");
  }
  for (const std::string& reason : {context_.log.GetStallReason(), answers_.GetStallReason()}) {
    if (!reason.empty()) status.waiting_for.push_back(reason);
  }
  return status;
}

BatchStatus BatchStatusService::GetStatus(const StatusRequest& request) const {
  LoggedBatch batch = context_.GetBatch(context_.ResolveBatchId(request.batch_id));
  if (request.is_long_poll) {
    const auto deadline = std::chrono::steady_clock::now() + kLongPollTime;
    context_.log.WaitForState(
        [&](const LogState& state) {
          return !state.GetUnfinishedBatchIds().contains(batch.record->batch_id);
        },
        kLongPollTime);
    batch = context_.GetBatch(context_.ResolveBatchId(request.batch_id));
    if (batch.record->recipient == context_.organization) answers_.WaitForAnswers(batch, deadline);
  }
  return DescribeBatch(batch);
}

std::vector<QueryText> BatchStatusService::ListQueryTexts(const std::string& batch_id) const {
  const LoggedBatch batch = context_.GetBatch(context_.ResolveBatchId(batch_id));
  std::vector<QueryText> texts;
  texts.reserve(batch.record->queries.size());
  for (const BatchQuery& query : batch.record->queries) texts.push_back({query.name, query.sql});
  return texts;
}

std::vector<BatchStatus> BatchStatusService::ListStatuses() const {
  std::vector<BatchStatus> statuses;
  for (const LoggedBatch& batch : context_.ListBatches([](const LoggedBatch&) { return true; })) {
    statuses.push_back(DescribeBatch(batch));
  }
  return statuses;
}

BatchStatus BatchStatusService::CancelQueries(const CancelRequest& request) const {
  const LoggedBatch batch = context_.GetBatch(context_.ResolveBatchId(request.batch_id));
  TerminationRecord record{batch.record->batch_id};
  for (const std::string& name : request.query_names)
    record.queries.push_back(GetQueryIndex(*batch.record, name));
  if (request.query_names.empty()) record.queries = batch.ListQueries(QueryOutcome::Kind::kPending);
  if (!batch.IsFinished()) context_.log.CommitRecord(record, kLogTimeout);
  return GetStatus({request.batch_id, /*is_long_poll=*/request.query_names.empty()});
}

}  // namespace tercet
