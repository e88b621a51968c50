#include "compiler/lineage/summed_flags.h"

#include <algorithm>

#include "compiler/lineage/cell_counter.h"
#include "compiler/lineage/divisions.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

ExpressionPtr Negate(const ExpressionPtr& test) { return MakePredicate(kNot, {test}); }

void AppendPredicate(const ExpressionPtr& condition, std::vector<ExpressionPtr>& predicates) {
  if (!IsConstant(condition))
    FindOrAppend(predicates, MakePredicate(kCoalesce, {condition, MakeBoolean(false)}));
}

// The rows in which the amount of `sum` is not `constant`. NULL counts as 0.
ExpressionPtr MakeDeviation(const Division& sum, const ExpressionPtr& constant) {
  constexpr double kRoundingError = 1e-9;
  if (IsExactType(sum.amount->type) || sum.value_count == 1)
    return MakePredicate(kIsDistinctFrom, {sum.amount, constant});
  const ExpressionPtr distance = MakeFunction(kSubtract, {sum.amount, constant}, kDoubleType);
  return MakePredicate(
      kGreater, {MakeFunction(kAbs, {distance}, kDoubleType), MakeConstant(kRoundingError, kDoubleType)});
}

// Appends the number `value` to `constants`, unless `bounds` exclude it.
void AppendConstant(int value, const SqlType& type, const ValueBounds& bounds,
                    std::vector<ExpressionPtr>& constants) {
  if (!IsExactType(type)) {
    FindOrAppend(constants, MakeConstant(static_cast<double>(value), type));
    return;
  }
  BigInt scaled;
  mpz_ui_pow_ui(scaled.get_mpz_t(), 10, type.scale);
  scaled *= value;
  if (bounds.range.Contains({scaled, scaled})) FindOrAppend(constants, MakeConstant(scaled, type));
}

// Holds if the total with `deviations` is one constant in the cells that satisfy `predicate`, and one in the
// others. It is then a combination of two counts. The rows of `sums` are the cells.
ExpressionPtr TestPredicateDeterminesTotal(const ExpressionPtr& predicate,
                                           const std::vector<CellSize>& deviations, CellCounter& sums) {
  std::vector<ExpressionPtr> conjuncts;
  for (const ExpressionPtr& side : {predicate, Negate(predicate)}) {
    std::vector<ExpressionPtr> is_constant;
    is_constant.reserve(deviations.size());
    for (const CellSize& size : deviations)
      is_constant.push_back(sums.CompareCount(kEqual, MakeConjunction({side, size.has_rows}), 0));
    conjuncts.push_back(MakeDisjunction(std::move(is_constant)));
  }
  return MakeConjunction(std::move(conjuncts));
}

}  // namespace

FlagTotals ListFlagTotals(std::vector<Summand> summands, const std::vector<AggregateCall>& counts,
                          const SummedRows& rows, const PlainFormChecker& checker, PlanAnalyzer& analyzer) {
  std::erase_if(summands, [&](const Summand& summand) {
    return counts.empty() || !summand.value ||
           !checker.IsFlag(summand.value->column, analyzer.GetBounds(rows.plan, summand.value));
  });
  if (summands.empty()) return {};
  FlagTotals totals;
  for (const Summand& summand : summands) {
    const ExpressionPtr condition = CombineConditions(summand.conditions);
    AppendPredicate(condition, totals.sum_predicates);
    if (std::ranges::none_of(totals.sums, [&](const AggregateCall& sum) {
          return AreEqual(sum.arguments[0], summand.value) && AreEqual(sum.filter, condition);
        }))
      totals.sums.push_back({.function = kSum, .arguments = {summand.value}, .filter = condition});
  }
  for (const AggregateCall& count : counts) {
    AppendPredicate(count.filter, totals.count_predicates);
    totals.has_unconditional_count |= IsConstant(count.filter, 1);
  }
  for (const Division& sum : ListDivisions(summands)) {
    if (sum.value_count == 1) totals.single_flag_indexes.insert(totals.deviations.size());
    const SqlType& type = sum.amount->type;
    const ValueBounds bounds = analyzer.GetBounds(rows.plan, sum.amount);
    std::vector<ExpressionPtr> constants;
    if (sum.value_count == 1) {
      constants = checker.ListDeclaredExtremes(sum.amount, bounds);
      // Each condition of a count can add 1 to the weight of a row.
      for (size_t weight = 1; weight <= totals.count_predicates.size() + 1; ++weight)
        AppendConstant(static_cast<int>(weight), type, bounds, constants);
    } else {
      // In a cell of the counts, each flag can add 1.
      const auto max_weight = static_cast<int>(totals.count_predicates.empty() ? 1 : sum.value_count);
      for (int weight = 1; weight <= max_weight; ++weight) {
        AppendConstant(weight, type, bounds, constants);
        AppendConstant(-weight, type, bounds, constants);
      }
    }
    std::vector<ExpressionPtr>& deviations = totals.deviations.emplace_back(1, sum.MakeContribution());
    for (const ExpressionPtr& constant : constants) {
      Division distance = sum;
      distance.is_nonzero = MakeDeviation(sum, constant);
      deviations.push_back(distance.MakeContribution());
    }
  }
  return totals;
}

