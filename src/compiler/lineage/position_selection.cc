#include "compiler/lineage/position_selection.h"

#include <algorithm>
#include <cmath>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr int kListedBucketCount = 64;      // later buckets repeat the pattern of their widths
constexpr double kPositionPrecision = 1e6;  // absorbs the rounding error of `scale_`

}  // namespace

PositionSelection PositionSelection::MakeRowNumber(double step) {
  PositionSelection selection = MakeRunningCount(step, std::numeric_limits<double>::infinity());
  selection.boundaries_ = {1};
  return selection;
}

PositionSelection PositionSelection::MakeRunningCount(double step, double max_step_count) {
  if (!std::isnormal(step)) return MakeDataDependent();
  PositionSelection selection;
  selection.form_ = Form::kLinear;
  selection.scale_ = step;
  selection.max_position_ = max_step_count;
  return selection;
}

PositionSelection PositionSelection::MakeDataDependent() {
  PositionSelection selection;
  selection.form_ = Form::kDataDependent;
  return selection;
}

PositionSelection PositionSelection::MakeTiles(const ExpressionPtr& tile, double tile_count) {
  PositionSelection selection;
  selection.threshold_counts_[tile] = std::max(0.0, tile_count - 1);
  return selection;
}

PositionSelection PositionSelection::ApplyCall(const ExpressionPtr& call, size_t argument_index,
                                               const PositionOperands& operands) const {
  PositionSelection result = *this;
  const bool is_cast = call->kind == ExpressionKind::kCast;
  if (!IsVariable() || call->kind == ExpressionKind::kCase || IsLosslessCast(call) ||
      (is_cast && call->type.kind == TypeKind::kDouble) ||
      IsCallOf(call, {Function::kCoalesce, Function::kTry}))
    return result;
  const bool is_predicate = call->type.kind == TypeKind::kBoolean;
  const bool is_magnitude = form_ == Form::kNonlinear &&
                            IsCallOf(call, {Function::kFloor, Function::kCeil}) &&
                            IsCallOf(call->arguments[0], {Function::kLn, Function::kLog2, Function::kLog10});
  if (is_magnitude || IsCallOf(call, {Function::kIsNull, Function::kIsNotNull})) {
    result.form_ = Form::kConstant;
  } else if (IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kDivide})) {
    result.ApplyArithmetic(call, argument_index, operands);
  } else if (form_ == Form::kLinear && operands.values &&
             result.ApplyToLinearForm(call, argument_index, *operands.values)) {
    return result;
  } else if (form_ == Form::kDataDependent || operands.is_data_dependent || is_shifted_) {
    result.has_nonlinear_factor_ |= form_ != Form::kDataDependent;
    result.form_ = is_predicate ? Form::kConstant : Form::kDataDependent;
    if (!is_cast && !IsCallOf(call, {Function::kRound}))
      result.threshold_counts_[call] =
          IsCallOf(call, {Function::kIn}) ? static_cast<double>(call->arguments.size() - 1) : 1;
  } else {
    return ApplyUnknownTest();
  }
  return result;
}

PositionSelection PositionSelection::ApplyUnknownTest() const {
  PositionSelection result = *this;
  result.is_arbitrary_ |= form_ == Form::kLinear || form_ == Form::kNonlinear;
  result.form_ = Form::kConstant;
  return result;
}

void PositionSelection::ApplyArithmetic(const ExpressionPtr& call, size_t argument_index,
                                        const PositionOperands& operands) {
  const bool is_unary = call->arguments.size() == 1;
  const bool is_shift = IsCallOf(call, {Function::kAdd, Function::kSubtract});
  has_nonlinear_factor_ |=
      form_ == Form::kNonlinear || (operands.reads_number && call->function == Function::kMultiply);
  // A square or a reciprocal singles out the row at its root.
  if (form_ != Form::kDataDependent && !is_shifted_ && CanHaveRoot() &&
      (call->function == Function::kDivide ? argument_index == 1 : !is_shift && operands.reads_number))
    is_arbitrary_ = true;
  has_unknown_offset_ |= is_shift && !operands.is_data_dependent &&
                         (form_ != Form::kLinear || !operands.values || operands.values->size() > 1);
  if (form_ == Form::kLinear && is_shift && operands.is_data_dependent && !operands.reads_number) {
    is_shifted_ = true;
    offset_ = 0;
    return;
  }
  if (operands.is_data_dependent) form_ = Form::kDataDependent;
  if (form_ != Form::kLinear) return;
  if (!operands.values || (!is_unary && operands.values->size() != 1) ||
      (call->function == Function::kDivide && argument_index == 1)) {
    form_ = Form::kNonlinear;
    return;
  }
  const double operand = is_unary ? 0 : *operands.values->begin();
  double factor = 1;
  if (call->function == Function::kAdd) offset_ += operand;
  if (call->function == Function::kMultiply) factor = operand;
  if (call->function == Function::kDivide) factor = operand == 0 ? 0 : 1 / operand;
  if (call->function == Function::kSubtract) {
    offset_ -= operand;
    if (is_unary || argument_index == 1) factor = -1;
  }
  scale_ *= factor;
  offset_ *= factor;
  // A large offset would round adjacent positions to one DOUBLE.
  if (!std::isnormal(scale_) || !(std::abs(offset_ / scale_) < kPositionPrecision)) form_ = Form::kNonlinear;
}

