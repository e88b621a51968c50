#include "plan/analysis/rounding_sensitivity.h"

#include <ranges>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using Visitor = std::function<void(const PlanPtr&, const ExpressionPtr&)>;

// True if a small relative error in argument `index` gives a small relative error in `parent`.
bool KeepsRelativeError(const ExpressionPtr& parent, size_t index) {
  if (parent->type != kDoubleType) return false;
  if (parent->kind == ExpressionKind::kCase) return index % 2 == 1 || index + 1 == parent->arguments.size();
  if (IsCallOf(parent, {Function::kAdd, Function::kSubtract})) return parent->arguments.size() == 1;
  return IsCallOf(parent, {Function::kMultiply, Function::kDivide, Function::kAbs, Function::kSqrt,
                           Function::kCbrt, Function::kPow, Function::kExp, Function::kFinishAverage,
                           Function::kCoalesce, Function::kLeast, Function::kGreatest});
}

bool KeepsRelativeError(const AggregateCall& call) {
  static const std::set<Function> kFunctions = {
      Function::kSum, Function::kAvg,      Function::kProduct,      Function::kMin,
      Function::kMax, Function::kAnyValue, Function::kFirstValue,   Function::kLastValue,
      Function::kLag, Function::kLead,     Function::kQuantileCont, Function::kQuantileDisc};
  return !call.is_distinct && kFunctions.contains(call.function);
}

class SensitivityFinder {
 public:
  explicit SensitivityFinder(const Visitor& visit) : visit_(visit) {}

  // The parents of `node` come first.
  void VisitNode(const PlanPtr& node) {
    node_ = node;
    if (const auto* project = node->GetIf<Project>()) {
      VisitDefinitions(project->expressions);
    } else if (node->GetIf<Union>() != nullptr) {
      for (const PlanPtr& input : node->inputs) VisitDefinitions(MakeColumns(input->columns));
    } else if (const auto* aggregate = node->GetIf<Aggregate>()) {
      VisitKeys(aggregate->groups);
    } else if (const auto* window = node->GetIf<Window>()) {
      VisitKeys(window->partitions);
      VisitOrder(window->order);
    } else if (const auto* sort = node->GetIf<Sort>(); sort != nullptr && !sort->barrier_id) {
      VisitOrder(sort->keys);
    } else {
      VisitKeys(GetExpressions(node->op));
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (call.filter) VisitKeys({call.filter});
      const bool counts_values = call.function == Function::kCount && !call.is_distinct;
      for (const ExpressionPtr& argument : call.arguments)
        VisitExpression(argument,
                        !counts_values && (columns_.contains(column.id) || !KeepsRelativeError(call)));
    }
  }

 private:
  void VisitDefinitions(const std::vector<ExpressionPtr>& definitions) {
    for (size_t index = 0; index < definitions.size(); ++index)
      VisitExpression(definitions[index], columns_.contains(node_->columns[index].id));
  }

  void VisitKeys(const std::vector<ExpressionPtr>& keys) {
    for (const ExpressionPtr& key : keys) VisitExpression(key, /*is_sensitive=*/true);
  }

  void VisitOrder(const std::vector<SortKey>& order) {
    for (const SortKey& key : order) VisitExpression(key.expression, /*is_sensitive=*/true);
  }

  void VisitExpression(const ExpressionPtr& expression, bool is_sensitive) {
    if (is_sensitive) visit_(node_, expression);
    if (is_sensitive && IsColumn(expression)) columns_.insert(expression->column);
    const bool ignores_errors = IsCallOf(expression, {Function::kIsNull, Function::kIsNotNull});
    for (size_t index = 0; index < expression->arguments.size(); ++index)
      VisitExpression(expression->arguments[index],
                      !ignores_errors && (is_sensitive || !KeepsRelativeError(expression, index)));
  }

  const Visitor& visit_;
  PlanPtr node_;
  ColumnSet columns_;
};

}  // namespace

void VisitRoundingSensitiveExpressions(const PlanPtr& root, const Visitor& visit) {
  SensitivityFinder finder(visit);
  for (const PlanPtr& node : ListNodes(root) | std::views::reverse) finder.VisitNode(node);
}

ColumnSet FindRoundingSensitiveColumns(const PlanPtr& root) {
  ColumnSet columns;
  VisitRoundingSensitiveExpressions(root, [&](const PlanPtr&, const ExpressionPtr& expression) {
    if (IsColumn(expression)) columns.insert(expression->column);
  });
  return columns;
}

}  // namespace tercet
