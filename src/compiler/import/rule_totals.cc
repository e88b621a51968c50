#include "compiler/import/rule_totals.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

constexpr size_t kMaxValueCount = 64;

bool ContainsNode(const PlanPtr& plan, const PlanPtr& node) {
  return std::ranges::count(ListNodes(plan), node) > 0;
}

// The projections above `source`, which is the scan, or the last aggregate or union of its rows.
struct ExposedRows {
  PlanPtr plan;  // they also output their operands
  PlanPtr source;
  Substitution definitions;
  ColumnSet derived_columns;  // those of `source`, and what is computed from them
};

ExposedRows ExposeOperands(const PlanPtr& plan, const PlanPtr& scan) {
  if (plan == scan || plan->GetIf<Aggregate>() != nullptr || plan->GetIf<Union>() != nullptr)
    return {plan, plan, {}, GetColumns(plan)};
  std::vector<PlanPtr> inputs = plan->inputs;
  PlanPtr& input =
      *std::ranges::find_if(inputs, [&](const PlanPtr& node) { return ContainsNode(node, scan); });
  ExposedRows rows = ExposeOperands(input, scan);
  input = rows.plan;
  if (plan->GetIf<Project>() == nullptr) {
    rows.plan = ReplaceInputs(plan, std::move(inputs));
    return rows;
  }
  std::vector<PlanColumn> columns = input->columns;
  const ColumnSet input_columns = GetColumns(input);
  for (const auto& [column, definition] : GetDefinitions(plan)) {
    if (input_columns.contains(column)) continue;
    columns.push_back(FindColumn(plan, column));
    rows.definitions[column] = definition;
    if (Intersects(GetColumns(definition), rows.derived_columns)) rows.derived_columns.insert(column);
  }
  rows.plan = MakeProjection(input, columns, rows.definitions);
  return rows;
}

// The parts of one summand that read the table.
class TermCollector {
 public:
  TermCollector(const ExposedRows& rows, const Summand& summand) : rows_(rows) {
    if (IsDerived(summand.value) && !IsColumn(summand.value)) CollectParts(summand, /*is_added=*/true);
  }

  std::vector<Summand> terms;     // which it adds or chooses among
  std::vector<Summand> operands;  // of its other functions
  bool has_known_term = false;    // one that does not read the table

 private:
  bool IsDerived(const ExpressionPtr& value) const {
    return value && Intersects(GetColumns(value), rows_.derived_columns);
  }

  void CollectOperand(const ExpressionPtr& operand, const std::vector<ExpressionPtr>& conditions,
                      bool is_added) {
    const Summand summand = ParseSummand(operand, rows_.definitions, conditions);
    if (!IsDerived(summand.value)) {
      has_known_term |= is_added && !IsZero(operand) && !IsNullLiteral(operand);
      return;
    }
    if (!IsNumberType(summand.value->type)) return;
    (is_added ? terms : operands).push_back(summand);
    if (visited_.insert(summand.value).second) CollectParts(summand, is_added);
  }

  void CollectParts(const Summand& summand, bool is_added) {
    const ExpressionPtr& value = summand.value;
    const std::vector<ExpressionPtr>& arguments = value->arguments;
    std::vector<ExpressionPtr> conditions = summand.conditions;
    const auto collect_branch = [&](const ExpressionPtr& condition, const ExpressionPtr& result) {
      conditions.push_back(condition);
      CollectOperand(result, conditions, is_added);
      conditions.back() = MakePredicate(kNot, {MakePredicate(kCoalesce, {condition, MakeBoolean(false)})});
    };
    if (value->kind == ExpressionKind::kCase) {
      for (size_t index = 0; index + 1 < arguments.size(); index += 2)
        collect_branch(arguments[index], arguments[index + 1]);
      CollectOperand(arguments.back(), conditions, is_added);
    } else if (IsCallOf(value, {kCoalesce})) {
      for (const ExpressionPtr& argument : arguments)
        collect_branch(MakePredicate(kIsNotNull, {argument}), argument);
    } else if (IsCallOf(value, {kGreatest, kLeast}) && arguments.size() == 2) {
      // A row that equals a constant limit hides no row beyond it.
      const size_t first = GetColumns(arguments[0]).empty() ? 1 : 0;
      const Function comparison = value->function == kGreatest ? kGreater : kLess;
      collect_branch(MakePredicate(comparison, {arguments[first], arguments[1 - first]}), arguments[first]);
      CollectOperand(arguments[1 - first], conditions, is_added);
    } else if (IsCallOf(value, {kTry})) {
      for (const ColumnId column : GetColumns(value))
        CollectOperand(MakeColumn(FindColumn(rows_.plan, column)), conditions, /*is_added=*/false);
    } else {
      const bool is_linear = IsCallOf(value, {kAdd, kSubtract}) || value->kind == ExpressionKind::kCast;
      for (const ExpressionPtr& argument : arguments)
        CollectOperand(argument, conditions, is_added && is_linear);
    }
  }

  const ExposedRows& rows_;
  std::set<ExpressionPtr> visited_;  // definitions share their operands
};

