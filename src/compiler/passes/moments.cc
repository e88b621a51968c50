#include "compiler/passes/moments.h"

#include <algorithm>
#include <array>
#include <limits>

namespace tercet {
namespace {

ExpressionPtr Divide(const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakeRealFunction("/", {left, right});
}
ExpressionPtr TestZero(const ExpressionPtr& real) { return MakePredicate("=", {real, MakeReal(0)}); }

// The exact number that the binder cast to DOUBLE, or null.
ExpressionPtr FindExactOperand(const ExpressionPtr& argument) {
  const bool is_cast = argument->kind == ExpressionKind::kCast && argument->function.empty();
  const ExpressionPtr& operand = is_cast ? argument->arguments.front() : argument;
  return operand->type.kind == TypeKind::kInteger || operand->type.kind == TypeKind::kDecimal ? operand
                                                                                              : nullptr;
}

bool HasExactOperands(const AggregateCall& call) {
  return std::ranges::all_of(
      call.arguments, [](const ExpressionPtr& argument) { return FindExactOperand(argument) != nullptr; });
}

// The sums over the rows in which no argument is NULL. Operand 0 is y and operand 1 is x, as in SQL.
class Moments {
 public:
  Moments(const AggregateCall& call, CallRewriter& rewriter)
      : rewriter_(rewriter),
        arguments_(call.arguments),
        type_(HasExactOperands(call) ? kHugeintType : kDoubleType) {
    std::vector<ExpressionPtr> conditions;
    if (call.filter) conditions.push_back(call.filter);
    for (ExpressionPtr& argument : arguments_) {
      if (type_ != kDoubleType) argument = FindExactOperand(argument);
      if (arguments_.size() > 1) conditions.push_back(MakePredicate("is_not_null", {argument}));
    }
    if (!conditions.empty()) filter_ = MakeConjunction(std::move(conditions));
    count_ = rewriter.AddCall({"count", {arguments_.front()}, false, filter_}, kBigintType);
  }

  const ExpressionPtr& GetCount() const { return count_; }
  ExpressionPtr ComputeMean(size_t index) const { return Divide(AddSum(arguments_[index]), count_); }

  // NULL unless there are more than `lost_degrees` rows.
  ExpressionPtr ComputeCovariance(size_t left_index, size_t right_index, int lost_degrees = 0) const {
    const auto [left_sum, right_sum, product_sum] = type_ != kDoubleType || rewriter_.CoversPartition()
                                                        ? SumOperands(left_index, right_index)
                                                        : SumFrameOperands(left_index, right_index);
    const ExpressionPtr co_moment = MakeSum(MakeProduct(count_, product_sum, type_),
                                            MakeNegation(MakeProduct(left_sum, right_sum, type_)), type_);
    const ExpressionPtr degrees =
        lost_degrees == 0 ? count_ : MakeSum(count_, MakeInteger(-lost_degrees), kBigintType);
    const ExpressionPtr unit = MakeReal(
        GetPowerOfTen(arguments_[left_index]->type.scale + arguments_[right_index]->type.scale).get_d());
    return ApplyFilter(
        Divide(co_moment, MakeRealFunction("*", {MakeProduct(count_, degrees, kHugeintType), unit})),
        MakePredicate(">", {degrees, MakeInteger(0)}));
  }

 private:
  ExpressionPtr AddSum(const ExpressionPtr& value) const {
    return rewriter_.AddCall({"sum", {value}, false, filter_}, GetSumType(value->type));
  }

  // The sums of the left operand, of the right operand, and of their product.
  std::array<ExpressionPtr, 3> SumOperands(size_t left_index, size_t right_index) const {
    const ExpressionPtr left = GetShiftedOperand(left_index);
    const ExpressionPtr right = GetShiftedOperand(right_index);
    return {AddSum(left), AddSum(right), AddSum(MakeProduct(left, right, type_))};
  }

  // Likewise in a moving frame. Each frame has its own shift, so its rows are summed one by one.
  std::array<ExpressionPtr, 3> SumFrameOperands(size_t left_index, size_t right_index) const {
    const std::vector<ExpressionPtr> left = ListShiftedFrameValues(arguments_[left_index]);
    const std::vector<ExpressionPtr> right =
        left_index == right_index ? left : ListShiftedFrameValues(arguments_[right_index]);
    std::array sums = {left[0], right[0], MakeProduct(left[0], right[0], type_)};
    for (size_t row = 1; row < left.size(); ++row) {
      sums = {MakeSum(sums[0], left[row], type_), MakeSum(sums[1], right[row], type_),
              MakeSum(sums[2], MakeProduct(left[row], right[row], type_), type_)};
    }
    return sums;
  }

  // Zero for a row that does not count.
  std::vector<ExpressionPtr> ListShiftedFrameValues(const ExpressionPtr& argument) const {
    const ExpressionPtr minimum = rewriter_.AddCall({"min", {argument}, false, filter_}, kDoubleType);
    std::vector<ExpressionPtr> values = rewriter_.ListFrameValues(ApplyFilter(argument, filter_));
    for (ExpressionPtr& value : values)
      value = MakeRealFunction("coalesce", {MakeRealFunction("-", {value, minimum}), MakeReal(0)});
    return values;
  }

  ExpressionPtr GetShiftedOperand(size_t index) const {
    const ExpressionPtr& argument = arguments_[index];
    if (type_ != kDoubleType) return argument;
    const WindowCall minimum{{"min", {argument}, false, filter_}, kWholePartition};
    return MakeRealFunction("-",
                            {argument, rewriter_.AddInputWindow({}, {}, {minimum}, {kDoubleType}).front()});
  }

