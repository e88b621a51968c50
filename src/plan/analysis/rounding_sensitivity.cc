#include "plan/analysis/rounding_sensitivity.h"

#include <ranges>

#include "plan/expression_traits.h"
#include "plan/ordered_call.h"
#include "plan/plan_rewriting.h"
#include "plan/properties.h"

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

bool IsZeroTest(const ExpressionPtr& expression) {
  return IsComparison(expression) && ContainsEqual(expression->arguments, MakeConstant(0.0, kDoubleType));
}

class SensitivityFinder {
 public:
  // With an `analyzer`, it finds the values of FindDecidingColumns.
  explicit SensitivityFinder(const Visitor& visit, PlanAnalyzer* analyzer = nullptr,
                             bool counts_zero_tests = true)
      : visit_(visit), analyzer_(analyzer), counts_zero_tests_(counts_zero_tests) {}

  const ColumnSet& GetSensitiveColumns() const { return columns_; }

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
      VisitOrder(window->partitions, window->order);
    } else if (const auto* sort = node->GetIf<Sort>(); sort != nullptr && !sort->barrier_id) {
      VisitOrder({}, sort->keys);
    } else {
      VisitKeys(GetExpressions(node->op));
    }
    for (auto [call, column] : ListCalls(node)) {
      if (call.filter) VisitKeys({call.filter});
      if (const auto* aggregate = node->GetIf<Aggregate>(); aggregate != nullptr && analyzer_ != nullptr) {
        VisitOrder(aggregate->groups, DetachOrder(call));
        if (call.function == Function::kFirst ||
            HasProperty(call.function, FunctionProperty::kArgumentOfExtreme)) {
          VisitExpression(call.arguments.front(), columns_.contains(column.id));
          call.arguments.erase(call.arguments.begin());
        }
      }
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

  void VisitOrder(const std::vector<ExpressionPtr>& partitions, const std::vector<SortKey>& order) {
    ColumnSet determinants = GetPlainColumns(partitions);
    for (const SortKey& key : order) {
      const bool is_determined =
          analyzer_ != nullptr && key.expression->type == kDoubleType &&
          analyzer_->IsDetermined(node_->inputs.front(), determinants, GetColumns(key.expression));
      VisitExpression(key.expression, !is_determined);
      determinants.merge(GetPlainColumns({key.expression}));
    }
  }

  void VisitExpression(const ExpressionPtr& expression, bool is_sensitive) {
    if (is_sensitive) visit_(node_, expression);
    if (is_sensitive && IsColumn(expression)) columns_.insert(expression->column);
    const bool ignores_errors = IsCallOf(expression, {Function::kIsNull, Function::kIsNotNull}) ||
                                (!counts_zero_tests_ && IsZeroTest(expression));
    for (size_t index = 0; index < expression->arguments.size(); ++index)
      VisitExpression(expression->arguments[index],
                      !ignores_errors && (is_sensitive || !KeepsRelativeError(expression, index)));
  }

  const Visitor& visit_;
  PlanAnalyzer* analyzer_;
  bool counts_zero_tests_;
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

ColumnSet FindDecidingColumns(const PlanPtr& root, PlanAnalyzer& analyzer, bool counts_zero_tests) {
  const Visitor ignore_expression = [](const PlanPtr&, const ExpressionPtr&) {};
  SensitivityFinder finder(ignore_expression, &analyzer, counts_zero_tests);
  for (const PlanPtr& node : ListNodes(root) | std::views::reverse) finder.VisitNode(node);
  return finder.GetSensitiveColumns();
}

}  // namespace tercet
