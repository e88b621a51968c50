#include "plan/canonical_plan.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/projection_inlining.h"

namespace tercet {
namespace {

PlanPtr MergeFilters(const PlanPtr& plan) {
  const auto* outer = plan->GetIf<Filter>();
  const auto* inner = outer != nullptr ? plan->inputs.front()->GetIf<Filter>() : nullptr;
  // The conjuncts of one predicate have no order, so the inner ones would no longer guard the outer ones.
  if (inner == nullptr || CanRaiseError(outer->predicate)) return plan;
  return MakeFilter(plan->inputs.front()->inputs.front(),
                    MakeConjunction({inner->predicate, outer->predicate}));
}

// Sorts `items` by `get_key`, and with them the columns that start at `first_column`.
template <typename Item, typename GetKey>
void SortOutputs(std::vector<Item>& items, std::vector<PlanColumn>& columns, size_t first_column,
                 const GetKey& get_key) {
  std::multimap<decltype(get_key(items.front())), std::pair<Item, PlanColumn>> sorted;
  for (size_t index = 0; index < items.size(); ++index) {
    sorted.emplace(get_key(items[index]), std::pair(items[index], columns[first_column + index]));
  }
  size_t index = 0;
  for (const auto& [key, output] : sorted) {
    items[index] = output.first;
    columns[first_column + index++] = output.second;
  }
}

// Numbers columns in the order in which a post-order traversal defines them, after sorting each node's
// outputs.
class Renumberer {
 public:
  // `plan` is a tree in which each column is defined once.
  PlanPtr Renumber(const PlanPtr& plan) {
    std::vector<PlanPtr> inputs;
    inputs.reserve(plan->inputs.size());
    for (const PlanPtr& input : plan->inputs) inputs.push_back(Renumber(input));
    Operator op = MapExpressions(
        plan->op, [&](const ExpressionPtr& old) { return OrderOperands(Substitute(old, renaming_)); });
    std::vector<PlanColumn> columns = plan->columns;
    const auto get_fingerprint = [](const auto& item) { return GetFingerprint(item); };
    if (auto* scan = std::get_if<Scan>(&op)) {
      SortOutputs(scan->column_indexes, columns, 0, [](size_t index) { return index; });
    } else if (auto* project = std::get_if<Project>(&op)) {
      SortOutputs(project->expressions, columns, 0, get_fingerprint);
    } else if (auto* aggregate = std::get_if<Aggregate>(&op)) {
      SortOutputs(aggregate->groups, columns, 0, get_fingerprint);
      SortOutputs(aggregate->calls, columns, aggregate->groups.size(), get_fingerprint);
    } else if (std::holds_alternative<Union>(op)) {
      SortUnionOutputs(plan, inputs, columns);
    } else if (!inputs.empty()) {
      columns = RebuildNode(plan, op, inputs)->columns;
    }
    for (PlanColumn& column : columns) {
      if (column.id < next_id_) continue;
      const ColumnId old_id = std::exchange(column.id, next_id_++);
      renaming_[old_id] = MakeColumn(column);
    }
    return MakeNode(std::move(op), std::move(inputs), std::move(columns));
  }

  PlanColumn Rename(const PlanColumn& column) const { return {renaming_.at(column.id)->column, column.type}; }

 private:
  void SortUnionOutputs(const PlanPtr& plan, std::vector<PlanPtr>& inputs,
                        std::vector<PlanColumn>& columns) const {
    std::vector<size_t> order(columns.size());
    std::iota(order.begin(), order.end(), 0);
    SortOutputs(order, columns, 0,
                [&](size_t index) { return Rename(plan->inputs.front()->columns[index]).id; });
    for (size_t input = 0; input < inputs.size(); ++input) {
      std::vector<PlanColumn> selected;
      selected.reserve(order.size());
      for (const size_t index : order) selected.push_back(Rename(plan->inputs[input]->columns[index]));
      inputs[input] = MakeProjection(inputs[input], selected, {});
    }
  }

  ColumnId next_id_ = 0;
  Substitution renaming_;
};

}  // namespace

ExpressionPtr OrderOperands(const ExpressionPtr& original) {
  ExpressionPtr expression = MapArguments(original, OrderOperands);
  std::vector<ExpressionPtr> operands =
      IsCallOf(expression, {Function::kAnd}) ? SplitConjunction(expression) : expression->arguments;
  const bool is_symmetric = IsCallOf(expression, {Function::kEqual, Function::kNotEqual, Function::kMultiply,
                                                  Function::kExactMultiply, Function::kIsNotDistinctFrom});
  if (operands.size() < 2 || (!is_symmetric && !IsCallOf(expression, {Function::kAnd, Function::kOr})))
    return expression;
  std::ranges::stable_sort(operands, {}, [](const ExpressionPtr& operand) {
    const bool can_fail = CanFail(operand);
    return std::tuple(IsConstant(operand), can_fail, can_fail ? "" : GetFingerprint(operand));
  });
  return ReplaceArguments(expression, std::move(operands));
}

PlanPtr Canonicalize(const PlanPtr& plan) {
  // Above every final id, so that Renumberer tells renumbered columns from the others.
  ColumnId next_id = ColumnId{1} << 30;
  PlanPtr tree = CopyWithFreshIds(plan, next_id);
  tree = InlineProjections(PruneColumns(tree, GetColumnIds(tree->columns)));
  tree = TransformBottomUp(PruneColumns(tree, GetColumnIds(tree->columns)), MergeFilters);
  // The root is always a Project, since its order of outputs is not canonical.
  if (tree->GetIf<Project>() == nullptr) tree = SelectColumns(tree, GetColumnIds(tree->columns));
  tree = CopyWithFreshIds(tree, next_id);
  Renumberer renumberer;
  const PlanPtr renumbered = renumberer.Renumber(tree);
  std::vector<PlanColumn> outputs;
  outputs.reserve(tree->columns.size());
  for (const PlanColumn& column : tree->columns) outputs.push_back(renumberer.Rename(column));
  return MakeProjection(renumbered, outputs, {});
}

}  // namespace tercet
