// Fetches a job's description from the coordinator, and builds the job from it.
#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "runtime/execution/loaded_batch.h"
#include "runtime/execution/worker_services.h"
#include "runtime/runtime_worker.h"

namespace tercet {

struct JobEnvironment {
  Federation federation;
  RuntimeWorkerOptions options;
  Endpoint coordinator;
  std::filesystem::path cache_directory;
};

struct JobContent {
  std::string id;
  std::string fingerprint;
  std::filesystem::path checkpoint_directory;
  // Set by LoadJob. A batch has a local job if the organization has a local stage.
  std::shared_ptr<const LocalJob> local_job;
  std::shared_ptr<LoadedBatch> batch;
  std::set<TaskIndex> saved_tasks;  // the local tasks whose outputs outlive the process
};

// For a batch, compiles the plan and registers its allow-list with the egress gate. Nothing else may access
// `content` until `run` is done.
DetachedCoroutine LoadJob(WorkerServices& services, const JobEnvironment& environment,
                          std::shared_ptr<JobContent> content, std::shared_ptr<Run> run);

}  // namespace tercet