bool PositionSelection::ApplyToLinearForm(const ExpressionPtr& call, size_t argument_index,
                                          const std::set<double>& operands) {
  if (IsOrderComparison(call)) {
    const bool is_below = IsCallOf(call, {Function::kLess, Function::kGreaterEqual}) == (argument_index == 0);
    for (const double operand : operands) AddBoundary(operand, /*includes_value=*/!is_below);
    form_ = Form::kConstant;
    return true;
  }
  if (IsComparison(call) ||
      IsCallOf(call, {Function::kIsDistinctFrom, Function::kIsNotDistinctFrom, Function::kIn})) {
    for (const double operand : operands) {
      for (const bool includes_value : {false, true}) AddBoundary(operand, includes_value);
    }
    form_ = Form::kConstant;
    return true;
  }
  if (IsCallOf(call, {Function::kLeast, Function::kGreatest})) {
    for (const double operand : operands) AddBoundary(operand, /*includes_value=*/true);
    return true;
  }
  if (operands.size() > 1) return false;
  const double operand = operands.empty() ? 0 : *operands.begin();
  if (IsCallOf(call, {Function::kLn, Function::kLog, Function::kLog2, Function::kLog10, Function::kSqrt,
                      Function::kExp, Function::kPow})) {
    // These are monotonic unless the argument changes its sign after the first row.
    form_ = Form::kNonlinear;
    return !CanHaveRoot();
  }
  if (argument_index != 0 || !IsNumberType(call->type) || call->function == Function::kTry) return false;
  if (IsCallOf(call, {Function::kModulo}) && call->type.kind == TypeKind::kInteger) {
    modulus_ = std::max(modulus_, std::abs(operand));
    threshold_counts_[call] = std::max(0.0, std::abs(operand) - 1);
    form_ = Form::kConstant;
  } else if (call->kind == ExpressionKind::kCast) {
    AddBuckets(std::pow(10, -call->type.scale), /*phase=*/0.5, /*includes_end=*/false);
  } else if (IsCallOf(call, {Function::kRound, Function::kTrunc, Function::kFloor, Function::kCeil})) {
    AddBuckets(std::pow(10, -operand), call->function == Function::kRound ? 0.5 : 0,
               /*includes_end=*/call->function == Function::kCeil);
  } else if (IsCallOf(call, {Function::kIntegerDivide}) && call->type.kind == TypeKind::kInteger) {
    AddBuckets(std::abs(operand), /*phase=*/0, /*includes_end=*/false);
  } else {
    return false;
  }
  return true;
}

void PositionSelection::AddBoundary(double value, bool includes_value) {
  const double position = std::round((value - offset_) / scale_ * kPositionPrecision) / kPositionPrecision;
  const double boundary = includes_value == (scale_ > 0) ? std::floor(position) + 1 : std::ceil(position);
  if (boundary >= 1 && boundary <= max_position_) boundaries_.insert(boundary);
}

void PositionSelection::AddBuckets(double width, double phase, bool includes_end) {
  if (width <= std::abs(scale_)) return;  // each row keeps a value of its own
  const double first_bucket = std::floor(offset_ / width);
  for (int index = 0; index < kListedBucketCount; ++index)
    AddBoundary((first_bucket + std::copysign(index, scale_) + phase) * width, includes_end);
  form_ = Form::kConstant;
}

void PositionSelection::Merge(const PositionSelection& other) {
  if (!IsVariable()) {
    scale_ = other.scale_;
    offset_ = other.offset_;
    max_position_ = other.max_position_;
  } else if (other.IsVariable() && (scale_ != other.scale_ || offset_ != other.offset_)) {
    form_ = std::max(form_, Form::kNonlinear);
  }
  form_ = std::max(form_, other.form_);
  is_arbitrary_ |= other.is_arbitrary_;
  has_nonlinear_factor_ |= other.IsNonlinear();
  modulus_ = std::max(modulus_, other.modulus_);
  is_shifted_ |= other.is_shifted_;
  has_unknown_offset_ |= other.has_unknown_offset_;
  MergeBoundaries(other);
  for (const auto& added : other.threshold_counts_) {
    if (std::ranges::none_of(threshold_counts_,
                             [&](const auto& known) { return AreEqual(known.first, added.first); }))
      threshold_counts_.insert(added);
  }
}

void PositionSelection::MergeBoundaries(const PositionSelection& other) {
  boundaries_.insert(other.boundaries_.begin(), other.boundaries_.end());
}

double PositionSelection::CountThresholds() const {
  double total = 0;
  for (const auto& [expression, count] : threshold_counts_) total += count;
  return total;
}

bool PositionSelection::HasNarrowRange(double min_row_count, double exempt_row_count) const {
  const auto is_narrow = [&](double start, double end) {
    return end - 1 > exempt_row_count * (end - start) / modulus_ && end - start < min_row_count * modulus_;
  };
  return is_arbitrary_ || std::ranges::adjacent_find(boundaries_, is_narrow) != boundaries_.end();
}

}  // namespace tercet
