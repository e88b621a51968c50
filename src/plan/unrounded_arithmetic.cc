#include "plan/unrounded_arithmetic.h"

#include "plan/expression_traits.h"

namespace tercet {
namespace {

ExpressionPtr SetUnrounded(const ExpressionPtr& operation, bool is_unrounded = true) {
  if (operation->is_unrounded == is_unrounded) return operation;
  auto result = std::make_shared<Expression>(*operation);
  result->is_unrounded = is_unrounded;
  return result;
}

// Marks the cast to DOUBLE of an integer or DECIMAL that is a factor, a dividend or a product. Any other is
// rounded, so that x - avg(x) is 0 for a single x.
ExpressionPtr MarkCast(const ExpressionPtr& cast, bool is_factor) {
  const ExpressionPtr number = FindCastOperand(cast);
  return number && (is_factor || IsCallOf(number, {Function::kMultiply})) ? SetUnrounded(cast) : cast;
}

ExpressionPtr MarkTerm(const ExpressionPtr& term, bool is_factor = false) {
  if (term->type != kDoubleType || GetColumns(term).empty()) return term;
  if (term->kind == ExpressionKind::kCast) return MarkCast(term, is_factor);
  const bool is_product = IsCallOf(term, {Function::kMultiply}) ||
                          (IsCallOf(term, {Function::kDivide}) && IsConstant(term->arguments[1]));
  const bool is_arithmetic = is_product || IsCallOf(term, {Function::kAdd, Function::kSubtract});
  size_t index = 0;
  const auto mark_argument = [&](const ExpressionPtr& argument) {
    return IsSelectedResult(term, index++) || is_arithmetic ? MarkTerm(argument, is_product) : argument;
  };
  return SetUnrounded(MapArguments(term, mark_argument), is_arithmetic);
}

}  // namespace

bool HasExactTerms(const AggregateCall& call) {
  if (HasProperty(call.function, FunctionProperty::kMoment)) return true;
  return (call.function == Function::kSum || call.function == Function::kAvg) &&
         call.arguments.front()->type == kDoubleType;
}

void MarkUnroundedArithmetic(AggregateCall& call) {
  if (!HasExactTerms(call)) return;
  for (ExpressionPtr& argument : call.arguments) {
    if (HasProperty(call.function, FunctionProperty::kMoment) && FindCastOperand(argument)) {
      argument = SetUnrounded(argument);
    } else if (!call.is_distinct) {
      argument = MarkTerm(argument);
    }
  }
}

bool IsSelectedResult(const ExpressionPtr& expression, size_t index) {
  if (expression->kind == ExpressionKind::kCase)
    return index % 2 == 1 || index + 1 == expression->arguments.size();
  return IsCallOf(expression, {Function::kCoalesce});
}

}  // namespace tercet
