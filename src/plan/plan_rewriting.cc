#include "plan/plan_rewriting.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kMaxTreeNodeCount = 5'000;

// Calls `visit` with a reference to each expression of an operator.
template <typename Visit>
struct ExpressionVisitor {
  Visit visit;

  void operator()(std::vector<ExpressionPtr>& expressions) const {
    std::ranges::for_each(expressions, visit);
  }
  void operator()(std::vector<SortKey>& keys) const {
    std::ranges::for_each(keys, visit, &SortKey::expression);
  }
  void operator()(AggregateCall& call) const {
    (*this)(call.arguments);
    if (call.filter) visit(call.filter);
  }
  void operator()(Scan& /*scan*/) const {}
  void operator()(Values& /*values*/) const {}
  void operator()(Union& /*union_all*/) const {}
  void operator()(Filter& filter) const { visit(filter.predicate); }
  void operator()(Project& project) const { (*this)(project.expressions); }
  void operator()(Join& join) const { visit(join.condition); }
  void operator()(Sort& sort) const { (*this)(sort.keys); }
  void operator()(Aggregate& aggregate) const {
    (*this)(aggregate.groups);
    std::ranges::for_each(aggregate.calls, *this);
  }
  void operator()(Window& window) const {
    (*this)(window.partitions);
    (*this)(window.order);
    std::ranges::for_each(window.calls, *this, &WindowCall::call);
  }
};

// The number of trailing outputs that `plan` defines itself. It passes the others through.
size_t CountDefinedColumns(const PlanPtr& plan) {
  if (plan->GetIf<Filter>() != nullptr || plan->GetIf<Sort>() != nullptr) return 0;
  if (const auto* join = plan->GetIf<Join>()) return join->type == JoinType::kMark ? 1 : 0;
  if (const auto* window = plan->GetIf<Window>()) return window->calls.size();
  return plan->columns.size();
}

std::vector<PlanColumn> ListPassedColumns(const Operator& op, const std::vector<PlanPtr>& inputs) {
  const auto* join = std::get_if<Join>(&op);
  if (join == nullptr && !std::holds_alternative<Filter>(op) && !std::holds_alternative<Sort>(op) &&
      !std::holds_alternative<Window>(op)) {
    return {};
  }
  std::vector<PlanColumn> columns = inputs.front()->columns;
  if (join != nullptr && join->type <= JoinType::kFull) {
    std::ranges::copy(inputs.back()->columns, std::back_inserter(columns));
  }
  return columns;
}

PlanPtr CopyTree(const PlanPtr& plan, ColumnId& next_id, size_t& node_count) {
  if (++node_count > kMaxTreeNodeCount) {
    throw UserError(
        fmt::format("the query has more than {} operators once its common table expressions "
                    "are inlined; split it into smaller queries",
                    kMaxTreeNodeCount));
  }
  std::vector<PlanPtr> inputs;
  Substitution renaming;
  for (const PlanPtr& input : plan->inputs) {
    inputs.push_back(CopyTree(input, next_id, node_count));
    for (size_t index = 0; index < input->columns.size(); ++index) {
      renaming[input->columns[index].id] = MakeColumn(inputs.back()->columns[index]);
    }
  }
  Operator op = MapExpressions(plan->op, [&](const ExpressionPtr& old) { return Substitute(old, renaming); });
  std::vector<PlanColumn> columns = ListPassedColumns(op, inputs);
  while (columns.size() < plan->columns.size())
    columns.push_back({next_id++, plan->columns[columns.size()].type});
  return MakeNode(std::move(op), std::move(inputs), std::move(columns));
}

void CollectNodes(const PlanPtr& plan, std::set<const PlanNode*>& visited, std::vector<PlanPtr>& nodes) {
  if (!visited.insert(plan.get()).second) return;
  for (const PlanPtr& input : plan->inputs) CollectNodes(input, visited, nodes);
  nodes.push_back(plan);
}

}  // namespace

std::vector<ExpressionPtr> GetExpressions(const Operator& op) {
  std::vector<ExpressionPtr> expressions;
  MapExpressions(op, [&](const ExpressionPtr& expression) { return expressions.emplace_back(expression); });
  return expressions;
}

ColumnSet GetReferencedColumns(const Operator& op) {
  ColumnSet columns;
  for (const ExpressionPtr& expression : GetExpressions(op)) columns.merge(GetColumns(expression));
  return columns;
}

Operator MapExpressions(Operator op, const ExpressionMapper& mapper) {
  const auto replace = [&](ExpressionPtr& expression) { expression = mapper(expression); };
  std::visit(ExpressionVisitor<decltype(replace)>{replace}, op);
  return op;
}

PlanPtr ReplaceInputs(const PlanPtr& plan, std::vector<PlanPtr> inputs) {
  if (inputs == plan->inputs) return plan;
  return RebuildNode(plan, plan->op, std::move(inputs));
}

