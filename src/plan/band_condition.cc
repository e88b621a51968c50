#include "plan/band_condition.h"

#include <algorithm>

#include "plan/analysis/dependency_graph.h"

namespace tercet {
namespace {

// Ignores those of `columns` that `bounds` lacks.
uint64_t CountClasses(const BoundsByColumn& bounds, const ColumnSet& columns) {
  uint64_t class_count = 1;
  for (const auto& [column, column_bounds] : bounds) {
    if (!columns.contains(column)) continue;
    if (!column_bounds.domain) return kUnbounded;
    class_count =
        MultiplyBounds(class_count, column_bounds.domain->size() + (column_bounds.is_nullable ? 1 : 0));
  }
  return class_count;
}

// Adds to a single inequality one that always holds, so that `interval_side` has two ends.
bool CloseInterval(SweepCondition& sweep, const PlanPtr& node, PlanAnalyzer& analyzer, size_t interval_side) {
  const bool is_less = IsLess(sweep.inequalities.front());
  std::vector<ExpressionPtr> operands = sweep.inequalities.front()->arguments;  // operand i is of input 1 - i
  const ExpressionPtr value = operands[interval_side];
  if (!IsExactType(value->type)) return false;
  const Range range = analyzer.GetBounds(node->inputs[1 - interval_side], value).range;
  operands[1 - interval_side] =
      MakeConstant(is_less == (interval_side == 1) ? range.maximum : range.minimum, value->type);
  sweep.inequalities.insert(is_less ? sweep.inequalities.end() : sweep.inequalities.begin(),
                            is_less ? MakePredicate(Function::kGreaterEqual, operands)
                                    : MakePredicate(Function::kLessEqual, operands));
  return true;
}

std::optional<SweepCondition> ParseIntervalCondition(const std::vector<ExpressionPtr>& conjuncts,
                                                     const PlanPtr& node, PlanAnalyzer& analyzer,
                                                     size_t interval_side) {
  std::optional<SweepCondition> sweep =
      ParseSweepCondition(conjuncts, node->inputs[1 - interval_side], node->inputs[interval_side]);
  if (!sweep || sweep->is_endless) return std::nullopt;
  if (interval_side == 0) {
    std::swap(sweep->keys.left, sweep->keys.right);
    std::ranges::reverse(sweep->inequalities);
    for (ExpressionPtr& inequality : sweep->inequalities) inequality = MirrorComparison(inequality);
  }
  return sweep->IsInterval() || CloseInterval(*sweep, node, analyzer, interval_side) ? sweep : std::nullopt;
}

}  // namespace

std::optional<BandCondition> ParseBandCondition(const PlanPtr& node, PlanAnalyzer& analyzer,
                                                size_t interval_side) {
  const Join& join = *node->GetIf<Join>();
  if (join.type <= JoinType::kFull && !join.summed_matches) return std::nullopt;
  const BoundsByColumn& build_bounds = analyzer.GetColumnBounds(node->inputs[1]);
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, node->inputs[0], node->inputs[1]);
  // The interval's own column may have few values too, so residuals are admitted by ascending class count.
  std::set<uint64_t> class_counts = {0};
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition))
    class_counts.insert(CountClasses(build_bounds, GetColumns(conjunct)));
  for (const uint64_t max_class_count : class_counts) {
    std::vector<ExpressionPtr> conjuncts;
    std::vector<ExpressionPtr> residuals;
    for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
      const bool is_residual = CountClasses(build_bounds, GetColumns(conjunct)) <= max_class_count &&
                               !CanFail(conjunct) && std::ranges::count(keys.conjuncts, conjunct) == 0;
      (is_residual ? residuals : conjuncts).push_back(conjunct);
    }
    ColumnSet class_columns = join.summed_matches ? join.summed_matches->keys : ColumnSet();
    class_columns.merge(GetColumns(MakeConjunction(residuals)));
    std::erase_if(class_columns, [&](ColumnId column) { return !build_bounds.contains(column); });
    if (CountClasses(build_bounds, class_columns) > kMaxBandClasses) break;
    if (std::optional<SweepCondition> sweep =
            ParseIntervalCondition(conjuncts, node, analyzer, interval_side))
      return BandCondition{std::move(*sweep), std::move(residuals), std::move(class_columns)};
  }
  return std::nullopt;
}

}  // namespace tercet
