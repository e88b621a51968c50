// A batch as one worker compiled it.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "net/egress_gate.h"
#include "runtime/execution/checkpoint_store.h"
#include "runtime/execution/stage_cache.h"
#include "runtime/job_description.h"
#include "runtime/runtime_worker.h"
#include "runtime/task_graph.h"

namespace tercet {

// Thread-safe.
struct LoadedBatch {
  // Throws InternalError unless the plan's hash equals the coordinator's.
  LoadedBatch(const JobDescription& description, const Federation& federation,
              const std::string& organization, const RuntimeWorkerOptions& options,
              const std::filesystem::path& checkpoint_directory,
              const std::filesystem::path& cache_directory);

  const BatchSpec spec;
  const TaskGraph graph;
  const std::shared_ptr<const QueryJob> query_job;  // null if the organization has no local stage
  CheckpointStore checkpoints;
  StageCache cache;
};

// The labels under which the egress ledger records a run's messages.
std::string GetStageLabel(size_t stage);
std::string GetIndexLabel(size_t hybrid_index);

// All that the workers of `organization` may send to other organizations for this plan (I1): shares of a
// stage in which it takes part to the computing parties, and its keys to their index's organization.
std::vector<EgressRule> ListEgressRules(const TaskGraph& graph, const std::string& organization);

}  // namespace tercet
