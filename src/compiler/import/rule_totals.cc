#include "compiler/import/rule_totals.h"

#include <algorithm>
#include <cmath>
#include <map>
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

// By column, the constant factors that scale its terms below an inner aggregate or a union.
using InnerFactors = std::map<ColumnId, std::set<double>>;

InnerFactors CheckInnerColumns(const ExposedRows& rows, const std::vector<Summand>& summands,
                               const PlanPtr& scan);

// An inner aggregate or a union passes on only the result of `value`, an expression over its `input`. Returns
// the factors of its terms.
std::set<double> CheckInnerValue(const ExpressionPtr& value, const PlanPtr& input, const PlanPtr& scan) {
  const ExposedRows rows = ExposeOperands(input, scan);
  const Summand summand = ParseSummand(value, rows.definitions);
  TermCollector collector(rows, summand);
  if (collector.has_known_term && !collector.terms.empty()) {
    throw UserError(
        "a constant or another table's column that is added to a value below an inner aggregate or a union; "
        "add it in the last aggregate, or to its result");
  }
  for (Summand& term : collector.terms) term.factor *= summand.factor;
  collector.terms.push_back(summand);
  const InnerFactors inner_factors = CheckInnerColumns(rows, collector.terms, scan);
  std::set<double> factors;
  for (const Summand& term : collector.terms) {
    if (term.value && IsColumn(term.value) && inner_factors.contains(term.value->column)) {
      for (const double factor : inner_factors.at(term.value->column)) factors.insert(factor * term.factor);
    } else {
      factors.insert(term.factor);
    }
  }
  std::erase_if(factors, [](double factor) { return !std::isnormal(factor); });
  return factors.empty() ? std::set{1.0} : factors;
}

// Checks the columns of `rows.source` that are values of `summands`, and returns their factors.
InnerFactors CheckInnerColumns(const ExposedRows& rows, const std::vector<Summand>& summands,
                               const PlanPtr& scan) {
  const PlanPtr& source = rows.source;
  const ColumnSet columns = GetPlainColumns(ListValues(summands));
  InnerFactors factors;
  for (const PlanPtr& input : source->inputs) {
    if (!ContainsNode(input, scan)) continue;
    Substitution values =
        source->GetIf<Union>() != nullptr ? MapColumnsByIndex(source, input) : GetDefinitions(source);
    for (const auto& [call, column] : ListCalls(source)) {
      if (!IsCount(call)) values[column.id] = call.arguments.front();
    }
    for (const auto& [column, value] : values) {
      if (columns.contains(column)) factors[column].merge(CheckInnerValue(value, input, scan));
    }
  }
  return factors;
}

// Whether all `values` are constant multiples of one sum that `rows.source` computes from a column of `scan`.
bool AreProportional(const ExposedRows& rows, const std::vector<ExpressionPtr>& values, const PlanPtr& scan) {
  if (rows.source->GetIf<Aggregate>() == nullptr) return false;
  const ExposedRows inner_rows = ExposeOperands(rows.source->inputs[0], scan);
  const ColumnSet columns = GetPlainColumns(values);
  std::vector<Summand> arguments;
  for (const auto& [call, column] : ListCalls(rows.source)) {
    if (columns.contains(column.id) && call.function == kSum && !call.is_distinct)
      arguments.push_back(ParseArgument(call, inner_rows.definitions));
  }
  return inner_rows.source == scan && arguments.size() == values.size() &&
         std::ranges::all_of(arguments, [&](const Summand& argument) {
           return argument.value && IsColumn(argument.value) && arguments[0].value &&
                  AreEqual(argument.value, arguments[0].value) &&
                  std::ranges::equal(argument.conditions, arguments[0].conditions, AreEqual);
         });
}

