#include "compiler/lineage/fraction_selection.h"

#include <algorithm>
#include <cmath>

#include "compiler/lineage/literals.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using enum Function;

constexpr double kMinValueCount = 10;
constexpr double kMinRelativeWidth = 0.01;

bool IsPowerOfTen(const ExpressionPtr& expression) {
  const double value = FindLiteralNumber(expression).value_or(0);
  return value >= 1 && value == std::pow(10, std::round(std::log10(value)));
}

// With a negative digit count, DuckDB rounds an infinite DOUBLE to 0.
bool CanRoundInfinityToZero(const ExpressionPtr& call) {
  return IsCallOf(call, {kRound}) && !IsExactType(call->type) && call->arguments.size() > 1 &&
         !(FindLiteralNumber(call->arguments[1]).value_or(-1) >= 0);
}

}  // namespace

FractionShape DeriveFractionShape(const ExpressionPtr& call, size_t argument_index, FractionShape shape) {
  // TRY and TRY_CAST are NULL outside of a range, which can be narrow. A row that raises an error counts as
  // selected, so an error is a second threshold too.
  if (IsCallOf(call, {kTry}) || (call->kind == ExpressionKind::kCast && call->function == kTry) ||
      CanRaiseError(call) || CanRoundInfinityToZero(call))
    return FractionShape::kOther;
  if (call->kind == ExpressionKind::kCase || IsLosslessCast(call) || IsCallOf(call, {kCoalesce}))
    return shape;
  if (shape == FractionShape::kIdentity && argument_index == 0) {
    if (IsCallOf(call, {kModulo}) && IsPowerOfTen(call->arguments[1])) return FractionShape::kRoundRemainder;
    // It is monotonic among the values of each sign.
    if (IsCallOf(call, {kAbs})) return FractionShape::kMultiple;
  }
  // An infinite factor or a divisor of 0 turns an operand of 0 into NaN, which exceeds all other values. So
  // the operand must not be 0 at a chosen value of the column.
  if (IsCallOf(call, {kMultiply}) || (argument_index == 0 && IsCallOf(call, {kDivide, kIntegerDivide})))
    return shape <= FractionShape::kMultiple ? FractionShape::kMultiple : FractionShape::kOther;
  if (call->kind == ExpressionKind::kCast && IsNumberType(call->type) && shape <= FractionShape::kMultiple)
    return FractionShape::kMultiple;
  const bool is_monotonic = (call->kind == ExpressionKind::kCast && IsNumberType(call->type)) ||
                            IsCallOf(call, {kAdd, kSubtract, kGreatest, kLeast}) ||
                            (argument_index == 0 && IsCallOf(call, {kRound, kTrunc, kFloor, kCeil, kExp})) ||
                            (shape == FractionShape::kIdentity && IsCallOf(call, {kDivide}));
  return is_monotonic && shape <= FractionShape::kMonotonic ? FractionShape::kMonotonic
                                                            : FractionShape::kOther;
}

void FractionSelection::AddTest(const ExpressionPtr& call, size_t argument_index, FractionShape shape) {
  if (IsCallOf(call, {kIsNull, kIsNotNull}) && shape <= FractionShape::kMonotonic) return;
  if (!IsComparison(call) && !IsCallOf(call, {kIsDistinctFrom, kIsNotDistinctFrom})) {
    has_other_test_ = true;
    return;
  }
  const ExpressionPtr& operand = call->arguments[1 - argument_index];
  const std::optional<double> constant = FindLiteralNumber(operand);
  if (!IsOrderComparison(call)) {
    const bool is_match = shape == FractionShape::kIdentity && !GetColumns(operand).empty();
    has_other_test_ |= !is_match && !(shape == FractionShape::kRoundRemainder && constant == 0);
  } else if (shape == FractionShape::kIdentity && constant && std::isfinite(*constant)) {
    thresholds_.emplace(*constant, IsCallOf(call, {kLessEqual, kGreater}) == (argument_index == 0));
  } else {
    FindOrAppend(computed_thresholds_, call);
    has_other_test_ |= shape > FractionShape::kMonotonic;
  }
}

bool FractionSelection::CanSelectFewValues(const SqlType& type) const {
  const double min_width = IsExactType(type) ? kMinValueCount * std::pow(10, -type.scale) : 0;
  const auto is_narrow = [&](const auto& start, const auto& end) {
    return end.first - start.first <= std::max(min_width, kMinRelativeWidth * std::abs(end.first));
  };
  return has_other_test_ || std::ranges::adjacent_find(thresholds_, is_narrow) != thresholds_.end() ||
         (!computed_thresholds_.empty() && computed_thresholds_.size() + thresholds_.size() > 1);
}

}  // namespace tercet
