#include "compiler/lineage/filtered_leaf.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

// Chained projections that each use a column twice double the size of its definition.
constexpr size_t kMaxDefinitionSize = 1024;

// Subtracts the nodes of `expression`, as a tree, from `budget`. Returns false if they exceed it.
bool ConsumeNodeBudget(const ExpressionPtr& expression, size_t& budget) {
  if (budget == 0) return false;
  --budget;
  return std::ranges::all_of(expression->arguments, [&](const ExpressionPtr& argument) {
    return ConsumeNodeBudget(argument, budget);
  });
}

void DefineColumn(FilteredLeaf& leaf, ColumnId column, const ExpressionPtr& value) {
  if (!leaf.CanEvaluate(value)) return;
  ExpressionPtr definition = Substitute(value, leaf.definitions);
  size_t budget = kMaxDefinitionSize;
  if (ConsumeNodeBudget(definition, budget)) leaf.definitions.emplace(column, std::move(definition));
}

void ApplyCondition(FilteredLeaf& leaf, const ExpressionPtr& condition, bool derives_columns) {
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    for (size_t index = 0; derives_columns && IsCallOf(conjunct, {Function::kEqual}) && index < 2; ++index) {
      const ExpressionPtr& operand = conjunct->arguments[index];
      if (IsColumn(operand)) DefineColumn(leaf, operand->column, conjunct->arguments[1 - index]);
    }
    if (leaf.CanEvaluate(conjunct)) leaf.rows = MakeFilter(leaf.rows, Substitute(conjunct, leaf.definitions));
  }
}

// Whether each row of `plan` is one row of a single leaf.
bool HasOnlyLeafRows(const PlanPtr& plan) {
  return plan->inputs.empty() || (plan->inputs.size() == 1 && plan->GetIf<Aggregate>() == nullptr &&
                                  HasOnlyLeafRows(plan->inputs[0]));
}

// Whether the join `plan` repeats no left row, and has a right input that is cheap to evaluate and to match.
bool IsKnownSubquery(const PlanPtr& plan, const Join& join, const LineageOptions& options) {
  const std::vector<PlanPtr> nodes = ListNodes(plan->inputs[1]);
  const bool is_existence_test = join.type > JoinType::kFull;
  if (join.type == JoinType::kFull ||
      (!is_existence_test && std::ranges::none_of(nodes, &PlanNode::GetIf<Aggregate>)))
    return false;
  const std::vector<SqlRow>* rows = options.evaluate_plan(plan->inputs[1]);
  return rows != nullptr && (rows->size() <= 1 || (is_existence_test && rows->size() <= kFewValuesBound));
}

// Repeats the operator of `plan`, whose first input contains `leaf`, over its known rows. Returns whether it
// could.
bool ApplyOperator(FilteredLeaf& leaf, const PlanPtr& plan, const LineageOptions& options) {
  const auto* join = plan->GetIf<Join>();
  const auto* sort = plan->GetIf<Sort>();
  if (join == nullptr &&
      ((plan->GetIf<Window>() == nullptr && (sort == nullptr || !sort->limit)) || !HasOnlyLeafRows(plan)))
    return false;
  const ColumnSet input_columns = GetColumns(plan->inputs[0]);
  const auto is_undefined = [&](ColumnId column) {
    return input_columns.contains(column) && !leaf.definitions.contains(column);
  };
  if (std::ranges::any_of(join == nullptr ? input_columns : GetReferencedColumns(plan->op), is_undefined) ||
      !leaf.HasKnownRows(options) || (join != nullptr && !IsKnownSubquery(plan, *join, options)))
    return false;
  std::vector<PlanPtr> inputs = plan->inputs;
  inputs[0] = leaf.rows;
  std::vector<PlanColumn> columns = leaf.rows->columns;
  Operator op = MapExpressions(
      plan->op, [&](const ExpressionPtr& expression) { return Substitute(expression, leaf.definitions); });
  for (const PlanColumn& column : plan->columns) {
    if (input_columns.contains(column.id)) continue;
    columns.push_back(column);
    leaf.definitions[column.id] = MakeColumn(column);
  }
  leaf.rows = MakeNode(std::move(op), std::move(inputs), std::move(columns));
  return true;
}

