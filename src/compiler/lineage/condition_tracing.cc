// What filters and join conditions say about the sources that they test.
#include <algorithm>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

void LineageTracer::TraceExistence(const PlanPtr& plan, const Join& join) {
  const PlanPtr& subquery = plan->inputs[1];
  std::vector<ExpressionPtr> keys;
  OperandPairs equalities = ListPartialEqualities(join.condition);
  std::ranges::copy(ListEqualities(join.condition), std::back_inserter(equalities));
  for (const auto& [left, right] : equalities) {
    for (const auto& [key, other] : {std::pair(left, right), std::pair(right, left)}) {
      if (ReadsOnly(key, GetColumns(subquery)) && !ReadsOnly(other, GetColumns(subquery)))
        keys.push_back(key);
    }
  }
  std::set<Source> tested = IdentifyScans(subquery, keys).causes;
  // Thresholds and bands.
  std::set<ColumnId> inner_scans;
  for (const Source& source : ListExactSources(TraceColumns(subquery)))
    inner_scans.insert(source.origin.scan_id);
  for (const Source& outer : ListExactSources(TraceColumns(plan->inputs[0]))) {
    if (!graph_.IsReleasable(outer.origin) || !graph_.HasManyValues(outer.origin)) continue;
    tested.merge(graph_.ListProtectedSources(
        links_.ListSeparatedSources(outer.origin.scan_id, /*counts_matches=*/false)));
  }
  for (const Source& source : tested) {
    if (!inner_scans.contains(source.origin.scan_id)) continue;
    for (const PlanColumn& column : plan->columns) {
      if (join.type != JoinType::kMark || column.id == plan->columns.back().id)
        sources_[column.id][{kRowSelector, source.origin}];
    }
  }
}

void LineageTracer::ExposeSingleRows(ColumnId count) {
  for (const auto& [call_column, sources] : counted_values_[count])
    MergeSources(sources_[call_column], sources);
}

std::set<Source> LineageTracer::ListFixedSources(const ExpressionPtr& condition,
                                                 const std::set<Source>& grouping) {
  const auto is_fixed = [&](const ExpressionPtr& operand) {
    return std::ranges::all_of(TraceValue(operand), [&](const auto& entry) {
      return entry.first.use == kRowSelector || grouping.contains(entry.first);
    });
  };
  std::set<Source> fixed;
  for (const auto& [left, right] : ListEqualities(condition)) {
    if (is_fixed(left) || is_fixed(right)) fixed.merge(ListExactSources(TraceValues({left, right})));
  }
  return fixed;
}

void LineageTracer::RecordPartialEqualities(const ExpressionPtr& expression) {
  for (const auto& [left_operand, right_operand] : ListPartialEqualities(expression)) {
    for (const auto& [origin, other] : PairSources(left_operand, right_operand))
      graph_.RecordPartialEquality(origin, other);
  }
}

std::set<std::pair<Origin, Source>> LineageTracer::PairSources(const ExpressionPtr& left_operand,
                                                               const ExpressionPtr& right_operand) {
  std::set<std::pair<Origin, Source>> pairs;
  for (const Source& right : ListExactSources(TraceValue(right_operand))) {
    for (const Source& left : ListExactSources(TraceValue(left_operand))) {
      if (left.origin.scan_id != right.origin.scan_id)
        pairs.insert({{left.origin, right}, {right.origin, left}});
    }
  }
  return pairs;
}

void LineageTracer::RecordBands(const ExpressionPtr& condition) {
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    if (!IsOrderComparison(conjunct)) continue;
    for (const auto& pair : PairSources(conjunct->arguments[0], conjunct->arguments[1])) {
      if (!compared_sources_.insert(pair).second) graph_.RecordPartialEquality(pair.first, pair.second);
    }
  }
}

bool LineageTracer::IsSeparable(const ExpressionPtr& expression, bool requires_many_values) {
  bool reads_amount = false;
  bool reads_series = false;
  for (const auto& [source, resolution] : TraceValue(expression)) {
    if (source.use == kRowSelector) continue;
    reads_amount |= graph_.IsProtected(source) && !graph_.IsTime(source.origin);
    reads_series |=
        graph_.IsReleasable(source.origin) && (!requires_many_values || graph_.HasManyValues(source.origin) ||
                                               graph_.HasManyChosenDates(source.origin));
  }
  if (!reads_amount || !reads_series) return true;
  const bool is_product =
      IsCallOf(expression, {Function::kMultiply, Function::kDivide}) ||
      (IsCallOf(expression, {Function::kSubtract}) && expression->arguments.size() == 1) ||
      IsLosslessCast(expression) || FindCastOperand(expression) != nullptr;
  return is_product && std::ranges::all_of(expression->arguments, [&](const ExpressionPtr& factor) {
           return IsSeparable(factor, requires_many_values);
         });
}

