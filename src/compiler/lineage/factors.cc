#include "compiler/lineage/factors.h"

#include <algorithm>
#include <cmath>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet::lineage {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr Factor kZero{.minimum = kInfinity, .maximum = 0, .may_be_negative = false};
constexpr Factor kOne{.minimum = 1, .maximum = 1, .may_be_negative = false};

bool IsZero(const Factor& factor) { return factor.maximum == 0; }

Factor Multiply(const Factor& left, const Factor& right) {
  if (IsZero(left) || IsZero(right)) return kZero;
  return {left.minimum * right.minimum,
          left.maximum * right.maximum,
          left.may_be_negative || right.may_be_negative,
          left.measure_count + right.measure_count,
          left.measure_size * right.measure_size,
          left.is_summary || right.is_summary};
}

Factor Invert(Factor factor) {
  if (IsZero(factor)) return kZero;
  factor.maximum = 1 / std::exchange(factor.minimum, 1 / factor.maximum);
  factor.measure_count = -factor.measure_count;
  factor.measure_size = 1 / factor.measure_size;
  return factor;
}

// The measures of a sum decide its magnitude.
Factor Add(const Factor& left, const Factor& right) {
  if (IsZero(left) || IsZero(right)) return IsZero(left) ? right : left;
  if (left.measure_count != right.measure_count)
    return left.measure_count > right.measure_count ? left : right;
  Factor sum = UniteFactors(left, right);
  if (sum.measure_count == 0) sum.maximum = left.maximum + right.maximum;
  if (sum.may_be_negative) sum.minimum = 0;
  return sum;
}

// A constant limits `value` on one side. Only a lower limit leaves a measure its own values.
Factor Clamp(Factor value, const ExpressionPtr& call, const Factor& limit) {
  if (call->function == Function::kGreatest && !limit.may_be_negative) {
    if (value.measure_count == 0 && !IsZero(limit)) {
      value.minimum = std::max(value.minimum, limit.minimum);
      value.maximum = std::max(value.maximum, limit.maximum);
    }
    value.may_be_negative = false;
    return value;
  }
  Factor result = UniteFactors(value, limit);
  if (call->function == Function::kLeast && !result.may_be_negative) result.maximum = limit.maximum;
  return result;
}

}  // namespace

Factor BoundValues(const std::vector<SqlValue>& values, const SqlType& type) {
  Factor factor = kZero;
  for (const SqlValue& value : values) {
    if (IsNull(value)) continue;
    if (std::holds_alternative<std::string>(value)) return {};
    const auto* exact = std::get_if<BigInt>(&value);
    const double number =
        exact != nullptr ? exact->get_d() / std::pow(10, type.scale) : std::get<double>(value);
    if (number != 0 && !std::isnan(number))
      factor = UniteFactors(factor, {std::abs(number), std::abs(number), number < 0});
  }
  return factor;
}

Factor BoundRange(const Range& range, const SqlType& type) {
  std::vector<SqlValue> values = {range.minimum, range.maximum};
  if (range.Contains({0, 0})) values.emplace_back(BigInt(1));
  return BoundValues(values, type);
}

Factor UniteFactors(const Factor& left, const Factor& right) {
  if (IsZero(left) || IsZero(right)) return IsZero(left) ? right : left;
  return {std::min(left.minimum, right.minimum),           std::max(left.maximum, right.maximum),
          left.may_be_negative || right.may_be_negative,   std::min(left.measure_count, right.measure_count),
          std::max(left.measure_size, right.measure_size), left.is_summary || right.is_summary};
}

void FactorTracer::DefineColumns(const PlanPtr& plan) {
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) {
    for (const auto& [column, expression] : GetDefinitions(plan)) columns_[column] = TraceValue(expression);
  }
  for (const auto& [call, column] : ListCalls(plan)) columns_[column.id] = TraceCall(call);
  const auto* constants = plan->GetIf<Values>();
  if (constants == nullptr && plan->GetIf<Union>() == nullptr) return;
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    std::vector<SqlValue> values;
    if (constants != nullptr) {
      for (const SqlRow& row : constants->rows) values.push_back(row[index]);
    }
    Factor factor = BoundValues(values, plan->columns[index].type);
    for (const PlanPtr& input : plan->inputs)
      factor = UniteFactors(factor, columns_[input->columns[index].id]);
    columns_[plan->columns[index].id] = factor;
  }
}

Factor FactorTracer::TraceValue(const ExpressionPtr& expression) {
  if (expression->type == kBooleanType) return kOne;
  if (IsColumn(expression)) return columns_[expression->column];
  if (IsConstant(expression)) return BoundValues({expression->value}, expression->type);
  if (const auto known = expressions_.find(expression); known != expressions_.end()) return known->second;
  return expressions_[expression] = TraceFunction(expression);
}

Factor FactorTracer::TraceFunction(const ExpressionPtr& call) {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (IsCallOf(call, {Function::kError})) return kZero;
  if (arguments.empty()) return {};
  Factor last = TraceValue(arguments.back());
  if (call->kind == ExpressionKind::kCast)
    return IsNumberType(arguments[0]->type) || IsTemporal(call->type) || arguments[0]->type == kBooleanType
               ? last
               : Factor();
  if (call->kind == ExpressionKind::kCase) {
    for (size_t index = 1; index < arguments.size(); index += 2)
      last = UniteFactors(last, TraceValue(arguments[index]));
    return last;
  }
  Factor first = TraceValue(arguments.front());
  switch (call->function) {
    case Function::kMultiply:
      return Multiply(first, last);
    case Function::kDivide:
    case Function::kIntegerDivide:
      return Multiply(first, Invert(last));
    case Function::kSubtract:
      last.may_be_negative = true;
      [[fallthrough]];
    case Function::kAdd:
      return arguments.size() == 1 ? last : Add(first, last);
    case Function::kAbs:
      first.may_be_negative = false;
      return first;
    case Function::kRound:
    case Function::kTrunc:
    case Function::kFloor:
    case Function::kCeil:
    case Function::kTry:
    case Function::kFinishAverage:
      return first;
    case Function::kDateDiff:
    case Function::kDateSub:
      return Add(TraceValue(arguments.at(1)), last);
    case Function::kGreatest:
    case Function::kLeast:
      if (arguments.size() == 2 && GetColumns(arguments[1]).empty()) return Clamp(first, call, last);
      if (arguments.size() == 2 && GetColumns(arguments[0]).empty()) return Clamp(last, call, first);
      [[fallthrough]];
    case Function::kCoalesce:
      for (const ExpressionPtr& argument : arguments) first = UniteFactors(first, TraceValue(argument));
      return first;
    default:
      return {};
  }
}

Factor FactorTracer::TraceCall(const AggregateCall& call) {
  if (call.function == Function::kLag || call.function == Function::kLead)
    return UniteFactors(TraceValue(call.arguments.front()), TraceValue(call.arguments.back()));
  const bool is_count = IsCount(call) || call.arguments.empty() || call.function == Function::kNtile;
  Factor factor = is_count ? kOne : TraceValue(call.arguments.front());
  factor.is_summary |=
      !HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow);
  return factor;
}

}  // namespace tercet::lineage
