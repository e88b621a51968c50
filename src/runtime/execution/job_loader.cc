#include "runtime/execution/job_loader.h"

#include "common/crypto.h"
#include "runtime/protocol.h"

namespace tercet {

DetachedCoroutine LoadJob(WorkerServices& services, const JobEnvironment& environment,
                          std::shared_ptr<JobContent> content, std::shared_ptr<Run> run) {
  co_await services.blocking_pool.SwitchThread();
  Message request;
  request.header = content->id;
  const Message response = services.transport.Call(environment.coordinator, kReadJobDescription,
                                                   std::move(request), {.stop_token = run->GetStopToken()});
  if (ComputeSha256Hex(response.payload.GetBytes()) != content->fingerprint) {
    throw EnvironmentError("the coordinator has replaced the job's description");
  }
  const JobDescription description = ParseJobDescription(response.payload.GetBytes());
  if (!description.IsBatch()) {
    content->local_job = environment.options.job_factories.at(description.kind)(description.parameters);
    co_return;
  }
  const auto batch = std::make_shared<LoadedBatch>(description, environment.federation, services.organization,
                                                   environment.options, content->checkpoint_directory,
                                                   environment.cache_directory);
  run->CheckNotStopped();
  services.transport.GetEgressLedger().RecordBatchSeed(batch->spec.batch_id,
                                                       batch->spec.options.fingerprint_seed);
  services.transport.GetEgressGate().AllowBatch(batch->spec.batch_id,
                                                ListEgressRules(batch->graph, services.organization));
  content->batch = batch;
  if (batch->query_job == nullptr) co_return;
  content->local_job = {batch, batch->query_job.get()};
  for (const size_t layout : batch->query_job->GetLayouts()) {
    for (size_t partition = 0; partition < batch->graph.GetPlan().layouts[layout].shape.partition_count;
         ++partition) {
      content->saved_tasks.insert(batch->query_job->GetPartitionOutput(layout, partition).task);
    }
  }
}

}  // namespace tercet
