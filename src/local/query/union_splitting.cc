#include "local/query/union_splitting.h"

#include <algorithm>

#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool IsPublic(const PlanPtr& plan, const Federation& federation) {
  return std::ranges::all_of(ListNodes(plan), [&](const PlanPtr& node) {
    const auto* scan = node->GetIf<Scan>();
    return scan == nullptr || federation.tables.at(scan->table).is_public;
  });
}

// The input over whose unions the operator of `plan` distributes.
std::optional<size_t> FindDistributiveInput(const PlanPtr& plan, const Federation& federation) {
  if (plan->GetIf<Filter>() || plan->GetIf<Project>()) return 0;
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type != JoinType::kInner) return std::nullopt;
  if (IsPublic(plan->inputs[1], federation)) return 0;
  if (IsPublic(plan->inputs[0], federation)) return 1;
  return std::nullopt;
}

// Plans with the columns of `plan`, whose UNION ALL is `plan`.
std::vector<PlanPtr> ListBranches(const PlanPtr& plan, const Federation& federation) {
  std::vector<PlanPtr> branches;
  if (plan->GetIf<Union>()) {
    for (const PlanPtr& input : plan->inputs) {
      for (const PlanPtr& branch : ListBranches(input, federation))
        branches.push_back(RenameColumns(branch, plan->columns));
    }
  } else if (const auto index = FindDistributiveInput(plan, federation)) {
    std::vector<PlanPtr> inputs = plan->inputs;
    for (const PlanPtr& branch : ListBranches(plan->inputs[*index], federation)) {
      inputs[*index] = branch;
      branches.push_back(ReplaceInputs(plan, inputs));
    }
  } else {
    branches.push_back(plan);
  }
  return branches;
}

}  // namespace

PlanPtr SplitAggregatedUnions(const PlanPtr& plan, const Federation& federation, ColumnAllocator& allocator) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* aggregate = node->GetIf<Aggregate>();
    if (aggregate == nullptr || !IsDecomposable(*aggregate)) return node;
    std::vector<PlanPtr> branches = ListBranches(node->inputs[0], federation);
    if (branches.size() < 2) return node;
    for (PlanPtr& branch : branches) branch = ReplaceInputs(node, {branch});
    return CombinePartials(node, MakeNode(Union{}, std::move(branches), node->columns), allocator);
  });
}

}  // namespace tercet
