#include "compiler/lineage/earlier_cells.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "compiler/import/rule_totals.h"
#include "compiler/lineage/column_cardinality.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

// `expression`, and all that it is computed from.
std::vector<ExpressionPtr> ListOperands(const ExpressionPtr& expression, const SummedRows& rows) {
  std::vector<ExpressionPtr> operands = {ResolveColumn(expression, rows.definitions)};
  for (size_t index = 0; index < operands.size(); ++index) {
    const ExpressionPtr parent = operands[index];
    for (const ExpressionPtr& argument : parent->arguments) {
      const ExpressionPtr operand = ResolveColumn(argument, rows.definitions);
      if (std::ranges::count(operands, operand) == 0) operands.push_back(operand);
    }
  }
  return operands;
}

// Such a label can be one row's value, in a group that other rows fill.
void CheckLabel(const ExpressionPtr& label, const SummedRows& rows, const ColumnSet& identifiers) {
  ColumnSet columns = GetPlainColumns(ListOperands(label, rows));
  std::erase_if(columns, [&](ColumnId column) { return !rows.hidden_columns.contains(column); });
  if (columns.size() > 1 && Intersects(columns, identifiers))
    throw DetailError("a group depends on a key and on another hidden column");
}

// The column of an `operand` such as `coalesce(x, 0)`, or null. Sums of several values count its NULLs as 0.
ExpressionPtr FindCoalescedColumn(const ExpressionPtr& operand, const SummedRows& rows) {
  if (!IsCallOf(operand, {kCoalesce})) return nullptr;
  const Summand term = ParseSummand(operand, rows.definitions);
  return term.value && IsColumn(term.value) && term.conditions.empty() ? term.value : nullptr;
}

bool HasNotNullCondition(const Summand& summand, const ExpressionPtr& operand, const SummedRows& rows) {
  return std::ranges::any_of(summand.conditions, [&](const ExpressionPtr& condition) {
    return IsCallOf(condition, {kIsNotNull}) &&
           AreEqual(ResolveColumn(condition->arguments[0], rows.definitions), operand);
  });
}

// The allow-list of a `summand` that is not a column. No cell covers the rows in which a NULL removes
// the other terms, or in which any other function changes its slope. Returns its hidden terms.
ColumnSet CheckComputedValue(const Summand& summand, const SummedRows& rows, PlanAnalyzer& analyzer) {
  std::vector<ExpressionPtr> operands = {summand.value};
  ColumnSet columns;
  for (size_t next_index = 0; next_index < operands.size(); ++next_index) {
    const ExpressionPtr operand = operands[next_index];
    const bool is_condition = operand->type == kBooleanType;
    if (!is_condition && !Intersects(GetPlainColumns(ListOperands(operand, rows)), rows.hidden_columns))
      continue;
    if (is_condition || IsColumn(operand)) {
      if (analyzer.GetBounds(rows.plan, operand).is_nullable && !HasNotNullCondition(summand, operand, rows))
        throw DetailError("it sums an expression with a term that can be NULL");
      continue;
    }
    if (const ExpressionPtr column = FindCoalescedColumn(operand, rows)) {
      columns.insert(column->column);
      continue;
    }
    const bool is_case = operand->kind == ExpressionKind::kCase;
    if (!is_case && operand->kind != ExpressionKind::kCast &&
        !IsCallOf(operand, {kAdd, kSubtract, kMultiply, kDivide, kCoalesce, kGreatest, kLeast}))
      throw DetailError("it sums a function other than arithmetic, CASE, coalesce, greatest and least");
    for (size_t index = 0; index < operand->arguments.size(); ++index) {
      if (is_case && index % 2 == 0 && index + 1 < operand->arguments.size()) continue;
      const ExpressionPtr argument = ResolveColumn(operand->arguments[index], rows.definitions);
      if (std::ranges::count(operands, argument) == 0) operands.push_back(argument);
    }
  }
  columns.merge(GetPlainColumns(operands));
  std::erase_if(columns, [&](ColumnId column) { return !rows.hidden_columns.contains(column); });
  return columns;
}

