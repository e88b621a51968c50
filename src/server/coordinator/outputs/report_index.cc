#include "server/coordinator/outputs/report_index.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "log/approval_rules.h"
#include "log/controlled_inputs.h"
#include "log/reruns.h"
#include "server/api/report_arguments.h"
#include "server/coordinator/policy/policy_lookup.h"
#include "server/sql/pivot_labels.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kPolicyFetchInterval{5};

struct Run {
  DatedAnswer answer;
  std::shared_ptr<const BatchRecord> batch;
  uint64_t log_index = 0;
  size_t query_index = 0;
};

// The runs of one report for one business date and one set of arguments.
struct Runs {
  std::optional<Run> released;  // the one that the table has
  std::optional<Run> unopened;  // one that may replace it
};

struct ReportRuns {
  uint32_t number = 0;
  std::map<std::pair<std::string, QueryArguments>, Runs> runs;
};

DatedAnswer MakeDatedAnswer(const BatchStatus& status, const BatchQuery& query) {
  return {.business_date = status.business_date,
          .arguments = RemoveBusinessDateArgument(query.arguments, status.business_date),
          .batch_id = status.batch_id,
          .exact_batch_id = status.GetExactId(),
          .absent_owners = query.absent_owners,
          .template_id = query.template_id};
}

// std::nullopt if the last attempt of `query` has no committed output.
std::optional<QueryState> FindOutputState(const CoordinatorContext& context, const Answers& answers,
                                          const LoggedBatch& original, size_t query) {
  std::optional<LoggedBatch> rerun;
  if (!original.rerun_ids.empty())
    rerun =
        context.log.ReadState([&](const LogState& state) { return GetLastAttempt(state, original, query); });
  const LoggedBatch& attempt = rerun ? *rerun : original;
  if (attempt.outcomes[query].kind != QueryOutcome::Kind::kCommitted) return std::nullopt;
  QueryStatus status;
  answers.FillStatus(attempt, query, status);
  return status.state;
}

// Whether `run`, of `query`, omits an owner that `earlier` has, and reads no delivery that `earlier` lacks.
bool IsPartOf(const CoordinatorContext& context, const Run& run, const BatchQuery& query,
              const std::optional<Run>& earlier) {
  if (!earlier || std::ranges::includes(earlier->answer.absent_owners, run.answer.absent_owners))
    return false;
  return context.log.ReadState([&](const LogState& state) {
    for (const auto& [table, parts] : SelectInputs(*run.batch, query)) {
      for (const auto& [owner, version] : parts) {
        if (!HasEqualRows(state, *run.batch, *earlier->batch, table, owner)) return false;
      }
    }
    return true;
  });
}

// Any organization can submit any text under any name for this recipient, so only its own batches count.
std::vector<LoggedBatch> ListReportBatches(const CoordinatorContext& context) {
  return context.ListBatches([&](const LoggedBatch& batch) {
    return batch.original_id.empty() && batch.record->recipient == context.organization &&
           batch.IsNamedBy(context.organization) && !batch.record->business_date.empty();
  });
}

std::map<std::string, ReportRuns> CollectRuns(const CoordinatorContext& context, const Answers& answers) {
  std::map<std::string, ReportRuns> reports;
  for (const LoggedBatch& batch : ListReportBatches(context)) {
    const BatchStatus status{.batch_id = context.GetBatchName(batch),
                             .log_index = batch.log_index,
                             .business_date = batch.record->business_date};
    for (size_t index = 0; index < batch.outcomes.size(); ++index) {
      const BatchQuery& query = batch.record->queries[index];
      if (query.name == kUnnamedQuery || !query.feedback_recipients.empty()) continue;
      ReportRuns& report =
          reports.try_emplace(query.name, ReportRuns{static_cast<uint32_t>(reports.size())}).first->second;
      Run run{MakeDatedAnswer(status, query), batch.record, batch.log_index, index};
      run.answer.stale_owners = batch.record->ListStaleOwners(query);
      const std::pair key(run.answer.business_date, run.answer.arguments);
      if (batch.is_purged && !report.runs.contains(key)) continue;  // its state would cost a disk read
      const std::optional<QueryState> state = FindOutputState(context, answers, batch, index);
      if (state != QueryState::kRunning && state != QueryState::kReleased) continue;
      Runs& runs = report.runs[key];
      if (IsPartOf(context, run, query, runs.released)) continue;
      if (!IsPartOf(context, run, query, runs.unopened)) runs.unopened.reset();
      if (state == QueryState::kRunning) {
        run.answer.is_opened = false;
        if (!runs.unopened) runs.unopened = std::move(run);
      } else if (!batch.is_purged) {
        runs.released = std::move(run);
      } else {
        runs.released.reset();  // the answer that it replaced stays replaced
        if (!runs.unopened) report.runs.erase(key);
      }
    }
  }
  return reports;
}

}  // namespace

