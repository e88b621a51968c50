// Runs SnapshotJobs on this organization's workers, and replicates each segment as soon as it is written.
#pragma once

#include <stop_token>

#include "local/snapshot/snapshot_builder.h"
#include "server/coordinator/context.h"

namespace tercet {

// A SnapshotJobRunner. If it stores segments, suspend garbage collection until their snapshot has committed.
struct WorkerJobRunner {
  std::vector<TaskSummary> operator()(const std::shared_ptr<const SnapshotJob>& job) const;

  const CoordinatorContext& context;
  const CatalogContent& catalog;  // with which the job was constructed
  std::stop_token stop_token;
  bool stores_segments = true;
};

}  // namespace tercet
