#include "local/query/speculative_plan.h"

#include <algorithm>

#include "local/query/aggregate_reduction.h"
#include "local/query/common_subexpressions.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// The argument of `expression` if that is a cast from `kind`, and otherwise null.
ExpressionPtr FindCastArgument(const ExpressionPtr& expression, TypeKind kind) {
  const bool is_cast = expression->kind == ExpressionKind::kCast && expression->function == Function::kNone;
  return is_cast && expression->arguments[0]->type.kind == kind ? expression->arguments[0] : nullptr;
}

// CAST(date AS TIMESTAMP) compared with a constant midnight.
ExpressionPtr NarrowDateComparison(const ExpressionPtr& comparison) {
  const ExpressionPtr date = FindCastArgument(comparison->arguments[0], TypeKind::kDate);
  const ExpressionPtr& limit = comparison->arguments[1];
  if (!date || limit->type.kind != TypeKind::kTimestamp || !IsConstant(limit) || IsNullConstant(limit))
    return comparison;
  const auto& microseconds = std::get<BigInt>(limit->value);
  if (microseconds % kMicrosecondsPerDay != 0) return comparison;
  return ReplaceArguments(comparison,
                          {date, MakeConstant(BigInt(microseconds / kMicrosecondsPerDay), date->type)});
}

ExpressionPtr NarrowDecimalComparison(const ExpressionPtr& comparison) {
  const SqlType& type = comparison->arguments[0]->type;
  if (type.kind != TypeKind::kDecimal || type.precision <= kMaxInt64Precision ||
      type.scale >= kMaxInt64Precision)
    return comparison;
  std::vector<ExpressionPtr> operands;
  for (const ExpressionPtr& argument : comparison->arguments) {
    const ExpressionPtr operand = FindCastArgument(argument, TypeKind::kDecimal);
    if (!operand || operand->type.precision > kMaxInt64Precision || operand->type.scale > type.scale)
      return comparison;
    operands.push_back(MakeCast(operand, MakeDecimalType(kMaxInt64Precision, type.scale)));
  }
  return ReplaceArguments(comparison, std::move(operands));
}

// DuckDB's date_part parses its first argument in every row.
ExpressionPtr SpecializeDatePart(const ExpressionPtr& call) {
  static const std::map<SqlValue, Function> kFunctions = {
      {"year", Function::kYear},           {"quarter", Function::kQuarter}, {"month", Function::kMonth},
      {"week", Function::kWeek},           {"day", Function::kDay},         {"dow", Function::kDayOfWeek},
      {"isodow", Function::kIsoDayOfWeek}, {"doy", Function::kDayOfYear},   {"hour", Function::kHour},
      {"minute", Function::kMinute}};
  const ExpressionPtr& value = call->arguments[1];
  const auto function = kFunctions.find(call->arguments[0]->value);
  if (function == kFunctions.end() ||
      (value->type.kind != TypeKind::kDate && value->type.kind != TypeKind::kTimestamp))
    return call;
  return MakeFunction(function->second, {value}, call->type);
}

ExpressionPtr BuildSpeculativeExpression(const ExpressionPtr& original) {
  // As a condition, AND and OR may skip the operand whose error TRY would turn into NULL.
  if (IsCallOf(original, {Function::kTry}) &&
      IsCallOf(original->arguments[0], {Function::kAnd, Function::kOr}))
    return original;
  ExpressionPtr expression = MapArguments(original, BuildSpeculativeExpression);
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  if (IsCallOf(expression, {Function::kTry})) return arguments[0];
  if (IsCallOf(expression, {Function::kDatePart})) return SpecializeDatePart(expression);
  if (IsComparison(expression)) return NarrowDecimalComparison(NarrowDateComparison(expression));
  if (IsCallOf(expression, {Function::kMultiply}) && IsExactType(expression->type) &&
      GetFingerprint(arguments[1]) < GetFingerprint(arguments[0]))
    return ReplaceArguments(expression, {arguments[1], arguments[0]});
  return expression;
}

class SpeculativePlanBuilder {
 public:
  SpeculativePlanBuilder(ColumnId first_unused, const std::function<bool(const PlanPtr&)>& is_stored)
      : allocator_(first_unused), is_stored_(is_stored) {}

  PlanPtr RewritePlan(const PlanPtr& plan) {
    PlanPtr& result = results_[plan];
    if (result) return result;
    if (plan->inputs.empty() || is_stored_(plan)) return result = plan;
    result = MapInputs(plan, [this](const PlanPtr& input) { return RewritePlan(input); });
    Operator op = MapExpressions(result->op, BuildSpeculativeExpression);
    if (GetExpressions(op) != GetExpressions(result->op))
      result = MakeNode(std::move(op), result->inputs, result->columns);
    if (result->GetIf<Project>()) return result = ExtractCommonSubexpressions(result, allocator_);
    if (!result->GetIf<Aggregate>()) return result;
    const auto [aggregate, definitions] = ReduceAggregate(result);
    return result =
               MakeProjection(ExtractCommonSubexpressions(aggregate, allocator_), plan->columns, definitions);
  }

 private:
  ColumnAllocator allocator_;
  const std::function<bool(const PlanPtr&)>& is_stored_;
  std::map<PlanPtr, PlanPtr> results_;
};

}  // namespace

PlanPtr BuildSpeculativePlan(const PlanPtr& plan, const std::function<bool(const PlanPtr&)>& is_stored) {
  return SpeculativePlanBuilder(GetUnusedColumnId(plan), is_stored).RewritePlan(plan);
}

}  // namespace tercet
