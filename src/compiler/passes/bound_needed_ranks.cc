#include "compiler/passes/bound_needed_ranks.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

constexpr uint64_t kAnyRank = UINT64_MAX;

uint64_t ConvertToRank(const BigInt& value) { return std::clamp<BigInt>(value, 0, kAnyRank).get_ui(); }

// A rank above which the value of `expression` no longer depends on `column`.
uint64_t FindNeededRank(const ExpressionPtr& expression, ColumnId column) {
  if (IsColumn(expression)) return expression->column == column ? kAnyRank : 0;
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  const auto is_rank = [&](const ExpressionPtr& argument) {
    const ExpressionPtr operand = StripLosslessCasts(argument);
    return IsColumn(operand) && operand->column == column;
  };
  const auto is_integer = [](const ExpressionPtr& argument) {
    return argument->type.kind == TypeKind::kInteger && std::holds_alternative<BigInt>(argument->value);
  };
  const bool compares_with_constants =
      (IsComparison(expression) || IsCallOf(expression, {"in"})) && std::ranges::any_of(arguments, is_rank) &&
      std::ranges::count_if(arguments, is_integer) + 1 == std::ssize(arguments);
  uint64_t rank = 0;
  for (const ExpressionPtr& argument : arguments) {
    if (!compares_with_constants) {
      rank = std::max(rank, FindNeededRank(argument, column));
    } else if (is_integer(argument)) {
      rank = std::max(rank, ConvertToRank(std::get<BigInt>(argument->value)));
    }
  }
  return rank;
}

// A rank above which the result of `root` no longer depends on `column`.
uint64_t FindNeededRank(const PlanPtr& root, ColumnId column, PlanAnalyzer& analyzer) {
  const auto get_maximum = [&](const PlanPtr& plan) -> uint64_t {
    if (!GetColumns(plan).contains(column)) return 0;
    return ConvertToRank(analyzer.GetColumnBounds(plan).at(column).range.maximum);
  };
  uint64_t rank = get_maximum(root);
  for (const PlanPtr& node : ListNodes(root)) {
    uint64_t maximum = 0;
    for (const PlanPtr& input : node->inputs) maximum = std::max(maximum, get_maximum(input));
    if (maximum <= rank) continue;
    uint64_t needed_rank = node->GetIf<Union>() != nullptr ? kAnyRank : 0;
    const std::vector<ExpressionPtr> expressions = GetExpressions(node->op);
    for (size_t index = 0; index < expressions.size(); ++index) {
      const ExpressionPtr& expression = expressions[index];
      if (node->GetIf<Project>() == nullptr || !IsColumn(expression) || expression->column != column) {
        needed_rank = std::max(needed_rank, FindNeededRank(expression, column));
      } else if (const ColumnId alias = node->columns[index].id; alias != column) {
        needed_rank = std::max(needed_rank, FindNeededRank(root, alias, analyzer));
      }
    }
    rank = std::max(rank, std::min(needed_rank, maximum));
  }
  return rank;
}

}  // namespace

PlanPtr BoundNeededRanks(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, [&](const PlanPtr& node, Window window, PassContext&) {
    if (window.calls.size() != 1 || window.order.empty()) return node;
    const std::string& function = window.calls.front().call.function;
    if (function != "row_number" && function != "rank") return node;
    const ColumnId column = node->columns.back().id;
    window.max_rank = std::max<uint64_t>(FindNeededRank(plan, column, context.analyzer), 1);
    if (context.analyzer.GetColumnBounds(node).at(column).range.maximum <= *window.max_rank) return node;
    return RebuildNode(node, std::move(window), node->inputs);
  });
}

}  // namespace tercet
