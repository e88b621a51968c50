#include "runtime/execution/loaded_batch.h"

namespace tercet {
namespace {

std::shared_ptr<const BatchPlan> CompilePlan(const BatchSpec& spec, const std::string& expected_hash,
                                             const RuntimeWorkerOptions& options) {
  auto plan =
      std::make_shared<const BatchPlan>(options.compile_batch(spec.catalog, spec.queries, spec.options));
  Check(
      plan->hash == expected_hash,
      "this worker and its coordinator compiled different plans; their versions or federation files differ");
  return plan;
}

}  // namespace

LoadedBatch::LoadedBatch(const JobDescription& description, const Federation& federation,
                         const std::string& organization, const RuntimeWorkerOptions& options,
                         const std::filesystem::path& checkpoint_directory,
                         const std::filesystem::path& cache_directory)
    : spec(ParseBatchSpec(description.parameters, federation)),
      graph(CompilePlan(spec, description.plan_hash, options), federation.computing_parties,
            federation.network),
      query_job(CreateQueryJob(graph, spec, organization,
                               {.worker_count = description.worker_count,
                                .memory_budget_bytes = description.memory_budget_bytes})),
      checkpoints(checkpoint_directory, description.plan_hash, *options.checkpoint_file_system),
      cache(cache_directory, graph, spec) {
  cache.ImportCheckpoints(checkpoints);
}

std::string GetStageLabel(size_t stage) { return "stage " + std::to_string(stage); }

std::string GetIndexLabel(size_t hybrid_index) {
  return "keys of hybrid index " + std::to_string(hybrid_index);
}

std::vector<EgressRule> ListEgressRules(const TaskGraph& graph, const std::string& organization) {
  std::vector<EgressRule> rules;
  const auto add_rule = [&](EgressClass egress_class, const std::string& label,
                            const std::string& recipient) {
    if (recipient != organization) rules.push_back({egress_class, label, recipient});
  };
  for (size_t stage = 0; stage < graph.GetStages().size(); ++stage) {
    bool sends_shares = graph.FindParty(organization) != kNoParty;
    if (const StageSupply* supply = FindValue(graph.GetStages()[stage].supplies, organization)) {
      sends_shares |= !supply->owned_chunks.empty() || !supply->index_chunks.empty();
      for (const IndexPart& part : supply->key_parts) {
        add_rule(EgressClass::kAnnotatedColumn, GetIndexLabel(part.index),
                 graph.GetPlan().hybrid_indexes[part.index].organization);
      }
    }
    if (!sends_shares) continue;
    for (const std::string& party : graph.GetParties())
      add_rule(EgressClass::kShares, GetStageLabel(stage), party);
  }
  return rules;
}

}  // namespace tercet