PlanPtr JoinFlagTests(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups, const SummedRows& rows,
                      const HiddenSource& source, const FlagTotals& totals, PlanAnalyzer& analyzer,
                      ColumnId& next_id, std::vector<ExpressionPtr>& violations) {
  std::vector<ExpressionPtr> keys = groups;
  std::ranges::copy(totals.sum_predicates, std::back_inserter(keys));
  const size_t sum_key_count = keys.size();
  std::ranges::copy(totals.count_predicates, std::back_inserter(keys));
  CellCounter cells(keys, rows.plan, analyzer, next_id);
  const ExpressionPtr is_small_cell = cells.MeasureCell(MakeBoolean(true), source).is_small;
  std::vector<std::vector<CellSize>> sizes;  // indexed as totals.deviations
  for (const std::vector<ExpressionPtr>& deviations : totals.deviations) {
    sizes.emplace_back();
    for (const ExpressionPtr& deviation : deviations)
      sizes.back().push_back(cells.MeasureCell(deviation, source));
  }

  CellCounter sums = cells.AggregateByFirstGroups(sum_key_count);
  const auto has_cell = [&](const ExpressionPtr& test) { return sums.CompareCount(kGreater, test, 0); };
  // The sum of a constant is then a multiple of a count that the guard already tests.
  const bool counts_summed_rows = totals.has_unconditional_count && totals.sum_predicates.empty();
  std::vector<ExpressionPtr> is_cancellable;  // by total
  std::vector<ExpressionPtr> has_single_remainder;
  const std::vector<ExpressionPtr> cell_outputs = MakeColumns(cells.BuildNode()->columns);
  for (size_t total_index = 0; total_index < sizes.size(); ++total_index) {
    const std::vector<CellSize>& deviations = sizes[total_index];
    std::vector<ExpressionPtr> is_small;
    std::vector<ExpressionPtr> is_large;
    std::vector<ExpressionPtr> conjuncts;
    for (const CellSize& size : deviations) {
      is_small.push_back(size.is_small);
      is_large.push_back(size.is_large);
      if (conjuncts.empty() || counts_summed_rows) conjuncts.push_back(has_cell(size.has_rows));
    }
    conjuncts.push_back(Negate(has_cell(MakeConjunction(is_large))));
    // If only 0 fits each cell, no count helps, and the cells of the sums decide. Counts that are 0 in
    // all large cells are also 0 in the small ones, or fail CellCounter::TestCountCells.
    is_large.erase(is_large.begin());
    const ExpressionPtr is_exempt = counts_summed_rows ? is_small_cell : MakeBoolean(false);
    conjuncts.push_back(has_cell(Negate(MakeDisjunction({MakeConjunction(std::move(is_large)), is_exempt}))));
    if (counts_summed_rows && totals.single_flag_indexes.contains(total_index)) {
      for (size_t index = sum_key_count; index < keys.size(); ++index)
        conjuncts.push_back(Negate(TestPredicateDeterminesTotal(cell_outputs[index], deviations, sums)));
    }
    is_cancellable.push_back(MakeConjunction(std::move(conjuncts)));
    has_single_remainder.push_back(
        MakeConjunction({is_cancellable.back(), has_cell(MakeDisjunction(std::move(is_small)))}));
  }
  const ExpressionPtr has_small_cell = has_cell(is_small_cell);

  CellCounter outcome = sums.AggregateByFirstGroups(groups.size());
  violations.push_back(outcome.CompareCount(kGreater, MakeDisjunction(std::move(has_single_remainder)), 0));
  // A total that is constant in each cell is one more count, which can isolate a cell outside of its rows.
  violations.push_back(
      MakeConjunction({outcome.CompareCount(kGreater, MakeDisjunction(std::move(is_cancellable)), 0),
                       outcome.CompareCount(kGreater, has_small_cell, 0)}));
  return outcome.JoinByGroups(plan);
}

}  // namespace tercet
