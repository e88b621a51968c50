#include "server/coordinator/batches/batch_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/coordinator/snapshots/business_dates.h"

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

std::vector<LoggedBatch> ListReruns(const CoordinatorContext& context, const LoggedBatch& batch) {
  std::vector<LoggedBatch> reruns;
  reruns.reserve(batch.rerun_ids.size());
  for (const std::string& rerun_id : batch.rerun_ids) reruns.push_back(context.GetBatch(rerun_id));
  return reruns;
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
                     .absent_owners = batch.record->queries[query].absent_owners,
                     .stale_owners = batch.record->ListStaleOwners(batch.record->queries[query]),
                     .feedback_recipients = batch.record->queries[query].feedback_recipients};
  if (outcome.kind == QueryOutcome::Kind::kCommitted) {
    status.rounds = std::ranges::max(outcome.outputs, {}, &StoredOutput::rounds).rounds;
    if (batch.record->recipient == context_.organization) answers_.FillStatus(batch, query, status);
  } else if (outcome.kind != QueryOutcome::Kind::kPending) {
    status.error = outcome.message;
  }
  return status;
}

BatchStatus BatchStatusService::DescribeBatch(const LoggedBatch& batch) const {
  const BatchRecord& record = *batch.record;
  const std::vector<LoggedBatch> reruns = ListReruns(context_, batch);
  BatchStatus status{context_.GetBatchName(batch), record.recipient, batch.log_index, record.versions};
  status.submitter = batch.submitter;
  status.unix_time = batch.unix_time;
  status.is_purged = batch.is_purged;
  if (batch.is_purged) status.warnings.emplace_back("the answers were purged");
  DescribeInputs(context_, record, status);
  for (size_t query = 0; query < record.queries.size(); ++query) {
    const auto rerun = std::ranges::find_if(
        reruns, [&](const LoggedBatch& attempt) { return attempt.record->rerun_queries.contains(query); });
    status.queries.push_back(DescribeQuery(rerun == reruns.end() ? batch : *rerun, query));
    status.rounds = std::max(status.rounds, status.queries.back().rounds);
  }
  if (status.IsFinished()) {
    status.finished_fraction = 1;
    return status;
  }
  const auto running_rerun = std::ranges::find(reruns, false, &LoggedBatch::IsFinished);
  const LoggedBatch& attempt = batch.IsFinished() && running_rerun != reruns.end() ? *running_rerun : batch;
  BatchProgress progress = executor_.GetProgress(attempt.record->batch_id);
  status.finished_task_count = progress.finished_task_count;
  status.task_count = progress.task_count;
  const FinishEstimate estimate = executor_.EstimateFinish(attempt.record->batch_id, progress);
  status.finished_fraction = estimate.finished_fraction;
  status.remaining_seconds = estimate.remaining_seconds;
  status.waiting_for = std::move(progress.waiting_for);
  for (const std::string& party : ListLateParties(attempt, context_.federation.computing_parties)) {
    status.waiting_for.push_back(party + " to store its shares of an output");
  }
  for (const std::string& reason : {context_.log.GetStallReason(), answers_.GetStallReason()}) {
    if (!reason.empty()) status.waiting_for.push_back(reason);
  }
  return status;
}

std::vector<LoggedBatch> BatchStatusService::ListRunningBatches() const {
  // The log of an organization that has left may end inside the batches of others.
  std::vector<LoggedBatch> batches =
      context_.log.HasLeft() ? std::vector<LoggedBatch>() : context_.ListUnfinishedBatches();
  std::ranges::move(answers_.ListUnopenedBatches(), std::back_inserter(batches));
  return batches;
}

BatchStatus BatchStatusService::GetStatus(const StatusRequest& request) const {
  LoggedBatch batch = context_.GetNamedBatch(request.batch_id);
  if (request.is_long_poll) {
    const auto deadline = std::chrono::steady_clock::now() + kLongPollTime;
    context_.log.WaitForState(
        [&](const LogState& state) {
          const auto is_unfinished = [&](const std::string& batch_id) {
            return state.GetUnfinishedBatchIds().contains(batch_id);
          };
          return !is_unfinished(batch.record->batch_id) &&
                 std::ranges::none_of(batch.rerun_ids, is_unfinished);
        },
        kLongPollTime);
    batch = context_.GetBatch(batch.record->batch_id);
    if (batch.record->recipient == context_.organization && !batch.is_purged)
      answers_.WaitForAnswers(batch, deadline);
  }
  BatchStatus status = DescribeBatch(batch);
  // The ID meant the other batch until this organization used it.
  const std::optional<LoggedBatch> other = context_.FindBatch(request.batch_id);
  if (other && other->log_index != batch.log_index && other->original_id.empty() &&
      other->record->recipient == context_.organization) {
    status.warnings.push_back(
        fmt::format("{} is this organization's batch; the earlier one of {} with that ID is {}",
                    request.batch_id, other->submitter, context_.GetBatchName(*other)));
  }
  return status;
}

std::vector<QueryText> BatchStatusService::ListQueryTexts(const std::string& batch_id) const {
  const LoggedBatch batch = context_.GetNamedBatch(batch_id);
  std::vector<QueryText> texts;
  texts.reserve(batch.record->queries.size());
  for (const BatchQuery& query : batch.record->queries) texts.push_back({query.name, query.sql});
  return texts;
}

std::vector<BatchStatus> BatchStatusService::ListStatuses() const {
  std::vector<BatchStatus> statuses;
  for (const LoggedBatch& batch :
       context_.ListBatches([](const LoggedBatch& listed) { return listed.original_id.empty(); })) {
    statuses.push_back(DescribeBatch(batch));
  }
  return statuses;
}

BatchStatus BatchStatusService::CancelQueries(const CancelRequest& request) const {
  const LoggedBatch batch = context_.GetNamedBatch(request.batch_id);
  const BatchStatus status = DescribeBatch(batch);
  TerminationRecord record{batch.record->batch_id};
  for (const std::string& name : request.query_names)
    record.queries.push_back(GetQueryIndex(*batch.record, name));
  // The cancellation also ends a new policy's wait for a recipient that leaves. The answer stays released.
  const bool has_recipient_left = context_.log.ReadState(
      [&](const LogState& state) { return state.GetPolicyChanges().HasLeft(batch.record->recipient); });
  for (size_t query = 0; request.query_names.empty() && query < status.queries.size(); ++query) {
    if (status.queries[query].state == QueryState::kRunning || has_recipient_left)
      record.queries.push_back(query);
  }
  const auto awaits_receipt = [&](size_t query) { return batch.AwaitsReceipt(query); };
  if (!status.IsFinished() || has_recipient_left || std::ranges::any_of(record.queries, awaits_receipt))
    context_.log.CommitRecord(record, kLogTimeout);
  return GetStatus({status.GetExactId(), /*is_long_poll=*/request.query_names.empty()});
}

}  // namespace tercet
