#include "compiler/lineage/cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "compiler/lineage/plain_forms.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Each further predicate doubles the cells of a total.
constexpr size_t kMaxPredicateCount = 4;
constexpr size_t kMaxCountPredicateCount = 6;
constexpr size_t kMaxCellCount = 100;

std::vector<Summand> ListPlainSummands(const AggregateCall& call, const SummedRows& rows) {
  if (!IsCount(call) && call.function != Function::kSum && call.function != Function::kAvg)
    throw DetailError("it has an aggregate other than count, sum and avg");
  const ExpressionPtr value = ParseArgument(call, rows.definitions).value;
  const bool is_measure = value && IsColumn(value) && rows.measures.contains(value->column);
  if (call.is_distinct && !(IsCount(call) && value && IsColumn(value)))
    throw DetailError("it aggregates DISTINCT values other than by counting a column");
  if (value && !IsCount(call) && !(is_measure && IsNumberType(value->type))) {
    throw DetailError(
        "it sums or averages something other than one hidden column, which can give one row all the weight; "
        "sum each column by itself, and compute with the sums");
  }
  return ListSummands(call, rows.definitions, rows.measures);
}

// A DOUBLE product is rounded in each row, so the sums under many factors would determine the rows' values.
void CheckRoundedFactors(const Aggregate& aggregate, const SummedRows& rows) {
  std::map<ColumnId, double> factors;
  for (const AggregateCall& call : aggregate.calls) {
    const Summand summand = ParseArgument(call, rows.definitions);
    if (IsCount(call) || !summand.value || summand.factor == 1 || IsExactType(call.arguments[0]->type))
      continue;
    if (factors.emplace(summand.value->column, summand.factor).first->second != summand.factor) {
      throw DetailError(
          "it sums one column under several DOUBLE factors, whose rounding shows single values; multiply or "
          "divide the sum instead");
    }
  }
}

// The test of the rows that pass the conditions of `call` and still add no value to it, because a column is
// NULL. Null if there are none.
ExpressionPtr FindNullTest(const AggregateCall& call, const SummedRows& rows, PlanAnalyzer& analyzer) {
  const Summand argument = ParseArgument(call, rows.definitions);
  const ExpressionPtr tested =
      argument.has_zero_default || argument.boolean_operand ? call.arguments[0] : argument.value;
  if (!tested || !analyzer.GetBounds(rows.plan, tested).is_nullable) return nullptr;
  return MakePredicate(Function::kIsNotNull, {tested});
}

// The constants of `condition`, if it is `operand = constant` or `operand IN (constants)`, and each of them
// has one representation.
std::set<SqlValue> ListMatchedValues(const ExpressionPtr& condition) {
  if (!IsCallOf(condition, {Function::kEqual, Function::kIn})) return {};
  const SqlType& type = condition->arguments[0]->type;
  if (!IsExactType(type) && type != kVarcharType) return {};
  std::set<SqlValue> values;
  for (const ExpressionPtr& constant : std::span(condition->arguments).subspan(1)) {
    if (!IsConstant(constant) || constant->type != type) return {};
    values.insert(constant->value);
  }
  return values;
}

// Whether two of `conditions` match one operand with different constants.
bool AreExclusive(const std::vector<ExpressionPtr>& conditions) {
  for (const ExpressionPtr& first : conditions) {
    const std::set<SqlValue> first_values = ListMatchedValues(first);
    for (const ExpressionPtr& second : conditions) {
      const std::set<SqlValue> values = ListMatchedValues(second);
      if (!first_values.empty() && !values.empty() && AreEqual(first->arguments[0], second->arguments[0]) &&
          std::ranges::none_of(values, [&](const SqlValue& value) { return first_values.contains(value); }))
        return true;
    }
  }
  return false;
}

// Whether `predicate`, one of a Division, holds in all `rows`.
bool IsImplied(const ExpressionPtr& predicate, const ExpressionPtr& rows) {
  const std::vector<ExpressionPtr> conjuncts = SplitConjunction(rows);
  return std::ranges::all_of(SplitConjunction(predicate->arguments[0]), [&](const ExpressionPtr& conjunct) {
    return ContainsEqual(conjuncts, conjunct);
  });
}

