#include "compiler/passes/numeric/exact_terms.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "common/error.h"
#include "plan/analysis/nan_sign.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/unrounded_arithmetic.h"

namespace tercet {
namespace {

constexpr std::array kCounters = {&ExactTerm::nonfinite_count, &ExactTerm::infinity_sign_sum,
                                  &ExactTerm::positive_nan_count};
// Leaves room for the sum of any number of terms.
constexpr size_t kMaxTermBitWidth = kWideIntegerBitWidth - 1'024;

ExpressionPtr AddCounts(const ExpressionPtr& left, const ExpressionPtr& right) {
  if (!left || !right) return left ? left : right;
  return MakeSum(left, right, kBigintType);
}

ExpressionPtr MultiplyCounts(const ExpressionPtr& left, const ExpressionPtr& right) {
  return left && right ? MakeProduct(left, right, kBigintType) : nullptr;
}

ExpressionPtr MakeIndicator(const ExpressionPtr& condition) { return MakeCast(condition, kBigintType); }

// The sign of an exact number or a DOUBLE.
ExpressionPtr MakeSign(const ExpressionPtr& number, bool may_be_negative) {
  const ExpressionPtr sign = MakeFunction(Function::kSign, {number}, kBigintType);
  return may_be_negative ? sign : MakeIndicator(MakePredicate(Function::kGreater, {sign, MakeInteger(0)}));
}

// The unscaled integer of any exact `integer` times `factor`, as a wide integer. Multiplies the summands and
// branches, so that JoinSplitter still sees them.
ExpressionPtr ScaleInteger(const ExpressionPtr& integer, const BigInt& factor) {
  if (factor == 1 || IsNullConstant(integer)) return ConvertUnscaled(integer, kWideIntegerType);
  if (IsConstant(integer)) return MakeInteger(std::get<BigInt>(integer->value) * factor, kWideIntegerType);
  std::vector<ExpressionPtr> arguments = integer->arguments;
  if (IsCallOf(integer, {Function::kExactAdd}))
    return MakeSum(ScaleInteger(arguments[0], factor), ScaleInteger(arguments[1], factor), kWideIntegerType);
  if (integer->kind != ExpressionKind::kCase)
    return MakeProduct(integer, MakeInteger(factor, kWideIntegerType), kWideIntegerType);
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (IsSelectedResult(integer, index)) arguments[index] = ScaleInteger(arguments[index], factor);
  }
  return MakeCase(std::move(arguments));
}

ExactTerm MakeRationalTerm(const mpq_class& value) {
  const auto count_zero_bits = [](const BigInt& integer) {
    return integer == 0 ? 0 : static_cast<int>(mpz_scan1(integer.get_mpz_t(), 0));
  };
  const int left_shift = count_zero_bits(value.get_num());
  const int right_shift = count_zero_bits(value.get_den());
  return {.integer = MakeInteger(value.get_num() >> left_shift, kWideIntegerType),
          .fraction_width = right_shift - left_shift,
          .divisor = value.get_den() >> right_shift,
          .is_defined = MakeBoolean(true),
          .sign = MakeInteger(sgn(value)),
          .may_be_negative = value < 0};
}

// Keeps the product of two exact numbers a DECIMAL if it fits, because DuckDB computes that much faster.
ExpressionPtr MultiplyIntegers(const ExpressionPtr& left, const ExpressionPtr& right) {
  constexpr int kMaxPrecision = 38;
  if (const auto* constant = std::get_if<BigInt>(&left->value)) return ScaleInteger(right, *constant);
  if (const auto* constant = std::get_if<BigInt>(&right->value)) return ScaleInteger(left, *constant);
  const ExpressionPtr first = StripWidening(left);
  const ExpressionPtr second = StripWidening(right);
  const Range range = GetTypeRange(first->type) * GetTypeRange(second->type);
  const auto precision = static_cast<int>(mpz_sizeinbase(range.GetMagnitude().get_mpz_t(), 10));
  const int scale = first->type.scale + second->type.scale;
  const SqlType type = precision <= kMaxPrecision ? MakeDecimalType(precision, scale) : kWideIntegerType;
  return ConvertUnscaled(MakeProduct(first, second, type), kWideIntegerType);
}

// The counters follow the product rule, so each of their summands is a product of one factor per operand.
ExactTerm MultiplyTerms(const ExactTerm& left, const ExactTerm& right) {
  return {.integer = MultiplyIntegers(left.integer, right.integer),
          .fraction_width = left.fraction_width + right.fraction_width,
          .divisor = left.divisor * right.divisor,
          .is_defined = SimplifyOperation(MakePredicate(Function::kAnd, {left.is_defined, right.is_defined})),
          .nonfinite_count = AddCounts(left.nonfinite_count, right.nonfinite_count),
          .infinity_sign_sum = AddCounts(MultiplyCounts(left.infinity_sign_sum, right.sign),
                                         MultiplyCounts(left.sign, right.infinity_sign_sum)),
          .positive_nan_count = AddCounts(left.positive_nan_count, right.positive_nan_count),
          .sign = MultiplyCounts(left.sign, right.sign),
          .may_be_negative = left.may_be_negative || right.may_be_negative};
}

ExactTerm SquareTerm(const ExactTerm& base) {
  ExactTerm square = MultiplyTerms(base, base);
  square.may_be_negative = false;
  if (!base.nonfinite_count) return square;
  // Unlike the product rule, this needs no sign of a finite base, which may read both sides of a join.
  square.nonfinite_count = base.nonfinite_count;
  square.infinity_sign_sum = MakeFunction(Function::kAbs, {base.infinity_sign_sum}, kBigintType);
  square.positive_nan_count = base.positive_nan_count;
  return square;
}

// Gives `terms` one fraction width and one divisor. Returns a term with only these and may_be_negative.
ExactTerm AlignTerms(std::vector<ExactTerm>& terms) {
  ExactTerm common{.fraction_width = std::ranges::max(terms, {}, &ExactTerm::fraction_width).fraction_width,
                   .may_be_negative = std::ranges::any_of(terms, &ExactTerm::may_be_negative)};
  for (const ExactTerm& term : terms) common.divisor = lcm(common.divisor, term.divisor);
  for (ExactTerm& term : terms)
    term.integer = ScaleInteger(term.integer, (common.divisor / term.divisor)
                                                  << (common.fraction_width - term.fraction_width));
  return common;
}

ExactTerm AddTerms(const ExactTerm& left, const ExactTerm& right) {
  std::vector<ExactTerm> aligned = {left, right};
  ExactTerm sum = AlignTerms(aligned);
  sum.integer = MakeSum(aligned[0].integer, aligned[1].integer, kWideIntegerType);
  sum.is_defined = SimplifyOperation(MakePredicate(Function::kAnd, {left.is_defined, right.is_defined}));
  for (const auto counter : kCounters) sum.*counter = AddCounts(left.*counter, right.*counter);
  sum.sign = MakeSign(sum.integer, sum.may_be_negative);
  if (!sum.nonfinite_count) return sum;
  const ExpressionPtr is_finite = MakePredicate(Function::kEqual, {sum.nonfinite_count, MakeInteger(0)});
  const ExpressionPtr count =
      MakeFunction(Function::kGreatest, {sum.nonfinite_count, MakeInteger(1)}, kBigintType);
  sum.sign = MakeCase({is_finite, sum.sign,
                       MakeFunction(Function::kIntegerDivide, {sum.infinity_sign_sum, count}, kBigintType)});
  return sum;
}

// The first of `terms` whose condition holds, or the last one, which has none.
ExactTerm SelectTerm(const std::vector<ExpressionPtr>& conditions, std::vector<ExactTerm> terms) {
  ExactTerm result = AlignTerms(terms);
  const auto select_member = [&](ExpressionPtr ExactTerm::* member) {
    if (std::ranges::count(terms, nullptr, member) == std::ssize(terms)) return;
    std::vector<ExpressionPtr> branches;
    for (size_t index = 0; index < terms.size(); ++index) {
      if (index + 1 < terms.size()) branches.push_back(conditions[index]);
      branches.push_back(terms[index].*member ? terms[index].*member : MakeInteger(0));
    }
    result.*member = SimplifyOperation(MakeCase(std::move(branches)));
  };
  std::ranges::for_each(kCounters, select_member);
  for (const auto member : {&ExactTerm::integer, &ExactTerm::is_defined, &ExactTerm::sign})
    select_member(member);
  return result;
}

// True if `value`, or a result that it selects, is an unrounded operation.
bool HasUnroundedResult(const ExpressionPtr& value) {
  for (size_t index = 0; index < value->arguments.size(); ++index) {
    if (IsSelectedResult(value, index) && HasUnroundedResult(value->arguments[index])) return true;
  }
  return value->is_unrounded;
}

class TermBuilder {
 public:
  explicit TermBuilder(const CallRewriter& rewriter) : rewriter_(rewriter) {}

