#include "server/api/size_measurement.h"

#include "catalog/publisher_copy.h"
#include "compiler/size_statistics.h"
#include "plan/public_database.h"

namespace tercet {

std::shared_ptr<const SizeJob> MakeSizeJob(const Federation& federation,
                                           const SizeJobParameters& parameters) {
  const Catalog catalog = AddPublisherCopies(MakeCatalog(federation, parameters.catalog));
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  std::map<std::string, SizeStatistic> statistics_by_id;
  for (const std::string& sql : parameters.queries) {
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, sql))
      statistics_by_id.emplace(statistic.id, statistic);
  }
  std::vector<SizeStatistic> statistics;
  statistics.reserve(parameters.statistic_ids.size());
  for (const std::string& id : parameters.statistic_ids) statistics.push_back(statistics_by_id.at(id));
  std::map<std::string, Snapshot> snapshots;
  for (const auto& [table, text] : parameters.snapshots) snapshots[table] = ParseSnapshot(text);
  return std::make_shared<const SizeJob>(catalog, statistics, parameters.owner, std::move(snapshots),
                                         parameters.worker_count);
}

}  // namespace tercet