// Of more than kMaxCombinedValueCount values, `divisions` combine only pairs. Two values have two pairs.
bool LacksCombinations(const std::vector<Division>& divisions) {
  return std::ranges::count(divisions, 2, &Division::value_count) > 2 &&
         std::ranges::count(divisions, 3, &Division::value_count) == 0;
}

// Adds the terms of `value` to `columns`. False unless they are distinct columns without factors or
// conditions.
bool CollectAddedColumns(const ExpressionPtr& value, const SummedRows& rows, ColumnSet& columns) {
  const Summand term = ParseSummand(value, rows.definitions);
  if (!term.value || term.is_scaled || !term.conditions.empty()) return false;
  if (IsColumn(term.value))
    return IsNumberType(term.value->type) && columns.insert(term.value->column).second;
  return IsCallOf(term.value, {kAdd, kSubtract}) &&
         std::ranges::all_of(term.value->arguments, [&](const ExpressionPtr& argument) {
           return CollectAddedColumns(argument, rows, columns);
         });
}

// The divisions of the summed values of `aggregate` and their columns, if each value only adds and subtracts
// columns of `scan`; otherwise empty. A subtotal such as `x - y` in `x - y - z` is one of their combinations.
std::vector<Division> ListColumnSumDivisions(const Aggregate& aggregate, const PlanPtr& scan,
                                             const SummedRows& rows) {
  std::vector<Summand> summands;
  for (const AggregateCall& call : aggregate.calls) {
    const Summand summand = ParseArgument(call, rows.definitions);
    if (IsCount(call) || !summand.value) continue;
    ColumnSet columns;
    if (!CollectAddedColumns(summand.value, rows, columns) ||
        !std::ranges::includes(GetColumns(scan), columns))
      return {};
    summands.push_back(summand);
    for (const ColumnId id : columns)
      summands.push_back({.conditions = summand.conditions, .value = MakeColumn(FindColumn(scan, id))});
  }
  if (ListValues(summands).size() > kMaxCombinedValueCount) return {};
  return ListDivisions(summands);
}

void AppendRuleCells(const Aggregate& aggregate, const PlanPtr& scan, const SummedRows& rows,
                     PlanAnalyzer& analyzer, ColumnId& next_id, std::vector<ExpressionPtr>& cells) {
  ColumnSet nullable_columns;
  for (const PlanColumn& column : scan->columns) {
    if (analyzer.GetBounds(scan, MakeColumn(column)).is_nullable) nullable_columns.insert(column.id);
  }
  const RuleTotals totals = ListRuleTotals(aggregate, rows.plan, scan, next_id, nullable_columns);
  if (LacksCombinations(totals.divisions)) {
    const std::vector<Division> divisions = ListColumnSumDivisions(aggregate, scan, rows);
    if (divisions.empty()) {
      throw DetailError(
          fmt::format("it sums more than {} columns and expressions, counting each term and subtotal",
                      kMaxCombinedValueCount));
    }
    AppendCells(divisions, cells);
  }
  AppendCells(totals.divisions, cells);
  AppendCells(totals.column_divisions, cells);
  if (totals.null_counts) AppendCells({*totals.null_counts}, cells);
}

// Adds the tests of the flags among `terms` against the counts and divisors of `aggregate`.
void AddFlagTotals(const Aggregate& aggregate, const std::vector<Summand>& terms, const SummedRows& rows,
                   PlanAnalyzer& analyzer, const std::string& recipient, Cells& cells) {
  std::vector<AggregateCall> counts;
  for (const AggregateCall& call : aggregate.calls) {
    for (const Summand& summand : ListSummands(call, rows.definitions, rows.measures)) {
      if (!summand.value)
        counts.push_back({.function = kCountStar, .filter = CombineConditions(summand.conditions)});
    }
  }
  const ColumnSet columns = GetPlainColumns(ListValues(terms));
  const PlainFormChecker checker(rows, columns, analyzer.GetCatalog(), recipient);
  cells.flags = ListFlagTotals(terms, counts, rows, checker, analyzer);
  if (cells.flags.HasPredicates()) return;
  for (const ExpressionPtr& deviation : cells.flags.deviations | std::views::join)
    FindOrAppend(cells.predicates, deviation);
}