bool LineageTracer::IsFreeOfThresholds(const ExpressionPtr& call) {
  const bool tests_sign =
      IsCallOf(call, {Function::kGreatest, Function::kLeast}) && call->arguments.size() == 2 &&
      (FindLiteralNumber(call->arguments[0]) == 0 || FindLiteralNumber(call->arguments[1]) == 0);
  return (tests_sign ||
          IsCallOf(call, {Function::kPow, Function::kExp, Function::kAbs, Function::kSqrt, Function::kLn})) &&
         std::ranges::all_of(call->arguments, [&](const ExpressionPtr& operand) {
           return IsSeparable(operand, /*requires_many_values=*/true);
         });
}

void LineageTracer::RecordNonlinearCall(const ExpressionPtr& call) {
  const bool is_cast = call->kind == ExpressionKind::kCast;
  if (IsLosslessCast(call) || (is_cast && call->type.kind == TypeKind::kDouble) ||
      IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kTry}))
    return;
  const bool is_division = IsCallOf(call, {Function::kDivide});
  // A call without thresholds shares the exemption of rounding beside a join by time.
  links_.RecordNonlinearCall(is_division ? TraceValue(call->arguments[1]) : TraceValues(call->arguments),
                             /*is_rounding=*/is_cast || IsCallOf(call, {Function::kRound}) ||
                                 IsFreeOfThresholds(is_division ? call->arguments[1] : call));
}

void LineageTracer::RecordCondition(const ExpressionPtr& condition) {
  RecordBands(condition);
  std::ranges::copy(ListFixedOperands(condition), std::back_inserter(fixed_expressions_));
  RecordPartialEqualities(condition);
  fixed_sources_.merge(ListFixedSources(condition, {}));
  for (const auto& [left_operand, right_operand] : ListEqualities(condition)) {
    graph_.RecordEquality(ListExactSources(TraceValue(left_operand)),
                          ListExactSources(TraceValue(right_operand)));
  }
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    const ExpressionPtr test = Substitute(conjunct, count_functions_);
    const ColumnSet columns = GetColumns(test);
    if (columns.size() != 1 || !counts_.contains(*columns.begin())) continue;
    if (!options_.admits_large_count(test, counts_.at(*columns.begin())))
      ExposeSingleRows(*GetColumns(conjunct).begin());
  }
}

std::set<ColumnReference> LineageTracer::ListPubliclySelectedColumns(
    const std::vector<ExpressionPtr>& outputs) {
  const auto is_public = [&](const Source& source) {
    return source.use != kRowSelector && source.origin.IsScanColumn() && !graph_.IsPrivate(source.origin);
  };
  std::set<ColumnId> selecting_scans;
  for (const ExpressionPtr& conjunct : private_conjuncts_) {
    const bool is_match = IsCallOf(conjunct, {Function::kEqual, Function::kIsNotDistinctFrom}) &&
                          std::ranges::none_of(conjunct->arguments, [](const ExpressionPtr& operand) {
                            return GetColumns(operand).empty();
                          });
    for (const auto& [source, resolution] :
         is_match ? TraceValues(conjunct->arguments) : TraceValue(conjunct)) {
      const bool is_join_key = is_match && resolution.IsWholeColumn() &&
                               (graph_.HasManyValues(source.origin) || graph_.IsTime(source.origin));
      if (is_public(source) && !is_join_key) selecting_scans.insert(source.origin.scan_id);
    }
  }
  // CASE WHEN is_watched THEN id END has one value in all other rows.
  for (const ExpressionPtr& output : outputs) {
    const Sources sources = TraceValue(output);
    if (std::ranges::none_of(ListExactSources(sources), [&](const Source& source) {
          return graph_.IsPrivate(source.origin) && graph_.HasManyValues(source.origin);
        }))
      continue;
    for (const auto& [source, resolution] : sources) {
      if (is_public(source)) selecting_scans.insert(source.origin.scan_id);
    }
  }
  std::set<ColumnReference> selected;
  for (std::vector<ColumnId> pending(selecting_scans.begin(), selecting_scans.end()); !pending.empty();) {
    const std::set<Source>& columns = leaves_.at(pending.back()).columns;
    pending.pop_back();
    for (const Source& equal : graph_.AddEqualSources(columns, /*requires_many_values=*/false)) {
      if (graph_.IsPrivate(equal.origin)) selected.insert(equal.origin.column);
      if (is_public(equal) && selecting_scans.insert(equal.origin.scan_id).second)
        pending.push_back(equal.origin.scan_id);
    }
  }
  return selected;
}

}  // namespace tercet::lineage
