#include "compiler/passes/moment_rounding.h"

#include <algorithm>

namespace tercet {
namespace {

// Two operands of this width fit one HUGEINT.
constexpr size_t kMaxPackedWidth = 63;
// Half of a DOUBLE's bits times a greater power of ten is inexact.
constexpr int kMaxCorrectedScale = 11;
// A first-order effect above this share of a covariance is inaccurate, and could change its sign.
constexpr double kMaxRelativeEffect = 1e-6;

ExpressionPtr Apply(Function function, const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakeRealFunction(function, {left, right});
}

ExpressionPtr ApplyToInteger(Function function, const ExpressionPtr& integer, const BigInt& constant) {
  return MakeFunction(function, {integer, MakeInteger(constant, kHugeintType)}, kHugeintType);
}

// The DOUBLE of the DECIMAL `operand`, minus its exact value.
ExpressionPtr ComputeCastError(const ExpressionPtr& operand) {
  const ExpressionPtr real = MakeCast(operand, kDoubleType);
  const ExpressionPtr unit = MakeReal(GetPowerOfTen(operand->type.scale).get_d());
  const ExpressionPtr upper = GetUpperHalf(real);
  const ExpressionPtr unscaled = MakeRealFunction(Function::kRound, {MultiplyAll({real, unit})});
  return Apply(Function::kDivide,
               Apply(Function::kAdd, Apply(Function::kSubtract, MultiplyAll({upper, unit}), unscaled),
                     MultiplyAll({Apply(Function::kSubtract, real, upper), unit})),
               unit);
}

// The mean after Welford's update with `value`, the last of `row_count` values.
ExpressionPtr UpdateMean(const ExpressionPtr& mean, const ExpressionPtr& value, int row_count) {
  return Apply(Function::kAdd, mean,
               Apply(Function::kDivide, Apply(Function::kSubtract, value, mean), MakeReal(row_count)));
}

}  // namespace

MomentRounding::MomentRounding(std::vector<ExpressionPtr> operands, ExpressionPtr filter, ExpressionPtr count,
                               CallRewriter& rewriter)
    : operands_(std::move(operands)),
      filter_(std::move(filter)),
      count_(std::move(count)),
      rewriter_(rewriter) {
  small_group_tests_.push_back(TestCount(Function::kLessEqual, 3));
  const std::vector<ExpressionPtr> least = AddExtremeRow(Function::kMin);
  const std::vector<ExpressionPtr> greatest = AddExtremeRow(Function::kMax);
  for (size_t index = 0; index < operands_.size(); ++index) {
    const ExpressionPtr extremes = MakeSum(least[index], greatest[index], kHugeintType);
    const ExpressionPtr middle =
        MakeSum(AddCall(Function::kSum, operands_[index]), MakeNegation(extremes), kHugeintType);
    const auto convert = [&](const ExpressionPtr& unscaled) {
      return MakeCast(ConvertUnscaled(unscaled, operands_[index]->type), kDoubleType);
    };
    values_.push_back({convert(least[index]), convert(greatest[index]), convert(middle)});
  }
}

ExpressionPtr MomentRounding::RoundCovariance(size_t left_index, size_t right_index,
                                              const ExpressionPtr& covariance,
                                              const ExpressionPtr& degrees) const {
  const auto& y = values_[left_index];
  const auto& x = values_[right_index];
  const ExpressionPtr y_mean = UpdateMean(y[0], y[1], 2);
  const ExpressionPtr of_two_rows =
      MultiplyAll({Apply(Function::kSubtract, x[1], x[0]), Apply(Function::kSubtract, y[1], y_mean)});
  const ExpressionPtr increment =
      MultiplyAll({Apply(Function::kSubtract, x[2], UpdateMean(x[0], x[1], 2)),
                   Apply(Function::kSubtract, y[2], UpdateMean(y_mean, y[2], 3))});
  const ExpressionPtr co_moment =
      Apply(Function::kAdd, of_two_rows, MakeCase({TestCount(Function::kEqual, 3), increment, MakeReal(0)}));
  ExpressionPtr corrected = covariance;
  if (const ExpressionPtr cast_effect = AddCastEffect(left_index, right_index)) {
    const ExpressionPtr effect = Apply(Function::kDivide, cast_effect, degrees);
    const ExpressionPtr limit =
        MultiplyAll({MakeRealFunction(Function::kAbs, {covariance}), MakeReal(kMaxRelativeEffect)});
    const ExpressionPtr is_accurate =
        MakePredicate(Function::kLess, {MakeRealFunction(Function::kAbs, {effect}), limit});
    corrected = Apply(Function::kAdd, covariance, MakeCase({is_accurate, effect, MakeReal(0)}));
  }
  return MakeCase(
      {MakeConjunction(small_group_tests_), Apply(Function::kDivide, co_moment, degrees), corrected});
}

ExpressionPtr MomentRounding::RoundMean(size_t index, const ExpressionPtr& mean) const {
  const auto& values = values_[index];
  ExpressionPtr sum = values[0];
  for (const int row : {1, 2})
    sum = Apply(Function::kAdd, sum,
                MakeCase({TestCount(Function::kGreater, row), values.at(row), MakeReal(0)}));
  return MakeCase({MakeConjunction(small_group_tests_), Apply(Function::kDivide, sum, count_), mean});
}

ExpressionPtr MomentRounding::AddCall(Function function, const ExpressionPtr& argument) const {
  return rewriter_.AddCall({function, {argument}, false, filter_},
                           function == Function::kSum ? GetSumType(argument->type) : argument->type);
}

std::vector<ExpressionPtr> MomentRounding::AddExtremeRow(Function extreme) {
  if (operands_.size() == 1) return {AddCall(extreme, operands_.front())};
  // Each operand is a digit of one integer. One that is too wide is clamped to a digit that marks it.
  const BigInt base = GetPowerOfTwo(kMaxPackedWidth);
  std::array<BigInt, 2> offsets;
  std::array<BigInt, 2> bases;
  std::array<bool, 2> is_clamped{};
  ExpressionPtr packed;
  for (const size_t index : {0, 1}) {
    const BigInt magnitude = rewriter_.GetBounds(operands_[index]).range.GetMagnitude();
    is_clamped.at(index) = magnitude >= base / 2;
    offsets.at(index) = is_clamped.at(index) ? BigInt(base / 2 - 1) : magnitude;
    bases.at(index) = GetPowerOfTwo(GetBitLength(2 * offsets.at(index)));
    ExpressionPtr digit = ConvertUnscaled(operands_[index], kHugeintType);
    if (is_clamped.at(index)) {
      digit = ApplyToInteger(Function::kLeast, ApplyToInteger(Function::kGreatest, digit, -offsets.at(index)),
                             offsets.at(index));
    }
    digit = ApplyToInteger(Function::kExactAdd, digit, offsets.at(index));
    packed = index == 0
                 ? digit
                 : MakeSum(ApplyToInteger(Function::kExactMultiply, packed, bases[1]), digit, kHugeintType);
  }
  const ExpressionPtr row = AddCall(extreme, packed);
  std::vector<ExpressionPtr> values;
  for (const size_t index : {0, 1}) {
    const ExpressionPtr digit =
        ApplyToInteger(index == 0 ? Function::kIntegerDivide : Function::kModulo, row, bases[1]);
    values.push_back(ApplyToInteger(Function::kExactAdd, digit, -offsets.at(index)));
    if (!is_clamped.at(index)) continue;
    small_group_tests_.push_back(
        MakePredicate(Function::kLess, {MakeFunction(Function::kAbs, {values.back()}, kHugeintType),
                                        MakeInteger(offsets.at(index), kHugeintType)}));
  }
  return values;
}

ExpressionPtr MomentRounding::AddCastEffect(size_t left_index, size_t right_index) const {
  ExpressionPtr effect;
  for (const auto& [index, other_index] :
       {std::pair(left_index, right_index), std::pair(right_index, left_index)}) {
    const int scale = operands_[index]->type.scale;
    if (scale == 0 || scale > kMaxCorrectedScale) continue;
    const ExpressionPtr error = ComputeCastError(operands_[index]);
    const ExpressionPtr& other = operands_[other_index];
    const ExpressionPtr other_mean = Apply(Function::kDivide, AddCall(Function::kSum, other), count_);
    const ExpressionPtr term =
        Apply(Function::kSubtract, AddCall(Function::kSum, MultiplyAll({error, other})),
              MultiplyAll({AddCall(Function::kSum, error), other_mean}));
    effect = effect != nullptr ? Apply(Function::kAdd, effect, term) : term;
  }
  return effect;
}

ExpressionPtr MomentRounding::TestCount(Function comparison, int row_count) const {
  return MakePredicate(comparison, {count_, MakeInteger(row_count)});
}

}  // namespace tercet
