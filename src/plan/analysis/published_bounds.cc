#include "plan/analysis/published_bounds.h"

#include <algorithm>
#include <ranges>

#include "plan/analysis/relation_signature.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/size_statistic.h"

namespace tercet {
namespace {

using VariablesByName = std::map<std::string, Variable>;

// An owner that has published nothing keeps the bound that `graph` derives for `targets`, given `known`.
ValueCount CountByOwner(const PublishedStatistic& statistic, const DependencyGraph& graph,
                        const Variables& known, const Variables& targets,
                        const std::set<std::string>& owners) {
  ValueCount count{0};
  for (const std::string& owner : owners) {
    uint64_t bound = graph.CountCombinations(known, targets, owner);
    if (const auto published = statistic.bounds->find(owner); published != statistic.bounds->end())
      bound = std::min(bound, std::max<uint64_t>(published->second, 2));
    count.by_owner[owner] = bound;
    count.total = statistic.kind == SizeKind::kMaxGroupSize ? std::max(count.total, bound)
                                                            : AddBounds(count.total, bound);
  }
  return count;
}

void AddStatistic(const PublishedStatistic& statistic, const VariablesByName& variables,
                  const std::set<std::string>& owners, DependencyGraph& graph) {
  Variables key = {graph.owner};
  for (const std::string& name : statistic.key_names) {
    if (!variables.contains(name)) return;
    key.push_back(variables.at(name));
  }
  if (statistic.kind == SizeKind::kRowCount) {
    graph.row =
        graph.AddComposite({graph.row}, CountByOwner(statistic, graph, {graph.owner}, {graph.row}, owners));
  } else if (statistic.kind == SizeKind::kDistinctCount) {
    graph.AddComposite(key, CountByOwner(statistic, graph, {graph.owner}, key, owners));
  } else if (statistic.kind == SizeKind::kMaxGroupSize) {
    graph.BoundGroupSize(key, CountByOwner(statistic, graph, key, {graph.row}, owners));
  }
}

void AddLocalBounds(const PlanPtr& plan, PlanAnalyzer& analyzer, DependencyGraph& graph) {
  // The outputs of a Project and the groups of an Aggregate are keys of its input.
  const bool has_definitions = plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr;
  const std::set<std::string>& owners = analyzer.GetPlacement(plan).owners;
  if (has_definitions) {
    const RelationSignature& input = analyzer.GetSignature(plan->inputs.front());
    VariablesByName variables;
    std::set<std::string> computed_names;
    for (const auto& [column, expression] : GetDefinitions(plan)) {
      const ExpressionPtr operand = StripLosslessCasts(expression);
      const auto entry = variables.emplace(input.GetName(operand), graph.columns.at(column)).first;
      if (!IsColumn(operand)) computed_names.insert(entry->first);
    }
    for (const PublishedStatistic& statistic : ListPublishedStatistics(plan->inputs.front(), analyzer)) {
      const auto is_computed = [&](const std::string& name) { return computed_names.contains(name); };
      if (std::ranges::any_of(statistic.key_names, is_computed))
        AddStatistic(statistic, variables, owners, graph);
    }
  }
  const RelationSignature& signature = analyzer.GetSignature(plan);
  if (!plan->inputs.empty() && signature.id == analyzer.GetSignature(plan->inputs.front()).id) return;
  VariablesByName variables;
  for (const auto& [column, name] : signature.column_names) variables[name] = graph.columns.at(column);
  for (const PublishedStatistic& statistic : ListPublishedStatistics(plan, analyzer))
    AddStatistic(statistic, variables, owners, graph);
}

// By the Cauchy-Schwarz inequality, an equi-join has at most the product of its inputs' norms as matches.
void AddJoinBound(const PlanPtr& plan, const Join& join, PlanAnalyzer& analyzer, DependencyGraph& graph) {
  if (join.type > JoinType::kFull) return;
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, plan->inputs[0], plan->inputs[1]);
  const uint64_t left_norm = BoundGroupSizeNorm(plan->inputs[0], keys.left, analyzer);
  const uint64_t right_norm = BoundGroupSizeNorm(plan->inputs[1], keys.right, analyzer);
  if (left_norm == kUnbounded || right_norm == kUnbounded) return;
  uint64_t row_bound = MultiplyBounds(left_norm, right_norm);
  for (const size_t side : {0, 1}) {
    if (IsNullSupplying(join.type, 1 - side))
      row_bound = AddBounds(row_bound, analyzer.GetRowBound(plan->inputs[side]));
  }
  graph.row = graph.AddComposite({graph.row}, {row_bound});
}

}  // namespace

uint64_t BoundGroupSizeNorm(const PlanPtr& plan, const std::vector<ExpressionPtr>& key,
                            PlanAnalyzer& analyzer, const std::optional<std::string>& only_owner) {
  uint64_t best_norm = kUnbounded;
  for (const PublishedStatistic& statistic : ListPublishedStatistics(plan, analyzer)) {
    if (statistic.kind != SizeKind::kPairCount ||
        !std::ranges::includes(std::views::keys(NameKey(plan, key, analyzer)), statistic.key_names))
      continue;
    uint64_t norm = 0;
    for (const std::string& owner : analyzer.GetPlacement(plan).owners) {
      if (only_owner && owner != *only_owner) continue;
      uint64_t owner_norm = analyzer.GetRowBound(plan, owner);
      if (const auto pairs = statistic.bounds->find(owner);
          pairs != statistic.bounds->end() && pairs->second != kUnbounded)
        owner_norm = std::min<uint64_t>(owner_norm, BigInt(sqrt(BigInt(pairs->second)) + 1).get_ui());
      norm = AddBounds(norm, owner_norm);
    }
    best_norm = std::min(best_norm, norm);
  }
  if (best_norm != kUnbounded || analyzer.GetCatalog().size_bounds.empty() ||
      analyzer.GetPlacement(plan).placement != Placement::kLocal)
    return best_norm;
  const std::vector<size_t> inputs = ListUnrepeatedInputs(plan, key, analyzer);
  uint64_t norm = inputs.empty() ? kUnbounded : 0;
  for (const size_t input : inputs) {
    norm = AddBounds(
        norm, BoundGroupSizeNorm(plan->inputs[input], MapKeyToInput(plan, input, key), analyzer, only_owner));
  }
  return norm;
}

void AddPublishedBounds(const PlanPtr& plan, PlanAnalyzer& analyzer, DependencyGraph& graph) {
  if (analyzer.GetCatalog().size_bounds.empty()) return;
  if (analyzer.GetPlacement(plan).placement == Placement::kLocal) {
    AddLocalBounds(plan, analyzer, graph);
  } else if (const auto* join = plan->GetIf<Join>()) {
    AddJoinBound(plan, *join, analyzer, graph);
  }
}

}  // namespace tercet
