// How ContributorTests recognizes two comparisons that assign a value to one of disjoint bands.
#include <algorithm>
#include <cmath>
#include <limits>

#include "compiler/import/contributor_tests.h"
#include "compiler/lineage/literals.h"
#include "plan/column_definitions.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

ExpressionPtr StripNumericCasts(const ExpressionPtr& expression) {
  const ExpressionPtr operand = FindCastOperand(expression);
  return StripLosslessCasts(operand ? operand : expression);
}

// The literal of `column + literal` or, negated, of `column - literal`.
std::optional<double> FindOffset(const ExpressionPtr& bound) {
  if (!IsCallOf(bound, {Function::kAdd, Function::kSubtract}) || bound->arguments.size() != 2)
    return std::nullopt;
  const std::optional<double> offset = FindLiteralNumber(bound->arguments[1]);
  return offset && bound->function == Function::kSubtract ? std::optional(-*offset) : offset;
}

struct BandLimit {
  size_t column_index = 0;
  double offset = 0;
};

// Whether the ranges in the constant rows `leaf` share at most their ends. NULL is no limit.
bool HasDisjointRanges(const PlanPtr& leaf, BandLimit lower, BandLimit upper) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const auto get_limit = [&](const SqlRow& row, BandLimit limit, double default_limit) {
    const SqlValue& value = row[limit.column_index];
    if (const auto* integer = std::get_if<BigInt>(&value))
      return limit.offset + (integer->get_d() / std::pow(10.0, leaf->columns[limit.column_index].type.scale));
    const auto* number = std::get_if<double>(&value);
    return number == nullptr || std::isnan(*number) ? default_limit : limit.offset + *number;
  };
  std::multiset<std::pair<double, double>> ranges;
  for (const SqlRow& row : std::get<Values>(leaf->op).rows)
    ranges.emplace(get_limit(row, lower, -kInfinity), get_limit(row, upper, kInfinity));
  return std::ranges::adjacent_find(ranges, [](const auto& left, const auto& right) {
           return left.second > right.first || left.first == right.first || left.second == right.second;
         }) == ranges.end();
}

// The operands of the order comparison `predicate`, the smaller one first.
std::pair<ExpressionPtr, ExpressionPtr> SortOperands(const ExpressionPtr& predicate) {
  const size_t index = IsCallOf(predicate, {Function::kLess, Function::kLessEqual}) ? 0 : 1;
  return {StripNumericCasts(predicate->arguments[index]), StripNumericCasts(predicate->arguments[1 - index])};
}

}  // namespace

bool ContributorTests::FormsBands(const Test& lower, const Test& upper) const {
  if (!lower.is_conjunct || !upper.is_conjunct || !IsOrderComparison(lower.predicate) ||
      !IsOrderComparison(upper.predicate))
    return false;
  const auto [low, value] = SortOperands(lower.predicate);
  const auto [other_value, high] = SortOperands(upper.predicate);
  const LeafColumns lows = TraceValue(low);
  const LeafColumns highs = TraceValue(high);
  if (value->type.kind == TypeKind::kVarchar || lows.size() != 1 || highs.size() != 1 || ReadsSeries(value) ||
      !AreEqual(value, other_value))
    return false;
  const auto& [leaf, lower_index] = *lows.begin();
  const size_t upper_index = highs.begin()->index;
  const auto changes_bound = [&](const ExpressionPtr& calculation) {
    if (FindOffset(calculation) && (AreEqual(calculation, low) || AreEqual(calculation, high))) return false;
    const LeafColumns columns = TraceValue(calculation);
    return calculation->kind != ExpressionKind::kCast && !IsCallOf(calculation, {Function::kCoalesce}) &&
           calculation->type.kind != TypeKind::kVarchar && (columns == lows || columns == highs);
  };
  // Another series can select the rows that are outside of a band.
  const auto links_series = [&](const Test& test) {
    std::set<PlanPtr> leaves;
    for (const LeafColumn& column : TraceValue(test.predicate)) {
      if (series_.contains(column.leaf)) leaves.insert(column.leaf);
    }
    return leaves.size() > 1 && leaves.contains(lows.begin()->leaf);
  };
  if (leaf != highs.begin()->leaf || !series_.contains(leaf) ||
      std::max(lower_index, upper_index) == kCountColumnIndex ||
      std::ranges::any_of(calculations_, changes_bound) || std::ranges::any_of(tests_, links_series))
    return false;
  if (leaf->GetIf<Values>() == nullptr)
    return std::ranges::none_of(TraceValue(value),
                                [&](const LeafColumn& column) { return identifiers_.contains(column); });
  return HasDisjointRanges(leaf, {lower_index, FindOffset(low).value_or(0)},
                           {upper_index, FindOffset(high).value_or(0)});
}

bool ContributorTests::IsBandLimit(const Test& test) const {
  return std::ranges::any_of(
      tests_, [&](const Test& other) { return FormsBands(test, other) || FormsBands(other, test); });
}

}  // namespace tercet