// The recipient can divide a sum by an inner factor. Appends the sums and differences of `summands` without
// their smallest `factors`, then without their second smallest, and so on.
void AppendUnscaledDivisions(const std::vector<Summand>& summands, const InnerFactors& factors,
                             std::vector<Division>& divisions) {
  size_t max_factor_count = 0;
  for (const auto& [column, column_factors] : factors)
    max_factor_count = std::max(max_factor_count, column_factors.size());
  for (size_t index = 0; index < max_factor_count; ++index) {
    const auto get_factor = [&](const ExpressionPtr& value) {
      if (!IsColumn(value) || !factors.contains(value->column)) return 1.0;
      const std::set<double>& candidates = factors.at(value->column);
      return *std::next(candidates.begin(), static_cast<ptrdiff_t>(std::min(index, candidates.size() - 1)));
    };
    std::set<double> selected_factors;
    for (const ExpressionPtr& value : ListValues(summands)) selected_factors.insert(get_factor(value));
    if (selected_factors.size() < 2) continue;
    std::vector<Summand> unscaled = summands;
    for (Summand& summand : unscaled) {
      if (!summand.value) continue;
      // At most 1, so that no product overflows.
      const double scale = *selected_factors.begin() / get_factor(summand.value);
      if (scale == 1) continue;
      summand.value = MakeFunction(
          kMultiply, {MakeCast(summand.value, kDoubleType), MakeConstant(scale, kDoubleType)}, kDoubleType);
    }
    std::ranges::copy_if(ListDivisions(unscaled), std::back_inserter(divisions),
                         [](const Division& division) { return division.value_count > 1; });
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

// The division of the counts and divisors of `aggregate`, in which NULLs are conditions except those of
// `untested_columns`. Empty if it has none.
std::optional<Division> FindCountDivision(const Aggregate& aggregate, const ExposedRows& rows,
                                          const ColumnSet& untested_columns) {
  std::vector<Summand> counts;
  for (const AggregateCall& call : aggregate.calls) {
    if (call.function != kSum && call.function != kAvg && !IsCount(call)) continue;
    std::ranges::copy_if(ListSummands(call, rows.definitions, untested_columns), std::back_inserter(counts),
                         [](const Summand& summand) { return !summand.value; });
  }
  if (counts.empty()) return std::nullopt;
  return ListDivisions(counts).front();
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
  RuleTotals totals{rows.plan};
  std::vector<Summand> summands;
  std::vector<Summand> operands;
  for (const AggregateCall& call : aggregate.calls) {
    const bool is_sum = call.function == kSum || call.function == kAvg;
    if (is_sum || IsCount(call))
      std::ranges::copy(ListSummands(call, rows.definitions, GetColumns(rows.plan)),
                        std::back_inserter(summands));
    if (IsCount(call) || !IsNumberType(call.arguments.front()->type)) continue;
    const Summand argument = ParseArgument(call, rows.definitions);
    const TermCollector collector(rows, argument);
    std::ranges::copy(collector.terms, std::back_inserter(is_sum ? summands : operands));
    std::ranges::copy(collector.operands, std::back_inserter(operands));
    if (is_sum) AppendTermSums(collector, totals.term_sums);
    if (!is_sum) CheckInnerColumns(rows, {argument}, scan);
  }
  std::erase_if(summands, [&](const Summand& summand) {
    return summand.value && (!IsNumberType(summand.value->type) ||
                             !Intersects(GetColumns(summand.value), rows.derived_columns));
  });
  if (ListValues(summands).size() > kMaxValueCount || ListValues(operands).size() > kMaxValueCount)
    throw UserError("that many terms in the arguments of one aggregate; split the query");
  const InnerFactors factors = CheckInnerColumns(rows, summands, scan);
  CheckInnerColumns(rows, operands, scan);
  totals.divisions = ListDivisions(summands);
  if (!AreProportional(rows, ListValues(summands), scan))
    AppendUnscaledDivisions(summands, factors, totals.divisions);
  const std::optional<Division> counts =
      FindCountDivision(aggregate, rows, ListColumnsWithoutNullTest(rows, scan, nullable_columns));
  if (counts && counts->predicates.empty())
    totals.divisions.push_back(*counts);
  else if (counts && !std::ranges::equal(counts->predicates, totals.divisions.front().predicates, AreEqual))
    totals.null_counts = counts;
  for (const Summand& operand : operands) totals.divisions.push_back(ListDivisions({operand}).front());
  return totals;
}

}  // namespace tercet