void CheckInnerColumns(const ExposedRows& rows, const std::vector<Summand>& summands, const PlanPtr& scan,
                       std::set<double>& factors);

// An inner aggregate or a union passes on only the result of `value`, an expression over its `input`.
void CheckInnerValue(const ExpressionPtr& value, const PlanPtr& input, const PlanPtr& scan,
                     std::set<double>& factors) {
  const ExposedRows rows = ExposeOperands(input, scan);
  const Summand summand = ParseSummand(value, rows.definitions);
  TermCollector collector(rows, summand);
  if (collector.has_known_term && !collector.terms.empty()) {
    throw UserError(
        "a constant or another table's column that is added to a value below an inner aggregate or a union; "
        "add it in the last aggregate, or to its result");
  }
  collector.terms.push_back(summand);
  for (const Summand& term : collector.terms) factors.insert(term.factor);
  CheckInnerColumns(rows, collector.terms, scan, factors);
}

// Checks the columns of `rows.source` that are values of `summands`, and collects the `factors` within them.
void CheckInnerColumns(const ExposedRows& rows, const std::vector<Summand>& summands, const PlanPtr& scan,
                       std::set<double>& factors) {
  const PlanPtr& source = rows.source;
  const ColumnSet columns = GetPlainColumns(ListValues(summands));
  for (const PlanPtr& input : source->inputs) {
    if (!ContainsNode(input, scan)) continue;
    Substitution values =
        source->GetIf<Union>() != nullptr ? MapColumnsByIndex(source, input) : GetDefinitions(source);
    for (const auto& [call, column] : ListCalls(source)) {
      if (!IsCount(call)) values[column.id] = call.arguments.front();
    }
    for (const auto& [column, value] : values) {
      if (columns.contains(column)) CheckInnerValue(value, input, scan, factors);
    }
  }
}

// The differences of `summands` are judged as the inner aggregate gives them, so it must scale all alike.
void CheckInnerSummands(const ExposedRows& rows, const std::vector<Summand>& summands, const PlanPtr& scan) {
  std::set<double> factors;
  CheckInnerColumns(rows, summands, scan, factors);
  if (factors.size() > 1 && ListValues(summands).size() > 1) {
    throw UserError(
        "several sums whose values have different constant factors below an inner aggregate or a union; "
        "apply the "
        "factor in the last aggregate, or to its result");
  }
}

// The columns of `rows` whose NULLs tell nothing about a contributor. Any result of an inner aggregate or a
// union may rest on one of `nullable_columns`.
ColumnSet ListColumnsWithoutNullTest(const ExposedRows& rows, const PlanPtr& scan,
                                     const ColumnSet& nullable_columns) {
  ColumnSet columns = GetColumns(rows.plan);
  if (nullable_columns.empty()) return columns;
  for (const ColumnId column : rows.source == scan ? nullable_columns : GetColumns(rows.source))
    columns.erase(column);
  return columns;
}

void AppendTermSums(const TermCollector& collector, std::vector<AggregateCall>& sums) {
  for (const Division& division : ListDivisions(collector.terms)) {
    if (division.value_count > 1 && !collector.has_known_term) continue;
    sums.push_back({.function = kSum,
                    .arguments = {division.amount},
                    .filter = IsConstant(division.is_summed, 1) ? nullptr : division.is_summed});
  }
}

}  // namespace

RuleTotals ListRuleTotals(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
                          const ColumnSet& nullable_columns) {
  const ExposedRows rows = ExposeOperands(input, scan);
  const ColumnSet untested_columns = ListColumnsWithoutNullTest(rows, scan, nullable_columns);
  RuleTotals totals{rows.plan};
  std::vector<Summand> summands;
  std::vector<Summand> operands;
  for (const AggregateCall& call : aggregate.calls) {
    const bool is_sum = call.function == kSum || call.function == kAvg;
    if (is_sum || IsCount(call))
      std::ranges::copy(ListSummands(call, rows.definitions, untested_columns), std::back_inserter(summands));
    if (IsCount(call) || !IsNumberType(call.arguments.front()->type)) continue;
    const Summand argument = ParseArgument(call, rows.definitions);
    const TermCollector collector(rows, argument);
    std::ranges::copy(collector.terms, std::back_inserter(is_sum ? summands : operands));
    std::ranges::copy(collector.operands, std::back_inserter(operands));
    if (is_sum) AppendTermSums(collector, totals.term_sums);
    if (!is_sum) CheckInnerSummands(rows, {argument}, scan);
  }
  std::erase_if(summands, [&](const Summand& summand) {
    return summand.value && (!IsNumberType(summand.value->type) ||
                             !Intersects(GetColumns(summand.value), rows.derived_columns));
  });
  if (ListValues(summands).size() > kMaxValueCount || ListValues(operands).size() > kMaxValueCount)
    throw UserError("that many terms in the arguments of one aggregate; split the query");
  CheckInnerSummands(rows, summands, scan);
  for (const Summand& operand : operands) CheckInnerSummands(rows, {operand}, scan);
  totals.divisions = ListDivisions(summands);
  for (const Summand& operand : operands) totals.divisions.push_back(ListDivisions({operand}).front());
  return totals;
}

}  // namespace tercet
