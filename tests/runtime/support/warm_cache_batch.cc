#include "tests/runtime/support/warm_cache_batch.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "common/error.h"
#include "tests/runtime/support/test_cluster.h"

namespace tercet {
namespace {

std::vector<SqlResult> RunBatch(TestCluster& cluster, BatchSpec& spec, std::span<const std::string> queries) {
  spec.batch_id += "+";
  spec.queries.clear();
  for (const std::string& sql : queries) spec.queries.push_back({std::to_string(spec.queries.size()), sql});
  const std::shared_ptr<const BatchPlan> plan = cluster.CompilePlan(spec);
  std::vector<SqlResult> results;
  for (const QueryPlan& query : plan->queries) results.push_back({query.refusal});
  if (std::ranges::all_of(results, [](const SqlResult& result) { return result.refusal.has_value(); }))
    return results;
  cluster.StartBatch(spec);
  for (size_t query = 0; query < queries.size(); ++query) {
    if (results[query].refusal) continue;
    const TestCluster::Result result = cluster.WaitForResult(spec.batch_id, query);
    Check(!result.failure, "a query failed in the runtime");
    results[query].answer = result.answer;
  }
  cluster.ReleaseBatch(spec.batch_id);
  return results;
}

}  // namespace

std::vector<SqlResult> RunWarmCacheBatch(const TestFederation& federation, const Catalog& catalog,
                                         const std::vector<std::string>& queries, CompileOptions options) {
  options.recipient = catalog.federation.recipients.front();
  BatchSpec spec{.catalog = catalog, .options = std::move(options)};
  // Drops the limits and options of tests, which do not reach the workers.
  spec = ParseBatchSpec(SerializeBatchSpec(spec), federation.GetCatalog().federation);
  for (const std::string& table : catalog.federation.tables | std::views::keys) spec.snapshot_ids[table] = {};
  TestCluster cluster(federation, {});
  for (const std::string& sql : queries) RunBatch(cluster, spec, {&sql, 1});
  return RunBatch(cluster, spec, queries);
}

}  // namespace tercet
