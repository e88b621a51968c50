#include "compiler/import/rule_totals.h"

#include <algorithm>
#include <memory>
#include <set>

#include "common/error.h"
#include "compiler/import/summand_terms.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

constexpr size_t kMaxValueCount = 64;
// Each of these costs one test, whereas values are tested in pairs.
constexpr size_t kMaxCarriedCount = 1024;

bool ContainsNode(const PlanPtr& plan, const PlanPtr& node) {
  return std::ranges::count(ListNodes(plan), node) > 0;
}

// `new_source`, unless it is null, replaces the source, and has further outputs.
ExposedRows ExposeOperands(const PlanPtr& plan, const PlanPtr& scan, const PlanPtr& new_source = nullptr) {
  if (plan == scan || plan->GetIf<Aggregate>() != nullptr || plan->GetIf<Union>() != nullptr) {
    const PlanPtr& source = new_source ? new_source : plan;
    return {source, source, {}, GetColumns(source)};
  }
  std::vector<PlanPtr> inputs = plan->inputs;
  PlanPtr& input =
      *std::ranges::find_if(inputs, [&](const PlanPtr& node) { return ContainsNode(node, scan); });
  ExposedRows rows = ExposeOperands(input, scan, new_source);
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

// An inner aggregate or a union passes on only its result.
std::vector<Summand> ListInnerTerms(const ExposedRows& rows, const Summand& summand) {
  const TermCollector collector(rows, summand);
  if (collector.has_known_term && !collector.terms.empty()) {
    throw UserError(
        "a constant or another table's column that is added to a value below an inner aggregate or a union; "
        "add it in the last aggregate, or to its result");
  }
  return ListSimpleTerms(rows, summand);
}

void CheckValueCount(const std::vector<Summand>& summands, size_t max_count = kMaxValueCount) {
  if (ListValues(summands).size() > max_count)
    throw UserError("that many terms in the arguments of one aggregate; split the query");
}

// The divisions of the sums and differences of several values of one of `groups`.
std::vector<Division> ListDifferences(const std::vector<std::vector<Summand>>& groups) {
  std::vector<Division> divisions;
  for (const std::vector<Summand>& summands : groups) {
    CheckValueCount(summands);
    std::ranges::copy_if(ListDivisions(summands), std::back_inserter(divisions),
                         [](const Division& division) { return division.value_count > 1; });
  }
  return divisions;
}

// The value of `term`, without its factor, or NULL where one of its conditions fails.
ExpressionPtr MakeTermValue(const Summand& term) {
  if (term.conditions.empty()) return term.value;
  return MakeCase({CombineConditions(term.conditions), term.value, MakeConstant({}, term.value->type)});
}

// Makes an inner aggregate or a union also output each term of its values, without its factor:
//
//   sum(5 * x - 2 * y)   =>   sum(5 * x - 2 * y), sum(x), sum(y)
class TermCarrier {
 public:
  // `rows` is a plan that contains `scan`.
  TermCarrier(const PlanPtr& rows, const PlanPtr& scan, ColumnId& next_id)
      : rows_(rows), scan_(scan), source_(ExposeOperands(rows, scan).source), next_id_(next_id) {
    if (source_ == scan) return;
    input_index_ = static_cast<size_t>(std::ranges::distance(
        source_->inputs.begin(), std::ranges::find_if(source_->inputs, [&](const PlanPtr& input) {
          return ContainsNode(input, scan);
        })));
    inner_rows_ = ExposeOperands(source_->inputs[input_index_], scan);
    inner_ = std::make_unique<TermCarrier>(source_->inputs[input_index_], scan, next_id);
    if (const auto* aggregate = source_->GetIf<Aggregate>()) aggregate_ = *aggregate;
    columns_ = source_->columns;
    if (!aggregate_) union_values_ = MakeColumns(source_->inputs[input_index_]->columns);
  }

  // `summands`, with each value that is an output of the source replaced by its terms.
  std::vector<Summand> ExpandSummands(const std::vector<Summand>& summands) {
    std::vector<Summand> expanded;
    for (const Summand& summand : summands) {
      if (!summand.value) continue;
      for (const ExpressionPtr& term : AddTerms(summand.value))
        expanded.push_back({.conditions = summand.conditions, .value = term});
    }
    return expanded;
  }

  // For each operand of another function within those values, the number of rows in which it is not 0.
  std::vector<Summand> AddOperandCounts(const std::vector<Summand>& summands) {
    std::vector<Summand> counts;
    for (const Summand& summand : summands) {
      const std::optional<AggregateCall> call = FindCall(summand.value);
      if (!call) continue;
      const Summand argument = ParseSummand(call->arguments[0], inner_rows_.definitions);
      const TermCollector collector(inner_rows_, argument);
      std::vector<ExpressionPtr> row_counts;
      for (const Summand& count : inner_->AddOperandCounts(ListParts(argument, collector)))
        row_counts.push_back(MakeTermValue(count));
      for (const Summand& operand : collector.operands)
        row_counts.push_back(MakeCast(ListDivisions({operand}).front().MakeContribution(), kBigintType));
      const AggregateCall sum{.function = kSum, .arguments = {nullptr}, .filter = call->filter};
      for (const ExpressionPtr& row_count : row_counts)
        counts.push_back({.conditions = summand.conditions, .value = AddOutput(sum, row_count)});
    }
    return counts;
  }

  // For each sum or difference of the terms within `summands`, or of their columns, the number of rows in
  // which it is not 0. Unless `is_required`, products of columns are left to ExpandSummands.
  std::vector<Summand> AddDifferenceCounts(const std::vector<Summand>& summands, bool is_required) {
    std::vector<Summand> terms;
    std::vector<ExpressionPtr> conditions;
    for (const Summand& summand : summands) {
      const std::optional<AggregateCall> call = FindCall(summand.value);
      if (!call) continue;
      FindOrAppend(conditions, CombineConditions(summand.conditions));
      std::ranges::copy(ListSimpleTerms(inner_rows_, ParseArgument(*call, inner_rows_.definitions)),
                        std::back_inserter(terms));
    }
    if (terms.empty()) return {};
    std::vector<std::vector<Summand>> groups = ListCancellableColumns(inner_rows_, terms);
    is_required |= !groups.empty();
    if (groups.empty()) groups = {terms};
    std::vector<ExpressionPtr> row_counts;
    for (const std::vector<Summand>& group : groups) {
      for (const Summand& count : inner_->AddDifferenceCounts(group, is_required))
        row_counts.push_back(MakeTermValue(count));
    }
    for (const Division& division : is_required ? ListDifferences(groups) : std::vector<Division>())
      row_counts.push_back(MakeCast(division.MakeContribution(), kBigintType));
    std::vector<Summand> counts;
    for (const ExpressionPtr& row_count : row_counts) {
      const ExpressionPtr count = AddOutput({.function = kSum, .arguments = {nullptr}}, row_count);
      for (const ExpressionPtr& condition : conditions)
        counts.push_back({.conditions = SplitConjunction(condition), .value = count});
    }
    CheckValueCount(counts, kMaxCarriedCount);
    return counts;
  }

  // The rows, which also output their operands and the added columns.
  PlanPtr BuildPlan() const { return ExposeOperands(rows_, scan_, BuildSource()).plan; }

 private:
  // What computes `value` from the source's input. std::nullopt for a count, and for any other column.
  std::optional<AggregateCall> FindCall(const ExpressionPtr& value) const {
    if (!inner_ || !value || !IsColumn(value)) return std::nullopt;
    const auto column = std::ranges::find(source_->columns, value->column, &PlanColumn::id);
    if (column == source_->columns.end()) return std::nullopt;
    const auto index = static_cast<size_t>(column - source_->columns.begin());
    if (!aggregate_) return AggregateCall{kMin, {union_values_[index]}};
    // A term of a group has one value in it, if it has no other terms.
    if (index < aggregate_->groups.size()) return AggregateCall{kMin, {aggregate_->groups[index]}};
    const AggregateCall& call = aggregate_->calls[index - aggregate_->groups.size()];
    return IsCount(call) ? std::nullopt : std::optional(call);
  }

  std::vector<ExpressionPtr> AddTerms(const ExpressionPtr& value) {
    const std::optional<AggregateCall> call = FindCall(value);
    if (!call) return {value};
    const Summand argument = ParseSummand(call->arguments[0], inner_rows_.definitions);
    std::vector<Summand> terms = inner_->ExpandSummands(ListInnerTerms(inner_rows_, argument));
    // Without its factor, a constant counts the rows that satisfy its conditions.
    if (!argument.value && argument.factor != 1 && IsNumberType(value->type) &&
        (call->function == kSum || !argument.conditions.empty()))
      terms = {{.value = MakeCast(CombineConditions(argument.conditions), kBigintType)}};
    const bool is_own_term = terms.size() == 1 && terms[0].value == argument.value && !argument.is_scaled;
    if (is_own_term || terms.empty() ||
        std::set{kBitAnd, kBitOr, kBitXor, kRegrCount, kList, kStringAgg}.contains(call->function))
      return {value};
    std::vector<ExpressionPtr> outputs;
    outputs.reserve(terms.size());
    for (const Summand& term : terms) outputs.push_back(AddOutput(*call, MakeTermValue(term)));
    return outputs;
  }

  // The output of `call` with the first argument `value`. A union outputs `value` itself.
  ExpressionPtr AddOutput(AggregateCall call, const ExpressionPtr& value) {
    if (!aggregate_) return AddUnionValue(value);
    const bool is_sum = call.function == kSum;
    call.arguments[0] = is_sum ? value : MakeCast(value, kDoubleType);
    std::vector<AggregateCall>& calls = aggregate_->calls;
    const auto equal_call = std::ranges::find_if(calls, [&](const AggregateCall& other) {
      return other.function == call.function && other.is_distinct == call.is_distinct &&
             (other.filter && call.filter ? AreEqual(other.filter, call.filter)
                                          : other.filter == call.filter) &&
             std::ranges::equal(other.arguments, call.arguments, AreEqual);
    });
    const size_t index = aggregate_->groups.size() + static_cast<size_t>(equal_call - calls.begin());
    if (equal_call == calls.end()) {
      calls.push_back(std::move(call));
      columns_.push_back({next_id_++, is_sum ? GetSumType(value->type) : kDoubleType});
    }
    return MakeColumn(columns_[index]);
  }

  ExpressionPtr AddUnionValue(const ExpressionPtr& value) {
    const size_t index = FindOrAppend(union_values_, value);
    if (index == columns_.size()) columns_.push_back({next_id_++, value->type});
    return MakeColumn(columns_[index]);
  }

  PlanPtr BuildSource() const {
    if (!inner_ || columns_.size() == source_->columns.size()) return source_;
    if (aggregate_) return MakeNode(*aggregate_, {inner_->BuildPlan()}, columns_);
    std::vector<PlanPtr> inputs;
    for (size_t index = 0; index < source_->inputs.size(); ++index) {
      const bool has_scan = index == input_index_;
      Project values{has_scan ? union_values_ : MakeColumns(source_->inputs[index]->columns)};
      std::vector<PlanColumn> columns;
      for (const PlanColumn& column : columns_) {
        if (columns.size() == values.expressions.size())
          values.expressions.push_back(MakeConstant({}, column.type));
        columns.push_back({next_id_++, column.type});
      }
      inputs.push_back(
          MakeNode(std::move(values), {has_scan ? inner_->BuildPlan() : source_->inputs[index]}, columns));
    }
    return MakeNode(Union{}, std::move(inputs), columns_);
  }

  const PlanPtr rows_;
  const PlanPtr scan_;
  const PlanPtr source_;
  ColumnId& next_id_;
  size_t input_index_ = 0;  // of the input of `source_` that contains `scan_`
  ExposedRows inner_rows_;
  std::unique_ptr<TermCarrier> inner_;  // for that input; null if the source is the scan
  // The source with the added outputs.
  std::optional<Aggregate> aggregate_;
  std::vector<ExpressionPtr> union_values_;
  std::vector<PlanColumn> columns_;
};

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

// The count(*) that equals the regr_count `call`, if `untested_columns` have no NULLs.
AggregateCall MakePairCount(const AggregateCall& call, const Substitution& definitions,
                            const ColumnSet& untested_columns) {
  std::vector<ExpressionPtr> conditions;
  if (call.filter) conditions.push_back(call.filter);
  for (const ExpressionPtr& argument : call.arguments) {
    const AggregateCall count{.function = kCount, .arguments = {argument}};
    std::ranges::copy(ListSummands(count, definitions, untested_columns).front().conditions,
                      std::back_inserter(conditions));
  }
  return {.function = kCountStar, .filter = CombineConditions(conditions)};
}

// The division of the counts and divisors of `aggregate`, in which NULLs are conditions except those of
// `untested_columns`. Empty if it has none.
std::optional<Division> FindCountDivision(const Aggregate& aggregate, const ExposedRows& rows,
                                          const ColumnSet& untested_columns) {
  std::vector<Summand> counts;
  for (AggregateCall call : aggregate.calls) {
    if (call.function == kRegrCount) call = MakePairCount(call, rows.definitions, untested_columns);
    if (call.function != kSum && call.function != kAvg && !IsCount(call)) continue;
    call.is_distinct = false;  // if no value repeats, a distinct count counts the rows that are not NULL
    std::ranges::copy_if(ListSummands(call, rows.definitions, untested_columns), std::back_inserter(counts),
                         [](const Summand& summand) { return !summand.value; });
  }
  if (counts.empty()) return std::nullopt;
  return ListDivisions(counts).front();
}

void AppendTermSums(const std::vector<Summand>& terms, bool has_known_term,
                    std::vector<AggregateCall>& sums) {
  for (const Division& division : ListDivisions(terms)) {
    if (division.value_count > 1 && !has_known_term) continue;
    sums.push_back({.function = kSum,
                    .arguments = {division.amount},
                    .filter = IsConstant(division.is_summed, 1) ? nullptr : division.is_summed});
  }
}

}  // namespace