// The cells of `rows`, indexed as Cells::count_cells are. An impossible one is FALSE.
std::vector<ExpressionPtr> DivideRows(const Division& division, const ExpressionPtr& rows) {
  std::vector<ExpressionPtr> predicates = division.predicates;
  std::erase_if(predicates, [&](const ExpressionPtr& predicate) { return IsImplied(predicate, rows); });
  const size_t max_count = division.value_count == 0 ? kMaxCountPredicateCount : kMaxPredicateCount;
  if (predicates.size() > max_count)
    throw DetailError(fmt::format("more than {} conditions divide its totals", max_count));
  std::vector<ExpressionPtr> cells;
  for (size_t results = 0; results < size_t{1} << predicates.size(); ++results) {
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(rows);
    std::vector<ExpressionPtr> true_conditions = conjuncts;
    for (size_t index = 0; index < predicates.size(); ++index) {
      const bool is_true = (results >> index & 1) != 0;
      conjuncts.push_back(is_true ? predicates[index] : MakePredicate(Function::kNot, {predicates[index]}));
      if (is_true) AppendConjuncts(predicates[index]->arguments[0], {}, true_conditions);
    }
    cells.push_back(AreExclusive(true_conditions) ? MakeBoolean(false)
                                                  : MakeConjunction(std::move(conjuncts)));
  }
  return cells;
}

void AppendDividedRows(const Division& division, const ExpressionPtr& rows,
                       std::vector<ExpressionPtr>& cells) {
  for (const ExpressionPtr& cell : DivideRows(division, rows)) {
    if (!IsConstant(cell, 0)) FindOrAppend(cells, cell);
  }
  if (cells.size() > kMaxCellCount)
    throw DetailError(fmt::format("its sums and their conditions form more than {} cells", kMaxCellCount));
}

// Appends the count of the rows that satisfy `conditions`, or of their distinct values of `key` unless that
// is null, if `counts` lack it.
void AppendCount(const std::vector<ExpressionPtr>& conditions, const ExpressionPtr& key,
                 std::vector<AggregateCall>& counts) {
  AggregateCall count{.function = Function::kCountStar, .filter = CombineConditions(conditions)};
  if (key) count = {Function::kCount, {key}, /*is_distinct=*/true, count.filter};
  if (std::ranges::none_of(counts, [&](const AggregateCall& other) {
        return AreEqual(other.filter, count.filter) &&
               std::ranges::equal(other.arguments, count.arguments, AreEqual);
      }))
    counts.push_back(std::move(count));
}

// Checks the column that `call` reads, and adds to `cells` what its `summands` do not show: where that column
// is NULL, and which key it counts. The summand of a count or an average's divisor gets the test for NULL.
void AddArgumentColumn(const AggregateCall& call, bool is_read, const SummedRows& rows,
                       const PlainFormChecker& checker, PlanAnalyzer& analyzer, std::span<Summand> summands,
                       Cells& cells) {
  const Summand argument = ParseArgument(call, rows.definitions);
  if (!IsCount(call) && argument.value) checker.CheckSummedColumn(argument.value->column);
  if (call.is_distinct)
    checker.CheckDistinctColumn(argument.value->column, !is_read && argument.conditions.empty());
  if (const ExpressionPtr null_test = FindNullTest(call, rows, analyzer);
      null_test && call.function != Function::kSum) {
    FindOrAppend(summands.back().conditions, null_test);
  } else if (null_test) {
    // Whether the sum is NULL tells whether such a row exists.
    std::vector<ExpressionPtr> conditions = argument.conditions;
    conditions.resize(argument.null_condition_count);
    conditions.push_back(null_test);
    FindOrAppend(cells.predicates, CombineConditions(conditions));
  }
  // The distinct count of a unique key counts rows.
  const bool counts_entities = call.is_distinct && !analyzer.IsUnique(rows.plan, {argument.value->column});
  if (counts_entities && is_read) FindOrAppend(cells.distinct_keys, argument.value);
  for (const Summand& summand : summands) {
    if (!summand.value)
      AppendCount(summand.conditions, counts_entities ? argument.value : nullptr, cells.counts);
  }
}

}  // namespace

