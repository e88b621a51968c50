#include "server/monitoring/plan_diagram.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "catalog/publisher_copy.h"
#include "compiler/explain.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

struct StageSources {
  std::set<size_t> stages;
  std::set<size_t> layouts;
  std::set<size_t> hybrid_indexes;
};

// Stages are shared between queries, so this keeps only the inputs on which the query's output depends.
std::map<size_t, StageSources> ListStageSources(const BatchPlan& plan, const QueryPlan& query) {
  const Program& program = plan.program;
  const std::vector<bool> is_needed = MarkNeededOperations(plan, query);
  std::map<size_t, StageSources> sources = {{program.outputs[query.output].stage, {}}};
  for (size_t stage = program.stages.size(); stage-- > 0;) {
    if (!sources.contains(stage)) continue;
    for (const StageInput& input : program.stages[stage].inputs) {
      if (!is_needed[input.value]) continue;
      if (input.source != StageInput::Source::kSupplier) {
        sources[stage].stages.insert(input.source_stage);
        sources.try_emplace(input.source_stage);
      } else if (const auto* column = std::get_if<ColumnInput>(&plan.inputs[input.input_id])) {
        sources[stage].layouts.insert(column->layout);
      } else if (const auto* index = std::get_if<IndexInput>(&plan.inputs[input.input_id])) {
        sources[stage].hybrid_indexes.insert(index->index);
      }
    }
  }
  return sources;
}

class DiagramBuilder {
 public:
  DiagramBuilder(const Federation& federation, const BatchPlan& plan)
      : federation_(federation), plan_(plan) {}

  nlohmann::json BuildNodes(const QueryPlan& query) && {
    std::map<size_t, size_t> stage_nodes;
    for (const auto& [stage, sources] : ListStageSources(plan_, query)) {
      std::set<size_t> inputs = AddCleartextNodes(sources.layouts);
      for (const size_t index : sources.hybrid_indexes) inputs.insert(AddHybridNode(index));
      for (const size_t source : sources.stages) {
        if (stage_nodes.contains(source)) inputs.insert(stage_nodes.at(source));
      }
      // Such a stage only combines error words or constants.
      if (inputs.empty() && stage != plan_.program.outputs[query.output].stage) continue;
      const Stage& description = plan_.program.stages[stage];
      stage_nodes[stage] =
          AddNode("secret", fmt::format("Stage {}", stage),
                  {fmt::format("{} {}, {} rounds", description.partition_count,
                               description.partition_count == 1 ? "task" : "tasks", description.round_count),
                   FormatBytes(description.task_bytes * description.partition_count)},
                  inputs);
    }
    AddNode("answer", "Answer", {"opened at " + plan_.recipient},
            {stage_nodes.at(plan_.program.outputs[query.output].stage)});
    if (query.feedback) MarkAsFeedback(nodes_, plan_.recipient);
    return std::move(nodes_);
  }

 private:
  // Equal nodes are added once.
  size_t AddNode(std::string_view kind, const std::string& title, const std::vector<std::string>& details,
                 const std::set<size_t>& inputs) {
    const nlohmann::json node = {{"kind", kind}, {"title", title}, {"details", details}, {"inputs", inputs}};
    const auto [entry, is_new] = node_indexes_.try_emplace(node.dump(), nodes_.size());
    if (is_new) nodes_.push_back(node);
    return entry->second;
  }

  // One node for all owners that read the same tables.
  std::set<size_t> AddCleartextNodes(const std::set<size_t>& layouts) {
    std::map<std::set<std::string>, std::set<std::string>> owners_by_tables;
    for (const size_t layout : layouts) {
      std::set<std::string> tables;
      for (const PlanPtr& node : ListNodes(plan_.relations[plan_.layouts[layout].keys].plan)) {
        const auto* scan = node->GetIf<Scan>();
        if (scan != nullptr && !federation_.tables.at(GetSchemaTableName(scan->table)).is_public)
          tables.insert(scan->table);
      }
      owners_by_tables[tables].insert(plan_.layouts[layout].owner);
    }
    std::set<size_t> indexes;
    for (const auto& [tables, owners] : owners_by_tables) {
      indexes.insert(AddNode("cleartext",
                             tables.empty() ? "Aggregates" : fmt::format("{}", fmt::join(tables, ", ")),
                             {owners.size() > 2 ? fmt::format("at each of {} owners", owners.size())
                                                : fmt::format("at {}", fmt::join(owners, " and "))},
                             {}));
    }
    return indexes;
  }

  size_t AddHybridNode(size_t index) {
    const HybridIndex& hybrid_index = plan_.hybrid_indexes[index];
    std::set<size_t> layouts;
    for (const HybridIndex::Part& part : hybrid_index.parts) layouts.insert(part.layout);
    return AddNode("hybrid", fmt::format("Key index {}", index), {"sorted by " + hybrid_index.organization},
                   AddCleartextNodes(layouts));
  }

  const Federation& federation_;
  const BatchPlan& plan_;
  nlohmann::json nodes_ = nlohmann::json::array();
  std::map<std::string, size_t> node_indexes_;
};

}  // namespace

void MarkAsFeedback(nlohmann::json& nodes, const std::string& recipient) {
  nodes.back()["title"] = "Feedback";
  nodes.back()["details"] = nlohmann::json::array({"each owner opens its part", "no row at " + recipient});
}

nlohmann::json BuildPlanDiagrams(const Federation& federation, const BatchPlan& plan) {
  nlohmann::json queries = nlohmann::json::object();
  for (const QueryPlan& query : plan.queries) {
    if (query.refusal) continue;
    queries[query.name] = {{"nodes", DiagramBuilder(federation, plan).BuildNodes(query)},
                           {"steps", query.steps},
                           {"disclosures", query.disclosures},
                           {"bytes", query.cost.bytes},
                           {"rounds", query.cost.rounds}};
  }
  return {{"queries", std::move(queries)}};
}

}  // namespace tercet
