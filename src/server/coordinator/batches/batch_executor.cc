#include "server/coordinator/batches/batch_executor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/build_id.h"
#include "common/threads.h"
#include "server/coordinator/batches/admission.h"
#include "server/coordinator/batches/batch_queue.h"
#include "server/coordinator/late_owners/late_owner_rule.h"
#include "server/coordinator/policy/carry_over.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/feedback/feedback_shares.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kCompilationPollInterval{10};
constexpr size_t kMaxConcurrentStarts = 32;

bool IsFinished(const std::future<void>& compilation) {
  return !compilation.valid() || compilation.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// The log checked the approvals against the tables that the submitter listed, so they must be the true ones.
// The plan of another build cannot be compiled again. The runtime then compares the organizations' new
// plans with each other, before any data moves.
void VerifyPlan(const BatchRecord& batch, const BatchPlan& plan) {
  const bool is_of_other_build = batch.build_id != GetBuildId();
  const std::vector<size_t> planned_queries = ListPlannedQueries(batch);
  for (size_t index = 0; index < planned_queries.size(); ++index) {
    const BatchQuery& query = batch.queries[planned_queries[index]];
    const QueryPlan& query_plan = plan.queries.at(index);
    if (query_plan.refusal && (is_of_other_build || batch.has_replaced_party)) continue;
    if (query_plan.refusal)
      throw UserError(fmt::format("{} is refused here: {}", query.name, *query_plan.refusal));
    if (query_plan.tables != query.tables)
      throw UserError(query.name + " reads other tables than the log lists");
    const FeedbackPlan feedback = query_plan.feedback.value_or(FeedbackPlan());
    if (feedback.recipients != query.feedback_recipients ||
        (feedback.few_owners_cause && !query.has_few_owners))
      throw UserError(query.name +
                      " has other feedback recipients or another minimum of owners than the log lists");
  }
  if (plan.hash != batch.plan_hash && !is_of_other_build) {
    throw UserError("the plan differs from the submitter's; `tercet doctor` compares the program versions");
  }
}

// A query that only another build, or the plan for the earlier parties, accepts fails alone.
void FailRefusedQueries(const CoordinatorContext& context, const LoggedBatch& batch, const BatchPlan& plan) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(*batch.record);
  for (size_t index = 0; index < planned_queries.size(); ++index) {
    const size_t query = planned_queries[index];
    const std::optional<std::string>& refusal = plan.queries.at(index).refusal;
    if (refusal && batch.outcomes[query].kind == QueryOutcome::Kind::kPending)
      context.log.CommitRecord(TerminationRecord{batch.record->batch_id, {query}, refusal}, kLogTimeout);
  }
}

// The IDs of this organization's snapshots and of the large public tables that `queries` read,
// by table.
std::map<std::string, std::string> ListOwnSnapshots(const CoordinatorContext& context,
                                                    const BatchRecord& batch,
                                                    const std::vector<size_t>& queries) {
  return context.log.ReadState([&](const LogState& state) {
    std::map<std::string, std::string> snapshot_ids;
    for (const size_t query : queries) {
      for (const std::string& table : batch.queries[query].tables) {
        for (const auto& [owner, version] : batch.versions.at(table)) {
          const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
          if (snapshot.record->public_segments ||
              (owner == context.organization && !snapshot.record->IsPublic()))
            snapshot_ids[table] = snapshot.record->snapshot_id;
        }
      }
    }
    return snapshot_ids;
  });
}

}  // namespace

BatchExecutor::BatchExecutor(const CoordinatorContext& context, SnapshotReplicas& replicas,
                             OutputShares& output_shares, EgressAttribution& egress_attribution)
    : context_(context),
      replicas_(replicas),
      output_shares_(output_shares),
      egress_attribution_(egress_attribution) {}

void BatchExecutor::UpdateBatches() {
  uint64_t log_index = 0;
  do {
    log_index = context_.log.GetIndex();
    ReconcileBatches();
  } while (WaitForCompilation(log_index));
}

// Before BeginScheduling, all batches must start, or the workers would delete their files.
bool BatchExecutor::PrepareBatch(const LoggedBatch& batch) {
  if (!is_scheduling_ || batch.record->queries.size() <= kMaxSmallQueryCount) return true;
  std::future<void>& compilation = compilations_[batch.record->batch_id];
  if (!compilation.valid()) {
    // StartBatch finds the plan in the cache, or repeats the exception.
    compilation = std::async(std::launch::async,
                             [this, record = batch.record] { CompileWithWorkers(context_, *record); });
  }
  return IsFinished(compilation);
}

