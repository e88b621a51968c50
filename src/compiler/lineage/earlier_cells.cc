#include "compiler/lineage/earlier_cells.h"

#include <algorithm>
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

Cells ListEarlierCells(Aggregate aggregate, const SummedRows& rows, const Catalog& catalog,
                       ColumnId& next_id) {
  Cells cells{{MakeBoolean(true)}};
  std::vector<AggregateCall> counts;
  for (AggregateCall& call : aggregate.calls) {
    if (IsCount(call)) continue;
    const bool is_variance = std::set{kVarPop, kVarSamp, kStddevPop, kStddevSamp}.contains(call.function);
    if (!is_variance && !std::set{kSum, kAvg, kBoolAnd, kBoolOr}.contains(call.function))
      throw DetailError("it has an aggregate other than a count, a sum, an average or a variance");
    cells.has_variance |= is_variance;
    if (call.function != kSum) call.function = kAvg;
    if (call.arguments[0]->type == kBooleanType) call.arguments[0] = MakeCast(call.arguments[0], kBigintType);
    // A sum of constants counts the rows on each side of its conditions.
    const ExpressionPtr value = ParseArgument(call, rows.definitions).value;
    for (const ExpressionPtr& operand : value ? ListOperands(value, rows) : std::vector<ExpressionPtr>()) {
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
      if (IsIdentifierColumn(catalog.federation, {scan->table, scan->column_indexes[index]}))
        identifiers.insert(node->columns[index].id);
    }
    AppendCells(ListRuleTotals(aggregate, rows.plan, node, next_id).divisions, cells.predicates);
  }
  for (const ExpressionPtr& group : aggregate.groups) CheckLabel(group, rows, identifiers);
  for (const ExpressionPtr& conjunct : rows.conjuncts) {
    if (IsCallOf(conjunct, {kOr}) && ReadsOnly(conjunct, GetColumns(rows.plan)))
      AppendDisjunctCells(conjunct, cells.predicates);
  }
  return cells;
}

}  // namespace tercet
