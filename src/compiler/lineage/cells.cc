#include "compiler/lineage/cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "compiler/lineage/plain_forms.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Each further predicate doubles the cells of a total.
constexpr size_t kMaxPredicateCount = 4;
constexpr size_t kMaxCellCount = 100;

std::vector<Summand> ListPlainSummands(const AggregateCall& call, const SummedRows& rows) {
  if (!IsCount(call) && call.function != Function::kSum && call.function != Function::kAvg)
    throw DetailError("it has an aggregate other than count, sum and avg");
  const ExpressionPtr value = ParseArgument(call, rows.definitions).value;
  const bool is_measure = value && IsColumn(value) && rows.measures.contains(value->column);
  if (call.is_distinct && !(IsCount(call) && is_measure))
    throw DetailError("it aggregates DISTINCT values other than by counting a hidden column");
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

// Checks the column that `call` reads. If it counts a nullable one, `summand`, its first, gets the condition
// IS NOT NULL.
void CheckArgumentColumn(const AggregateCall& call, const SummedRows& rows, const PlainFormChecker& checker,
                         Summand& summand) {
  const ExpressionPtr value = ParseArgument(call, rows.definitions).value;
  if (!value || !IsColumn(value) || !rows.measures.contains(value->column)) return;
  if (!IsCount(call)) return checker.CheckSummedColumn(value->column);
  if (call.is_distinct) checker.CheckDistinctColumn(value->column);
  if (checker.IsNullable(value->column))
    summand.conditions.push_back(MakePredicate(Function::kIsNotNull, {value}));
}

// Whether `predicate`, one of a Division, holds in all `rows`.
bool IsImplied(const ExpressionPtr& predicate, const ExpressionPtr& rows) {
  const std::vector<ExpressionPtr> conjuncts = SplitConjunction(rows);
  return std::ranges::all_of(SplitConjunction(predicate->arguments[0]), [&](const ExpressionPtr& conjunct) {
    return ContainsEqual(conjuncts, conjunct);
  });
}

void DivideRows(const Division& division, const ExpressionPtr& rows, std::vector<ExpressionPtr>& cells) {
  std::vector<ExpressionPtr> predicates = division.predicates;
  std::erase_if(predicates, [&](const ExpressionPtr& predicate) { return IsImplied(predicate, rows); });
  if (predicates.size() > kMaxPredicateCount)
    throw DetailError(fmt::format("more than {} conditions divide its totals", kMaxPredicateCount));
  for (size_t results = 0; results < size_t{1} << predicates.size(); ++results) {
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(rows);
    for (size_t index = 0; index < predicates.size(); ++index) {
      conjuncts.push_back((results >> index & 1) != 0 ? predicates[index]
                                                      : MakePredicate(Function::kNot, {predicates[index]}));
    }
    FindOrAppend(cells, MakeConjunction(std::move(conjuncts)));
  }
  if (cells.size() > kMaxCellCount)
    throw DetailError(fmt::format("its sums and their conditions form more than {} cells", kMaxCellCount));
}

}  // namespace

void AppendCells(const std::vector<Division>& divisions, std::vector<ExpressionPtr>& cells) {
  for (const Division& division : divisions) {
    if (division.value_count == 1) DivideRows(division, division.is_summed, cells);
    DivideRows(division, division.MakeContribution(), cells);
  }
}

Cells ListCells(const Aggregate& aggregate, const SummedRows& rows, const Catalog& catalog,
                const std::string& recipient) {
  std::vector<Summand> summands;
  std::vector<size_t> first_indexes;  // of each call's summands
  for (const AggregateCall& call : aggregate.calls) {
    first_indexes.push_back(summands.size());
    std::ranges::copy(ListPlainSummands(call, rows), std::back_inserter(summands));
  }
  const ColumnSet summed_columns = GetPlainColumns(ListValues(summands));
  if (summed_columns.size() > kMaxCombinedValueCount)
    throw DetailError(fmt::format("it sums or averages more than {} columns", kMaxCombinedValueCount));

  CheckRoundedFactors(aggregate, rows);

  PlainFormChecker checker(rows, summed_columns, catalog, recipient);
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

  for (size_t index = 0; index < aggregate.calls.size(); ++index)
    CheckArgumentColumn(aggregate.calls[index], rows, checker, summands[first_indexes[index]]);

  Cells cells{{MakeBoolean(true)}, !conditions.empty(), checker.GetUndeclaredKeys()};
  AppendCells(ListDivisions(summands), cells.predicates);
  return cells;
}

}  // namespace tercet