std::vector<ReleasedReport> ReportIndex::ListReports() {
  std::vector<ReleasedReport> reports;
  for (const auto& [name, report_runs] : CollectRuns(context_, answers_)) {
    ReleasedReport report{name, report_runs.number};
    std::pair<std::string, uint64_t> latest_order;
    std::string latest_batch_id;
    std::map<size_t, const std::string*> sql_by_answer;
    for (const auto& [key, runs] : report_runs.runs) {
      if (runs.unopened) report.answers.push_back(runs.unopened->answer);
      if (!runs.released) continue;
      report.answers.push_back(runs.released->answer);
      const std::string& sql = runs.released->batch->queries[runs.released->query_index].sql;
      sql_by_answer[report.answers.size() - 1] = &sql;
      if (std::pair order(key.first, runs.released->log_index); order > latest_order) {
        latest_order = std::move(order);
        report.latest_answer = report.answers.size() - 1;
        report.sql = sql;
        report.policy_hash = runs.released->batch->policy_hash;
        report.load_policy = std::bind_front(&ReportIndex::LoadPolicy, this, report.policy_hash);
        latest_batch_id = runs.released->answer.exact_batch_id;
      }
    }
    if (latest_batch_id.empty()) continue;
    if (const std::vector<std::string> labels = ListPivotLabels(report.sql); !labels.empty()) {
      for (const auto& [index, sql] : sql_by_answer)
        report.answers[index].pivot_labels = *sql == report.sql ? labels : ListPivotLabels(*sql);
    }
    try {
      report.columns = LoadColumns(name, latest_batch_id);
    } catch (const EnvironmentError& error) {
      report.load_error = error.what();
    }
    reports.push_back(std::move(report));
  }
  return reports;
}

void ReportIndex::FetchMissingPolicies() {
  if (std::chrono::steady_clock::now() < next_fetch_time_) return;
  std::set<std::string> hashes;
  for (const LoggedBatch& batch : ListReportBatches(context_)) {
    if (!batch.is_purged) hashes.insert(batch.record->policy_hash);
  }
  try {
    for (const std::string& hash : hashes) {
      if (const std::scoped_lock lock(mutex_); policies_by_hash_.contains(hash)) continue;
      if (FindLocalPolicy(context_, hash)) continue;
      std::optional<Federation> policy = FindEarlierPolicy(context_, hash);
      const std::scoped_lock lock(mutex_);
      if (policy) policies_by_hash_.try_emplace(hash, std::move(*policy));
    }
    next_fetch_time_ = std::chrono::steady_clock::time_point::max();  // later batches have the running policy
  } catch (const std::exception& error) {
    // The coordinator serves without the policy.
    if (next_fetch_time_ == std::chrono::steady_clock::time_point())
      spdlog::warn("event=report_policy_not_fetched cause={:?}", error.what());
    next_fetch_time_ = std::chrono::steady_clock::now() + kPolicyFetchInterval;
  }
}

RowSet ReportIndex::LoadColumns(const std::string& report_name, const std::string& exact_batch_id) {
  if (const std::scoped_lock lock(mutex_); columns_by_report_[report_name].exact_batch_id == exact_batch_id)
    return columns_by_report_[report_name].columns;
  try {
    const PackedRows rows = answers_.FetchAnswer({exact_batch_id, report_name});
    RowSet columns{rows.column_names, rows.column_types};
    const std::scoped_lock lock(mutex_);
    columns_by_report_[report_name] = {exact_batch_id, columns};
    return columns;
  } catch (const UserError& error) {
    throw EnvironmentError(error.what());  // a concurrent purge, which a retry sees
  }
}

const Federation& ReportIndex::LoadPolicy(const std::string& policy_hash) {
  if (policy_hash == context_.federation.policy_hash) return context_.federation;
  if (const std::scoped_lock lock(mutex_); policies_by_hash_.contains(policy_hash))
    return policies_by_hash_.at(policy_hash);
  // A query on answer tables must not call another organization.
  const std::optional<PolicyDocument> document = FindLocalPolicy(context_, policy_hash);
  if (!document || document->policy_hash != policy_hash) return context_.federation;
  Federation policy;
  try {
    policy = ParsePolicyDocument(*document);
  } catch (const UserError&) {
    return context_.federation;
  }
  const std::scoped_lock lock(mutex_);
  return policies_by_hash_.try_emplace(policy_hash, std::move(policy)).first->second;
}

}  // namespace tercet
