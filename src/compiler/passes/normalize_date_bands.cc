#include "compiler/passes/normalize_date_bands.h"

#include <algorithm>
#include <array>

#include "plan/sweep_condition.h"
#include "secure/expressions/date_parts.h"

namespace tercet {
namespace {

// A DATE column plus a number of days.
struct ShiftedDate {
  ExpressionPtr date;
  BigInt day_count;
};

// `dates[1] - dates[0]` is at most, or at least, `limit`. Date i is a column of input i.
struct DistanceBound {
  ExpressionPtr conjunct;
  std::array<ExpressionPtr, 2> dates;
  bool is_upper = false;
  BigInt limit;
};

std::optional<BigInt> ParseDayCount(const ExpressionPtr& expression) {
  if (!IsConstant(expression) || IsNullConstant(expression)) return std::nullopt;
  if (expression->type.kind == TypeKind::kInteger) return std::get<BigInt>(expression->value);
  if (expression->type.name != "INTERVAL") return std::nullopt;
  const Interval interval = ParseInterval(std::get<std::string>(expression->value));
  if (interval.months != 0 || interval.microseconds % kMicrosecondsPerDay != 0) return std::nullopt;
  return BigInt(interval.microseconds / kMicrosecondsPerDay);
}

std::optional<ShiftedDate> ParseShiftedDate(const ExpressionPtr& expression) {
  const TypeKind kind = expression->type.kind;
  if (IsColumn(expression) && kind == TypeKind::kDate) return ShiftedDate{expression, 0};
  if (kind != TypeKind::kDate && kind != TypeKind::kTimestamp) return std::nullopt;
  if (expression->kind == ExpressionKind::kCast) return ParseShiftedDate(expression->arguments.front());
  if (!IsCallOf(expression, {Function::kAdd, Function::kSubtract})) return std::nullopt;
  const std::optional<ShiftedDate> operand = ParseShiftedDate(expression->arguments.front());
  const std::optional<BigInt> day_count = ParseDayCount(expression->arguments.back());
  if (!operand || !day_count) return std::nullopt;
  return ShiftedDate{operand->date,
                     operand->day_count + (IsCallOf(expression, {Function::kAdd}) ? 1 : -1) * *day_count};
}

std::optional<DistanceBound> ParseDistanceBound(const ExpressionPtr& conjunct,
                                                const ColumnSet& right_columns) {
  if (!IsOrderComparison(conjunct)) return std::nullopt;
  const ExpressionPtr comparison =
      ReadsOnly(conjunct->arguments[0], right_columns) ? conjunct : MirrorComparison(conjunct);
  const std::optional<ShiftedDate> right = ParseShiftedDate(comparison->arguments[0]);
  const std::optional<ShiftedDate> left = ParseShiftedDate(comparison->arguments[1]);
  if (!left || !right || !right_columns.contains(right->date->column) ||
      right_columns.contains(left->date->column))
    return std::nullopt;
  const int correction = IsInclusive(comparison) ? 0 : IsLess(comparison) ? -1 : 1;
  return DistanceBound{conjunct,
                       {left->date, right->date},
                       IsLess(comparison),
                       left->day_count - right->day_count + correction};
}

// The rows of input `side` whose date is within `distances` of some possible date of the other input.
PlanPtr FilterByRange(const PlanPtr& join, size_t side, const std::array<ExpressionPtr, 2>& dates,
                      const Range& distances, PlanAnalyzer& analyzer) {
  const Range own = analyzer.GetBounds(join->inputs[side], dates[side]).range;
  const Range other = analyzer.GetBounds(join->inputs[1 - side], dates[1 - side]).range;
  std::vector<ExpressionPtr> tests;
  if (const BigInt first = other.minimum + distances.minimum; first > own.minimum && first <= own.maximum)
    tests.push_back(
        MakePredicate(Function::kGreaterEqual, {dates[side], MakeConstant(first, dates[side]->type)}));
  if (const BigInt last = other.maximum + distances.maximum; last >= own.minimum && last < own.maximum)
    tests.push_back(
        MakePredicate(Function::kLessEqual, {dates[side], MakeConstant(last, dates[side]->type)}));
  return MakeFilter(join->inputs[side], MakeConjunction(std::move(tests)));
}

PlanPtr RewriteBand(const PlanPtr& plan, const DistanceBound& lower, const DistanceBound& upper,
                    PlanAnalyzer& analyzer) {
  const Join& join = *plan->GetIf<Join>();
  const ExpressionPtr distance =
      MakeFunction(Function::kSubtract, {lower.dates[1], lower.dates[0]}, kBigintType);
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
  std::ranges::replace(
      conjuncts, lower.conjunct,
      MakePredicate(Function::kGreaterEqual, {distance, MakeConstant(lower.limit, kBigintType)}));
  std::ranges::replace(
      conjuncts, upper.conjunct,
      MakePredicate(Function::kLessEqual, {distance, MakeConstant(upper.limit, kBigintType)}));
  std::vector<PlanPtr> inputs = plan->inputs;
  if (join.type == JoinType::kInner || join.type == JoinType::kSemi)
    inputs[0] = FilterByRange(plan, 0, lower.dates, {-upper.limit, -lower.limit}, analyzer);
  if (join.type != JoinType::kFull)
    inputs[1] = FilterByRange(plan, 1, lower.dates, {lower.limit, upper.limit}, analyzer);
  return RebuildNode(plan, Join{join.type, MakeConjunction(std::move(conjuncts))}, std::move(inputs));
}

PlanPtr NormalizeJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  std::vector<DistanceBound> bounds;
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
    const std::optional<DistanceBound> bound = ParseDistanceBound(conjunct, GetColumns(plan->inputs[1]));
    if (!bound) continue;
    for (const DistanceBound& other : bounds) {
      if (other.is_upper != bound->is_upper && std::ranges::equal(other.dates, bound->dates, AreEqual))
        return RewriteBand(plan, other.is_upper ? *bound : other, other.is_upper ? other : *bound,
                           context.analyzer);
    }
    bounds.push_back(*bound);
  }
  return plan;
}

}  // namespace

PlanPtr NormalizeDateBands(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, NormalizeJoin);
}

}  // namespace tercet