bool BatchExecutor::WaitForCompilation(uint64_t log_index) {
  const auto is_finished = [&](const std::string& batch_id) {
    return IsFinished(compilations_.at(batch_id));
  };
  if (compiling_batch_ids_.empty()) return false;
  while (std::ranges::none_of(compiling_batch_ids_, is_finished) && context_.log.GetIndex() == log_index) {
    if (!SleepFor(kCompilationPollInterval, context_.stop_token)) return false;
  }
  return context_.log.IsReady();
}

void BatchExecutor::ReconcileBatches() {
  const std::vector<LoggedBatch> batches = context_.log.ReadState(ListQueuedBatches);
  std::map<std::string, uint64_t> queue_indexes;  // by batch ID
  for (const LoggedBatch& batch : batches) queue_indexes[batch.record->batch_id] = batch.queue_index;
  compiling_batch_ids_.clear();
  std::erase_if(compilations_, [&](const auto& entry) {
    return !queue_indexes.contains(entry.first) && IsFinished(entry.second);
  });
  std::vector<std::string> released_ids;  // finished, suspended or resumed
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [batch_id, batch] : running_batches_) {
      if (!queue_indexes.contains(batch_id) || queue_indexes.at(batch_id) != batch.queue_index)
        released_ids.push_back(batch_id);
    }
    for (const std::string& batch_id : released_ids) running_batches_.erase(batch_id);
  }
  for (const std::string& batch_id : released_ids) {
    context_.runtime.ReleaseBatch(batch_id);
    if (!queue_indexes.contains(batch_id)) spdlog::info("event=batch_finished batch={}", batch_id);
  }

  std::vector<const BatchRecord*> records;
  for (const LoggedBatch& batch : batches) {
    if (!batch.suspension) records.push_back(batch.record.get());
  }
  const std::vector<size_t> queue_positions =
      ListQueuePositions(records, context_.federation, context_.log.ReadState(ListLargePublicVersions));
  std::map<std::string, std::string> wait_reasons;
  std::vector<const LoggedBatch*> new_small_batches;
  std::vector<const LoggedBatch*> other_batches;
  size_t rank = 0;
  for (const LoggedBatch& batch : batches) {
    const std::string& batch_id = batch.record->batch_id;
    const size_t queue_position = batch.suspension ? 0 : queue_positions[rank++];
    const bool is_new = !FindRunningBatch(batch_id);
    if (batch.suspension) {
      const std::string& awaited = batch.suspension->awaited_organization;
      wait_reasons[batch_id] = fmt::format("{}, which cannot supply inputs; the batch is suspended", awaited);
      if (!batch.suspension->is_probe ||
          (context_.organization != awaited && context_.FindParty(context_.organization) != 0))
        continue;
    } else if (queue_position > 0 && is_new) {
      wait_reasons[batch_id] = fmt::format("{} earlier batches", queue_position);
      continue;
    }
    (is_new && batch.record->queries.size() <= kMaxSmallQueryCount ? new_small_batches : other_batches)
        .push_back(&batch);
  }
  const auto update_batch = [&](const LoggedBatch* batch) {
    try {
      UpdateBatch(*batch);
    } catch (const std::exception& error) {
      const std::scoped_lock lock(mutex_);
      wait_reasons[batch->record->batch_id] =
          fmt::format("{} to start the batch ({})", context_.organization, error.what());
    }
  };
  std::ranges::for_each(other_batches, update_batch);
  // A start waits for a round trip to publish a ledger mark, which concurrent starts share.
  RunInParallel(
      new_small_batches.size(), [&](size_t index) { update_batch(new_small_batches[index]); },
      kMaxConcurrentStarts);
  context_.runtime.BeginScheduling();
  is_scheduling_ = true;
  const std::scoped_lock lock(mutex_);
  for (const auto& [batch_id, reason] : wait_reasons) {
    if (!wait_reasons_.contains(batch_id))
      spdlog::warn("event=batch_waiting batch={} waiting_for={:?}", batch_id, reason);
  }
  wait_reasons_ = std::move(wait_reasons);
}

