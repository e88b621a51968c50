#include "compiler/passes/numeric/hoist_denominators.h"

#include <algorithm>

#include "compiler/passes/aggregation/call_rewriter.h"
#include "plan/expression_traits.h"
#include "plan/monotone_chain.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

constexpr uint64_t kMinRowsPerGroup = 64;
// With at most this many operands, each between 2^-128 and 2^128, no intermediate result overflows.
constexpr size_t kMaxOperandCount = 7;
constexpr double kMaxConstant = 0x1p128;

// A positive constant * the product of `factors` / denominator^degree. The expressions are casts from exact
// numbers.
struct Monomial {
  // Multiplies or divides by the DOUBLE `expression`. False if the result has another form.
  bool Include(const ExpressionPtr& expression, bool is_divisor) {
    const std::vector<ExpressionPtr>& operands = expression->arguments;
    if (expression->type != kDoubleType) return false;
    if (IsCallOf(expression, {Function::kMultiply, Function::kDivide}))
      return Include(operands[0], is_divisor) &&
             Include(operands[1], is_divisor != (expression->function == Function::kDivide));
    if (++operand_count > kMaxOperandCount) return false;
    if (const auto* real = std::get_if<double>(&expression->value))
      return *real > 1 / kMaxConstant && *real < kMaxConstant;
    if (!FindCastOperand(expression)) return false;
    if (!is_divisor) {
      factors.push_back(expression);
      return true;
    }
    if (degree++ == 0) denominator = expression;
    return AreEqual(denominator, expression);
  }

  std::vector<ExpressionPtr> factors;
  ExpressionPtr denominator;
  size_t degree = 0;
  size_t operand_count = 0;
};

ExpressionPtr GetUnscaled(const ExpressionPtr& cast) {
  return ConvertUnscaled(cast->arguments.front(), kHugeintType);
}

ExpressionPtr CompareWithZero(Function comparison, const ExpressionPtr& value) {
  return MakePredicate(comparison,
                       {value, value->type == kDoubleType ? MakeReal(0) : MakeInteger(0, value->type)});
}

class DenominatorHoister {
 public:
  DenominatorHoister(const AggregateCall& call, const Monomial& monomial, CallRewriter& rewriter)
      : call_(call), monomial_(monomial), rewriter_(rewriter) {
    const ExpressionPtr denominator = GetUnscaled(monomial.denominator);
    filter_ = MakePredicate(Function::kIsNotNull, {denominator});
    if (call.filter) filter_ = MakeConjunction({call.filter, filter_});
    // The mean of equal values is cheaper on shares than any_value.
    const ExpressionPtr sum = rewriter.AddCall({Function::kSum, {denominator}}, kHugeintType);
    const ExpressionPtr count = rewriter.AddCall({Function::kCountStar}, kBigintType);
    denominator_ = MakeFunction(Function::kIntegerDivide, {sum, MakeCast(count, kHugeintType)}, kHugeintType);
  }

  // The monomial has one factor, and degree 1.
  ExpressionPtr HoistFromExtreme() const {
    const bool is_maximum = call_.function == Function::kMax;
    const ExpressionPtr value = GetUnscaled(monomial_.factors.front());
    const ExpressionPtr extreme = AddCall(call_.function, value, kHugeintType);
    // 0 / 0 is NaN, which is greater than infinity.
    const ExpressionPtr is_special = is_maximum ? TestAny(Function::kEqual, value)
                                                : MakeConjunction({CompareWithZero(Function::kEqual, extreme),
                                                                   TestAny(Function::kNotEqual, value)});
    std::vector<ExpressionPtr> branches = {
        MakeConjunction({CompareWithZero(Function::kEqual, denominator_), is_special}),
        MakeInteger(is_maximum ? 0 : 1, kHugeintType)};
    if (rewriter_.GetBounds(monomial_.denominator).real.may_be_negative)
      branches.insert(branches.end(),
                      {CompareWithZero(Function::kLess, denominator_),
                       AddCall(is_maximum ? Function::kMin : Function::kMax, value, kHugeintType)});
    branches.push_back(extreme);
    return ReplaceOperands(call_.arguments.front(),
                           CastLike(monomial_.factors.front(), MakeCase(std::move(branches))));
  }

 private:
  static ExpressionPtr CastLike(const ExpressionPtr& cast, const ExpressionPtr& unscaled) {
    return ReplaceArguments(cast, {ConvertUnscaled(unscaled, cast->arguments.front()->type)});
  }

  ExpressionPtr AddCall(Function function, const ExpressionPtr& argument, const SqlType& type) const {
    return rewriter_.AddCall({function, {argument}, false, filter_}, type);
  }

  ExpressionPtr TestAny(Function comparison, const ExpressionPtr& value) const {
    return AddCall(Function::kBoolOr, CompareWithZero(comparison, value), kBooleanType);
  }

  ExpressionPtr ReplaceOperands(const ExpressionPtr& expression, const ExpressionPtr& factor) const {
    if (AreEqual(expression, monomial_.denominator)) return CastLike(expression, denominator_);
    if (AreEqual(expression, monomial_.factors.front())) return factor;
    return MapArguments(expression,
                        [&](const ExpressionPtr& argument) { return ReplaceOperands(argument, factor); });
  }

  const AggregateCall& call_;
  const Monomial& monomial_;
  CallRewriter& rewriter_;
  ExpressionPtr filter_;
  ExpressionPtr denominator_;  // of each group, unscaled
};

ExpressionPtr RewriteCall(AggregateCall call, CallRewriter& rewriter, PassContext& context) {
  const PlanPtr& node = rewriter.GetNode();
  const PlanPtr& input = node->inputs.front();
  if (rewriter.IsWindow() || call.is_distinct || !context.IsSecret(input)) return nullptr;
  ExtractFilter(call, input, context.analyzer);
  const ExpressionPtr& argument = call.arguments.front();
  Monomial monomial;
  if (CanFail(argument) || !monomial.Include(argument, false) || monomial.factors.empty() ||
      monomial.degree == 0)
    return nullptr;
  PlanAnalyzer& analyzer = context.analyzer;
  const uint64_t row_count = analyzer.GetRowBound(input);
  const Range denominator_sum =
      rewriter.GetBounds(GetUnscaled(monomial.denominator)).range * Range{1, row_count};
  if (analyzer.GetRowBound(node) > row_count / kMinRowsPerGroup ||
      !GetTypeRange(kHugeintType).Contains(denominator_sum) || ObservesSignOfZero(monomial.denominator) ||
      !analyzer.IsDetermined(input, GetPlainColumns(node->GetIf<Aggregate>()->groups),
                             GetColumns(monomial.denominator)))
    return nullptr;
  if (AreEqual(monomial.factors.front(), monomial.denominator)) return nullptr;
  const bool is_monotone = monomial.factors.size() == 1 && monomial.degree == 1 &&
                           monomial.factors.front()->arguments.front()->type.scale <= kMaxMonotoneCastScale;
  return is_monotone ? DenominatorHoister(call, monomial, rewriter).HoistFromExtreme() : nullptr;
}

}  // namespace

PlanPtr HoistDenominators(const PlanPtr& plan, PassContext& context) {
  return CallRewriter::RewriteCalls(
      plan, context, [&](const AggregateCall& call, const SqlType&, CallRewriter& rewriter) {
        const bool is_extreme = call.function == Function::kMin || call.function == Function::kMax;
        return is_extreme ? RewriteCall(call, rewriter, context) : nullptr;
      });
}

}  // namespace tercet