  CallRewriter& rewriter_;
  std::vector<ExpressionPtr> arguments_;
  SqlType type_;  // of products: HUGEINT, for unscaled integers of any size, or DOUBLE
  ExpressionPtr filter_;
  ExpressionPtr count_;
};

// Skewness or excess kurtosis of a sample. Like DuckDB, it sums the powers of the values in floating point.
ExpressionPtr DecomposeShape(const AggregateCall& call, CallRewriter& rewriter) {
  const auto multiply = [](const ExpressionPtr& left, const ExpressionPtr& right) {
    return MakeRealFunction("*", {left, right});
  };
  const auto add = [&](const ExpressionPtr& left, double factor, const ExpressionPtr& right) {
    return MakeRealFunction("+", {left, multiply(MakeReal(factor), right)});
  };
  const ExpressionPtr& value = call.arguments.front();
  const ExpressionPtr count = rewriter.AddCall({"count", {value}, false, call.filter}, kBigintType);
  const auto shift_count = [&](int offset) { return MakeSum(count, MakeInteger(offset), kBigintType); };
  const auto add_mean = [&](const ExpressionPtr& power) {
    return Divide(rewriter.AddCall({"sum", {power}, false, call.filter}, kDoubleType), count);
  };
  const ExpressionPtr square = multiply(value, value);
  const ExpressionPtr mean = add_mean(value);
  const ExpressionPtr squared_mean = multiply(mean, mean);
  const ExpressionPtr second = add_mean(square);
  const ExpressionPtr third = add_mean(multiply(square, value));
  const ExpressionPtr variance = add(second, -1, squared_mean);
  const ExpressionPtr is_constant = MakePredicate("<=", {variance, MakeReal(0)});
  const ExpressionPtr null = MakeConstant({}, kDoubleType);
  if (call.function == "skewness") {
    const ExpressionPtr moment = add(add(third, -3, multiply(second, mean)), 2, multiply(squared_mean, mean));
    const ExpressionPtr correction =
        Divide(MakeRealFunction("sqrt", {multiply(count, shift_count(-1))}), shift_count(-2));
    return MakeCase(
        {MakePredicate("<=", {count, MakeInteger(2)}), null, is_constant,
         MakeReal(std::numeric_limits<double>::quiet_NaN()),
         Divide(multiply(correction, moment), multiply(variance, MakeRealFunction("sqrt", {variance})))});
  }
  const ExpressionPtr moment = add(add(add(add_mean(multiply(square, square)), -4, multiply(third, mean)), 6,
                                       multiply(second, squared_mean)),
                                   -3, multiply(squared_mean, squared_mean));
  const ExpressionPtr excess =
      add(Divide(multiply(shift_count(1), moment), multiply(variance, variance)), -3, shift_count(-1));
  return MakeCase({MakePredicate("<=", {count, MakeInteger(3)}), null, is_constant, null,
                   Divide(multiply(shift_count(-1), excess), multiply(shift_count(-2), shift_count(-3)))});
}

ExpressionPtr DecomposeRegression(const std::string& function, const Moments& moments) {
  const ExpressionPtr null = MakeConstant({}, kDoubleType);
  const ExpressionPtr not_a_number = MakeReal(std::numeric_limits<double>::quiet_NaN());
  const ExpressionPtr covariance = moments.ComputeCovariance(0, 1);
  const ExpressionPtr x_variance = moments.ComputeCovariance(1, 1);
  const ExpressionPtr slope = Divide(covariance, x_variance);
  if (function == "regr_slope") return MakeCase({TestZero(x_variance), not_a_number, slope});
  if (function == "regr_intercept") {
    const ExpressionPtr y_mean = moments.ComputeMean(0);
    return MakeCase(
        {TestZero(x_variance), null,
         MakeRealFunction("-", {y_mean, MakeRealFunction("*", {slope, moments.ComputeMean(1)})})});
  }
  const ExpressionPtr y_variance = moments.ComputeCovariance(0, 0);
  if (function == "regr_r2") {
    return MakeCase({TestZero(x_variance), null, TestZero(y_variance), MakeReal(1),
                     MakeRealFunction("*", {slope, Divide(covariance, y_variance)})});
  }
  const ExpressionPtr variances = MakeRealFunction("*", {x_variance, y_variance});
  return MakeCase(
      {TestZero(variances), not_a_number, Divide(covariance, MakeRealFunction("sqrt", {variances}))});
}

}  // namespace

bool IsMoment(const AggregateCall& call) {
  static const std::set<std::string> kFunctions = {
      "var_samp",   "var_pop",        "stddev_samp", "stddev_pop", "covar_samp", "covar_pop", "corr",
      "regr_slope", "regr_intercept", "regr_r2",     "regr_count", "skewness",   "kurtosis"};
  return kFunctions.contains(call.function);
}

ExpressionPtr DecomposeMoment(const AggregateCall& call, CallRewriter& rewriter) {
  const std::string& function = call.function;
  if (function == "skewness" || function == "kurtosis") return DecomposeShape(call, rewriter);
  if (!HasExactOperands(call) && !rewriter.CoversPartition() && !rewriter.HasSmallFrame()) return nullptr;
  const Moments moments(call, rewriter);
  if (function == "regr_count") return moments.GetCount();
  if (function == "corr" || function.starts_with("regr_")) return DecomposeRegression(function, moments);
  const ExpressionPtr covariance =
      moments.ComputeCovariance(0, call.arguments.size() - 1, function.ends_with("_samp") ? 1 : 0);
  return function.starts_with("stddev") ? MakeRealFunction("sqrt", {covariance}) : covariance;
}

}  // namespace tercet