RuleTotals ListRuleTotals(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
                          ColumnId& next_id, const ColumnSet& nullable_columns) {
  const ExposedRows rows = ExposeOperands(input, scan);
  TermCarrier carrier(input, scan, next_id);
  RuleTotals totals;
  std::vector<Summand> summands;
  std::vector<Summand> operands;
  std::vector<Summand> simple_terms;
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
    if (is_sum) AppendTermSums(collector.terms, collector.has_known_term, totals.term_sums);
    if (is_sum) std::ranges::copy(ListSimpleTerms(rows, argument), std::back_inserter(simple_terms));
    if (!is_sum) carrier.ExpandSummands({argument});  // refuses a known term
  }
  for (Summand& summand : summands) {
    if (const Summand unscaled = RemoveFactors(rows, summand); unscaled.value) summand = unscaled;
  }
  std::erase_if(summands, [&](const Summand& summand) {
    return summand.value && (!IsNumberType(summand.value->type) ||
                             !Intersects(GetColumns(summand.value), rows.derived_columns));
  });
  carrier.ExpandSummands(operands);
  CheckValueCount(summands);
  CheckValueCount(operands);
  std::vector<Summand> parts = summands;
  std::ranges::copy(operands, std::back_inserter(parts));
  std::ranges::copy(carrier.AddOperandCounts(parts), std::back_inserter(operands));
  CheckValueCount(operands, kMaxCarriedCount);
  const std::vector<Summand> inner_terms = carrier.ExpandSummands(summands);
  const std::vector<ExpressionPtr> values = ListValues(summands);
  CheckValueCount(inner_terms);
  std::vector<std::vector<Summand>> groups =
      ListCancellableColumns(rows, simple_terms, ListSingleUseColumns(aggregate, rows));
  totals.column_divisions = ListDifferences(groups);
  // Of many terms only pairs are combined, although several can be subtotals of one column.
  const bool is_required = !groups.empty() || ListValues(inner_terms).size() > kMaxCombinedValueCount;
  if (groups.empty()) groups = {simple_terms};
  for (const std::vector<Summand>& group : groups) {
    for (const Summand& count : carrier.AddDifferenceCounts(group, is_required))
      totals.column_divisions.push_back(ListDivisions({count}).front());
  }
  totals.input = carrier.BuildPlan();
  totals.divisions = ListDivisions(summands);
  if (!std::ranges::equal(ListValues(inner_terms), values, AreEqual)) {
    std::ranges::copy(ListDivisions(inner_terms), std::back_inserter(totals.divisions));
    AppendTermSums(inner_terms, /*has_known_term=*/false, totals.term_sums);
  }
  const std::optional<Division> counts =
      FindCountDivision(aggregate, rows, ListColumnsWithoutNullTest(rows, scan, nullable_columns));
  if (counts && counts->predicates.empty())
    totals.divisions.push_back(*counts);
  else if (counts && (totals.divisions.empty() ||
                      !std::ranges::equal(counts->predicates, totals.divisions.front().predicates, AreEqual)))
    totals.null_counts = counts;
  for (const Summand& operand : operands) totals.divisions.push_back(ListDivisions({operand}).front());
  return totals;
}

}  // namespace tercet
