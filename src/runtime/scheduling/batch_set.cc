#include "runtime/scheduling/batch_set.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "net/transport.h"

namespace tercet {
namespace {

constexpr size_t kDeliveryThreadCount = 4;
// A batch's first so many local runs go by its arrival. With equal shares, concurrent small batches would all
// end as late as the last one.
constexpr size_t kInitialLocalRunCount = 16;

LocalSettings ChooseLocalSettings(size_t worker_count, const LiveWorkers& workers) {
  LocalSettings settings{.worker_count = worker_count};
  for (const auto& [name, worker] : workers)
    settings.memory_budget_bytes = std::min(settings.memory_budget_bytes, worker.report->memory_budget_bytes);
  return settings;
}

bool HasWritableDisk(const LiveWorker& worker) {
  return !worker.report->is_disk_full && !worker.report->is_disk_failing;
}

}  // namespace

BatchSet::BatchSet(Transport& transport, const RuntimeCoordinatorOptions& options, JobDirectory& jobs)
    : transport_(transport),
      options_(options),
      jobs_(jobs),
      organization_(transport.GetIdentity().GetPeer().organization),
      delivery_pool_(kDeliveryThreadCount) {}

void BatchSet::AddBatch(BatchSpec spec, std::shared_ptr<const TaskGraph> graph) {
  const auto [entry, is_new] = batches_.try_emplace(spec.batch_id);
  if (!is_new) return;
  auto& [batch_id, batch] = *entry;
  batch.spec = std::move(spec);
  batch.sequence_number = added_batch_count_++;
  batch.graph = std::move(graph);
  if (batch.graph->FindParty(organization_) != kNoParty) {
    batch.delivery.emplace(transport_, delivery_pool_, options_, batch_id, batch.graph);
  }
  jobs_.ListJob(GetBatchJobId(batch_id));
}

void BatchSet::FinishQuery(const std::string& batch_id, size_t query) {
  Batch* batch = FindValue(batches_, batch_id);
  if (batch != nullptr && batch->delivery) batch->delivery->FinishQuery(query);
}

void BatchSet::RepeatDelivery(const std::string& batch_id, size_t query) {
  Batch* batch = FindValue(batches_, batch_id);
  if (batch != nullptr && batch->delivery) batch->delivery->RepeatDelivery(query);
}

void BatchSet::RemoveBatch(const std::string& batch_id) {
  batches_.erase(batch_id);
  jobs_.RemoveJob(GetBatchJobId(batch_id));
}

std::optional<BatchProgress> BatchSet::GetProgress(const std::string& batch_id,
                                                   const Schedule& schedule) const {
  const Batch* batch = FindValue(batches_, batch_id);
  if (batch == nullptr) return std::nullopt;
  BatchProgress progress{.task_count = batch->graph->GetTaskCount()};
  for (const StageNode& stage : batch->graph->GetStages()) progress.stages.push_back({stage.task_count});
  if (const BatchSchedule* batch_schedule = FindValue(schedule, batch_id)) {
    for (const auto& [index, states] : batch_schedule->task_states) {
      if (batch_schedule->plan_hash != batch->graph->GetPlan().hash) break;
      StageProgress& stage = progress.stages.at(index);
      for (size_t partition = 0; partition < states.size(); ++partition) {
        const auto state = static_cast<TaskState>(states[partition]);
        const TaskIndex task = batch->graph->GetStages()[index].first_task + partition;
        if (state == TaskState::kRunning) {
          ++stage.running_task_count;
          if (const auto round = batch->dispatcher ? batch->dispatcher->FindRound(task) : std::nullopt)
            stage.running_rounds.push_back(*round);
        } else if (!IsOutstanding(state)) {
          ++stage.finished_task_count;
          stage.skipped_task_count += state == TaskState::kSkipped ? 1 : 0;
          ++progress.finished_task_count;
        }
      }
    }
    progress.waiting_for.assign(batch_schedule->waiting_for.begin(), batch_schedule->waiting_for.end());
  }
  const LocalScheduler* scheduler = batch->dispatcher ? batch->dispatcher->FindLocalScheduler() : nullptr;
  if (scheduler != nullptr && !scheduler->GetFailureDescription().empty())
    progress.waiting_for.push_back(scheduler->GetFailureDescription());
  if (batch->dispatcher && !batch->dispatcher->GetSupplyFailure().empty())
    progress.waiting_for.push_back(batch->dispatcher->GetSupplyFailure());
  if (batch->dispatcher) progress.queries_without_segments = batch->dispatcher->ListQueriesWithoutSegments();
  return progress;
}

void BatchSet::ObserveWorkers(const Schedule& schedule, size_t worker_count, LiveWorkers& workers,
                              RuntimeClock::time_point now) {
  for (auto& [batch_id, batch] : batches_) {
    // No data moves unless the leader compiled the same plan.
    const BatchSchedule* batch_schedule = FindValue(schedule, batch_id);
    if (batch_schedule != nullptr && batch_schedule->plan_hash != batch.graph->GetPlan().hash) {
      batch_schedule = nullptr;
    }
    const bool can_load = batch_schedule != nullptr && !batch_schedule->is_queued && worker_count > 0 &&
                          batch.graph->GetOrganizations().contains(organization_);
    if (can_load && !batch.dispatcher && !batch.is_broken && !workers.empty()) {
      const LocalSettings* previous = FindValue(batch_schedule->settings, organization_);
      LocalSettings settings = previous != nullptr ? *previous : ChooseLocalSettings(worker_count, workers);
      settings.compaction_ids.clear();
      for (const Snapshot& snapshot : std::views::values(batch.spec.snapshots))
        settings.compaction_ids += snapshot.compaction_id;
      CreateDispatcher(batch, settings);
    }
    if (batch.dispatcher) batch.dispatcher->ObserveWorkers(batch_schedule, workers, now);
  }
}

void BatchSet::CreateDispatcher(Batch& batch, const LocalSettings& settings) {
  const QueryJobOptions options{.worker_count = settings.worker_count,
                                .memory_budget_bytes = settings.memory_budget_bytes};
  try {
    auto query_job = CreateQueryJob(*batch.graph, batch.spec, organization_, options);
    const JobDescription description{.parameters = SerializeBatchSpec(batch.spec),
                                     .plan_hash = batch.graph->GetPlan().hash,
                                     .worker_count = options.worker_count,
                                     .memory_budget_bytes = options.memory_budget_bytes};
    batch.dispatcher.emplace(jobs_.DescribeJob(GetBatchJobId(batch.spec.batch_id), description), batch.graph,
                             organization_, std::move(query_job), settings);
  } catch (const std::exception& error) {
    spdlog::error("event=local_stage_not_planned batch={} cause={:?}", batch.spec.batch_id, error.what());
    batch.is_broken = true;
  }
}

// Only small tasks pass the first ticket that does not fit. The earliest ticket therefore gets memory at all
// three parties.
void BatchSet::OfferWorkers(LiveWorkers& workers) {
  // Equal tickets of different batches are in the order of their batch IDs at every party.
  struct Proposal {
    uint64_t ticket;
    BatchDispatcher* dispatcher;
    TaskIndex task;
  };
  std::vector<Proposal> proposals;
  LinkAdmission links;
  for (Batch& batch : std::views::values(batches_)) {
    if (!batch.dispatcher) continue;
    batch.dispatcher->AddLinkLoads(links);
    const ptrdiff_t earlier_count = std::ssize(proposals);
    for (const auto& [ticket, task] : batch.dispatcher->ListProposals())
      proposals.push_back({ticket, &*batch.dispatcher, task});
    std::ranges::inplace_merge(proposals, proposals.begin() + earlier_count, {}, &Proposal::ticket);
  }
  bool has_memory = true;
  for (const auto& [ticket, dispatcher, task] : proposals) {
    has_memory &= dispatcher->OfferWorker(task, workers, links, !has_memory);
  }
}

// A free thread goes to the oldest batch that has initial runs left. Otherwise it goes to the batch with the
// fewest active local runs, and then the fewest started ones.
std::vector<BatchSet::Batch*> BatchSet::SortByLocalService() {
  std::vector<Batch*> batches;
  for (Batch& batch : std::views::values(batches_)) batches.push_back(&batch);
  std::ranges::stable_sort(batches, {}, [](const Batch* batch) {
    const LocalScheduler* scheduler = batch->dispatcher ? batch->dispatcher->FindLocalScheduler() : nullptr;
    if (scheduler == nullptr || scheduler->CountStartedRuns() < kInitialLocalRunCount)
      return std::pair<size_t, size_t>(0, batch->sequence_number);
    return std::pair(1 + scheduler->CountActiveRuns(), scheduler->CountStartedRuns());
  });
  return batches;
}

OrganizationReport BatchSet::AssignRuns(const Schedule& schedule,
                                        const std::vector<std::string>& silent_workers, LiveWorkers& workers,
                                        RuntimeClock::time_point now) {
  OfferWorkers(workers);
  OrganizationReport reports;
  for (Batch* entry : SortByLocalService()) {
    Batch& batch = *entry;
    const std::string& batch_id = batch.spec.batch_id;
    BatchReport& report = reports[batch_id];
    report = batch.dispatcher
                 ? batch.dispatcher->AssignRuns(workers, now)
                 : BatchReport{.plan_hash = batch.graph->GetPlan().hash, .is_broken = batch.is_broken};
    const LocalScheduler* scheduler = batch.dispatcher ? batch.dispatcher->FindLocalScheduler() : nullptr;
    // A computing party without a usable worker blocks all batches alike.
    report.is_blocked = (scheduler != nullptr && !scheduler->GetObstacle().empty()) ||
                        (batch.graph->FindParty(organization_) == kNoParty &&
                         std::ranges::none_of(std::views::values(workers), HasWritableDisk));
    if (workers.empty() || !report.waiting_for.empty()) {
      for (const std::string& name : silent_workers) {
        report.waiting_for.insert(DescribePeer({organization_, Role::kWorker, name}) +
                                  ", which does not respond");
      }
    }
    const BatchSchedule* batch_schedule = FindValue(schedule, batch_id);
    if (batch.delivery && batch_schedule != nullptr) {
      batch.delivery->DeliverResults(*batch_schedule, batch.dispatcher ? &*batch.dispatcher : nullptr);
    }
  }
  return reports;
}

}  // namespace tercet
