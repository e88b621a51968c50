// Measures size statistics on one owner's snapshots. The counts never leave the owner.
#pragma once

#include <optional>
#include <vector>

#include "local/query/query_job.h"
#include "plan/size_statistic.h"

namespace tercet {

// A QueryJob with one scalar relation per statistic, so the statistics share scans as a batch's queries do.
class SizeJob : public LocalJob {
 public:
  // `catalog` is the one that `statistics` were listed with. `snapshots` is as for QueryJob.
  SizeJob(Catalog catalog, const std::vector<SizeStatistic>& statistics, const std::string& owner,
          std::map<std::string, Snapshot> snapshots, size_t worker_count);
  SizeJob(const SizeJob&) = delete;
  SizeJob& operator=(const SizeJob&) = delete;

  const std::vector<LocalTask>& GetTasks() const override { return job_.GetTasks(); }
  void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const override {
    job_.RunTask(task, files, stop_token);
  }

  LocalOutput GetOutput() const { return job_.GetPartitionOutput(0, 0); }
  // Parallel to the statistics; std::nullopt where DuckDB failed. `file` is a copy of GetOutput.
  std::vector<std::optional<uint64_t>> ReadCounts(const std::filesystem::path& file) const;

 private:
  const Catalog catalog_;
  const BatchPlan plan_;
  const QueryJob job_;
};

}  // namespace tercet
