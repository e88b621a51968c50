// Comparisons with the adjacent row of a window that keep one row per key.
//
//   lag(customer) <> customer                 the first row of each customer
//   year(lead(opened)) > year(opened)         the last row of each year
//   opened <= day AND day < lead(opened)      the row that is valid on a day, as in an ASOF join
#include <algorithm>
#include <cmath>
#include <ranges>

#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

ExpressionPtr StripCasts(ExpressionPtr expression) {
  while (expression->kind == ExpressionKind::kCast) expression = expression->arguments[0];
  return expression;
}

bool AreCloseThresholds(const ExpressionPtr& left, const ExpressionPtr& right) {
  const std::optional<double> left_number = FindLiteralNumber(left);
  const std::optional<double> right_number = FindLiteralNumber(right);
  return AreEqual(left, right) ||
         (left_number && right_number && std::abs(*left_number - *right_number) < kMinDaysPerBucket);
}

}  // namespace

const PickedRow* LineageTracer::FindNeighbor(const ExpressionPtr& operand, const Origin& column) {
  for (const ColumnId call_column : ListCallColumns(operand)) {
    if (IsMovingPick(call_column) && picked_rows_.at(call_column).sort_keys.contains(column) &&
        sources_[call_column].contains({SourceUse::kRowValue, column}))
      return &picked_rows_.at(call_column);
  }
  return nullptr;
}

ExtremeRowTests LineageTracer::TraceKeyChange(const ExpressionPtr& comparison, size_t index) {
  const ExpressionPtr& current = comparison->arguments[1 - index];
  Sources keys = TraceValue(current);
  std::erase_if(keys, [](const auto& entry) { return entry.first.use == SourceUse::kRowSelector; });
  if (keys.size() != 1 || !ListCallColumns(current).empty()) return {};
  const Origin column = keys.begin()->first.origin;
  const PickedRow* neighbor = FindNeighbor(comparison->arguments[index], column);
  // The exact value of such a column changes in every row.
  if (neighbor == nullptr || (CanOrderRows(keys.begin()->first) && keys.begin()->second.IsExact())) return {};
  MergeSources(keys, neighbor->partition);
  const std::set<size_t> indexes = {AddExtremeRows(keys, {column.scan_id}, column.column)};
  const bool is_change = IsCallOf(
      comparison, {Function::kNotEqual, Function::kIsDistinctFrom, Function::kLess, Function::kGreater});
  return is_change ? ExtremeRowTests{.if_true = indexes} : ExtremeRowTests{.if_false = indexes};
}

ExtremeRowTests LineageTracer::TraceValidityInterval(const ExpressionPtr& comparison, size_t index) {
  const ExpressionPtr& operand = comparison->arguments[index];
  const ExpressionPtr threshold = StripCasts(FindDefinition(StripCasts(comparison->arguments[1 - index])));
  Sources thresholds = TraceValue(comparison->arguments[1 - index]);
  std::erase_if(thresholds, [](const auto& entry) {
    return !entry.first.IsDirect() || !entry.first.origin.IsScanColumn();
  });
  const ExpressionPtr definition = StripCasts(FindDefinition(StripCasts(operand)));
  const bool is_upper_bound = IsCallOf(comparison, {Function::kLess, Function::kLessEqual}) == (index == 0);
  ExtremeRowTests tests;
  for (const Source& value : ListExactSources(TraceValue(operand))) {
    const bool is_gap = IsCallOf(definition, {Function::kSubtract}) &&
                        std::ranges::count_if(definition->arguments, [&](const ExpressionPtr& argument) {
                          return TraceValue(argument).contains(value);
                        }) == 2;
    if (!CanOrderRows(value) || is_gap) continue;
    const ThresholdTest test{value.origin, threshold, FindNeighbor(operand, value.origin), is_upper_bound};
    for (const ThresholdTest& other : threshold_tests_) {
      const PickedRow* neighbor = test.neighbor != nullptr ? test.neighbor : other.neighbor;
      if (neighbor == nullptr || other.neighbor == test.neighbor || other.column != test.column ||
          !AreCloseThresholds(other.threshold, threshold))
        continue;
      const size_t rows_index =
          AddExtremeRows(neighbor->partition, {value.origin.scan_id}, value.origin.column);
      tests.if_false.insert(rows_index);
      // Two inequalities of one direction enclose no threshold if both hold.
      if (other.is_upper_bound != is_upper_bound) tests.if_true.insert(rows_index);
      extreme_rows_.back().thresholds = thresholds;
    }
    threshold_tests_.push_back(test);
  }
  return tests;
}

}  // namespace tercet::lineage
