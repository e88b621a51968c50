#include "compiler/import/linear_dependence.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;
using Samples = std::vector<double>;  // one for each point

// Evaluates expressions at `point_count` points.
class PointEvaluator {
 public:
  PointEvaluator(size_t point_count, const Substitution& definitions)
      : point_count_(point_count), definitions_(definitions) {}

  // Gives the first of `columns` the sum of the others. Bit i of `sign_bits` negates column i + 1.
  void EquateColumns(const std::vector<ColumnId>& columns, size_t sign_bits) {
    Samples sum(point_count_);
    for (size_t index = 1; index < columns.size(); ++index) {
      const double sign = (sign_bits >> (index - 1) & 1) != 0 ? -1 : 1;
      const Samples samples = DrawSamples(columns[index]);
      for (size_t point = 0; point < point_count_; ++point) sum[point] += sign * samples[point];
    }
    equated_columns_[columns.front()] = std::move(sum);
  }

  const Samples& EvaluateExpression(const ExpressionPtr& value) {
    if (const auto entry = results_.find(value); entry != results_.end()) return entry->second;
    Samples samples = ComputeSamples(value);
    std::ranges::replace_if(samples, [](double sample) { return !std::isfinite(sample); }, 0);
    if (value->type == kBooleanType) {
      for (double& sample : samples) sample = sample == 1 || std::sin(1000 * sample) > 0 ? 1 : 0;
    }
    return results_[value] = std::move(samples);
  }

 private:
  Samples DrawSamples(ColumnId column) const {
    std::mt19937 generator(column);
    Samples samples(point_count_);
    for (double& sample : samples) sample = 1 + 3 * std::ldexp(static_cast<double>(generator()), -32);
    return samples;
  }

  Samples ComputeSamples(const ExpressionPtr& value) {
    if (IsColumn(value)) {
      if (equated_columns_.contains(value->column)) return equated_columns_.at(value->column);
      const auto definition = definitions_.find(value->column);
      return definition == definitions_.end() ? DrawSamples(value->column)
                                              : EvaluateExpression(definition->second);
    }
    if (IsConstant(value)) {
      if (value->type == kBooleanType) return Samples(point_count_, IsConstant(value, 1) ? 1 : 0);
      double text_hash = 0;
      for (const unsigned char byte : FindLiteralText(value)) text_hash = std::sin(3 * text_hash + byte);
      return Samples(point_count_, FindLiteralNumber(value).value_or(text_hash));
    }
    const std::vector<ExpressionPtr>& arguments = value->arguments;
    if (value->kind == ExpressionKind::kCast ||
        IsCallOf(value, {kRound, kTrunc, kFloor, kCeil, kAbs, kTry, kCoalesce}))
      return EvaluateExpression(arguments[0]);
    if (value->kind == ExpressionKind::kCase) return SelectBranches(arguments);
    const bool is_chain = IsCallOf(value, {kAdd, kSubtract, kMultiply, kDivide, kIntegerDivide, kAnd, kOr}) &&
                          arguments.size() > 1;
    Samples results = is_chain ? EvaluateExpression(arguments[0]) : Samples(point_count_);
    for (size_t index = is_chain ? 1 : 0; index < arguments.size(); ++index) {
      const Samples& operands = EvaluateExpression(arguments[index]);
      for (size_t point = 0; point < point_count_; ++point)
        results[point] = ApplyFunction(value->function, results[point], operands[point]);
    }
    return results;
  }

  // `arguments` are those of a CASE.
  Samples SelectBranches(const std::vector<ExpressionPtr>& arguments) {
    Samples results = EvaluateExpression(arguments.back());
    for (size_t index = arguments.size() - 1; index >= 2; index -= 2) {
      const Samples& conditions = EvaluateExpression(arguments[index - 2]);
      const Samples& branch = EvaluateExpression(arguments[index - 1]);
      for (size_t point = 0; point < point_count_; ++point) {
        if (conditions[point] != 0) results[point] = branch[point];
      }
    }
    return results;
  }

  // Folds the operand `right` into `left`, which is 0 for the first operand of a function.
  static double ApplyFunction(Function function, double left, double right) {
    if (function == kAdd) return left + right;
    if (function == kSubtract) return left - right;
    if (function == kMultiply || function == kAnd) return left * right;
    if (function == kOr) return std::max(left, right);
    if (function == kNot) return 1 - right;
    if (function == kLn || function == kLog || function == kLog2 || function == kLog10)
      return std::log(std::abs(right));
    if (function == kDivide || function == kIntegerDivide) return left / right;
    // Continuous, so that operands with a rounding error give the same result.
    return 2 + std::sin(2 * left + (5 + std::sqrt(static_cast<double>(function))) * std::asinh(right) + 1);
  }

  const size_t point_count_;
  const Substitution& definitions_;
  std::map<ColumnId, Samples> equated_columns_;
  std::map<ExpressionPtr, Samples> results_;  // definitions share their operands
};

double MultiplySamples(const Samples& left, const Samples& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

// The rank of `values` and the constant 1, where a sum or difference of `equated_columns`, if any, is 0.
size_t ComputeRank(const std::vector<ExpressionPtr>& values, const Substitution& definitions,
                   const std::vector<ColumnId>& equated_columns = {}, size_t sign_bits = 0) {
  constexpr double kRelativeTolerance = 1e-8;
  const size_t point_count = 2 * values.size() + 64;
  PointEvaluator evaluator(point_count, definitions);
  if (!equated_columns.empty()) evaluator.EquateColumns(equated_columns, sign_bits);
  std::vector<Samples> basis = {Samples(point_count, 1 / std::sqrt(static_cast<double>(point_count)))};
  for (const ExpressionPtr& value : values) {
    Samples residual = evaluator.EvaluateExpression(value);
    const double norm = std::sqrt(MultiplySamples(residual, residual));
    for (const Samples& direction : basis) {
      const double projection = MultiplySamples(residual, direction);
      for (size_t point = 0; point < point_count; ++point) residual[point] -= projection * direction[point];
    }
    const double residual_norm = std::sqrt(MultiplySamples(residual, residual));
    if (residual_norm <= kRelativeTolerance * norm) continue;
    for (double& sample : residual) sample /= residual_norm;
    basis.push_back(std::move(residual));
  }
  return basis.size();
}

}  // namespace

LinearSpan::LinearSpan(std::vector<ExpressionPtr> values, const Substitution& definitions)
    : values_(std::move(values)), definitions_(definitions), rank_(ComputeRank(values_, definitions)) {}

bool LinearSpan::ContainsValue(const ExpressionPtr& value) const {
  std::vector<ExpressionPtr> values = values_;
  values.push_back(value);
  return ComputeRank(values, definitions_) <= rank_;
}

bool LinearSpan::CancelsWithColumns(const std::vector<ColumnId>& columns) const {
  for (size_t sign_bits = 0; sign_bits < size_t{1} << (columns.size() - 1); ++sign_bits) {
    if (ComputeRank(values_, definitions_, columns, sign_bits) < rank_) return true;
  }
  return false;
}

}  // namespace tercet