void AppendCells(const std::vector<Division>& divisions, std::vector<ExpressionPtr>& cells) {
  for (const Division& division : divisions) {
    if (division.value_count == 1) AppendDividedRows(division, division.is_summed, cells);
    AppendDividedRows(division, division.MakeContribution(), cells);
  }
}

Cells ListCells(const PlanPtr& plan, const SummedRows& rows, const ColumnSet& unread_columns,
                PlanAnalyzer& analyzer, const std::string& recipient) {
  const auto& aggregate = std::get<Aggregate>(plan->op);
  std::vector<Summand> summands;
  std::vector<size_t> first_indexes;  // of each call's summands, then their end
  for (const AggregateCall& call : aggregate.calls) {
    first_indexes.push_back(summands.size());
    std::ranges::copy(ListPlainSummands(call, rows), std::back_inserter(summands));
  }
  first_indexes.push_back(summands.size());
  const ColumnSet summed_columns = GetPlainColumns(ListValues(summands));
  if (summed_columns.size() > kMaxCombinedValueCount)
    throw DetailError(fmt::format("it sums or averages more than {} columns", kMaxCombinedValueCount));

  CheckRoundedFactors(aggregate, rows);

  PlainFormChecker checker(rows, summed_columns, analyzer.GetCatalog(), recipient);
  checker.CheckRows();
  for (const ExpressionPtr& group : aggregate.groups) checker.CheckLabel(group);
  std::vector<ExpressionPtr> conditions;
  for (const Summand& summand : summands) {
    for (const ExpressionPtr& condition : summand.conditions) FindOrAppend(conditions, condition);
  }
  for (const ExpressionPtr& condition : conditions) {
    // The guard evaluates it in all rows, also where the query does not.
    if (CanFail(condition)) throw DetailError("a condition within an aggregate can fail");
    // Even a count under this condition can make the values of some summed rows known.
    if (const auto column = checker.CheckTest(condition); column && summed_columns.contains(*column))
      summands.push_back({.conditions = {condition}, .value = MakeColumn(FindColumn(rows.plan, *column))});
  }

  Cells cells{{MakeBoolean(true)}, !conditions.empty(), checker.GetUndeclaredKeys()};
  for (size_t index = 0; const auto& [call, column] : ListCalls(plan)) {
    const size_t first_index = first_indexes[index];
    AddArgumentColumn(call, !unread_columns.contains(column.id), rows, checker, analyzer,
                      std::span(summands).subspan(first_index, first_indexes[++index] - first_index), cells);
  }
  cells.flags = ListFlagTotals(summands, cells.counts, rows, checker, analyzer);
  const size_t weight_count = cells.counts.size() + cells.flags.sums.size();
  if (weight_count < 2) cells.distinct_keys.clear();
  cells.has_many_counts = !cells.distinct_keys.empty() && weight_count > kMaxCountsWithDistinct;
  if (cells.has_many_counts && !cells.flags.sums.empty()) {
    throw DetailError(fmt::format(
        "it has a distinct count among more than {0} counts and sums of columns with at most {1} values, "
        "where an average has one of each; omit the distinct count, or reduce those counts and sums to {0}",
        kMaxCountsWithDistinct, kFewValuesBound));
  }
  if (cells.has_many_counts && std::ranges::count(cells.counts, true, &AggregateCall::is_distinct) > 1) {
    throw DetailError(
        fmt::format("it has several distinct counts among more than {} counts, where an average has one",
                    kMaxCountsWithDistinct));
  }

  std::vector<Division> divisions = ListDivisions(summands);
  if (!divisions.empty() && divisions[0].value_count == 0 && divisions[0].predicates.size() > 1) {
    cells.count_cells = DivideRows(divisions[0], divisions[0].is_summed);
    divisions.erase(divisions.begin());
  }
  AppendCells(divisions, cells.predicates);
  if (!cells.flags.HasPredicates()) {
    for (const ExpressionPtr& deviation : cells.flags.deviations | std::views::join)
      FindOrAppend(cells.predicates, deviation);
  }
  return cells;
}

}  // namespace tercet
