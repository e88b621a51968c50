// What a coordinator tells its workers to measure. It never leaves the organization.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "local/query/size_job.h"
#include "server/api/compile_input.h"

namespace tercet {

inline constexpr std::string_view kSizeJobKind = "sizes";

struct SizeJobParameters {
  CatalogContent catalog;
  std::vector<std::string> queries;
  std::vector<std::string> statistic_ids;  // among the statistics of `queries`
  std::string owner;
  std::map<std::string, std::string> snapshots;  // SerializeSnapshot, by table
  size_t worker_count = 1;
  std::string policy_hash;  // under which the snapshots and statistics are to be read
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeJobParameters, catalog, queries, statistic_ids, owner, snapshots,
                                   worker_count, policy_hash)

// The job's counts are parallel to `parameters.statistic_ids`.
std::shared_ptr<const SizeJob> MakeSizeJob(const Federation& federation, const SizeJobParameters& parameters);

}  // namespace tercet
