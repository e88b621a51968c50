#include "local/query/size_job.h"

#include <numeric>

#include "local/query/layout_partition.h"
#include "plan/analysis/expression_bounds.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// A count does not rely on a domain, and the snapshots may be newer than the catalog's public tables.
Catalog RemoveDomainSources(Catalog catalog) {
  for (auto& [name, table] : catalog.federation.tables) {
    for (ColumnDefinition& column : table.columns) column.domain_source.reset();
  }
  return catalog;
}

// One layout whose only key is TRUE. Inputs 2i and 2i + 1 are the count and the errors of statistic i.
BatchPlan PlanMeasurement(const std::vector<SizeStatistic>& statistics, const std::string& owner) {
  BatchPlan plan;
  plan.relations.push_back({MakeNode(Values{{{BigInt(1)}}}, {}, {{0, kBooleanType}}), 1});
  plan.layouts.push_back({.owner = owner, .keys = 0, .shape = {1, 1}});
  for (const SizeStatistic& statistic : statistics) {
    const PlanPtr count = BuildMeasurementPlan(statistic);
    const PlanColumn key{GetUnusedColumnId(count), kBooleanType};
    const size_t relation = plan.relations.size();
    plan.relations.push_back(
        {MakeProjection(count, {key, count->columns.front()}, {{key.id, MakeBoolean(true)}}), 1});
    plan.inputs.emplace_back(ColumnInput{.relation = relation,
                                         .selector = MakeBoolean(true),
                                         .value = MakeColumn(count->columns.front()),
                                         .bounds = GetTypeBounds(kBigintType)});
    plan.inputs.emplace_back(ErrorInput{.relations = {relation}});
  }
  return plan;
}

std::vector<size_t> ListInputIds(const BatchPlan& plan) {
  std::vector<size_t> input_ids(plan.inputs.size());
  std::iota(input_ids.begin(), input_ids.end(), 0);
  return input_ids;
}

}  // namespace

SizeJob::SizeJob(Catalog catalog, const std::vector<SizeStatistic>& statistics, const std::string& owner,
                 std::map<std::string, Snapshot> snapshots, size_t worker_count)
    : catalog_(RemoveDomainSources(std::move(catalog))),
      plan_(PlanMeasurement(statistics, owner)),
      job_(plan_, ListInputIds(plan_), catalog_, owner, std::move(snapshots),
           {.worker_count = worker_count}) {}

std::vector<std::optional<uint64_t>> SizeJob::ReadCounts(const std::filesystem::path& file) const {
  const LayoutPartition partition(plan_, file);
  std::vector<std::optional<uint64_t>> counts(plan_.inputs.size() / 2);
  for (size_t index = 0; index < counts.size(); ++index) {
    if (partition.GetInput(2 * index + 1, kErrorClassCount).limbs.front() == 0)
      counts[index] = partition.GetInput(2 * index, 64).limbs.front();
  }
  return counts;
}

}  // namespace tercet
