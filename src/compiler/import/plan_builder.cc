#include "compiler/import/plan_builder.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"

namespace tercet::importer {

Relation MakeRelation(PlanPtr plan) {
  std::vector<ExpressionPtr> columns = MakeColumns(plan->columns);
  return {std::move(plan), std::move(columns)};
}

bool HasExactlyOneRow(const PlanPtr& plan) {
  if (const auto* aggregate = plan->GetIf<Aggregate>()) return aggregate->groups.empty();
  if (const auto* values = plan->GetIf<Values>()) return values->rows.size() == 1;
  if (const auto* join = plan->GetIf<Join>()) {
    return join->type == JoinType::kInner && SplitConjunction(join->condition).empty() &&
           std::ranges::all_of(plan->inputs, HasExactlyOneRow);
  }
  return plan->GetIf<Project>() != nullptr && HasExactlyOneRow(plan->inputs[0]);
}

bool HasAtMostOneRow(const PlanPtr& plan) {
  if (const auto* sort = plan->GetIf<Sort>(); sort != nullptr && sort->limit && *sort->limit <= 1)
    return true;
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Filter>() != nullptr)
    return HasAtMostOneRow(plan->inputs[0]);
  // A DISTINCT of constants.
  if (const auto* project = plan->GetIf<Aggregate>() != nullptr ? plan->inputs[0]->GetIf<Project>() : nullptr;
      project != nullptr && std::ranges::count(project->expressions, ExpressionKind::kConstant,
                                               &Expression::kind) == std::ssize(project->expressions))
    return true;
  return HasExactlyOneRow(plan);
}

PlanPtr PlanBuilder::AddLeaf(Operator op, const std::vector<SqlType>& types) {
  std::vector<PlanColumn> columns;
  columns.reserve(types.size());
  for (const SqlType& type : types) columns.push_back(CreateColumn(type));
  return AddNode(std::move(op), {}, std::move(columns));
}

PlanPtr PlanBuilder::AddProject(PlanPtr input, std::vector<ExpressionPtr> expressions) {
  if (std::ranges::equal(expressions, MakeColumns(input->columns), AreEqual)) return input;
  std::vector<PlanColumn> columns = CreateOutputs(expressions);
  return AddNode(Project{std::move(expressions)}, {std::move(input)}, std::move(columns));
}

PlanPtr PlanBuilder::AddJoin(JoinType type, PlanPtr left, PlanPtr right, ExpressionPtr condition) {
  std::vector<PlanColumn> columns = left->columns;
  if (type == JoinType::kMark) {
    columns.push_back(CreateColumn(kBooleanType));
  } else if (type != JoinType::kSemi && type != JoinType::kAnti) {
    std::ranges::copy(right->columns, std::back_inserter(columns));
  }
  return AddNode(Join{type, std::move(condition)}, {std::move(left), std::move(right)}, std::move(columns));
}

PlanPtr PlanBuilder::AddAggregate(PlanPtr input, std::vector<ExpressionPtr> groups,
                                  const std::vector<TypedCall>& calls) {
  // PIVOT and long expressions make more calls than a select list has columns.
  constexpr size_t kMaxCallCount = 1'000;
  if (calls.size() > kMaxCallCount) {
    throw UserError(
        fmt::format("the query has more than {} aggregate calls in one SELECT; output rows instead of "
                    "columns, or split it",
                    kMaxCallCount));
  }
  std::vector<PlanColumn> columns = CreateOutputs(groups);
  Aggregate aggregate{.groups = std::move(groups)};
  for (const auto& [call, type] : calls) {
    aggregate.calls.push_back(call);
    columns.push_back(CreateColumn(type));
  }
  return AddNode(std::move(aggregate), {std::move(input)}, std::move(columns));
}

PlanPtr PlanBuilder::AddWindow(PlanPtr input, Window window, const std::vector<SqlType>& call_types) {
  std::vector<PlanColumn> columns = input->columns;
  for (const SqlType& type : call_types) columns.push_back(CreateColumn(type));
  return AddNode(std::move(window), {std::move(input)}, std::move(columns));
}

PlanPtr PlanBuilder::AddRowNumber(PlanPtr input, std::vector<ExpressionPtr> partitions,
                                  std::vector<SortKey> order) {
  return AddWindow(std::move(input),
                   {std::move(partitions), std::move(order), {{.call = {Function::kRowNumber}}}},
                   {kBigintType});
}

PlanPtr PlanBuilder::AddUnion(std::vector<PlanPtr> inputs) {
  if (inputs.size() == 1) return inputs.front();
  std::vector<PlanColumn> columns;
  for (const PlanColumn& column : inputs.at(0)->columns) columns.push_back(CreateColumn(column.type));
  return AddNode(Union{}, std::move(inputs), std::move(columns));
}

PlanPtr PlanBuilder::CopyPlan(const PlanPtr& plan) {
  Substitution renaming;
  std::map<PlanPtr, PlanPtr> copies;
  for (const PlanPtr& node : ListNodes(plan)) {
    std::vector<PlanColumn> columns;
    for (const PlanColumn& column : node->columns) {
      ExpressionPtr& renamed = renaming[column.id];
      if (renamed == nullptr) renamed = MakeColumn(CreateColumn(column.type));
      columns.push_back({renamed->column, column.type});
    }
    std::vector<PlanPtr> inputs;
    for (const PlanPtr& input : node->inputs) inputs.push_back(copies.at(input));
    Operator op = MapExpressions(
        node->op, [&](const ExpressionPtr& expression) { return Substitute(expression, renaming); });
    copies[node] = AddNode(std::move(op), std::move(inputs), std::move(columns));
  }
  return copies.at(plan);
}

Relation PlanBuilder::Materialize(Relation relation) {
  std::vector<ExpressionPtr> expressions;
  std::ranges::copy_if(relation.columns, std::back_inserter(expressions),
                       [](const auto& column) { return column != nullptr; });
  if (std::ranges::all_of(expressions,
                          [](const auto& column) { return column->kind == ExpressionKind::kColumn; })) {
    return relation;
  }
  relation.plan = AddProject(relation.plan, std::move(expressions));
  size_t index = 0;
  for (ExpressionPtr& column : relation.columns) {
    if (column != nullptr) column = MakeColumn(relation.plan->columns[index++]);
  }
  return relation;
}

PlanColumn PlanBuilder::CreateColumn(SqlType type) { return {next_column_++, std::move(type)}; }

PlanPtr PlanBuilder::AddNode(Operator op, std::vector<PlanPtr> inputs, std::vector<PlanColumn> columns) {
  if (++operator_count_ > kMaxOperatorCount) {
    throw UserError(
        fmt::format("the query has more than {} operators once its CTEs, subqueries and grouping sets are "
                    "expanded; refer to each CTE less often, or split the query",
                    kMaxOperatorCount));
  }
  return MakeNode(std::move(op), std::move(inputs), std::move(columns));
}

std::vector<PlanColumn> PlanBuilder::CreateOutputs(const std::vector<ExpressionPtr>& expressions) {
  std::vector<PlanColumn> columns;
  ColumnSet kept;
  for (const ExpressionPtr& expression : expressions) {
    const bool keeps_id =
        expression->kind == ExpressionKind::kColumn && kept.insert(expression->column).second;
    columns.push_back(keeps_id ? PlanColumn{expression->column, expression->type}
                               : CreateColumn(expression->type));
  }
  return columns;
}

}  // namespace tercet::importer