// Derives columns unless `options` is null.
FilteredLeaf TraceLeafRows(const PlanPtr& plan, ColumnId scan_id, const LineageOptions* options) {
  if (plan->inputs.empty() && !plan->columns.empty() && plan->columns.front().id == scan_id)
    return {plan, plan, MapColumnsByIndex(plan, plan)};
  const bool derives_columns = options != nullptr;
  for (size_t index = 0; index < plan->inputs.size(); ++index) {
    FilteredLeaf leaf = TraceLeafRows(plan->inputs[index], scan_id, options);
    if (!leaf.rows) continue;
    if (derives_columns && index == 0 && ApplyOperator(leaf, plan, *options)) return leaf;
    const auto* join = plan->GetIf<Join>();
    if (plan->GetIf<Filter>() != nullptr || join != nullptr) {
      if (join == nullptr || join->type == JoinType::kInner || (join->type == JoinType::kLeft && index == 1))
        ApplyCondition(leaf, GetExpressions(plan->op).front(), derives_columns);
    } else if (plan->GetIf<Project>() != nullptr ||
               (derives_columns && plan->GetIf<Aggregate>() != nullptr)) {
      for (const auto& [column, definition] : GetDefinitions(plan)) DefineColumn(leaf, column, definition);
    } else if (!derives_columns) {
      leaf.definitions.clear();
    } else if (plan->GetIf<Union>() != nullptr) {
      for (const auto& [column, definition] : MapColumnsByIndex(plan, plan->inputs[index]))
        DefineColumn(leaf, column, definition);
    }
    return leaf;
  }
  return {};
}

}  // namespace

bool FilteredLeaf::HasKnownRows(const LineageOptions& options) const {
  return leaf->GetIf<Values>() != nullptr || options.evaluate_plan(leaf) != nullptr;
}

bool FilteredLeaf::CanEvaluate(const ExpressionPtr& expression) const {
  const ColumnSet columns = GetColumns(expression);
  return !columns.empty() &&
         std::ranges::all_of(columns, [&](ColumnId column) { return definitions.contains(column); });
}

ExpressionPtr FilteredLeaf::GetColumn(const Origin& origin) const {
  size_t index = origin.column.column;
  if (const auto* scan = leaf->GetIf<Scan>())
    index =
        static_cast<size_t>(std::ranges::find(scan->column_indexes, index) - scan->column_indexes.begin());
  return MakeColumn(leaf->columns.at(index));
}

std::vector<ExpressionPtr> FilteredLeaf::ListConditions(ColumnId column) const {
  std::vector<ExpressionPtr> conditions;
  for (PlanPtr node = rows; node != leaf; node = node->inputs[0]) {
    if (node->GetIf<Filter>() == nullptr) continue;
    const ExpressionPtr& predicate = std::get<Filter>(node->op).predicate;
    size_t budget = kMaxDefinitionSize;
    if (ReadsOnly(predicate, {column}) && ConsumeNodeBudget(predicate, budget))
      conditions.push_back(predicate);
  }
  return conditions;
}

FilteredLeaf FilterLeaf(const PlanPtr& plan, ColumnId scan_id) {
  return TraceLeafRows(plan, scan_id, nullptr);
}

FilteredLeaf DeriveLeaf(const PlanPtr& plan, ColumnId scan_id, const LineageOptions& options) {
  return TraceLeafRows(plan, scan_id, &options);
}

PlanPtr SelectDistinctValues(const PlanPtr& rows, std::vector<ExpressionPtr> expressions) {
  ColumnId next_id = GetUnusedColumnId(rows);
  std::vector<PlanColumn> columns;
  columns.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) columns.push_back({next_id++, expression->type});
  return MakeNode(Aggregate{.groups = std::move(expressions)}, {rows}, std::move(columns));
}

}  // namespace tercet::lineage
