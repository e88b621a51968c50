#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Keeps the items whose output columns, which start at `first_column`, are required.
template <typename Item>
void KeepRequired(std::vector<Item>& items, const PlanPtr& plan, size_t first_column,
                  const ColumnSet& required) {
  std::vector<Item> kept;
  for (size_t index = 0; index < items.size(); ++index) {
    if (required.contains(plan->columns[first_column + index].id)) kept.push_back(std::move(items[index]));
  }
  items = std::move(kept);
}

// The operator of `plan` without the outputs that are not in `required`.
Operator PruneOperator(const PlanPtr& plan, const ColumnSet& required) {
  Operator op = plan->op;
  if (auto* scan = std::get_if<Scan>(&op)) KeepRequired(scan->column_indexes, plan, 0, required);
  if (auto* project = std::get_if<Project>(&op)) KeepRequired(project->expressions, plan, 0, required);
  if (auto* values = std::get_if<Values>(&op)) {
    for (SqlRow& row : values->rows) KeepRequired(row, plan, 0, required);
  }
  if (auto* aggregate = std::get_if<Aggregate>(&op)) {
    KeepRequired(aggregate->calls, plan, aggregate->groups.size(), required);
  }
  if (auto* window = std::get_if<Window>(&op)) {
    KeepRequired(window->calls, plan, plan->inputs.front()->columns.size(), required);
  }
  return op;
}

// True if `plan` only appends columns to its first input, and none of them is required.
bool IsUnused(const PlanPtr& plan, const ColumnSet& required) {
  const auto* join = plan->GetIf<Join>();
  if (plan->GetIf<Window>() == nullptr && (join == nullptr || join->type != JoinType::kMark)) return false;
  return std::ranges::includes(GetColumns(plan->inputs.front()), required);
}

std::vector<PlanColumn> ListUnionInputColumns(const PlanPtr& plan, const PlanPtr& input,
                                              const ColumnSet& required) {
  std::vector<PlanColumn> columns = input->columns;
  KeepRequired(columns, plan, 0, required);
  return columns;
}

// A filter or window outputs the columns that it reads. Those of a type without shares must not reach a join.
PlanPtr RemoveUnshareableColumns(const PlanPtr& plan, const ColumnSet& required) {
  std::vector<PlanColumn> columns = plan->columns;
  const size_t removed_count = std::erase_if(columns, [&](const PlanColumn& column) {
    return column.type.kind == TypeKind::kOther && !required.contains(column.id);
  });
  return removed_count == 0 ? plan : MakeProjection(plan, columns, {});
}

class ColumnPruner {
 public:
  PlanPtr Prune(const PlanPtr& root, const std::vector<ColumnId>& required) {
    const std::vector<PlanPtr> nodes = ListNodes(root);
    required_[root].insert(required.begin(), required.end());
    for (const PlanPtr& node : std::views::reverse(nodes)) {
      if (required_.contains(node)) RequireInputColumns(node);
    }
    for (const PlanPtr& node : nodes) {
      if (required_.contains(node)) results_[node] = Rebuild(node, required_.at(node));
    }
    std::vector<PlanColumn> columns;
    columns.reserve(required.size());
    for (const ColumnId column : required) columns.push_back(FindColumn(root, column));
    return MakeProjection(results_.at(root), columns, {});
  }

 private:
  void RequireInputColumns(const PlanPtr& plan) {
    const ColumnSet required = required_.at(plan);
    if (IsUnused(plan, required)) {
      required_[plan->inputs.front()].insert(required.begin(), required.end());
      return;
    }
    ColumnSet used = GetReferencedColumns(PruneOperator(plan, required));
    if (plan->GetIf<Project>() == nullptr && plan->GetIf<Aggregate>() == nullptr) {
      used.insert(required.begin(), required.end());
    }
    const bool is_union = plan->GetIf<Union>() != nullptr;
    for (const PlanPtr& input : plan->inputs) {
      ColumnSet& input_required = required_[input];
      for (const PlanColumn& column :
           is_union ? ListUnionInputColumns(plan, input, required) : input->columns) {
        if (is_union || used.contains(column.id)) input_required.insert(column.id);
      }
    }
  }

  PlanPtr Rebuild(const PlanPtr& plan, const ColumnSet& required) {
    if (IsUnused(plan, required)) return results_.at(plan->inputs.front());
    std::vector<PlanPtr> inputs;
    inputs.reserve(plan->inputs.size());
    for (const PlanPtr& input : plan->inputs) {
      inputs.push_back(
          plan->GetIf<Union>() == nullptr
              ? results_.at(input)
              : MakeProjection(results_.at(input), ListUnionInputColumns(plan, input, required), {}));
      if (plan->GetIf<Join>() != nullptr)
        inputs.back() = RemoveUnshareableColumns(inputs.back(), required_.at(input));
    }
    if (plan->GetIf<Filter>() != nullptr || plan->GetIf<Join>() != nullptr ||
        plan->GetIf<Sort>() != nullptr) {
      return ReplaceInputs(plan, std::move(inputs));
    }
    std::vector<PlanColumn> columns;
    size_t first_optional = 0;
    if (const auto* aggregate = plan->GetIf<Aggregate>()) {
      first_optional = aggregate->groups.size();
      if (first_optional == 0 && required.empty()) return MakeNode(Values{{SqlRow{}}}, {}, {});
      columns.assign(plan->columns.begin(), plan->columns.begin() + first_optional);
    } else if (plan->GetIf<Window>() != nullptr) {
      first_optional = plan->inputs.front()->columns.size();
      columns = inputs.front()->columns;
    }
    for (const PlanColumn& column : plan->columns | std::views::drop(first_optional)) {
      if (required.contains(column.id)) columns.push_back(column);
    }
    if (inputs == plan->inputs && columns.size() == plan->columns.size()) return plan;
    return MakeNode(PruneOperator(plan, required), std::move(inputs), std::move(columns));
  }

  std::unordered_map<PlanPtr, ColumnSet> required_;  // of the nodes that remain
  std::unordered_map<PlanPtr, PlanPtr> results_;
};

}  // namespace

PlanPtr PruneColumns(const PlanPtr& plan, const std::vector<ColumnId>& required) {
  return ColumnPruner().Prune(plan, required);
}

}  // namespace tercet
