#include "compiler/import/asof_join.h"

#include <algorithm>
#include <array>

#include "compiler/import/bound_json.h"
#include "compiler/import/correlation.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"

namespace tercet::importer {
namespace {

constexpr size_t kLeftSide = 0;
constexpr size_t kRightSide = 1;

// Returns `comparisons` with the inequality last. Refuses IS NOT DISTINCT FROM, for which DuckDB's ASOF JOIN
// can fail to match NULL keys.
std::vector<ExpressionPtr> SortComparisons(std::vector<ExpressionPtr> comparisons) {
  const auto others = std::ranges::stable_partition(
      comparisons, [](const ExpressionPtr& comparison) { return IsCallOf(comparison, {Function::kEqual}); });
  if (others.size() != 1 || !IsOrderComparison(others.front())) {
    RefuseConstruct("an ASOF JOIN condition other than `=` and one inequality",
                    "filter the inputs in subqueries, or use a join with row_number()");
  }
  return comparisons;
}

// Keeps one of the rows of `right` that agree on the operands of `comparisons`.
Relation RemoveTies(PlanBuilder& builder, Relation right, const std::vector<ExpressionPtr>& comparisons) {
  std::vector<ExpressionPtr> operands;
  operands.reserve(comparisons.size());
  for (const ExpressionPtr& comparison : comparisons) operands.push_back(comparison->arguments[kRightSide]);
  if (builder.GetAnalyzer().IsUnique(right.plan, GetPlainColumns(operands))) return right;
  const PlanPtr numbered = builder.AddRowNumber(right.plan, std::move(operands), {});
  right.plan = MakeFilter(numbered, MakePredicate(Function::kEqual, {MakeColumn(numbered->columns.back()),
                                                                     MakeConstant(BigInt(1), kBigintType)}));
  return right;
}

// One input of the union: the operands of `comparisons`, whether `side` is the left one, then the columns of
// both sides, of which those of the other side are NULL.
PlanPtr BuildUnionInput(PlanBuilder& builder, const std::array<Relation, 2>& sides, size_t side,
                        const std::vector<ExpressionPtr>& comparisons) {
  std::vector<ExpressionPtr> expressions;
  std::vector<ExpressionPtr> null_tests;
  for (const ExpressionPtr& comparison : comparisons) {
    expressions.push_back(comparison->arguments[side]);
    if (side == kRightSide) null_tests.push_back(MakePredicate(Function::kIsNotNull, {expressions.back()}));
  }
  expressions.push_back(MakeBoolean(side == kLeftSide));
  for (const size_t source : {kLeftSide, kRightSide}) {
    for (const ExpressionPtr& column : sides.at(source).columns) {
      if (column != nullptr) expressions.push_back(source == side ? column : MakeConstant({}, column->type));
    }
  }
  return builder.AddProject(MakeFilter(sides.at(side).plan, MakeConjunction(std::move(null_tests))),
                            std::move(expressions));
}

// (A JOIN B) ASOF JOIN C becomes (A ASOF JOIN C) JOIN B, which owners can evaluate if they have both A and C.
std::optional<Relation> JoinWithSourceOfLeft(PlanBuilder& builder, JoinType type, Relation left,
                                             const Relation& right,
                                             const std::vector<ExpressionPtr>& comparisons) {
  ColumnSet operands;
  for (const ExpressionPtr& comparison : comparisons)
    operands.merge(GetColumns(comparison->arguments[kLeftSide]));
  const std::optional<size_t> side = FindCheaperSource(builder, left.plan, operands);
  if (!side || CanRaiseError(MakeConjunction(comparisons))) return std::nullopt;
  std::vector<PlanPtr> inputs = left.plan->inputs;
  const Relation joined = BuildAsofJoin(builder, type, MakeRelation(inputs[*side]), right, comparisons);
  std::vector<PlanColumn> columns = inputs[*side]->columns;
  Project project;
  for (const ExpressionPtr& value : joined.columns) {
    if (project.expressions.size() >= inputs[*side]->columns.size())
      left.columns.push_back(value ? MakeColumn(columns.emplace_back(builder.CreateColumn(value->type)))
                                   : nullptr);
    if (value) project.expressions.push_back(value);
  }
  inputs[*side] = MakeNode(std::move(project), {joined.plan}, std::move(columns));
  left.plan = ReplaceInputs(left.plan, std::move(inputs));
  return left;
}

}  // namespace

Relation BuildAsofJoin(PlanBuilder& builder, JoinType type, const Relation& left, const Relation& right,
                       const std::vector<ExpressionPtr>& comparisons) {
  // DuckDB's binder would match each left row with one right row of all outer rows together.
  if (HasPlaceholder(right.plan)) {
    RefuseConstruct("an ASOF JOIN whose right input is correlated or recursive",
                    "compare the outer column with a column of the left input, and add that column to ON");
  }
  const std::vector<ExpressionPtr> sorted = SortComparisons(comparisons);
  if (std::optional<Relation> result = JoinWithSourceOfLeft(builder, type, left, right, comparisons))
    return *std::move(result);
  const std::array sides = {left, RemoveTies(builder, right, sorted)};
  const PlanPtr rows = builder.AddUnion({BuildUnionInput(builder, sides, kLeftSide, sorted),
                                         BuildUnionInput(builder, sides, kRightSide, sorted)});
  const std::vector<ExpressionPtr> columns = MakeColumns(rows->columns);
  auto next_column = columns.begin() + std::ssize(sorted) - 1;
  const std::vector<ExpressionPtr> partitions(columns.begin(), next_column);
  const ExpressionPtr& order_key = *next_column++;
  const ExpressionPtr& is_left = *next_column++;

  // Each left row sorts after exactly the right rows that match it. With a NULL order key, it sorts first.
  const std::vector<SortKey> order = {
      {.expression = order_key,
       .is_descending = IsCallOf(sorted.back(), {Function::kLess, Function::kLessEqual}),
       .are_nulls_first = true},
      {.expression = is_left,
       .is_descending = IsCallOf(sorted.back(), {Function::kLess, Function::kGreater})}};
  const AggregateCall count_right_rows{.function = Function::kCountStar,
                                       .filter = MakePredicate(Function::kNot, {is_left})};
  Window window{.partitions = partitions,
                .order = order,
                .calls = {{count_right_rows, {.is_range = false}}},
                .is_peer_order_irrelevant = true};
  std::vector<SqlType> types = {kBigintType};
  Relation result;
  for (const ExpressionPtr& column : left.columns)
    result.columns.push_back(column != nullptr ? *next_column++ : nullptr);
  // Two calls per right column: its last value, and whether it is NULL in the last right row.
  for (; next_column != columns.end(); ++next_column) {
    const ExpressionPtr is_null =
        MakeCase({is_left, MakeConstant({}, kBooleanType), MakePredicate(Function::kIsNull, {*next_column})});
    for (const ExpressionPtr& value : {*next_column, is_null}) {
      const AggregateCall call{.function = Function::kLastValue,
                               .arguments = {value},
                               .filter = MakePredicate(Function::kIsNotNull, {value})};
      window.calls.push_back({call, {.is_range = false}});
      types.push_back(value->type);
    }
  }
  const PlanPtr copied = builder.AddWindow(rows, std::move(window), types);
  size_t index = rows->columns.size();
  const ExpressionPtr match_count = MakeColumn(copied->columns[index++]);
  for (const ExpressionPtr& column : right.columns) {
    ExpressionPtr& output = result.columns.emplace_back();
    if (column == nullptr) continue;
    output = MakeCase({MakeColumn(copied->columns[index + 1]), MakeConstant({}, column->type),
                       MakeColumn(copied->columns[index])});
    index += 2;
  }

  std::vector<ExpressionPtr> conjuncts = {is_left};
  if (type == JoinType::kInner)
    conjuncts.push_back(
        MakePredicate(Function::kGreater, {match_count, MakeConstant(BigInt(0), kBigintType)}));
  result.plan = MakeFilter(copied, MakeConjunction(std::move(conjuncts)));
  return result;
}

}  // namespace tercet::importer
