#include "plan/analysis/saturating_counts.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Whether `comparison` compares with a constant, and has one result for all values from kSaturatedCount up.
bool IgnoresLargeValues(const ExpressionPtr& comparison) {
  const ExpressionPtr& limit = comparison->arguments[1];
  const auto* value = std::get_if<BigInt>(&limit->value);
  if (!IsConstant(limit) || value == nullptr || limit->type.kind != TypeKind::kInteger) return false;
  return IsCallOf(comparison, {Function::kLess, Function::kGreaterEqual}) ? *value <= kSaturatedCount
                                                                          : *value < kSaturatedCount;
}

// An allow-list of uses. Every other use needs the exact value.
class UseCollector {
 public:
  explicit UseCollector(PlanAnalyzer& analyzer) : analyzer_(analyzer) {}

  // `expression` reads the columns of `input`. With `saturates`, its own value may be saturated.
  void AddUses(const PlanPtr& input, const ExpressionPtr& expression, bool saturates) {
    using enum Function;
    if (IsConstant(expression) || !visited_.emplace(input.get(), expression.get(), saturates).second) return;
    saturates = saturates && IsNonnegativeInteger(input, expression);
    if (IsColumn(expression)) (saturates ? saturating_ : exact_).insert(expression->column);
    const std::vector<ExpressionPtr>& arguments = expression->arguments;
    const bool is_test = IsCallOf(expression, {kIsNull, kIsNotNull}) ||
                         (IsComparison(expression) &&
                          IgnoresLargeValues(IsConstant(arguments[0]) ? MirrorComparison(expression) : expression));
    const bool is_monotone =
        saturates && (IsCallOf(expression, {kExactAdd, kExactMultiply, kCoalesce}) || IsLosslessCast(expression)) &&
        std::ranges::all_of(arguments, [&](const auto& argument) { return IsNonnegativeInteger(input, argument); });
    for (size_t index = 0; index < arguments.size(); ++index) {
      const bool is_branch =
          expression->kind == ExpressionKind::kCase && (index % 2 == 1 || index + 1 == arguments.size());
      AddUses(input, arguments[index], is_test || is_monotone || (saturates && is_branch));
    }
  }

  // The uses of the outputs of `node` have been added.
  void AddNode(const PlanPtr& node) {
    const PlanPtr& input = node->inputs.front();
    if (const auto* filter = node->GetIf<Filter>()) {
      AddUses(input, filter->predicate, false);
    } else if (node->GetIf<Project>() != nullptr) {
      for (const auto& [column, definition] : GetDefinitions(node)) AddUses(input, definition, Saturates(column));
    } else if (const auto* aggregate = node->GetIf<Aggregate>()) {
      for (const ExpressionPtr& group : aggregate->groups) AddUses(input, group, false);
      for (const auto& [call, column] : ListCalls(node)) {
        if (call.filter) AddUses(input, call.filter, false);
        for (const ExpressionPtr& argument : call.arguments)
          AddUses(input, argument, call.function == Function::kSum && !call.is_distinct && Saturates(column.id));
      }
    } else if (node->GetIf<Join>() != nullptr) {
      exact_.merge(GetReferencedColumns(node->op));
    } else {
      // A union renames its inputs' columns, and a sort or a window may break ties by them.
      for (const PlanPtr& source : node->inputs) exact_.merge(GetColumns(source));
    }
  }

  ColumnSet ListSaturatingColumns() const {
    ColumnSet columns = saturating_;
    std::erase_if(columns, [&](ColumnId column) { return !Saturates(column); });
    return columns;
  }

 private:
  bool Saturates(ColumnId column) const { return saturating_.contains(column) && !exact_.contains(column); }

  bool IsNonnegativeInteger(const PlanPtr& input, const ExpressionPtr& expression) {
    return expression->type.kind == TypeKind::kInteger && !analyzer_.GetBounds(input, expression).range.IsSigned();
  }

  PlanAnalyzer& analyzer_;
  std::set<std::tuple<const PlanNode*, const Expression*, bool>> visited_;
  ColumnSet saturating_;
  ColumnSet exact_;
};

}  // namespace

ColumnSet FindSaturatingColumns(PlanAnalyzer& analyzer, const PlanPtr& root,
                                const std::vector<ExpressionPtr>& outputs) {
  if (analyzer.GetPlacement(root).placement != Placement::kSecret) return {};
  UseCollector collector(analyzer);
  for (const ExpressionPtr& output : outputs) collector.AddUses(root, output, false);
  const std::vector<PlanPtr> nodes = ListNodes(root);
  for (const PlanPtr& node : nodes | std::views::reverse) {
    if (analyzer.GetPlacement(node).placement == Placement::kSecret) collector.AddNode(node);
  }
  return collector.ListSaturatingColumns();
}

}  // namespace tercet
