#include "tests/local/support/size_bounds.h"

#include "compiler/size_statistics.h"
#include "local/job_runner.h"
#include "local/query/size_job.h"
#include "plan/public_database.h"

namespace tercet {

Catalog AddExactSizeBounds(const TestFederation& federation, Catalog catalog,
                           const std::vector<std::string>& queries) {
  catalog.federation.size_disclosure = SizeDisclosure::kApprovedQueries;
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  std::map<std::string, std::vector<SizeStatistic>> statistics;  // by owner
  for (const std::string& sql : queries) {
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql, /*floor=*/2)) {
      for (const std::string& owner : analyzer.GetPlacement(statistic.relation).owners)
        statistics[owner].push_back(statistic);
    }
  }
  Catalog result = catalog;
  for (const auto& [owner, measured] : statistics) {
    const SizeJob job(catalog, measured, owner, federation.GetSnapshots(owner), federation.GetWorkerCount());
    const TemporaryDirectory directory;
    RunJob(job, &federation.GetStore(), directory.GetPath(), federation.GetThreadCount());
    const auto counts = job.ReadCounts(GetJobOutputPath(directory.GetPath(), job.GetOutput()));
    for (size_t index = 0; index < counts.size(); ++index) {
      if (const std::optional<uint64_t> count = counts[index])
        result.size_bounds[measured[index].id][owner] = *count;
    }
  }
  return result;
}

}  // namespace tercet
