// What filters and join conditions say about the sources that they test.
#include <algorithm>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/lineage_tracer.h"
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

void LineageTracer::RecordNonlinearCall(const ExpressionPtr& call) {
  const bool is_cast = call->kind == ExpressionKind::kCast;
  if (IsLosslessCast(call) || (is_cast && call->type.kind == TypeKind::kDouble) ||
      IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kTry}))
    return;
  links_.RecordNonlinearCall(
      IsCallOf(call, {Function::kDivide}) ? TraceValue(call->arguments[1]) : TraceValues(call->arguments),
      /*is_rounding=*/is_cast || IsCallOf(call, {Function::kRound}));
}

void LineageTracer::RecordCondition(const ExpressionPtr& condition) {
  RecordBands(condition);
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

}  // namespace tercet::lineage