PlanPtr RebuildNode(const PlanPtr& plan, Operator op, std::vector<PlanPtr> inputs) {
  if (plan->GetIf<Union>() != nullptr) {
    for (size_t index = 0; index < std::min(inputs.size(), plan->inputs.size()); ++index) {
      if (!std::ranges::includes(GetColumns(inputs[index]), GetColumns(plan->inputs[index]))) continue;
      inputs[index] = MakeProjection(inputs[index], plan->inputs[index]->columns, {});
    }
  }
  std::vector<PlanColumn> columns = ListPassedColumns(op, inputs);
  columns.insert(columns.end(), plan->columns.end() - CountDefinedColumns(plan), plan->columns.end());
  return MakeNode(std::move(op), std::move(inputs), std::move(columns));
}

PlanPtr MapInputs(const PlanPtr& plan, const PlanMapper& mapper) {
  std::vector<PlanPtr> inputs;
  std::ranges::transform(plan->inputs, std::back_inserter(inputs), mapper);
  return ReplaceInputs(plan, std::move(inputs));
}

PlanPtr TransformBottomUp(const PlanPtr& plan, const PlanMapper& mapper) {
  std::unordered_map<PlanPtr, PlanPtr> results;
  for (const PlanPtr& node : ListNodes(plan)) {
    results[node] = mapper(MapInputs(node, [&](const PlanPtr& input) { return results.at(input); }));
  }
  return results.at(plan);
}

std::vector<PlanPtr> ListNodes(const PlanPtr& plan) {
  std::set<const PlanNode*> visited;
  std::vector<PlanPtr> nodes;
  CollectNodes(plan, visited, nodes);
  return nodes;
}

ScannedColumns ListScannedColumns(const PlanPtr& plan) {
  ScannedColumns columns;
  for (const PlanPtr& node : ListNodes(plan)) {
    if (const auto* scan = node->GetIf<Scan>())
      columns[scan->table].insert(scan->column_indexes.begin(), scan->column_indexes.end());
  }
  return columns;
}

PlanPtr MakeJoin(JoinType type, PlanPtr left, PlanPtr right, ExpressionPtr condition,
                 const PlanColumn& mark) {
  Operator op = Join{type, std::move(condition)};
  std::vector<PlanPtr> inputs = {std::move(left), std::move(right)};
  std::vector<PlanColumn> columns = ListPassedColumns(op, inputs);
  if (type == JoinType::kMark) columns.push_back(mark);
  return MakeNode(std::move(op), std::move(inputs), std::move(columns));
}

PlanPtr MakeProjection(PlanPtr input, const std::vector<PlanColumn>& columns,
                       const Substitution& definitions) {
  Project project;
  bool is_identity = GetColumnIds(columns) == GetColumnIds(input->columns);
  bool is_selection = true;
  for (const PlanColumn& column : columns) {
    const ExpressionPtr& expression =
        project.expressions.emplace_back(Substitute(MakeColumn(column), definitions));
    is_selection = is_selection && expression->kind == ExpressionKind::kColumn;
    is_identity = is_identity && is_selection && expression->column == column.id;
  }
  if (is_identity) return input;
  if (!is_selection || input->GetIf<Project>() == nullptr) {
    return MakeNode(std::move(project), {std::move(input)}, columns);
  }
  const Substitution inner = GetDefinitions(input);
  for (ExpressionPtr& expression : project.expressions) expression = Substitute(expression, inner);
  return MakeNode(std::move(project), input->inputs, columns);
}

std::vector<std::pair<AggregateCall, PlanColumn>> ListCalls(const PlanPtr& plan) {
  std::vector<std::pair<AggregateCall, PlanColumn>> calls;
  if (const auto* aggregate = plan->GetIf<Aggregate>()) {
    for (const AggregateCall& call : aggregate->calls) calls.emplace_back(call, PlanColumn());
  } else if (const auto* window = plan->GetIf<Window>()) {
    for (const WindowCall& call : window->calls) calls.emplace_back(call.call, PlanColumn());
  }
  size_t index = plan->columns.size() - calls.size();
  for (auto& [call, column] : calls) column = plan->columns[index++];
  return calls;
}

Substitution GetDefinitions(const PlanPtr& plan) {
  const auto* project = plan->GetIf<Project>();
  const auto& expressions = project != nullptr ? project->expressions : std::get<Aggregate>(plan->op).groups;
  Substitution definitions;
  for (size_t index = 0; index < expressions.size(); ++index) {
    definitions[plan->columns[index].id] = expressions[index];
  }
  return definitions;
}

Substitution MapColumnsByIndex(const PlanPtr& from, const PlanPtr& to) {
  Substitution substitution;
  for (size_t index = 0; index < from->columns.size(); ++index) {
    substitution[from->columns[index].id] = MakeColumn(to->columns.at(index));
  }
  return substitution;
}

PlanPtr CopyWithFreshIds(const PlanPtr& plan, ColumnId& next_id) {
  size_t node_count = 0;
  return CopyTree(plan, next_id, node_count);
}

std::vector<ColumnId> GetColumnIds(const std::vector<PlanColumn>& columns) {
  std::vector<ColumnId> ids;
  std::ranges::transform(columns, std::back_inserter(ids), &PlanColumn::id);
  return ids;
}

bool Intersects(const ColumnSet& left, const ColumnSet& right) {
  return std::ranges::any_of(left, [&](ColumnId column) { return right.contains(column); });
}

}  // namespace tercet
