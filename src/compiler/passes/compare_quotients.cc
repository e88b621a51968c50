#include "compiler/passes/compare_quotients.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/analysis/expression_bounds.h"
#include "plan/expression_traits.h"
#include "plan/monotone_chain.h"

namespace tercet {
namespace {

using Limits = std::numeric_limits<double>;

// Two different quotients of integers of this many bits stay apart after three roundings.
constexpr size_t kMaxSeparatedWidth = 50;

// A comparison of a constant with monotone steps of a quotient, or of its absolute value.
struct QuotientTest {
  ExpressionPtr comparison;  // with the constant on the right
  ExpressionPtr operand;     // of the steps
  ExpressionPtr quotient;
};

std::optional<QuotientTest> MatchQuotientTest(const ExpressionPtr& expression) {
  if (!IsComparison(expression)) return std::nullopt;
  const ExpressionPtr comparison =
      IsConstant(expression->arguments[0]) ? MirrorComparison(expression) : expression;
  if (!GetFiniteConstant(comparison->arguments[1])) return std::nullopt;
  const ExpressionPtr operand = StripMonotoneSteps(comparison->arguments[0]);
  const ExpressionPtr quotient =
      IsCallOf(operand, {"abs"}) ? StripMonotoneSteps(operand->arguments[0]) : operand;
  if (!IsCallOf(quotient, {"/"})) return std::nullopt;
  return QuotientTest{comparison, operand, quotient};
}

// The least value of `operand` for which `steps` is at least `limit`, or above it if `is_strict`.
double FindThreshold(const ExpressionPtr& steps, const ExpressionPtr& operand, double limit, bool is_strict) {
  const auto get_value = [](int64_t rank) {
    return rank < 0 ? -std::bit_cast<double>(-rank) : std::bit_cast<double>(rank);
  };
  auto high = std::bit_cast<int64_t>(Limits::infinity());
  for (int64_t low = -high; low < high;) {
    const int64_t middle = std::midpoint(low, high);
    const double value = EvaluateMonotoneSteps(steps, operand, get_value(middle));
    if (is_strict ? value > limit : value >= limit) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return get_value(high);
}

// The DOUBLE quotient reaches a threshold where the exact one is at least `value`, or above it if
// `is_strict`.
struct Boundary {
  mpq_class value;
  bool is_strict = false;
};

// For exact operands of at most `bit_width` bits, apart from their signs.
std::optional<Boundary> FindBoundary(double threshold, int dividend_scale, int divisor_scale,
                                     size_t bit_width) {
  const double previous = std::nextafter(threshold, -Limits::infinity());
  if (!std::isfinite(threshold) || !std::isfinite(previous)) return std::nullopt;
  for (const double candidate : {threshold, previous}) {
    // Operands that differ by a power of two have the same relative error in their casts.
    const bool is_exact = std::isnormal(candidate) &&
                          std::abs(candidate) == std::ldexp(1.0, std::ilogb(candidate)) &&
                          dividend_scale == divisor_scale && bit_width <= kMaxSeparatedWidth;
    if (candidate == 0 || is_exact) return Boundary{candidate, candidate == previous};
  }
  if (dividend_scale != 0 || divisor_scale != 0 || bit_width > Limits::digits) return std::nullopt;
  return Boundary{(mpq_class(previous) + threshold) / 2};
}

class QuotientComparer {
 public:
  QuotientComparer(const PlanPtr& node, const std::vector<ExpressionPtr>& computed_quotients,
                   PassContext& context)
      : node_(node), computed_quotients_(computed_quotients), context_(context) {}

  ExpressionPtr Rewrite(const ExpressionPtr& expression) const {
    const std::optional<QuotientTest> test = MatchQuotientTest(expression);
    if (!test)
      return MapArguments(expression, [&](const ExpressionPtr& argument) { return Rewrite(argument); });
    ExpressionPtr is_at_least = TestLimit(*test, false);
    ExpressionPtr is_above = TestLimit(*test, true);
    const std::string& function = test->comparison->function;
    if (!is_at_least || !is_above) return expression;
    if (function == ">=") return is_at_least;
    if (function == ">") return is_above;
    if (function == "<" || function == "<=") return Negate(function == "<" ? is_at_least : is_above);
    const ExpressionPtr is_equal = MakeConjunction({is_at_least, Negate(is_above)});
    return function == "=" ? is_equal : Negate(is_equal);
  }

 private:
  static ExpressionPtr Negate(const ExpressionPtr& condition) { return MakePredicate("not", {condition}); }

  // Null if only an infinite absolute value passes the limit.
  ExpressionPtr TestLimit(const QuotientTest& test, bool is_strict) const {
    const std::vector<ExpressionPtr>& sides = test.comparison->arguments;
    const double threshold =
        FindThreshold(sides[0], test.operand, GetFiniteConstant(sides[1]).value(), is_strict);
    if (test.operand == test.quotient) return TestAtLeast(test.quotient, threshold);
    if (!std::isfinite(threshold)) return nullptr;
    const ExpressionPtr& steps = test.operand->arguments[0];
    return MakePredicate(
        "or", {TestAtLeast(test.quotient, FindThreshold(steps, test.quotient, threshold, false)),
               Negate(TestAtLeast(test.quotient, FindThreshold(steps, test.quotient, -threshold, true)))});
  }

  ExpressionPtr TestAtLeast(const ExpressionPtr& quotient, double threshold) const {
    if (std::ranges::any_of(computed_quotients_,
                            [&](const ExpressionPtr& other) { return AreEqual(quotient, other); }))
      return Negate(MakePredicate("<", {quotient, MakeReal(threshold)}));
    const ExpressionPtr exact = CrossMultiply(FindCastOperand(quotient->arguments[0]),
                                              FindCastOperand(quotient->arguments[1]), threshold);
    return exact ? exact : MakePredicate(">=", {quotient, MakeReal(threshold)});
  }

  // Null unless both operands are exact numbers for which a Boundary exists.
  ExpressionPtr CrossMultiply(const ExpressionPtr& dividend, const ExpressionPtr& divisor,
                              double threshold) const {
    if (!dividend || !divisor) return nullptr;
    const Range dividend_range = GetRange(dividend);
    const Range divisor_range = GetRange(divisor);
    const std::optional<Boundary> boundary =
        FindBoundary(threshold, dividend->type.scale, divisor->type.scale,
                     GetBitLength(UniteRanges(dividend_range, divisor_range).GetMagnitude()));
    if (!boundary) return nullptr;
    const BigInt& numerator = boundary->value.get_num();
    const BigInt& denominator = boundary->value.get_den();
    // An owner, or a lookup table, may evaluate the products in DuckDB.
    if ((dividend_range.GetMagnitude() + 1) * denominator +
            (divisor_range.GetMagnitude() + 1) * abs(numerator) >
        GetTypeRange(kHugeintType).maximum)
      return nullptr;
    const auto scale = [](const ExpressionPtr& value, const BigInt& factor) {
      return MakeFunction("exact_multiply", {value, MakeInteger(factor, kHugeintType)}, kHugeintType);
    };
    const auto test_sign = [](const char* comparison, const ExpressionPtr& value) {
      return MakePredicate(comparison, {value, MakeInteger(0, value->type)});
    };
    const ExpressionPtr excess =
        MakeSum(scale(dividend, denominator), scale(divisor, -numerator), kHugeintType);
    std::vector<ExpressionPtr> branches;
    if (divisor_range.IsSigned())
      branches = {test_sign("<", divisor), test_sign(boundary->is_strict ? "<" : "<=", excess)};
    // 0 / 0 is NaN, which is above every number.
    if (boundary->is_strict)
      branches.insert(branches.end(), {test_sign(">", divisor), test_sign(">", excess)});
    branches.push_back(test_sign(">=", excess));
    return branches.size() == 1 ? branches.front() : MakeCase(std::move(branches));
  }

  Range GetRange(const ExpressionPtr& expression) const {
    BoundsByColumn columns;
    for (const PlanPtr& input : node_->inputs)
      columns.merge(BoundsByColumn(context_.analyzer.GetColumnBounds(input)));
    return ComputeExpressionBounds(expression, columns, false, context_.analyzer.GetDatabase()).range;
  }

  const PlanPtr& node_;
  const std::vector<ExpressionPtr>& computed_quotients_;
  PassContext& context_;
};

// Appends the quotients of `expression` that are not only compared with a constant.
void ListComputedQuotients(const ExpressionPtr& expression, std::vector<ExpressionPtr>& quotients) {
  const std::optional<QuotientTest> test = MatchQuotientTest(expression);
  if (IsCallOf(expression, {"is_null", "is_not_null"})) return;
  if (IsCallOf(expression, {"/"})) FindOrAppend(quotients, expression);
  for (const ExpressionPtr& argument : (test ? test->quotient : expression)->arguments)
    ListComputedQuotients(argument, quotients);
}

}  // namespace

PlanPtr CompareQuotients(const PlanPtr& plan, PassContext& context) {
  std::vector<ExpressionPtr> computed_quotients;
  for (const PlanPtr& node : ListNodes(plan)) {
    for (const ExpressionPtr& expression : GetExpressions(node->op))
      ListComputedQuotients(expression, computed_quotients);
  }
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    if (!context.IsSecret(node)) return node;
    const QuotientComparer comparer(node, computed_quotients, context);
    bool has_changed = false;
    Operator op = MapExpressions(node->op, [&](const ExpressionPtr& expression) {
      ExpressionPtr result = comparer.Rewrite(expression);
      has_changed |= result != expression;
      return result;
    });
    return has_changed ? RebuildNode(node, std::move(op), node->inputs) : node;
  });
}

}  // namespace tercet