void AppendDisjunctCells(const ExpressionPtr& disjunction, std::vector<ExpressionPtr>& cells) {
  for (const ExpressionPtr& disjunct : disjunction->arguments) {
    std::vector<ExpressionPtr> conjuncts;
    for (const ExpressionPtr& other : disjunction->arguments) {
      if (!AreEqual(other, disjunct))
        conjuncts.push_back(MakePredicate(kNot, {MakePredicate(kCoalesce, {other, MakeBoolean(false)})}));
    }
    cells.push_back(MakeConjunction(std::move(conjuncts)));
  }
}

}  // namespace

Cells ListEarlierCells(Aggregate aggregate, const SummedRows& rows, PlanAnalyzer& analyzer,
                       const std::string& recipient, ColumnId& next_id) {
  Cells cells{{MakeBoolean(true)}};
  std::vector<AggregateCall> counts;
  ColumnSet summed_columns;
  std::vector<Summand> terms;
  for (AggregateCall& call : aggregate.calls) {
    if (IsCount(call)) continue;
    const bool is_variance = std::set{kVarPop, kVarSamp, kStddevPop, kStddevSamp}.contains(call.function);
    if (!is_variance && !std::set{kSum, kAvg, kBoolAnd, kBoolOr}.contains(call.function))
      throw DetailError("it has an aggregate other than a count, a sum, an average or a variance");
    cells.has_variance |= is_variance;
    if (call.function != kSum) call.function = kAvg;
    if (call.arguments[0]->type == kBooleanType) call.arguments[0] = MakeCast(call.arguments[0], kBigintType);
    // A sum of constants counts the rows on each side of its conditions.
    const Summand summand = ParseArgument(call, rows.definitions);
    const ExpressionPtr& value = summand.value;
    if (!value) continue;
    for (const ColumnId id :
         IsColumn(value) ? GetColumns(value) : CheckComputedValue(summand, rows, analyzer)) {
      const PlanColumn column = FindColumn(rows.plan, id);
      if (rows.measures.contains(id) && IsNumberType(column.type))
        terms.push_back({.conditions = summand.conditions, .value = MakeColumn(column)});
    }
    for (const ExpressionPtr& operand : ListOperands(value, rows)) {
      if (IsColumn(operand) && rows.hidden_columns.contains(operand->column))
        summed_columns.insert(operand->column);
      // The rows that equal the limit must not hide a single row on either side of it.
      if (IsCallOf(operand, {kGreatest, kLeast}) && operand->arguments.size() == 2) {
        for (const Function comparison : {kLess, kGreater})
          FindOrAppend(cells.predicates, MakePredicate(comparison, operand->arguments));
      }
      for (const ExpressionPtr& argument : operand->arguments) {
        if (argument->type != kBooleanType || operand->type == kBooleanType) continue;
        counts.push_back({.function = kCountStar, .filter = argument});
        counts.push_back({.function = kCountStar});
      }
    }
  }
  std::ranges::copy(counts, std::back_inserter(aggregate.calls));
  ColumnSet identifiers;
  for (const PlanPtr& node : ListNodes(rows.plan)) {
    const auto* scan = node->GetIf<Scan>();
    if (scan == nullptr || !Intersects(GetColumns(node), rows.hidden_columns)) continue;
    for (size_t index = 0; index < node->columns.size(); ++index) {
      if (IsIdentifierColumn(analyzer.GetCatalog().federation, {scan->table, scan->column_indexes[index]}))
        identifiers.insert(node->columns[index].id);
    }
    const ColumnSet columns = GetColumns(node);
    if (Intersects(summed_columns, columns) && !std::ranges::includes(columns, summed_columns))
      throw DetailError("it sums columns of several tables");
    AppendRuleCells(aggregate, node, rows, analyzer, next_id, cells.predicates);
  }
  AddFlagTotals(aggregate, terms, rows, analyzer, recipient, cells);
  for (const ExpressionPtr& group : aggregate.groups) CheckLabel(group, rows, identifiers);
  for (const ExpressionPtr& conjunct : rows.conjuncts) {
    if (IsCallOf(conjunct, {kOr}) && ReadsOnly(conjunct, GetColumns(rows.plan)))
      AppendDisjunctCells(conjunct, cells.predicates);
  }
  return cells;
}

}  // namespace tercet