  ExactTerm BuildTerm(const ExpressionPtr& value) const {
    if (!HasUnroundedResult(value)) return BuildOperand(value);
    if (!value->is_unrounded) return BuildSelection(value);
    const std::vector<ExpressionPtr>& operands = value->arguments;
    if (value->kind == ExpressionKind::kCast) return BuildExactNumber(operands.front());
    if (value->function == Function::kDivide)
      return MultiplyTerms(BuildTerm(operands[0]), BuildReciprocal(std::get<double>(operands[1]->value)));
    ExactTerm last = BuildTerm(operands.back());
    if (value->function == Function::kMultiply)
      return AreEqual(operands[0], operands[1]) ? SquareTerm(last)
                                                : MultiplyTerms(BuildTerm(operands[0]), last);
    if (value->function == Function::kSubtract) last = MultiplyTerms(last, MakeRationalTerm(-1));
    return operands.size() == 1 ? last : AddTerms(BuildTerm(operands[0]), last);
  }

 private:
  static ExpressionPtr TestNotNull(const ExpressionPtr& value) {
    return SimplifyOperation(MakePredicate(Function::kIsNotNull, {value}));
  }

  ExactTerm BuildOperand(const ExpressionPtr& value) const {
    if (const auto* constant = std::get_if<double>(&value->value);
        constant != nullptr && std::isfinite(*constant))
      return MakeRationalTerm(*constant);
    const DoubleBounds bounds = rewriter_.GetBounds(value).real;
    const bool is_positive = !bounds.may_be_negative && !bounds.may_be_zero && !bounds.may_be_nonfinite;
    ExactTerm term{.integer = MakeFunction(
                       Function::kToFixedPoint,
                       {value, MakeInteger(bounds.fraction_width), MakeInteger(bounds.GetFixedPointWidth())},
                       kWideIntegerType),
                   .fraction_width = bounds.fraction_width,
                   .is_defined = TestNotNull(value),
                   .sign = is_positive ? MakeInteger(1) : MakeSign(value, bounds.may_be_negative),
                   .may_be_negative = bounds.may_be_negative};
    if (!bounds.may_be_nonfinite) return term;
    term.nonfinite_count =
        MakeIndicator(MakePredicate(Function::kNot, {MakePredicate(Function::kIsFinite, {value})}));
    const ExpressionPtr is_infinite = MakePredicate(Function::kIsInf, {value});
    term.infinity_sign_sum = bounds.may_be_negative ? MakeCase({is_infinite, term.sign, MakeInteger(0)})
                                                    : MakeIndicator(is_infinite);
    if (CanBePositiveNan(value, rewriter_.GetNode()->inputs.front()))
      term.positive_nan_count =
          MakeIndicator(MakeConjunction({MakePredicate(Function::kIsNan, {value}), TestPositiveSign(value)}));
    return term;
  }