void BatchExecutor::UpdateBatch(const LoggedBatch& batch) {
  const BatchRecord& record = *batch.record;
  if (!FindRunningBatch(record.batch_id)) {
    // This organization may be the one whose federation file is out of date, so the batch waits.
    if (record.policy_hash != context_.federation.policy_hash) {
      throw EnvironmentError("its federation file has another policy than the batch");
    }
    if (!PrepareBatch(batch)) {
      compiling_batch_ids_.push_back(record.batch_id);
      return;
    }
    try {
      if (record.has_replaced_party != context_.federation.replacement.has_value()) {
        if (!record.has_replaced_party && context_.FindParty(context_.organization) == 0)
          ReplanBatch(context_, record);
        throw EnvironmentError("it needs a plan for the new computing parties");
      }
      StartBatch(batch);
    } catch (const UserError& error) {
      if (!IsParticipant(record, context_.federation.computing_parties, context_.organization)) throw;
      spdlog::error("event=batch_rejected batch={} cause={:?}", record.batch_id, error.what());
      context_.log.CommitRecord(
          TerminationRecord{record.batch_id, batch.ListQueries(QueryOutcome::Kind::kPending), error.what()},
          kLogTimeout);
      return;
    }
  }
  const std::vector<size_t> planned_queries = ListPlannedQueries(record);
  for (size_t index = 0; index < planned_queries.size(); ++index) {
    if (batch.outcomes[planned_queries[index]].kind == QueryOutcome::Kind::kPending) continue;
    context_.runtime.FinishQuery(record.batch_id, index);
  }
}

void BatchExecutor::FailQueriesOfLostSnapshots() {
  if (replicas_.GetHealth().lost_snapshot_ids.empty()) return;
  for (const LoggedBatch& batch : context_.ListUnfinishedBatches()) {
    if (!IsParticipant(*batch.record, context_.federation.computing_parties, context_.organization)) continue;
    FailQueriesOfLostSnapshots(batch);
    FailBatchWithoutSegmentList(batch.record->batch_id);
  }
}

void BatchExecutor::FailBatchWithoutSegmentList(const std::string& batch_id) {
  const LoggedBatch batch = context_.GetBatch(batch_id);
  if (batch.IsFinished() || FindRunningBatch(batch_id)) return;
  for (const auto& [table, snapshot_id] :
       ListOwnSnapshots(context_, *batch.record, ListPlannedQueries(*batch.record))) {
    if (!replicas_.GetHealth().lost_snapshot_ids.contains(snapshot_id)) continue;
    try {
      replicas_.LoadSnapshot(snapshot_id);
    } catch (const EnvironmentError&) {
      if (!replicas_.ConfirmLosses().contains(snapshot_id)) continue;
      const std::string failure =
          fmt::format("the batch cannot start, because a snapshot of table {} is lost", table);
      context_.log.CommitRecord(
          TerminationRecord{batch_id, batch.ListQueries(QueryOutcome::Kind::kPending), failure}, kLogTimeout);
      return;
    }
  }
}

void BatchExecutor::FailQueriesOfLostSnapshots(const LoggedBatch& batch) {
  std::set<std::string> lost_ids = replicas_.GetHealth().lost_snapshot_ids;
  if (lost_ids.empty()) return;
  // A query also waits for the tables of those with which it shares a task.
  const std::vector<size_t> planned_queries = ListPlannedQueries(*batch.record);
  const BatchProgress progress = GetProgress(batch.record->batch_id);
  std::set<size_t> blocked_queries;
  for (const size_t index : progress.queries_without_segments)
    blocked_queries.insert(planned_queries.at(index));
  const auto find_lost_table = [&](size_t query) -> std::optional<std::string> {
    for (const auto& [table, snapshot_id] :
         ListOwnSnapshots(context_, *batch.record,
                          blocked_queries.contains(query) ? planned_queries : std::vector{query})) {
      if (lost_ids.contains(snapshot_id)) return table;
    }
    return std::nullopt;
  };
  if (std::ranges::none_of(batch.ListQueries(QueryOutcome::Kind::kPending),
                           [&](size_t query) { return find_lost_table(query).has_value(); }))
    return;
  lost_ids = replicas_.ConfirmLosses();
  std::map<std::string, std::vector<size_t>> queries_by_table;
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kPending)) {
    if (const auto table = find_lost_table(query)) queries_by_table[*table].push_back(query);
  }
  for (const auto& [table, queries] : queries_by_table) {
    const std::map<std::string, uint64_t>& parts = batch.record->versions.at(table);
    const uint64_t version = parts.size() == 1 ? parts.begin()->second : parts.at(context_.organization);
    const std::string failure = fmt::format(
        "snapshot {} of table {} has lost all replicas of a segment; add it again", version, table);
    context_.log.CommitRecord(TerminationRecord{batch.record->batch_id, queries, failure}, kLogTimeout);
  }
}