  ExactTerm BuildExactNumber(const ExpressionPtr& number) const {
    const Range range = rewriter_.GetBounds(number).range;
    return MultiplyTerms({.integer = ConvertUnscaled(number, kWideIntegerType),
                          .is_defined = TestNotNull(number),
                          .sign = range.minimum > 0 ? MakeInteger(1) : MakeSign(number, range.IsSigned()),
                          .may_be_negative = range.IsSigned()},
                         MakeRationalTerm(mpq_class(1, GetPowerOfTen(number->type.scale))));
  }

  ExactTerm BuildReciprocal(double divisor) const {
    return std::isfinite(divisor) && divisor != 0 ? MakeRationalTerm(1 / mpq_class(divisor))
                                                  : BuildOperand(MakeReal(1 / divisor));
  }

  ExactTerm BuildSelection(const ExpressionPtr& selection) const {
    std::vector<ExpressionPtr> conditions;
    std::vector<ExactTerm> terms;
    for (size_t index = 0; index < selection->arguments.size(); ++index) {
      if (!IsSelectedResult(selection, index)) {
        conditions.push_back(selection->arguments[index]);
        continue;
      }
      terms.push_back(BuildTerm(selection->arguments[index]));
      if (selection->kind != ExpressionKind::kCase) conditions.push_back(terms.back().is_defined);
    }
    return SelectTerm(conditions, std::move(terms));
  }

  const CallRewriter& rewriter_;
};

}  // namespace

ExactTerm MakeExactTerm(const ExpressionPtr& value, const CallRewriter& rewriter) {
  ExactTerm term = TermBuilder(rewriter).BuildTerm(value);
  if (std::max<size_t>(GetBitLength(rewriter.GetBounds(term.integer).range.GetMagnitude()),
                       std::abs(term.fraction_width)) > kMaxTermBitWidth)
    throw UserError(
        "the argument of an aggregate multiplies too many DOUBLE values; compute it in a subquery");
  return term;
}

ExpressionPtr StripWidening(const ExpressionPtr& integer) {
  // No query can name the wide type, so any other cast is the query's own. A wide integer has the scale 0.
  const bool keeps_unscaled_integer = IsLosslessCast(integer) || (IsCallOf(integer, {Function::kExactAdd}) &&
                                                                  IsConstant(integer->arguments[1], 0));
  return integer->type == kWideIntegerType && keeps_unscaled_integer ? integer->arguments.front() : integer;
}

ExpressionPtr MakeRoundedQuotient(const ExpressionPtr& dividend, int fraction_width,
                                  const ExpressionPtr& divisor) {
  std::vector<ExpressionPtr> arguments = {dividend, MakeInteger(fraction_width)};
  if (!IsConstant(divisor, 1)) arguments.push_back(divisor);
  return MakeFunction(Function::kFromFixedPoint, std::move(arguments), kDoubleType);
}

}  // namespace tercet