void BatchExecutor::StartBatch(const LoggedBatch& logged_batch) {
  const BatchRecord& batch = *logged_batch.record;
  if (!batch.rerun_of.empty() && ListUnaffectedQueries(context_, *context_.GetBatch(batch.rerun_of).record,
                                                       batch.unaffected_queries) != batch.unaffected_queries)
    throw UserError(
        "the rerun needs an approval under the new policy; approve the query, and submit a new batch");
  VerifyLateOwners(context_, logged_batch);
  const CompileInput input = MakeCompileInput(context_, batch);
  const std::shared_ptr<const BatchPlan> plan = CompileWithWorkers(context_, batch);
  VerifyPlan(batch, *plan);
  if (context_.FindParty(context_.organization) == 0) FailRefusedQueries(context_, logged_batch, *plan);
  BatchSpec spec{batch.batch_id, MakeCatalog(context_.federation, input.catalog), input.queries,
                 input.options};
  if (input.catalog.earlier_policy) spec.running_policy_hash = batch.policy_hash;
  context_.log.ReadState([&](const LogState& state) {
    for (const auto& [table, parts] : batch.versions) {
      for (const auto& [owner, version] : parts)
        spec.snapshot_ids[table][owner] = state.GetSnapshots().at(version).record->snapshot_id;
    }
  });
  for (const auto& [table, snapshot_id] : ListOwnSnapshots(context_, batch, ListPlannedQueries(batch))) {
    spec.snapshots[table] = replicas_.LoadSnapshot(snapshot_id, spec.catalog.federation);
    if (spec.snapshots[table].table == table && input.catalog.public_statistics.contains(table)) continue;
    if (nlohmann::json(spec.snapshots[table].manifest) !=
        nlohmann::json(input.catalog.manifests.at(table).at(context_.organization))) {
      throw UserError(
          fmt::format("the logged manifest of table {} differs from the stored snapshot's", table));
    }
  }
  egress_attribution_.RecordPlan(logged_batch, *plan);
  // The lock delays the runtime's first callback until the batch is registered.
  const std::scoped_lock lock(mutex_);
  context_.runtime.StartBatch(std::move(spec), plan, logged_batch.suspension.has_value());
  running_batches_[batch.batch_id] = {plan, ListPlannedQueries(batch),
                                      FinishEstimator(ComputeRemainingWork(plan->program.stages, {})),
                                      logged_batch.queue_index};
  spdlog::info("event=batch_started batch={} plan_hash={}", batch.batch_id, plan->hash);
}

std::optional<BatchExecutor::RunningBatch> BatchExecutor::FindRunningBatch(
    const std::string& batch_id) const {
  const std::scoped_lock lock(mutex_);
  const auto batch = running_batches_.find(batch_id);
  if (batch == running_batches_.end()) return std::nullopt;
  return batch->second;
}

BatchProgress BatchExecutor::GetProgress(const std::string& batch_id) const {
  BatchProgress progress = context_.runtime.GetProgress(batch_id).value_or(BatchProgress{});
  const std::scoped_lock lock(mutex_);
  if (wait_reasons_.contains(batch_id)) progress.waiting_for.push_back(wait_reasons_.at(batch_id));
  const auto batch = running_batches_.find(batch_id);
  if (batch != running_batches_.end() && !batch->second.storage_error.empty()) {
    progress.waiting_for.push_back(
        fmt::format("the disk of this coordinator ({})", batch->second.storage_error));
  }
  return progress;
}

FinishEstimate BatchExecutor::EstimateFinish(const std::string& batch_id,
                                             const BatchProgress& progress) const {
  const std::scoped_lock lock(mutex_);
  const auto batch = running_batches_.find(batch_id);
  if (batch == running_batches_.end() || progress.stages.empty()) return {};
  return batch->second.finish_estimator.AddSample(
      ComputeRemainingWork(batch->second.plan->program.stages, progress.stages),
      FinishEstimator::Clock::now());
}

void BatchExecutor::HandleOutput(const QueryOutput& output) {
  const std::optional<RunningBatch> batch = FindRunningBatch(output.batch_id);
  if (!batch) return;
  const auto set_storage_error = [&](const std::string& error) {
    const std::scoped_lock lock(mutex_);
    if (running_batches_.contains(output.batch_id)) running_batches_[output.batch_id].storage_error = error;
  };
  try {
    StoreFeedback(context_, output_shares_.GetReplicas(), batch->planned_queries.at(output.query),
                  batch->plan->queries.at(output.query), output);
    output_shares_.StoreOutput(output.batch_id,
                               {batch->planned_queries.at(output.query), output.attempt_id,
                                output.round_count, output.feedback_sections.size()},
                               {batch->plan->queries.at(output.query).columns, output.shares});
    set_storage_error("");
  } catch (const EnvironmentError& error) {
    set_storage_error(error.what());
    throw;
  }
}

void BatchExecutor::HandleFailure(const QueryFailure& failure) {
  const std::optional<RunningBatch> batch = FindRunningBatch(failure.batch_id);
  if (!batch) return;
  context_.log.CommitRecord(
      TerminationRecord{failure.batch_id, {batch->planned_queries.at(failure.query)}, failure.error},
      kLogTimeout);
}

}  // namespace tercet
